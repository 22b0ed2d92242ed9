// Comparisons of a source on real file systems, while another program has it mapped.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <deque>
#include <span>

#include "platform/io/file_descriptor.h"
#include "platform/transfer_storage/posix_file_system.h"
#include "support/temporary_directory.h"
#include "transfer/source_verification.h"

namespace roamlink::test {
namespace {

/// Runs a task and its callback only when the test asks for it.
class SteppedStorage final : public TransferStorage {
 public:
  void submit_task(TransferId /*transfer*/, StorageTask task, TimePoint /*now*/) override {
    tasks_.push_back(std::move(task));
  }
  std::optional<StorageCallback> poll_callback(TimePoint /*now*/) override {
    if (tasks_.empty()) return std::nullopt;
    const StorageTask task = std::move(tasks_.front());
    tasks_.pop_front();
    return task(file_system_);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return kNever; }
  FileSystem& get_file_system() override { return file_system_; }

 private:
  PosixFileSystem file_system_;
  std::deque<StorageTask> tasks_;
};

/// The parameter says whether the source is on tmpfs, which never protects a page again.
class MappedSourceTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::size_t kSize = (4 << 20) + 1;  // A read takes two tasks.

  void SetUp() override {
    descriptor_ = FileDescriptor(GetParam() ? memfd_create("map", MFD_CLOEXEC)
                                            : open((directory_.get_path() / "map").c_str(),
                                                   O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    ASSERT_EQ(ftruncate(descriptor_.get(), kSize), 0);
    void* const address =
        mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
    ASSERT_NE(address, MAP_FAILED);
    mapping_ = {static_cast<std::uint8_t*>(address), kSize};
    mapping_[0] = 1;
    TransferRecord record =
        inspect_source(storage_.get_file_system(),
                       {.path = "/proc/self/fd/" + std::to_string(descriptor_.get())})
            .value();
    record.acknowledged = {kSize, compute_content_hash(mapping_)};
    comparison_ = std::make_unique<SourceComparison>(
        storage_, record, [this](TimePoint /*now*/) { ++read_count_; },
        [this](const TransferResult<void>& result, TimePoint /*now*/) { result_ = result; },
        TimePoint());
  }

  void TearDown() override { munmap(mapping_.data(), mapping_.size()); }

  /// Returns between the two tasks of the next read, or when no task remains.
  void run_until_next_read() {
    for (const unsigned initial_count = read_count_; read_count_ == initial_count;) {
      const std::optional<StorageCallback> callback = storage_.poll_callback({});
      if (!callback) return;
      (*callback)({});
    }
  }

  void start_repetition() {
    run_until_next_read();
    comparison_->handle_submission({});
    run_until_next_read();
    ASSERT_EQ(read_count_, 2);
  }

  TransferResult<void> submit_and_wait_for_result() {
    comparison_->handle_submission({});
    run_until_next_read();
    run_until_next_read();
    return result_.value();
  }

  TemporaryDirectory directory_;
  FileDescriptor descriptor_;
  std::span<std::uint8_t> mapping_;
  SteppedStorage storage_;
  std::unique_ptr<SourceComparison> comparison_;
  std::optional<TransferResult<void>> result_;
  unsigned read_count_ = 0;
};

TEST_P(MappedSourceTest, DetectsAWriteToADirtyPageBeforeAThirdSubmission) {
  start_repetition();
  mapping_[0] = 2;
  const TransferResult<void> result = submit_and_wait_for_result();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().reason, TransferFailure::kSourceChanged);
}

TEST_P(MappedSourceTest, AnnouncesWhetherAThirdSubmissionRepeatsTheRead) {
  start_repetition();
  const bool is_repeated = comparison_->is_repeated_by_submissions();
  EXPECT_TRUE(submit_and_wait_for_result());
  EXPECT_EQ(read_count_, is_repeated ? 3 : 2);
}

INSTANTIATE_TEST_SUITE_P(DiskAndMemory, MappedSourceTest, testing::Bool());

}  // namespace
}  // namespace roamlink::test
