#include "platform/state/file_io.h"

#include "platform/state/tagged_file.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace roamlink::test {
namespace {

class FileIoTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "file";
};

TEST_F(FileIoTest, ReadsUpToLimit) {
  for (const std::size_t size : {0, 1, 65'536, 200'000}) {
    const Bytes contents(size, 7);
    ASSERT_THAT(write_file_atomically(path, contents), IsOk());
    EXPECT_EQ(read_file(path, size).value(), contents);
  }
  EXPECT_THAT(read_file(path, 199'999), IsError(ErrorCode::kLimitExceeded, "199999 bytes"));
  EXPECT_THAT(read_file(path / "child", 1), IsError(ErrorCode::kNotFound, "file/child"));
}

TEST_F(FileIoTest, FailedWriteLeavesNoTemporaryFile) {
  ASSERT_THAT(create_private_directories(path / "child"), IsOk());
  EXPECT_THAT(write_file_atomically(path, Bytes(1)), IsError(ErrorCode::kIo, "cannot write"));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
}

TEST_F(FileIoTest, LockIsExclusiveUntilClosed) {
  {
    const auto lock = lock_file(path, LockMode::kFailIfLocked);
    ASSERT_THAT(lock, IsOk());
    EXPECT_THAT(lock_file(path, LockMode::kFailIfLocked), IsError(ErrorCode::kUnavailable, "lock"));
  }
  EXPECT_THAT(lock_file(path, LockMode::kFailIfLocked), IsOk());
}

TEST_F(FileIoTest, TaggedFileDistinguishesVersionFromCorruption) {
  constexpr TaggedFormat kFormat{"example", 1, 100};
  const Bytes body{1, 2, 3};
  const auto write_and_read = [&](ByteView contents) {
    return write_file_atomically(path, contents).and_then([&] {
      return read_tagged_file(path, kFormat);
    });
  };
  Bytes encoded = encode_tagged_file(kFormat, body);
  EXPECT_EQ(write_and_read(encoded).value(), body);
  EXPECT_THAT(write_and_read(encode_tagged_file({"example", 10, 100}, body)),
              IsError(ErrorCode::kUnsupportedVersion, "upgrade"));
  const auto is_corrupt = IsError(ErrorCode::kCorruptData, "corrupt");
  EXPECT_THAT(write_and_read(encode_tagged_file({"other", 1, 100}, body)), is_corrupt);
  EXPECT_THAT(write_and_read({}), is_corrupt);
  EXPECT_THAT(write_and_read(ByteView(encoded).first(encoded.size() - 1)), is_corrupt);
  encoded[20] ^= 1;
  EXPECT_THAT(write_and_read(encoded), is_corrupt);
}

}  // namespace
}  // namespace roamlink::test
