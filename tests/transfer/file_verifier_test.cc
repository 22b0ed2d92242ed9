#include "transfer/file_verifier.h"

#include <gmock/gmock.h>

#include "virtual_storage/virtual_file_system.h"

namespace roamlink::test {
namespace {

TEST(FileVerifierTest, DetectsChangeOfBytesThatItHasAlreadyRead) {
  constexpr std::size_t kSize = 6'000'000;
  Bytes content(kSize);
  generate_synthetic_content(1, 0, content);
  VirtualFileSystem disk;
  disk.put_file("/map", SparseContent(1, kSize));
  FileVerifier verifier(disk.open_directory("/").value(), "map",
                        {kSize, compute_content_hash(content)});
  ASSERT_EQ(verifier.verify_next_part().value(), FileVerifier::Verdict::kUnfinished);
  EXPECT_TRUE(verifier.is_unchanged());

  ASSERT_TRUE(write_durably(disk, "/map", 100, Bytes(8)));
  ASSERT_EQ(verifier.verify_next_part().value(), FileVerifier::Verdict::kMatches);
  EXPECT_FALSE(verifier.is_unchanged());
}

}  // namespace
}  // namespace roamlink::test
