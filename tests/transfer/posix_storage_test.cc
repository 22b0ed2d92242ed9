#include <fcntl.h>
#include <gmock/gmock.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <semaphore>
#include <thread>

#include "platform/transfer_storage/posix_file_system.h"
#include "roamlink/threaded_transfer_storage.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "transfer/file_names.h"
#include "transfer/partial_file.h"
#include "transfer/partial_path.h"
#include "transfer/source_reader.h"

namespace {

bool rejects_rename_flags = false;
bool rejects_links = false;
std::function<void()> before_plain_rename;
/// The next three concern the rename that gives a file its name.
std::function<void()> before_intent;
std::function<void()> before_rename;
std::function<void()> after_rename;

}  // namespace

/// With `rejects_rename_flags`, acts as NFS does while another program creates `target`.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int renameat2(int source_directory, const char* source, int target_directory,
                         const char* target, unsigned flags) noexcept {
  if (flags == 0 && before_plain_rename) std::exchange(before_plain_rename, nullptr)();
  if (!rejects_rename_flags || flags == 0) {
    const bool is_final = !std::string_view(target).starts_with(roamlink::kPartialFilePrefix);
    std::function<void()>& before = is_final ? before_rename : before_intent;
    if (before) std::exchange(before, nullptr)();
    const auto status =
        syscall(SYS_renameat2, source_directory, source, target_directory, target, flags);
    if (status == 0 && is_final && after_rename) std::exchange(after_rename, nullptr)();
    return static_cast<int>(status);
  }
  if (std::string_view(target).ends_with("contested")) {
    std::ofstream("/proc/self/fd/" + std::to_string(target_directory) + "/" + target) << "other";
  }
  errno = EINVAL;
  return -1;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int linkat(int source_directory, const char* source, int target_directory,
                      const char* target, int flags) noexcept {
  if (!rejects_links) {
    return static_cast<int>(
        syscall(SYS_linkat, source_directory, source, target_directory, target, flags));
  }
  errno = EPERM;
  return -1;
}

namespace roamlink::test {
namespace {

namespace fs = std::filesystem;

using testing::ElementsAre;
using testing::IsEmpty;

std::string read_text(const fs::path& path) {
  std::ifstream stream(path);
  return {std::istreambuf_iterator<char>(stream), {}};
}

class PosixStorageTest : public testing::Test {
 protected:
  PosixStorageTest() {
    fs::create_directory(inbox_);
    fs::create_directory(outside_);
  }

  PartialFile create_partial_file(const TransferRecord& record) {
    return {record, RecordWriter(store_), std::make_shared<ReceiveDirectory>(store_)};
  }

  /// Stores a file whose content is its name, and returns its path below the receive directory.
  /// `moved_path` is where the file is expected instead, if it is not empty.
  std::string receive_file(const std::string& name, const fs::path& moved_path = {}) {
    const auto id = static_cast<TransferId>(++transfer_count_);
    PartialFile file =
        create_partial_file({.id = id, .size = name.size(), .name = name, .path = inbox_});
    EXPECT_EQ(file.open(file_system_, inbox_), true);
    const std::array parts{SharedBytes{nullptr, as_byte_view(name)}};
    auto is_done = file.append(file_system_, parts,
                               PrefixDigest{name.size(), compute_content_hash(as_byte_view(name))});
    while (is_done == false) is_done = file.publish(file_system_);
    EXPECT_EQ(file.get_record().phase, RecordPhase::kCompleted);
    EXPECT_EQ(read_text(moved_path.empty() ? inbox_ / file.get_record().stored_name : moved_path),
              name);
    return file.get_record().stored_name;
  }

  TemporaryDirectory directory_;
  fs::path inbox_ = directory_.get_path() / "inbox";
  fs::path outside_ = directory_.get_path() / "outside";
  std::shared_ptr<TransferStore> store_ =
      std::make_shared<TransferStore>(directory_.get_path() / "records");
  PosixFileSystem file_system_;
  std::uint64_t transfer_count_ = 0;
};

TEST_F(PosixStorageTest, DeliversAFileWhoseDirectoryMovesAfterTheRename) {
  after_rename = [this] { fs::rename(inbox_ / "photos", outside_ / "photos"); };
  EXPECT_EQ(receive_file("photos/a", outside_ / "photos/a"), "photos/a");
}

TEST_F(PosixStorageTest, DeliversAFileWhoseReceiveDirectoryMovesAfterTheRename) {
  for (const char* name : {"a", "photos/a"}) {
    for (const bool is_recreated : {false, true}) {
      fs::remove_all(outside_);
      after_rename = [&] {
        fs::rename(inbox_, outside_);
        if (is_recreated) fs::create_directory(inbox_);
      };
      EXPECT_EQ(receive_file(name, outside_ / name), name);
    }
  }
}

TEST_F(PosixStorageTest, FileFollowsThePathOfAReceiveDirectoryThatMovesBeforeTheRename) {
  for (const char* name : {"a", "photos/a"}) {
    fs::remove_all(outside_);
    before_intent = [this] { fs::rename(inbox_, outside_); };
    EXPECT_EQ(receive_file(name), name);
    EXPECT_THAT(file_system_.list_directory(outside_).value(),
                testing::Each(testing::Not(testing::StartsWith(kPartialFilePrefix.data()))));
  }
}

TEST_F(PosixStorageTest, SuspendedFileFollowsThePathOfAMovedReceiveDirectory) {
  PartialFile file =
      create_partial_file({.id = TransferId{1}, .size = 2, .name = "a", .path = inbox_});
  ASSERT_EQ(file.open(file_system_, inbox_), true);
  ASSERT_EQ(file.append(file_system_, std::array{SharedBytes{nullptr, as_byte_view("a")}}, {}),
            true);
  fs::rename(inbox_, outside_);
  file.suspend(file_system_);
  EXPECT_TRUE(fs::is_empty(outside_));
  ASSERT_EQ(file.open(file_system_, inbox_), true);
  EXPECT_EQ(file.get_record().acknowledged.size, 1);
}

TEST_F(PosixStorageTest, CancellationDeletesThePartialFileInAMovedReceiveDirectory) {
  PartialFile file =
      create_partial_file({.id = TransferId{1}, .size = 2, .name = "a", .path = inbox_});
  ASSERT_EQ(file.open(file_system_, inbox_), true);
  fs::rename(inbox_, outside_);
  EXPECT_THAT(file.abandon(file_system_, TransferFailure::kCancelled, false), IsOk());
  EXPECT_TRUE(fs::is_empty(outside_));
}

TEST_F(PosixStorageTest, RecreatesADirectoryThatMovesBeforeTheRename) {
  before_intent = [this] { fs::rename(inbox_ / "photos", outside_ / "photos"); };
  EXPECT_EQ(receive_file("photos/monday/12:30"), "photos/monday/12:30");
}

TEST_F(PosixStorageTest, DirectoryThatIsReplacedDuringTheRenameAltersNoName) {
  before_rename = [this] {
    fs::remove(inbox_ / "photos");
    fs::create_directory(inbox_ / "photos");
  };
  EXPECT_EQ(receive_file("photos/12:30"), "photos/12:30");
}

TEST_F(PosixStorageTest, NeverFollowsALinkThatReplacesADirectoryDuringTheRename) {
  before_rename = [this] {
    fs::remove(inbox_ / "photos");
    fs::create_directory_symlink(outside_, inbox_ / "photos");
  };
  EXPECT_EQ(receive_file("photos/a"), "photos (1)/a");
  EXPECT_TRUE(fs::is_empty(outside_));
}

TEST_F(PosixStorageTest, NeverOverwritesExistingEntry) {
  std::ofstream(inbox_ / "map.png") << "old";
  fs::create_directory(inbox_ / "photos");
  EXPECT_EQ(receive_file("map.png"), "map (1).png");
  EXPECT_EQ(receive_file("map.png"), "map (2).png");
  EXPECT_EQ(receive_file("map.png/inner"), "map (3).png/inner");
  EXPECT_EQ(receive_file("photos"), "photos (1)");
  EXPECT_EQ(receive_file("photos/a"), "photos/a");
  EXPECT_EQ(read_text(inbox_ / "map.png"), "old");
}

TEST_F(PosixStorageTest, ManyOpenFilesNeedFewDescriptors) {
  const auto count_descriptors = [] {
    return std::distance(fs::directory_iterator("/proc/self/fd"), {});
  };
  const auto initial_count = count_descriptors();
  std::vector<std::unique_ptr<File>> files(600);
  for (std::size_t index = 0; index < files.size(); ++index) {
    files[index] = file_system_.open_file(inbox_ / std::to_string(index), OpenMode::kWrite).value();
  }
  ASSERT_TRUE(files.back()->write(0, Bytes{7}).and_then([&] { return files.back()->sync(); }));
  Bytes data(1);
  EXPECT_EQ(files.back()->read(0, data), 1);
  EXPECT_EQ(data, Bytes{7});
  EXPECT_LT(count_descriptors() - initial_count, 300);
}

TEST_F(PosixStorageTest, NeverOverwritesANewEntryWithoutRenameFlags) {
  rejects_rename_flags = true;
  EXPECT_EQ(receive_file("contested"), "contested (1)");
  rejects_rename_flags = false;
  EXPECT_EQ(read_text(inbox_ / "contested"), "other");
  EXPECT_THAT(file_system_.list_directory(inbox_).value(),
              ElementsAre("contested", "contested (1)"));
}

TEST_F(PosixStorageTest, TwoReceiversNeverTakeOneNameWithoutRenameFlagsAndLinks) {
  std::ofstream(inbox_ / "a") << "a";
  std::ofstream(inbox_ / "b") << "b";
  rejects_rename_flags = rejects_links = true;
  std::future<Result<void>> other_rename;
  before_plain_rename = [&] {
    other_rename = std::async(std::launch::async, [&] {
      return PosixFileSystem().rename_file(inbox_ / "b", inbox_ / "map");
    });
    other_rename.wait_for(std::chrono::milliseconds(100));
  };
  EXPECT_THAT(file_system_.rename_file(inbox_ / "a", inbox_ / "map"), IsOk());
  EXPECT_THAT(other_rename.get(), IsError(ErrorCode::kAlreadyExists, "map"));
  rejects_rename_flags = rejects_links = false;
  EXPECT_EQ(read_text(inbox_ / "map"), "a");
}

TEST_F(PosixStorageTest, NeverFollowsSymbolicLink) {
  fs::create_symlink(outside_ / "target", inbox_ / "dangling");
  fs::create_directory_symlink(outside_, inbox_ / "link");
  EXPECT_EQ(receive_file("dangling"), "dangling (1)");
  EXPECT_EQ(receive_file("link/x"), "link (1)/x");
  EXPECT_EQ(receive_file("link/y"), "link (1)/y");
  EXPECT_THAT(file_system_.list_directory(outside_).value(), IsEmpty());
}

TEST_F(PosixStorageTest, StoresUnusualNames) {
  EXPECT_EQ(receive_file("Фото 📷 -rf *?:\\.jpg"), "Фото 📷 -rf *?:\\.jpg");
  EXPECT_EQ(receive_file("a\nb\x1b\xff"), "a_b__");
  EXPECT_EQ(receive_file(".roamlink-0000000000000009.part"), "_roamlink-0000000000000009.part");
  std::string long_stem;
  for (int count = 0; count < 250; ++count) long_stem += "地";
  EXPECT_EQ(receive_file(long_stem + ".jpg"), long_stem.substr(0, 249) + ".jpg");
  EXPECT_EQ(receive_file(long_stem + ".jpg"), long_stem.substr(0, 246) + " (1).jpg");
}

TEST_F(PosixStorageTest, DiscardsFileWithWrongHash) {
  PartialFile file = create_partial_file({.size = 1, .name = "x", .path = inbox_});
  ASSERT_EQ(file.open(file_system_, inbox_), true);
  const std::array parts{SharedBytes{nullptr, as_byte_view("a")}};
  EXPECT_TRUE(file.append(file_system_, parts, PrefixDigest{1, compute_content_hash(Bytes{'b'})}));
  EXPECT_EQ(file.get_record().phase, RecordPhase::kFailed);
  EXPECT_EQ(file.get_record().failure, TransferFailure::kHashMismatch);
  EXPECT_THAT(file_system_.list_directory(inbox_).value(), IsEmpty());
}

TEST_F(PosixStorageTest, KeepsRecordsPrivate) {
  receive_file("map.png");
  EXPECT_EQ(fs::status(store_->get_record_directory()).permissions(), fs::perms::owner_all);
}

TEST_F(PosixStorageTest, RenameDoesNotReplace) {
  std::ofstream(inbox_ / "a") << "a";
  std::ofstream(inbox_ / "b") << "b";
  EXPECT_THAT(file_system_.rename_file(inbox_ / "a", inbox_ / "b"),
              IsError(ErrorCode::kAlreadyExists, "inbox/b"));
}

TEST_F(PosixStorageTest, RefusesFifoAsSourceWithoutBlocking) {
  const std::string path = outside_ / "fifo";
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  EXPECT_EQ(inspect_source(file_system_, {.path = path}).error().reason,
            TransferFailure::kSourceUnreadable);
}

TEST(ThreadedTransferStorageTest, RunsTasksInOrderWithoutBlockingTheCaller) {
  std::counting_semaphore<> wakeups(0);
  std::binary_semaphore disk_ready(0);
  const auto storage = create_threaded_transfer_storage([&] { wakeups.release(); });
  std::vector<int> order;
  for (const int index : {0, 1, 2}) {
    storage->submit_task(TransferId{1},
                         [&, index](FileSystem& /*file_system*/) -> StorageCallback {
                           if (index == 0) disk_ready.acquire();
                           return [&, index](TimePoint /*now*/) { order.push_back(index); };
                         },
                         {});
  }
  EXPECT_FALSE(storage->poll_callback({}));
  disk_ready.release();
  while (order.size() < 3) {
    wakeups.acquire();
    while (auto callback = storage->poll_callback({})) (*callback)({});
  }
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
}

TEST(ThreadedTransferStorageTest, BlockedTransferDoesNotDelayAnother) {
  std::binary_semaphore disk_ready(0);
  std::counting_semaphore<> wakeups(0);
  const auto storage = create_threaded_transfer_storage([&] { wakeups.release(); });
  std::optional<TransferId> finished_transfer;
  for (const TransferId id : {TransferId{1}, TransferId{2}}) {
    storage->submit_task(id,
                         [&, id](FileSystem& /*file_system*/) -> StorageCallback {
                           if (id == TransferId{1}) disk_ready.acquire();
                           return [&, id](TimePoint /*now*/) { finished_transfer = id; };
                         },
                         {});
  }
  wakeups.acquire();
  storage->poll_callback({}).value()({});
  disk_ready.release();
  EXPECT_EQ(finished_transfer, TransferId{2});
}

TEST(ThreadedTransferStorageTest, BlockedDetachedTaskDelaysNeitherTasksNorTheDestructor) {
  std::counting_semaphore<> wakeups(0);
  auto storage = create_threaded_transfer_storage([&] { wakeups.release(); });
  std::promise<void> mount_ready;
  storage->submit_detached_task(
      [is_ready = mount_ready.get_future().share()](FileSystem& /*file_system*/) {
        is_ready.wait();
        return StorageCallback();
      },
      {});
  const StorageTask task = [](FileSystem& /*file_system*/) { return StorageCallback(); };
  storage->submit_task(TransferId{}, task, {});
  wakeups.acquire();
  EXPECT_TRUE(storage->poll_callback({}));
  storage->submit_detached_task(task, {});
  wakeups.acquire();
  EXPECT_TRUE(storage->poll_callback({}));
  storage.reset();
  mount_ready.set_value();
}

TEST(ThreadedTransferStorageTest, RunsAllTasksWhenNoFurtherThreadCanStart) {
  auto storage = create_threaded_transfer_storage([] {});
  pthread_attr_t original;
  pthread_attr_t oversized;
  ASSERT_EQ(pthread_getattr_default_np(&original), 0);
  pthread_attr_init(&oversized);
  pthread_attr_setstacksize(&oversized, std::size_t{1} << 60);
  ASSERT_EQ(pthread_setattr_default_np(&oversized), 0);
  std::binary_semaphore disk_ready(0);
  std::atomic<int> finished_count = 0;
  const StorageTask task = [&](FileSystem& /*file_system*/) -> StorageCallback {
    disk_ready.acquire();
    ++finished_count;
    disk_ready.release();
    return {};
  };
  for (std::uint64_t id = 0; id < 5; ++id) {
    EXPECT_NO_THROW(storage->submit_task(TransferId{id}, task, {}));
  }
  pthread_setattr_default_np(&original);
  pthread_attr_destroy(&original);
  pthread_attr_destroy(&oversized);
  disk_ready.release();
  storage.reset();
  EXPECT_EQ(finished_count, 5);
}

TEST(FileNamesTest, RestrictsNamesForOtherFileSystems) {
  EXPECT_EQ(make_stored_name(R"(Фото 12:30 "*<>?\|.jpg)", NameForm::kPortable, 1),
            "Фото 12_30 _______ (1).jpg");
  EXPECT_EQ(make_stored_name("notes. ", NameForm::kPortable, 0), "notes._");
  EXPECT_EQ(make_stored_name("é" + std::string(200, 'x') + ".jpg", NameForm::kShortAscii, 0),
            "__" + std::string(94, 'x') + ".jpg");
  EXPECT_EQ(make_stored_name(".ROAMLINK-1.part", NameForm::kOriginal, 0), "_ROAMLINK-1.part");
}

TEST(FileNamesTest, RejectsNamesThatLeaveTheDirectory) {
  using std::string_view_literals::operator""sv;
  for (const auto name : {""sv, "/a"sv, "a/"sv, "a//b"sv, "."sv, ".."sv, "a/../b"sv, "a\0b"sv}) {
    EXPECT_FALSE(is_valid_transfer_name(name)) << name;
  }
  EXPECT_TRUE(is_valid_transfer_name("...a/..b"));
}

}  // namespace
}  // namespace roamlink::test
