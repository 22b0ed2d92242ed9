#pragma once

#include <memory>
#include <optional>

#include "roamlink/transfer_manager.h"
#include "transfer/record_committer.h"
#include "transfer/send_attempt.h"
#include "transfer/source_inspection.h"
#include "transfer/stored_transfer.h"
#include "transfer/stream_input.h"

namespace roamlink {

/// The sending end of one transfer. It runs as a series of attempts, each on one connection.
/// An offer, a final digest, progress and every result follow the commit of the record that holds
/// them. outgoing_transfer.cc has the submission and the attempts, outgoing_result.cc the results.
class OutgoingTransfer final : public StoredTransfer,
                               public std::enable_shared_from_this<OutgoingTransfer> {
 public:
  /// Constructs a new transfer, which `submit` starts.
  OutgoingTransfer(TransferContext& context, const TransferRecord& record, TimePoint now);
  /// Constructs a transfer from before a restart, and repeats its unconfirmed event.
  OutgoingTransfer(TransferContext& context, const StoredTransferRecord& stored, TimePoint now);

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
  [[nodiscard]] bool needs_preparation() const { return stage_ == Stage::kSubmitted; }
  /// Checks the source. Precondition: `needs_preparation()`.
  void prepare(TimePoint now);
  [[nodiscard]] bool is_preparing() const {
    return stage_ == Stage::kPreparing || stage_ == Stage::kComparing;
  }
  [[nodiscard]] bool is_prepared() const { return stage_ == Stage::kPrepared; }
  [[nodiscard]] bool is_running() const { return stage_ != Stage::kStopped; }
  /// Returns whether the receiver's latest answer was that its directory is not mounted.
  [[nodiscard]] bool is_awaiting_mount() const { return is_awaiting_mount_; }
  /// Returns whether this is a queued file that resumes by itself once its source is readable and
  /// its record is writable.
  [[nodiscard]] bool is_blocked() const;
  /// Takes the result of a check of the source. Returns whether `submit` must follow.
  [[nodiscard]] bool try_unblock(bool is_source_readable);
  /// Called when the queue that `submit` asked for no longer holds this transfer.
  void mark_dequeued() { is_queued_ = false; }
  /// As `confirm`, for a file or directory whose removal the caller has added to the batcher.
  void handle_shared_confirmation(TimePoint now);
  /// Returns whether a submission of the same source belongs to this transfer. A confirmed one may
  /// still owe an earlier submission its event.
  [[nodiscard]] bool accepts_submission() const { return get_state() && !committer_.is_removed(); }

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
  enum class Stage : std::uint8_t {
    kStopped,    ///< Suspended, completed or failed.
    kSubmitted,  ///< Awaits `prepare`.
    kPreparing,  ///< Awaits the inspection of the source, and the commit of the record.
    kPrepared,   ///< Awaits the peer, or has an attempt.
    kComparing,  ///< The receiver has delivered it, perhaps before the latest submission.
  };
  /// Only the inspection for a submission may replace a version that was never offered.
  enum class InspectionKind : std::uint8_t { kNone, kResumption, kSubmission };
  /// What the application knows about the peer's absence.
  enum class Absence : std::uint8_t { kNone, kUnreported, kReported };

  [[nodiscard]] bool is_inspecting() const { return running_inspection_ != InspectionKind::kNone; }
  void request_inspection(InspectionKind kind, TimePoint now);
  void handle_inspection(const Inspection& inspection, TimePoint now);
  /// Starts a commit if one is due. Otherwise continues with what awaited the commits.
  void save_record(TimePoint now);
  void handle_commit(const std::optional<TransferRecord>& previous, TimePoint now);
  void spool_input(TimePoint now);
  void start_sending(const TransferAcceptance& acceptance, TimePoint now);
  void handle_read(const TransferResult<void>& result, TimePoint now);
  /// Repeats the TransferProgressEvent while either end hashes the file.
  void report_hashing(TimePoint now);
  void raise_writable_event();
  void raise_started_event();

  // outgoing_result.cc
  void complete_stream(const PrefixDigest& delivered, TimePoint now);
  /// Records the delivery, and reports it once the source is known to have those bytes.
  void complete(const PrefixDigest& delivered, bool compares_source, TimePoint now);
  void handle_comparison(const TransferResult<void>& result, TimePoint now);
  /// Makes the completion due if the source matches. Until the match is stored, the comparison
  /// stays to check further submissions, which would otherwise restart the transfer.
  void finish_comparison(TimePoint now);
  void handle_commit_error(const CommitError& error, TimePoint now);
  void stop(TimePoint now);
  void fail(const TransferError& error, bool tells_peer, TimePoint now);
  void fail_resubmission(const TransferError& error, TimePoint now);
  void fail_finally(const TransferError& error, bool tells_peer, TimePoint now);
  /// Withholds the failure for `error` until the receiver has answered the abort, or has timed out.
  void await_abort_confirmation(const TransferError& error);
  /// Returns the withheld failure, if any.
  std::optional<TransferError> take_provisional_error();
  void report_provisional_error();
  void register_if_blocked();
  void mark_ended();
  void raise_completed_event();
  [[nodiscard]] bool keeps_spool() const;
  /// Returns the error for a `reason` that does not come from the receiver.
  [[nodiscard]] TransferError make_unanswered_error(TransferFailure reason) const;
  /// Returns whether it expired although the receiver may have delivered it. Its record is then
  /// kept for as long as that of a delivery.
  [[nodiscard]] bool has_expired_without_result() const;

  RecordCommitter committer_;
  TaskScope inspection_tasks_{context_.storage, TransferId{}};
  std::unique_ptr<StreamInput> input_;            ///< Null unless this is a stream.
  std::unique_ptr<SendAttempt> attempt_;          ///< Null outside Stage::kPrepared.
  std::unique_ptr<SourceComparison> comparison_;  ///< Null outside Stage::kComparing.
  std::unique_ptr<TransferError> provisional_error_;
  SyncToken sync_token_;                 ///< Of a submission that awaits a check of its source.
  TimePoint retry_time_ = kDistantPast;  ///< Of an offer that the receiver asked to repeat later.
  TimePoint progress_time_;              ///< Of the latest progress event, or of the attempt.
  Stage stage_ = Stage::kStopped;
  InspectionKind running_inspection_ = InspectionKind::kNone;
  InspectionKind due_inspection_ = InspectionKind::kNone;
  Absence absence_ = Absence::kNone;
  bool is_queued_ = false;
  bool is_awaiting_mount_ = false;
  bool is_completion_due_ = false;
  bool defers_failure_ = false;
  /// No attempt has opened the source since the latest submission, or since the record was loaded.
  bool is_source_unread_ = false;
  /// False while it has only resumed by itself, unless it was loaded as resubmitted.
  bool has_submission_ = false;
  /// It was unblocked, and neither progress nor a failed check has followed. A source with a
  /// damaged block passes every check.
  bool has_retried_ = false;
};

}  // namespace roamlink
