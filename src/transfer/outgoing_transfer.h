#pragma once

#include <memory>
#include <optional>

#include "roamlink/transfer_manager.h"
#include "transfer/source_inspection.h"
#include "transfer/source_reader.h"
#include "transfer/spool_writer.h"
#include "transfer/stored_transfer.h"
#include "transfer/transfer_buffers.h"

namespace roamlink {

/// The sending end of one transfer. It runs as a series of attempts, each on one connection.
/// Progress and completion are raised only after the record that holds them has been saved.
class OutgoingTransfer final : public StoredTransfer,
                               public std::enable_shared_from_this<OutgoingTransfer> {
 public:
  /// Constructs a new transfer, which `submit` starts. If `record` is offered, it has an id marker.
  OutgoingTransfer(TransferContext& context, const TransferRecord& record, TimePoint now);
  /// Constructs a transfer from before a restart, and repeats its unconfirmed event.
  OutgoingTransfer(TransferContext& context, LoadedRecord loaded, TimePoint now);

  /// Starts or resumes the transfer. Returns whether it must be added to its peer's queue.
  [[nodiscard]] bool submit();
  /// Checks the source and saves the record for a submission by the application. Follows `submit`.
  void store_submission(bool is_self_confirming, TimePoint now);
  /// See TransferManager::require_confirmation.
  void require_confirmation(TimePoint now);
  /// See TransferManager::defer_failures.
  void defer_failure() { defers_failure_ = true; }
  /// Ends this transfer if a new one of `version` must replace it. See TransferManager::queue_file.
  void remove_if_superseded(SourceVersion version, TimePoint now);
  [[nodiscard]] bool needs_preparation() const {
    return is_running_ && stage_ == Stage::kSubmitted;
  }
  /// Checks the source. Precondition: `needs_preparation()`.
  void prepare(TimePoint now);
  [[nodiscard]] bool is_preparing() const { return is_running_ && stage_ == Stage::kPreparing; }
  [[nodiscard]] bool is_prepared() const { return stage_ == Stage::kPrepared; }
  [[nodiscard]] bool is_running() const { return is_running_; }
  /// Returns whether this is a queued file that resumes by itself once its source is readable and
  /// its record is writable.
  [[nodiscard]] bool is_blocked() const;
  /// Takes the result of a check of the source. Returns whether `submit` must follow.
  [[nodiscard]] bool try_unblock(bool is_source_readable);
  /// Called when the queue that `submit` asked for no longer holds this transfer.
  void mark_dequeued() { is_queued_ = false; }
  [[nodiscard]] const std::shared_ptr<RecordFile>& get_record_file() const { return record_file_; }
  /// Confirms a completed file or directory, and leaves the removal of its record to the caller.
  /// Returns null, without any effect, if `confirm` must be used instead.
  [[nodiscard]] std::shared_ptr<RecordFile> detach_record();
  /// Returns whether a submission of the same source belongs to this transfer. A confirmed one may
  /// still owe an earlier submission its event.
  [[nodiscard]] bool accepts_submission() const { return get_state() && !is_confirmed_; }

  Result<std::size_t> write_stream(std::uint64_t offset, ByteView data, TimePoint now);
  Result<void> finish_stream(TimePoint now);

  /// Returns whether this is an open stream whose written bytes are all acknowledged.
  [[nodiscard]] bool is_idle_stream() const;
  /// Returns whether this is an accepted stream that has been idle for several seconds.
  [[nodiscard]] bool is_preemptible(TimePoint now) const;

  /// Returns whether the record is kept until the receiver confirms an abort.
  [[nodiscard]] bool needs_abort() const;
  /// A cancellation that is not yet reported becomes a completion if the receiver has `delivered`.
  void handle_abort_confirmation(const std::optional<PrefixDigest>& delivered, TimePoint now);
  /// Raises the event of a cancellation without waiting for the receiver any longer.
  void handle_abort_timeout(TimePoint now);
  /// Gives up telling the receiver, which can never answer.
  void discard_abort(TimePoint now);

  [[nodiscard]] std::optional<TransferHandle> get_handle() const;
  [[nodiscard]] bool is_attempt_due(TimePoint now) const;
  /// Precondition: `is_attempt_due(now)`.
  void start_attempt(TransferHandle handle, TimePoint now);
  void end_attempt(TimePoint now);
  /// Ends the attempt. The transfer waits for its peer, unless `reason` is kRevoked, or is
  /// kUnknownPeer and the transfer has not waited before. Idempotent.
  void handle_disconnected(TransferFailure reason, TimePoint now);

  /// Precondition for these: an attempt exists, and a message has its handle.
  void handle_message(const TransferAcceptance& acceptance, TimePoint now);
  void handle_message(const TransferProgress& progress, TimePoint now);
  void handle_message(const TransferRejection& rejection, TimePoint now);
  [[nodiscard]] std::optional<TransferMessage> poll_message(Duration rtt, TimePoint now);
  void mark_lost(IntegerRange range);

  [[nodiscard]] SendBuffer::Segment take_segment(std::size_t max_size);
  /// Starts the next read of the source, if one is due.
  void read_ahead(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  [[nodiscard]] std::optional<TransferState> get_state() const override;
  void cancel(TimePoint now) override;
  void confirm(TimePoint now) override;
  [[nodiscard]] bool is_expired(TimePoint now) const override;
  void expire(TimePoint now) override;
  [[nodiscard]] bool is_retired(TimePoint now) const override;
  void remove(TimePoint now) override;
  void retry_save(TimePoint now) override;
  void store_at_shutdown(TimePoint now) override;

 private:
  enum class Stage : std::uint8_t { kSubmitted, kPreparing, kPrepared };

  struct Attempt {
    TransferHandle handle{};
    TaskScope tasks;
    TimePoint message_time;                ///< Of the next offer or query.
    unsigned unanswered_count = 0;         ///< Messages since the last answer.
    std::shared_ptr<SourceReader> reader;  ///< Null until the receiver accepts.
    std::optional<SendBuffer> buffer;      ///< Empty until the prefix is verified.
    std::uint64_t limit = 0;
    bool is_reading = false;
    std::optional<PrefixDigest> final_digest;
    /// The receiver cannot deliver without `final_digest`, so the sender withholds it until it has
    /// sent every byte and saved TransferRecord::may_be_delivered.
    bool is_digest_released = false;
  };

  /// The application's bytes on their way to the spool file.
  struct StreamInput {
    Bytes pending;
    std::uint64_t written_size = 0;
    bool is_appending = false;
    bool is_finished = false;
    bool is_rewound = false;  ///< Accepted bytes were dropped, and no event has said so yet.
    std::shared_ptr<SpoolWriter> writer;  ///< Used only by tasks. Null before the first append.
  };

  void start_inspection(bool is_final);
  void handle_inspection(const Inspection& inspection, const Result<void>& result, TimePoint now);
  void finish_preparation(TimePoint now);
  /// Compares the source with the delivered bytes.
  void start_comparison(bool is_repetition, TimePoint now);
  /// Accepts a match only if no submission has followed the latest check of the source. The second
  /// check reads the bytes again. Later ones compare only size and time, so that frequent
  /// submissions cannot prevent a result.
  void finish_comparison(const TransferResult<void>& result, bool is_repetition, TimePoint now);
  void repeat_completion(const TransferResult<void>& verification, TimePoint now);
  void start_sending(const TransferAcceptance& acceptance, TimePoint now);
  void handle_chunk(TransferResult<SourceReader::Chunk> chunk, TimePoint now);
  void prepare_digest_release(TimePoint now);
  /// `flag_result` is that of storing TransferRecord::may_be_delivered.
  void release_digest(const Result<void>& flag_result, TimePoint now);
  void complete_stream(const PrefixDigest& delivered, TimePoint now);
  void complete(const ContentHash& delivered_hash, TimePoint now);
  void spool_input(TimePoint now);
  void store_input_at_shutdown(TimePoint now);
  /// Starts the next due inspection or save. If none is due, raises the events that awaited them.
  void save_record(TimePoint now);
  void handle_record_saved(TransferRecord saved, const Result<void>& result, TimePoint now);
  void fail(const TransferError& error, bool tells_peer, TimePoint now);
  void register_if_blocked();
  void mark_ended();
  void remove_files(TimePoint now);
  void raise_writable_event();
  void raise_started_event();
  void raise_completed_event();
  [[nodiscard]] bool is_awaiting_answer() const;
  /// Returns whether the delivered bytes may be older than the latest submission. A preparation
  /// compares them.
  [[nodiscard]] bool needs_source_comparison() const;
  [[nodiscard]] bool keeps_spool() const;
  /// Returns the error for a `reason` that does not come from the receiver.
  [[nodiscard]] TransferError make_unanswered_error(TransferFailure reason) const;
  /// Returns whether it expired although the receiver may have delivered it. Its record is then
  /// kept for as long as that of a delivery.
  [[nodiscard]] bool has_expired_without_result() const;

  std::shared_ptr<RecordFile> record_file_;  ///< Used only by tasks.
  std::optional<TransferRecord> saved_record_;
  std::unique_ptr<Attempt> attempt_;
  StreamInput input_;
  SyncToken sync_token_;  ///< Of a change that no task has taken yet.
  /// Raised when it is durable, so that a cancelled transfer does not return after a crash. Also
  /// holds a suspension that the receiver's answer may turn into a completion.
  std::optional<TransferFailedEvent> cancellation_event_;
  TimePoint retry_time_ = kDistantPast;  ///< Of an offer that the receiver asked to repeat later.
  bool is_queued_ = false;
  bool is_running_ = false;
  Stage stage_ = Stage::kSubmitted;
  bool is_saving_ = false;
  bool is_inspecting_ = false;  ///< Implies `is_saving_`.
  bool is_inspection_due_ = false;
  bool is_submission_unsaved_ = false;
  bool is_comparing_ = false;
  bool is_comparison_outdated_ = false;  ///< A submission has followed the start of its check.
  bool is_retry_due_ = false;
  bool is_completion_due_ = false;
  /// The receiver has reported the delivery since the transfer last started.
  bool is_delivery_reported_ = false;
  bool awaits_abort_confirmation_ = false;
  /// No attempt has opened the source since the latest submission, or since the record was loaded.
  bool is_source_unread_ = false;
  /// False while it has only resumed by itself, unless it was loaded as resubmitted.
  bool has_submission_ = false;
  bool is_confirmed_ = false;
  bool defers_failure_ = false;
  bool was_stored_ = false;  ///< A save has succeeded.
  /// Loaded as never offered, but an earlier run may have been unable to write the record.
  bool may_have_unsaved_offer_ = false;
  /// Completed by a release that did not store whether another file of the same `send` failed.
  bool is_legacy_delivery_ = false;
  /// It was unblocked, and neither progress nor a failed check has followed. A source with a
  /// damaged block passes every check.
  bool has_retried_ = false;
  bool needs_writable_record_ = false;  ///< The record caused the latest suspension.
  bool has_waited_ = false;
  bool is_interruption_raised_ = false;
};

}  // namespace roamlink
