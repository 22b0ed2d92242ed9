#pragma once

#include <memory>
#include <optional>

#include "transfer/partial_file.h"
#include "transfer/stored_transfer.h"
#include "transfer/transfer_buffers.h"

namespace roamlink {

/// The receiving end of one transfer. Its record is a copy of the one that PartialFile last saved,
/// so everything that it reports is durable.
class IncomingTransfer final : public StoredTransfer {
 public:
  /// Constructs a transfer that is stored when its first attempt starts.
  IncomingTransfer(TransferContext& context, const TransferRecord& record, TimePoint now);
  /// Constructs a transfer from before a restart, and repeats its unconfirmed event.
  IncomingTransfer(TransferContext& context, const StoredTransferRecord& stored, TimePoint now);

  [[nodiscard]] std::optional<TransferHandle> get_handle() const;
  /// Returns whether an attempt exists and has neither completed nor failed.
  [[nodiscard]] bool is_receiving() const;
  /// Returns whether the transfer was delivered or has failed for good.
  [[nodiscard]] bool is_finished() const { return record_.phase >= RecordPhase::kCompleted; }
  /// Returns whether it is finished, and no restart can turn a failure into a delivery.
  [[nodiscard]] bool has_durable_result() const;
  /// Returns whether the file may have its name, and this device has not cancelled it.
  [[nodiscard]] bool is_delivery_undecided() const {
    return record_.phase == RecordPhase::kPublishing && !is_cancellation_unreported_;
  }
  /// Replaces the current attempt. `directory` will hold the partial file.
  void start_attempt(const TransferOffer& offer, const std::string& directory, TimePoint now);
  void end_attempt(TimePoint now);
  /// Reports that the sender's key is revoked. The bytes stay until they expire.
  void handle_revocation();
  /// Returns whether the abort takes effect only when `has_durable_result()` becomes true.
  [[nodiscard]] bool handle_abort(TransferFailure failure, TimePoint now);
  /// Repeats the deletion of bytes that are no longer needed, which may have failed or been undone.
  void delete_obsolete_bytes(TimePoint now);
  /// Deletes the marker that a crash has left in the receive directory, if the file is delivered.
  void delete_intent_marker(TimePoint now);
  Result<void> read_stream(std::uint64_t offset, std::size_t max_size, TimePoint now);

  // Precondition for the next seven methods: an attempt exists.
  void handle_repeated_offer();
  void handle_query(const TransferQuery& query, TimePoint now);
  /// Returns false if the packet must not be acknowledged.
  bool handle_segment(const FileSegment& segment, TimePoint now);
  /// Returns whether this is a stream that has nothing to receive, so that its window may shrink.
  [[nodiscard]] bool is_idle(TimePoint now) const;
  /// Returns how many bytes past the durable offset the sender may send.
  [[nodiscard]] std::uint64_t get_granted_size() const;
  /// Starts a due write and returns a due message. The limit is `window` past the durable offset.
  [[nodiscard]] std::optional<TransferMessage> advance(std::uint64_t window, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  [[nodiscard]] std::optional<TransferState> get_state() const override;
  [[nodiscard]] bool is_delivering() const override;
  void cancel(TimePoint now) override;
  void confirm(TimePoint now) override;
  [[nodiscard]] bool is_expired(TimePoint now) const override;
  void expire(TimePoint now) override;
  [[nodiscard]] bool is_retired(TimePoint /*now*/) const override { return is_retired_; }
  void remove(TimePoint now) override;
  void retry_save(TimePoint now) override;
  void store_at_shutdown(TimePoint now) override;

 private:
  struct Attempt {
    TransferHandle handle{};
    std::uint64_t expected_offset = 0;  ///< The largest offset that either end had recorded.
    std::optional<PrefixDigest> accepted_prefix;
    std::optional<ReceiveBuffer> buffer;
    std::uint64_t limit = 0;
    std::uint64_t largest_limit = 0;  ///< Exceeds `limit` after a stream was idle.
    std::optional<PrefixDigest> final_digest;
    std::optional<TransferFailure> failure;
    TimePoint write_time = kDistantPast;  ///< When the last write started.
    TimePoint segment_time = kDistantPast;
    std::uint64_t received_end = 0;  ///< The largest end of a segment.
    std::uint64_t hashed_part_count = 0;
    bool is_writing = false;
    bool is_acceptance_due = false;
    bool is_progress_due = false;
    bool is_restart_due = false;  ///< The sender must offer the transfer again.
  };

  /// Runs `work(partial_file, file_system)`, adopts the resulting record, and then calls `callback`
  /// with the result unless the attempt has been replaced.
  template <typename Work, typename Callback>
  void run_file_task(Work work, Callback callback, TimePoint now);
  void adopt_record(TransferRecord record, TimePoint now);
  void open_file(const std::string& directory, TimePoint now);
  void accept_attempt(TimePoint now);
  /// For a missing mount, makes the sender offer again later, and reports `error` only once.
  void fail_attempt(const TransferError& error);
  void write_buffered_bytes(TimePoint now);
  void handle_write(const TransferResult<bool>& is_done, bool is_last, TimePoint now);
  /// Updates what this transfer counts against its sender's quota.
  void update_usage();
  void abandon(TransferFailure failure, bool keeps_bytes, TimePoint now);
  void store_confirmation(TimePoint now);
  /// Updates TransferContext::save_errors. Returns false if the save will be retried.
  bool handle_save_result(const Result<void>& result);
  /// Counts a part of the file as hashed, which is progress for the sender.
  void report_hashing();
  void serve_stream_read(TimePoint now);
  void restart_attempt();
  void mark_ended();
  void announce_stream();
  void raise_received_event();
  [[nodiscard]] bool has_all_bytes() const;
  /// Returns whether the partial file belongs to another receive directory than the current one.
  [[nodiscard]] bool is_in_former_directory() const;

  std::shared_ptr<PartialFile> file_;  ///< Used only by tasks.
  std::unique_ptr<Attempt> attempt_;
  std::uint64_t attempt_count_ = 0;
  std::uint64_t read_offset_ = 0;  ///< Of the application's last `read_stream`.
  std::optional<std::size_t> requested_read_size_;
  SenderUsage usage_;
  std::size_t task_count_ = 0;           ///< Of `run_file_task`.
  bool has_final_write_ = false;         ///< A task of `task_count_` may deliver the transfer.
  TransferFailure requested_failure_{};  ///< Of the latest `abandon`.
  bool is_stored_ = false;
  bool is_awaiting_mount_ = false;
  bool is_retired_ = false;
  bool is_partial_file_deleted_ = false;
  bool is_removal_due_ = false;  ///< `remove` awaits `is_partial_file_deleted_`.
  bool is_revoked_ = false;
  bool is_cancellation_unreported_ = false;
  bool is_failure_unreported_ = false;  ///< The final failure awaits its commit.
  bool is_reading_ = false;
  bool is_stream_announced_ = false;
};

}  // namespace roamlink
