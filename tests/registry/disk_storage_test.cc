#include "platform/registry_service/disk_storage.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/time_util.h"
#include "platform/registry_service/wait_for_input.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "wire/byte_io.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;

constexpr std::size_t kBatchSize = 100'000;

class DiskStorageTest : public testing::Test {
 protected:
  /// Returns the indexes of the stored batches.
  std::vector<std::uint64_t> reopen_storage() {
    storage_.reset();
    storage_ = DiskStorage::open(directory_.get_path()).value();
    std::vector<std::uint64_t> indexes;
    storage_->load_batches([&](std::uint64_t index, ByteView batch) {
      EXPECT_TRUE(std::ranges::equal(batch, Bytes(kBatchSize, index)));
      indexes.push_back(index);
    });
    return indexes;
  }

  Result<void> try_commit(std::uint64_t index, std::uint64_t first_retained_index = 0) {
    storage_->start_commit({index, Bytes(kBatchSize, index), first_retained_index}, {});
    return wait_for_commit();
  }

  DiskStorage& get_storage() { return *storage_; }

  Result<void> wait_for_commit() {
    wait_for_input(std::array{storage_->get_descriptor()}, read_clock() + 60s);
    return storage_->poll_commit({}).value();
  }

  void commit_batch(std::uint64_t index, std::uint64_t first_retained_index = 0) {
    EXPECT_THAT(try_commit(index, first_retained_index), IsOk());
  }

  void overwrite_database(std::streamoff offset, std::string_view bytes) {
    storage_.reset();
    std::fstream(get_database_path()).seekp(offset) << bytes;
  }

  std::filesystem::path get_database_path() { return directory_.get_path() / "registry.db"; }

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<DiskStorage> storage_;
};

TEST_F(DiskStorageTest, KeepsRetainedBatchesAcrossRestart) {
  EXPECT_THAT(reopen_storage(), ElementsAre());
  commit_batch(1);
  commit_batch(2);
  commit_batch(3, /*first_retained_index=*/2);
  EXPECT_THAT(reopen_storage(), ElementsAre(2, 3));
}

TEST_F(DiskStorageTest, KeepsIntactBatchesOfDamagedDatabase) {
  reopen_storage();
  for (const std::uint64_t index : {1, 2, 3}) commit_batch(index);
  overwrite_database(kBatchSize * 3 / 2 + 32768, "damage");
  EXPECT_THAT(reopen_storage(), ElementsAre(1, 3));
  EXPECT_TRUE(exists(get_database_path() += ".corrupt"));
  commit_batch(4);
  EXPECT_THAT(reopen_storage(), ElementsAre(1, 3, 4));
}

TEST_F(DiskStorageTest, StartsAndCommitsAfterDamageAnywhereInHeaderOrTree) {
  reopen_storage();
  std::uint64_t index = 0;
  for (const int offset :
       {0, 16, 18, 19, 20, 28, 32, 35, 39, 47, 55, 59, 100, 16300, 16384, 16392, 32700}) {
    SCOPED_TRACE(offset);
    commit_batch(++index);
    ++index;
    commit_batch(index, /*first_retained_index=*/index);  // Leaves free pages.
    overwrite_database(offset, "\x7f");
    reopen_storage();
    if (const Result<void> result = try_commit(++index); !result) {
      EXPECT_THAT(result, IsError(ErrorCode::kCorruptData, "registry.db"));
      commit_batch(index);
    }
    EXPECT_THAT(reopen_storage(), testing::Contains(index));
  }
}

TEST_F(DiskStorageTest, StartsAndCommitsAfterAnyBitOfUserVersionIsFlipped) {
  reopen_storage();
  for (unsigned bit = 0; bit < 32; ++bit) {
    SCOPED_TRACE(bit);
    std::array<std::uint8_t, 4> version{};
    ByteWriter(version).write(1U ^ (1U << bit));
    overwrite_database(60, as_string_view(version));
    reopen_storage();
    commit_batch(1);
  }
}

TEST_F(DiskStorageTest, StartsAndCommitsAfterDamageOfRowSize) {
  constexpr std::streamoff kPageSize = 16384;
  // With most checksums, SQLite 3.40 returns SQLITE_NOMEM for such a row.
  for (std::uint8_t content = 0; content < 4; ++content) {
    reopen_storage();
    for (const std::uint64_t index : {1, 2, 3}) {
      get_storage().start_commit({index, Bytes(3000, content)}, {});
      ASSERT_THAT(wait_for_commit(), IsOk());
    }
    overwrite_database(0, "");
    std::ifstream file(get_database_path());
    file.seekg(kPageSize + 12);  // The offset of the third row in the table's only page.
    const std::streamoff high_byte = file.get();
    overwrite_database(kPageSize + high_byte * 256 + file.get(), "\xff\xff\xff\xff");
    EXPECT_TRUE(DiskStorage::open(get_database_path().parent_path()).value()->is_readable());
    std::filesystem::remove(get_database_path());
  }
}

TEST_F(DiskStorageTest, RefusesDatabaseOfLaterRelease) {
  reopen_storage();
  overwrite_database(60, std::string_view("\0\0\0\2", 4));  // SQLite's user_version.
  EXPECT_THAT(DiskStorage::open(get_database_path().parent_path()),
              IsError(ErrorCode::kUnsupportedVersion, "format version 2"));
}

}  // namespace
}  // namespace roamlink::test
