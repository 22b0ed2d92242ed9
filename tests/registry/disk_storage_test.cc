#include "server/registry_service/disk_storage.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sqlite3.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/time_util.h"
#include "platform/state/file_io.h"
#include "server/registry_service/wait_for_input.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "wire/byte_io.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;

constexpr std::size_t kBatchSize = 100'000;

/// Replaces one system call of SQLite while it exists.
class SystemCallOverride {
 public:
  SystemCallOverride(const char* name, auto* function) : name_(name) {
    vfs_->xSetSystemCall(vfs_, name_, reinterpret_cast<sqlite3_syscall_ptr>(function));
  }
  ~SystemCallOverride() { vfs_->xSetSystemCall(vfs_, name_, nullptr); }

 private:
  sqlite3_vfs* vfs_ = sqlite3_vfs_find(nullptr);
  const char* name_;
};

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

  void close_storage() { storage_.reset(); }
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

class TransientErrorTest : public DiskStorageTest {
 protected:
  void SetUp() override {
    reopen_storage();
    for (const std::uint64_t index : {1, 2, 3}) commit_batch(index);
    close_storage();
  }

  void TearDown() override {
    EXPECT_THAT(reopen_storage(), testing::IsSupersetOf({1, 2, 3}));
    EXPECT_FALSE(exists(get_database_path() += ".corrupt"));
  }
};

TEST_F(TransientErrorTest, LackOfMemoryIsNoDamage) {
  for (int limit = 10'000; limit < 1'000'000 && !HasFailure(); limit += 10'000) {
    sqlite3_hard_heap_limit64(sqlite3_memory_used() + limit);
    reopen_storage();
    std::ignore = try_commit(4);
    EXPECT_EQ(get_storage().get_damage(), "");
    close_storage();
    sqlite3_hard_heap_limit64(0);
    sqlite3_soft_heap_limit64(0);
  }
}

TEST_F(TransientErrorTest, ReadErrorIsNoDamage) {
  // As after a crash, the last batch is only in the write-ahead log.
  const TemporaryDirectory snapshot;
  const std::filesystem::path directory = get_database_path().parent_path();
  reopen_storage();
  commit_batch(4);
  copy(directory, snapshot.get_path());
  close_storage();
  static int remaining_count = 0;
  const SystemCallOverride read_call(
      "pread64", +[](int descriptor, void* data, std::size_t size, off64_t offset) -> ssize_t {
        if (--remaining_count != 0) return pread64(descriptor, data, size, offset);
        errno = EIO;
        return -1;
      });
  int failure_count = 0;
  for (int read_count = 1; read_count < 60; ++read_count) {
    copy(snapshot.get_path(), directory,
         std::filesystem::copy_options::overwrite_existing |
             std::filesystem::copy_options::recursive);
    remaining_count = read_count;
    reopen_storage();
    failure_count += get_storage().is_readable() ? 0 : 1;
    close_storage();
  }
  remaining_count = 0;
  EXPECT_GT(failure_count, 10);
}

TEST_F(TransientErrorTest, FileThatWasReadOnlyAtTheStartIsNoDamage) {
  {
    const SystemCallOverride open_call(
        "open", +[](const char* path, int flags, int mode) {
          if ((flags & O_RDWR) == 0 || !std::string_view(path).ends_with(".db"))
            return open(path, flags, mode);
          errno = EACCES;
          return -1;
        });
    reopen_storage();
  }
  EXPECT_FALSE(get_storage().is_readable());
  std::ignore = try_commit(4);
}

TEST_F(DiskStorageTest, RepeatsFailedCopyOfPoolMap) {
  const std::filesystem::path directory = get_database_path().parent_path();
  const std::filesystem::path map_path = directory / "missing" / "newest-pool-map";
  const auto storage = DiskStorage::open(directory, map_path).value();
  storage->start_commit({.index = 1, .batch = Bytes{1}, .pool_map = Bytes{2}}, {});
  wait_for_input(std::array{storage->get_descriptor()}, read_clock() + 60s);
  ASSERT_THAT(storage->poll_commit({}).value(), IsOk());

  create_directory(map_path.parent_path());
  const TimePoint deadline = read_clock() + 20s;
  while (!exists(map_path) && read_clock() < deadline) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(read_file(map_path, 1).value_or(Bytes()), Bytes{2});
}

TEST_F(DiskStorageTest, RefusesDatabaseOfLaterRelease) {
  reopen_storage();
  overwrite_database(60, std::string_view("\0\0\0\2", 4));  // SQLite's user_version.
  EXPECT_THAT(DiskStorage::open(get_database_path().parent_path()),
              IsError(ErrorCode::kUnsupportedVersion, "format version 2"));
}

}  // namespace
}  // namespace roamlink::test
