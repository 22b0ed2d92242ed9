// The results of an OutgoingTransfer: completion, failure, cancellation, confirmation and expiry.

#include <fmt/format.h>

#include <cassert>

#include "transfer/outgoing_transfer.h"

namespace roamlink {
namespace {

/// Returns whether sending again can resume after `reason`. `saved_size` is what would be lost.
bool is_resumable(TransferFailure reason, std::uint64_t saved_size, bool was_queued) {
  switch (reason) {
    case TransferFailure::kDiskFull:
    case TransferFailure::kReceiverIoError:
      return true;  // The receiver may hold more than it acknowledged.
    case TransferFailure::kUnknownPeer:
    case TransferFailure::kRevoked:
    case TransferFailure::kQuotaExceeded:
    case TransferFailure::kRefused:
    case TransferFailure::kSizeLimitExceeded:
    case TransferFailure::kTooManyTransfers:
      return saved_size > 0;
    case TransferFailure::kSourceUnreadable:
      return saved_size > 0 || was_queued;  // The receiver may even have delivered it.
    default:
      return false;
  }
}

/// Returns whether `record` is a stream that was suspended by an answer which rules out its
/// delivery. A storage error does not: it may follow the write of the receiver's completed record.
bool is_rejected_stream(const TransferRecord& record) {
  return record.kind == TransferKind::kStream && record.phase == RecordPhase::kSuspended &&
         (record.failure == TransferFailure::kRefused ||
          record.failure == TransferFailure::kSizeLimitExceeded ||
          record.failure == TransferFailure::kTooManyTransfers ||
          record.failure == TransferFailure::kQuotaExceeded);
}

}  // namespace

/// After a restore of the state directory, the receiver may have completed other bytes.
void OutgoingTransfer::complete_stream(const PrefixDigest& delivered, TimePoint now) {
  if (!record_.is_size_final || record_.size != delivered.size) {
    return fail({TransferFailure::kSourceChanged,
                 fmt::format("the receiver has completed it with {} bytes", delivered.size)},
                /*tells_peer=*/false, now);
  }
  if (attempt_->get_final_digest() == delivered || record_.acknowledged.hash == delivered.hash) {
    return complete(delivered, /*compares_source=*/false, now);
  }
  // Otherwise a comparison is running, or the next query is answered again.
  if (attempt_->get_state() != SendAttempt::State::kOffering) return;
  attempt_->verify_prefix(
      record_, delivered,
      [this, delivered](const TransferResult<void>& result, TimePoint time) {
        if (!result) return fail(result.error(), /*tells_peer=*/false, time);
        complete(delivered, /*compares_source=*/false, time);
      },
      now);
}

void OutgoingTransfer::complete(const PrefixDigest& delivered, bool compares_source,
                                TimePoint now) {
  const bool has_started = attempt_ && attempt_->is_sending();
  stop(now);
  record_.acknowledged = delivered;
  record_.phase = RecordPhase::kCompleted;
  record_.is_resubmitted = record_.is_legacy = false;
  activity_time_ = progress_time_ = now;
  if (compares_source && !input_ && is_source_unread_ && delivered.hash != ContentHash{}) {
    stage_ = Stage::kComparing;
    comparison_ = std::make_unique<SourceComparison>(
        context_.storage, record_, std::bind_front(&OutgoingTransfer::report_hashing, this),
        std::bind_front(&OutgoingTransfer::handle_comparison, this), now);
  } else {
    if (!has_started) raise_started_event();
    is_completion_due_ = true;
  }
  save_record(now);
}

void OutgoingTransfer::handle_comparison(const TransferResult<void>& result, TimePoint now) {
  return result ? save_record(now) : fail(result.error(), /*tells_peer=*/false, now);
}

void OutgoingTransfer::finish_comparison(TimePoint now) {
  if (!comparison_ || !comparison_->is_matching()) return;
  stop(now);
  is_completion_due_ = true;
  raise_started_event();
}

void OutgoingTransfer::raise_completed_event() {
  raise_event(TransferCompletedEvent{record_.id, record_.size, record_.peer, record_.name});
}

void OutgoingTransfer::stop(TimePoint now) {
  stage_ = Stage::kStopped;
  due_inspection_ = InspectionKind::kNone;
  retry_time_ = kDistantPast;
  is_awaiting_mount_ = false;
  comparison_.reset();
  end_attempt(now);
}

/// The event that this raises is not stored. It is no result, unless the transfer is not stored.
void OutgoingTransfer::handle_commit_error(const CommitError& error, TimePoint now) {
  const TransferError failure{.reason = TransferFailure::kSourceUnreadable,
                              .detail = error.error.message,
                              .is_record_unwritable = true};
  if (!committer_.get_stored_record()) {
    context_.submission_error = make_save_error(record_, error.error);
    if (is_running()) raise_event(make_failed_event(record_, failure));
    return remove(now);
  }
  finish_comparison(now);
  const bool is_first = context_.save_errors.insert_or_assign(record_.id, error.error).second;
  const bool withholds_result =
      is_completion_due_ ||
      (committer_.has_unraised_failure() && record_.failure != TransferFailure::kCancelled);
  if (is_running() || (is_first && withholds_result)) {
    raise_event(make_failed_event(record_, failure));
  }
  if (!is_running()) return;
  // The receiver has not got the final digest.
  if (attempt_ && attempt_->get_state() == SendAttempt::State::kStoringDelivery) {
    record_.may_be_delivered = false;
  }
  stop(now);
  record_.is_resubmitted = has_retried_ = false;
  if (record_.phase == RecordPhase::kCompleted) return;
  record_.failure = failure.reason;
  if (input_) record_.phase = RecordPhase::kSuspended;
  if (record_.is_offered) context_.aborts.push_back({shared_from_this(), failure.reason});
  register_if_blocked();
}

void OutgoingTransfer::fail(const TransferError& error, bool tells_peer, TimePoint now) {
  // A check of the source shows when such a failure has ended.
  if (!attempt_ || error.is_open_failure) has_retried_ = false;
  stop(now);
  take_provisional_error();
  if (defers_failure_ && committer_.has_record() && record_.is_inspected) {
    record_.is_resubmitted = record_.phase == RecordPhase::kCompleted;
    if (error.reason == TransferFailure::kSourceChanged) record_.failure = error.reason;
    if (tells_peer && record_.is_offered && !record_.is_resubmitted) {
      context_.aborts.push_back({shared_from_this(), error.reason});
    }
    return save_record(now);
  }
  record_.is_resubmitted = false;
  const bool is_cancelled = error.reason == TransferFailure::kCancelled;
  if (record_.phase == RecordPhase::kCompleted) {
    if (!is_cancelled) return fail_resubmission(error, now);
    record_.is_offered = record_.may_be_delivered = true;
  }
  // The source may have been deleted after a delivery of which the sender has not heard.
  const bool asks_peer = error.reason == TransferFailure::kSourceUnreadable && !input_ &&
                         !has_submission_ && is_source_unread_;
  tells_peer = asks_peer || (tells_peer && record_.is_offered);
  if (tells_peer) context_.aborts.push_back({shared_from_this(), error.reason});
  record_.failure = error.reason;
  if (record_.phase == RecordPhase::kCompleted && !committer_.is_removed()) {
    // The record prevents a second copy until the receiver denies the delivery.
    await_abort_confirmation({TransferFailure::kPeerUnreachable});
    return save_record(now);
  }
  // The bytes of a stream exist nowhere else, so any failure that can be fixed keeps them.
  if (!error.is_result_unknown &&
      !is_resumable(error.reason, input_ ? input_->get_written_size() : record_.acknowledged.size,
                    committer_.has_record())) {
    return fail_finally(error, tells_peer, now);
  }
  if (asks_peer) {
    await_abort_confirmation(error);
  } else {
    record_.phase = RecordPhase::kSuspended;
    committer_.add_failure(make_failed_event(record_, error));
  }
  register_if_blocked();
  save_record(now);
}

void OutgoingTransfer::fail_resubmission(const TransferError& error, TimePoint now) {
  // Without a submission, the delivery is the only result, as after a late cancellation.
  if (has_submission_ || !error.is_source_missing) {
    committer_.add_failure(make_failed_event(record_, error));
  } else {
    raise_started_event();
  }
  // The submission withdrew that event. A source that still exists may be a newer version.
  is_completion_due_ = error.is_source_missing && !committer_.is_removed();
  // The record prevents a second copy for as long as the source is the one that was delivered.
  return error.reason == TransferFailure::kSourceChanged ? remove(now) : save_record(now);
}

void OutgoingTransfer::fail_finally(const TransferError& error, bool tells_peer, TimePoint now) {
  record_.phase = RecordPhase::kFailed;
  // The receiver's part expires by itself.
  record_.is_offered = tells_peer && error.reason != TransferFailure::kExpired;
  activity_time_ = now;
  if (error.reason == TransferFailure::kCancelled && tells_peer) {
    // Only the receiver's answer proves that it has not delivered.
    await_abort_confirmation(
        {record_.may_be_delivered ? TransferFailure::kPeerUnreachable : error.reason});
  } else {
    TransferFailedEvent event = make_failed_event(record_, error);
    if (keeps_spool()) {
      event.message += fmt::format("; the {} bytes stored stay in {} until they expire",
                                   record_.size, escape_transfer_name(record_.path));
    }
    committer_.add_failure(std::move(event));
  }
  if (!needs_abort() && !keeps_spool()) return remove(now);
  save_record(now);
  if (!input_ || keeps_spool()) return;
  tasks_.run_task([path = record_.path](
                      FileSystem& file_system) { std::ignore = file_system.remove_file(path); },
                  now);
}

void OutgoingTransfer::await_abort_confirmation(const TransferError& error) {
  provisional_error_ = std::make_unique<TransferError>(error);
  // After any other failure, the next start tries the transfer again.
  if (record_.failure == TransferFailure::kCancelled) {
    committer_.add_provisional_failure(make_failed_event(record_, error));
  }
}

std::optional<TransferError> OutgoingTransfer::take_provisional_error() {
  committer_.discard_provisional_failure();
  const auto error = std::exchange(provisional_error_, nullptr);
  return error ? std::optional(*error) : std::nullopt;
}

void OutgoingTransfer::report_provisional_error() {
  const std::optional<TransferError> error = take_provisional_error();
  if (!error || (defers_failure_ && record_.phase == RecordPhase::kTransferring)) return;
  if (record_.phase == RecordPhase::kTransferring) record_.phase = RecordPhase::kSuspended;
  committer_.add_failure(make_failed_event(record_, *error));
}

bool OutgoingTransfer::keeps_spool() const {
  return record_.kind == TransferKind::kStream && record_.size > 0 &&
         (record_.failure == TransferFailure::kSourceChanged ||
          record_.failure == TransferFailure::kHashMismatch);
}

bool OutgoingTransfer::needs_abort() const {
  return !has_ended_ && record_.phase == RecordPhase::kFailed && record_.is_offered;
}

void OutgoingTransfer::handle_abort_confirmation(const std::optional<PrefixDigest>& delivered,
                                                 TimePoint now) {
  if (!provisional_error_) return discard_abort(now);
  const bool is_cancelled = record_.failure == TransferFailure::kCancelled;
  if (delivered && record_.is_size_final && delivered->size == record_.size &&
      (!input_ || record_.size == 0 || delivered->hash == record_.acknowledged.hash)) {
    take_provisional_error();
    return complete(*delivered, /*compares_source=*/is_cancelled, now);
  }
  if (is_cancelled && !delivered) *provisional_error_ = {TransferFailure::kCancelled};
  report_provisional_error();
  if (record_.phase == RecordPhase::kCompleted) return remove(now);
  return needs_abort() ? discard_abort(now) : save_record(now);
}

void OutgoingTransfer::discard_abort(TimePoint now) {
  if (!needs_abort()) return;
  record_.is_offered = false;
  return keeps_spool() ? save_record(now) : remove(now);
}

void OutgoingTransfer::handle_abort_timeout(TimePoint now) {
  if (!provisional_error_) return;
  report_provisional_error();
  save_record(now);
}

bool OutgoingTransfer::is_blocked() const {
  return context_.settings.resumes_stored_transfers && !has_ended_ && !is_running() &&
         record_.phase <= RecordPhase::kSuspended && record_.kind != TransferKind::kStream &&
         record_.is_inspected && record_.failure == TransferFailure::kSourceUnreadable;
}

void OutgoingTransfer::register_if_blocked() {
  if (is_blocked()) context_.blocked_transfers.emplace(record_.submission_index, record_.id);
}

bool OutgoingTransfer::try_unblock(bool is_source_readable) {
  if (!is_blocked()) return false;
  has_retried_ &= is_source_readable;
  if (!is_source_readable || context_.save_errors.contains(record_.id) ||
      std::exchange(has_retried_, true)) {
    return false;
  }
  record_.phase = RecordPhase::kTransferring;
  return true;
}

void OutgoingTransfer::remove_if_superseded(SourceVersion version, TimePoint now) {
  if (record_.kind != TransferKind::kFile || !accepts_submission() ||
      (record_.size == version.size && record_.source_stamp == version.modification_stamp)) {
    return;
  }
  if (is_confirmable()) {
    if (record_.is_self_confirming) confirm(now);
    return;
  }
  // An earlier release did not store whether it had offered the id, so no other version may use it.
  const bool is_unstarted_legacy_record =
      record_.submission_index == 0 && record_.acknowledged.size == 0 && !attempt_;
  const bool has_deferred_change =
      !is_running() && record_.failure == TransferFailure::kSourceChanged;
  if (!is_unstarted_legacy_record && !has_deferred_change && !has_expired_without_result()) return;
  if (is_running() && has_submission_) {
    committer_.add_failure(make_failed_event(
        record_, {TransferFailure::kSourceChanged, "a later submission has replaced it"}));
  }
  remove(now);
}

void OutgoingTransfer::cancel(TimePoint now) {
  assert(get_state() && get_state() != TransferState::kCompleted);
  if (!sync_token_) sync_token_ = context_.sync_token;
  defers_failure_ = false;
  fail({TransferFailure::kCancelled}, /*tells_peer=*/true, now);
}

void OutgoingTransfer::confirm(TimePoint now) {
  if (!is_running() || input_) return remove(now);
  committer_.commit_removal(record_, now);
}

void OutgoingTransfer::handle_shared_confirmation(TimePoint now) {
  if (has_ended_) return;
  // A later commit may have stored the record again.
  if (is_running() || provisional_error_ || !committer_.is_current(record_)) return confirm(now);
  mark_ended();
}

void OutgoingTransfer::remove(TimePoint now) {
  stop(now);
  report_provisional_error();
  mark_ended();
  committer_.hold_token(std::exchange(sync_token_, nullptr));
  committer_.commit_removal(record_, now);
}

void OutgoingTransfer::mark_ended() {
  // One caller of `queue_file` can confirm or supersede a delivery whose event another awaits.
  if (context_.settings.uses_queue_file && std::exchange(is_completion_due_, false)) {
    raise_completed_event();
  }
  has_ended_ = true;
  context_.save_errors.erase(record_.id);
  context_.ended_transfers.push_back(record_.id);
}

bool OutgoingTransfer::is_expired(TimePoint now) const {
  const bool is_final = record_.phase == RecordPhase::kCompleted || has_expired_without_result();
  // Releases before 0.3.0 did not store whether another file of the same `send` had failed.
  const bool is_legacy_delivery = record_.is_legacy && record_.phase == RecordPhase::kCompleted;
  if (record_.is_self_confirming && !is_legacy_delivery && is_retired(now)) return true;
  const bool is_exempt = !is_running() && (is_final || context_.settings.is_temporary);
  return !has_ended_ && !is_exempt && now - activity_time_ >= context_.settings.expiry;
}

void OutgoingTransfer::expire(TimePoint now) {
  if (record_.phase == RecordPhase::kFailed || is_retired(now)) return remove(now);
  const TransferError error = make_unanswered_error(TransferFailure::kExpired);
  if (error.is_result_unknown) {
    activity_time_ = now;
    // After `expired`, its name would open a new stream, which could be a second copy.
    if (record_.kind == TransferKind::kStream) return;
  }
  fail(error, attempt_ != nullptr && !error.is_result_unknown, now);
}

TransferError OutgoingTransfer::make_unanswered_error(TransferFailure reason) const {
  return {.reason = reason,
          .is_result_unknown = record_.may_be_delivered && record_.is_size_final &&
                               record_.phase <= RecordPhase::kSuspended &&
                               !is_rejected_stream(record_)};
}

bool OutgoingTransfer::has_expired_without_result() const {
  return !has_ended_ && record_.phase == RecordPhase::kSuspended &&
         record_.failure == TransferFailure::kExpired;
}

bool OutgoingTransfer::is_retired(TimePoint now) const {
  return (is_confirmable() || has_expired_without_result()) && !is_running() &&
         !context_.settings.is_temporary && (now - activity_time_) / 2 >= context_.settings.expiry;
}

}  // namespace roamlink
