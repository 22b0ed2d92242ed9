#include "platform/driver/file_state_cache.h"

#include <gmock/gmock.h>

#include <fstream>

#include "directory/device_pool_map.h"
#include "endpoint/departure_log.h"
#include "platform/io/loop_thread.h"
#include "support/temporary_directory.h"

namespace roamlink::test {
namespace {

class FileStateCacheTest : public testing::Test {
 protected:
  FileStateCache open_cache() {
    return {directory_.get_path(), loop_,
            [this](LogLevel, std::string_view line) { log_lines_.emplace_back(line); }};
  }

  void finish_writes() {
    loop_.stop();
    loop_.run();
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "cache";
  EventLoop loop_;
  std::vector<std::string> log_lines_;
};

TEST_F(FileStateCacheTest, AnswersFromMemoryAndPersistsNewestValuePrivately) {
  FileStateCache cache = open_cache();
  cache.store_value("pool-key", Bytes{1});
  cache.store_value("pool-key", Bytes{2});
  EXPECT_EQ(cache.load_value("pool-key"), Bytes{2});
  EXPECT_FALSE(std::filesystem::exists(path_));
  finish_writes();
  EXPECT_EQ(open_cache().load_value("pool-key"), Bytes{2});
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path_ / "pool-key").permissions(),
            perms::owner_read | perms::owner_write);
}

TEST_F(FileStateCacheTest, IgnoresKeyThatIsNotAPlainFileName) {
  FileStateCache cache = open_cache();
  cache.store_value("../identity", Bytes{1});
  finish_writes();
  EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path()));
}

TEST_F(FileStateCacheTest, WorksWithoutDiskAndWarnsOnce) {
  std::ofstream(path_) << "not a directory";
  FileStateCache cache = open_cache();
  cache.store_value("a", Bytes{1});
  cache.store_value("b", Bytes{2});
  finish_writes();
  EXPECT_EQ(cache.load_value("b"), Bytes{2});
  EXPECT_THAT(log_lines_, testing::ElementsAre(testing::HasSubstr(path_.string())));
}

TEST_F(FileStateCacheTest, PoolMapSurvivesDeletionOfCacheDirectory) {
  std::filesystem::create_directory(path_);
  std::ofstream(path_ / "pool-map") << "a";  // Where release 0.1.0 stored it.
  std::ignore = open_cache();
  std::filesystem::remove_all(path_);
  FileStateCache cache = open_cache();
  EXPECT_EQ(cache.load_value(kPoolMapCacheKey), Bytes{'a'});

  cache.store_value(kPoolMapCacheKey, Bytes{2});
  finish_writes();
  std::filesystem::remove_all(path_);
  EXPECT_EQ(open_cache().load_value(kPoolMapCacheKey), Bytes{2});
}

TEST_F(FileStateCacheTest, DeparturesSurviveDeletionOfCacheDirectory) {
  FileStateCache cache = open_cache();
  cache.store_value(DepartureLog::kCacheKey, Bytes{1});
  finish_writes();
  std::filesystem::remove_all(path_);
  EXPECT_EQ(open_cache().load_value(DepartureLog::kCacheKey), Bytes{1});
}

TEST_F(FileStateCacheTest, UnreadableRevocationsAreNotAbsent) {
  std::filesystem::create_directory(directory_.get_path() / kRevocationsCacheKey);
  FileStateCache cache = open_cache();
  EXPECT_EQ(cache.load_value(kRevocationsCacheKey), Bytes());
  EXPECT_EQ(cache.load_value(kPoolMapCacheKey), std::nullopt);
}

TEST_F(FileStateCacheTest, RepeatsFailedWriteOfPoolMap) {
  const std::filesystem::path map_path = directory_.get_path() / "newest-pool-map";
  std::filesystem::create_directory(map_path);
  FileStateCache cache = open_cache();
  cache.store_value(kPoolMapCacheKey, Bytes{1});
  loop_.post([&] { std::filesystem::remove(map_path); });
  {
    const LoopThread thread(loop_, "disk");
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
    while (!is_regular_file(map_path) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
  EXPECT_EQ(open_cache().load_value(kPoolMapCacheKey), Bytes{1});
  EXPECT_THAT(log_lines_, testing::ElementsAre(testing::HasSubstr("counts as damaged"),
                                               testing::HasSubstr("a restart forgets")));
}

TEST_F(FileStateCacheTest, KeepsRevocationsOutsideCacheDirectoryAndOffersMapOfRelease) {
  FileStateCache cache = open_cache();
  cache.store_value(kPoolMapCacheKey, Bytes{1});
  cache.store_value(kRevocationsCacheKey, Bytes{2});
  finish_writes();
  EXPECT_FALSE(std::filesystem::exists(path_));
  std::filesystem::create_directory(path_);
  std::ofstream(path_ / "pool-map") << "a";  // By release 0.1.0, after a rollback.
  EXPECT_EQ(open_cache().load_value(kPoolMapCacheKey), Bytes{1});
  EXPECT_EQ(open_cache().load_value(kRevocationsCacheKey), Bytes{2});
  EXPECT_EQ(open_cache().load_value(kLegacyPoolMapCacheKey), Bytes{'a'});
}

}  // namespace
}  // namespace roamlink::test
