#include "transfer/source_verification.h"

#include "transfer/source_inspection.h"

namespace roamlink {

void verify_source(TaskScope& tasks, const std::shared_ptr<SourceReader>& reader,
                   const PrefixDigest& prefix, const HashingCallback& report_hashing,
                   const VerificationCallback& callback, TimePoint now) {
  tasks.run_task(
      [reader, prefix](FileSystem& file_system) {
        return reader->verify_prefix(file_system, prefix);
      },
      [&tasks, reader, prefix, report_hashing, callback](const TransferResult<bool>& is_done,
                                                         TimePoint time) {
        if (is_done.value_or(true)) return callback(is_done.map([](bool /*is_done*/) {}), time);
        report_hashing(time);
        verify_source(tasks, reader, prefix, report_hashing, callback, time);
      },
      now);
}

void close_source(TaskScope& tasks, const std::shared_ptr<SourceReader>& reader, TimePoint now) {
  tasks.run_task([reader](FileSystem& /*file_system*/) { reader->close(); }, now);
}

SourceComparison::SourceComparison(TransferStorage& storage, const TransferRecord& record,
                                   HashingCallback report_hashing, VerificationCallback callback,
                                   TimePoint now)
    : tasks_(storage, record.id),
      record_(record),
      report_hashing_(std::move(report_hashing)),
      callback_(std::move(callback)) {
  check_source(now);
}

void SourceComparison::handle_submission(TimePoint now) {
  is_outdated_ = true;
  if (std::exchange(is_matching_, false)) check_source(now);
}

void SourceComparison::check_source(TimePoint now) {
  is_outdated_ = false;
  tasks_.run_task(
      [record = record_](FileSystem& file_system) -> TransferResult<FileInfo> {
        const Inspection inspection = inspect_record(file_system, record, /*is_submission=*/false);
        if (inspection.error) return tl::unexpected(*inspection.error);
        return file_system.open_file(record.path, OpenMode::kRead)
            .and_then([](const auto& file) { return file->get_info(); })
            .map_error(to_source_error);
      },
      [this](const TransferResult<FileInfo>& info, TimePoint time) {
        if (!info) return finish_check(tl::unexpected(info.error()), time);
        if (std::exchange(compared_info_, *info) == *info && read_count_ > 1) {
          return finish_check({}, time);
        }
        read_source(time);
      },
      now);
}

void SourceComparison::read_source(TimePoint now) {
  ++read_count_;
  const auto reader = std::make_shared<SourceReader>(record_);
  verify_source(
      tasks_, reader, record_.acknowledged, report_hashing_,
      [this, reader](const TransferResult<void>& result, TimePoint time) {
        close_source(tasks_, reader, time);
        finish_check(result, time);
      },
      now);
}

void SourceComparison::finish_check(const TransferResult<void>& result, TimePoint now) {
  if (result && is_outdated_) return check_source(now);
  has_matched_ = is_matching_ = result.has_value();
  const VerificationCallback callback = callback_;
  callback(result, now);
}

}  // namespace roamlink
