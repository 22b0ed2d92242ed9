#include "transfer/outgoing_transfer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>

namespace roamlink {
namespace {

/// A stream that writes more often keeps its attempt while other transfers wait.
constexpr Duration kMinPreemptionIdleTime = 4s;
/// The interval of offers to a peer that is connected but not receiving.
constexpr Duration kDeferredOfferInterval = 4s;
constexpr Duration kHashingReportInterval = 200ms;

std::unique_ptr<StreamInput> make_input(TransferContext& context, const TransferRecord& record) {
  if (record.kind != TransferKind::kStream) return nullptr;
  return std::make_unique<StreamInput>(context.storage, context.store, record);
}

}  // namespace

OutgoingTransfer::OutgoingTransfer(TransferContext& context, const TransferRecord& record,
                                   TimePoint now)
    : StoredTransfer(context, record, now),
      committer_(context, record.id, std::nullopt),
      input_(make_input(context, record)) {}

OutgoingTransfer::OutgoingTransfer(TransferContext& context, const StoredTransferRecord& stored,
                                   TimePoint now)
    : StoredTransfer(context, stored, now),
      committer_(context, record_.id, record_),
      input_(make_input(context, record_)),
      absence_(Absence::kUnreported),
      is_source_unread_(true),
      has_submission_(record_.is_resubmitted) {
  if (record_.phase == RecordPhase::kCompleted && !record_.is_resubmitted) raise_completed_event();
  if (record_.phase == RecordPhase::kSuspended) register_if_blocked();
}

bool OutgoingTransfer::submit() {
  is_source_unread_ = true;
  absence_ = std::min(absence_, Absence::kUnreported);
  if (is_running()) {
    if (attempt_ && attempt_->is_sending()) raise_started_event();
    if (is_prepared()) raise_writable_event();
    return false;
  }
  stage_ = Stage::kSubmitted;
  take_provisional_error();
  is_completion_due_ = false;
  request_advance();
  return !std::exchange(is_queued_, true);
}

void OutgoingTransfer::store_submission(bool is_self_confirming, TimePoint now) {
  if (!is_running()) return;
  has_submission_ = true;
  if (comparison_) comparison_->handle_submission(now);
  activity_time_ = now;
  // The application would take these events for the result of this submission.
  if (!input_) context_.events.withdraw_completion(record_.id);
  context_.events.withdraw_earlier_failures(record_.id);
  defers_failure_ = false;
  if (!sync_token_) sync_token_ = context_.sync_token;
  if (stage_ == Stage::kSubmitted) stage_ = Stage::kPreparing;
  if (record_.phase == RecordPhase::kSuspended) record_.phase = RecordPhase::kTransferring;
  record_.is_self_confirming = is_self_confirming;
  record_.is_legacy = false;
  record_.is_resubmitted = record_.phase == RecordPhase::kCompleted && stage_ != Stage::kComparing;
  committer_.mark_modified();
  request_inspection(InspectionKind::kSubmission, now);
}

void OutgoingTransfer::require_confirmation(TimePoint now) {
  if (!std::exchange(record_.is_self_confirming, false)) return;
  record_.is_legacy = false;
  save_record(now);
}

void OutgoingTransfer::prepare(TimePoint now) {
  assert(needs_preparation());
  stage_ = Stage::kPreparing;
  request_inspection(InspectionKind::kResumption, now);
}

void OutgoingTransfer::request_inspection(InspectionKind kind, TimePoint now) {
  if (input_) return save_record(now);
  if (is_inspecting()) {
    due_inspection_ = std::max(due_inspection_, kind);
    return;
  }
  running_inspection_ = kind;
  inspection_tasks_.run_task(
      [record = record_, kind](FileSystem& file_system) {
        return inspect_record(file_system, record, kind == InspectionKind::kSubmission);
      },
      std::bind_front(&OutgoingTransfer::handle_inspection, this), now);
}

void OutgoingTransfer::handle_inspection(const Inspection& inspection, TimePoint now) {
  running_inspection_ = InspectionKind::kNone;
  if (has_ended_) return;
  request_advance();
  const TransferRecord& inspected = inspection.record;
  std::tie(record_.kind, record_.size, record_.source_stamp, record_.is_inspected) =
      std::tie(inspected.kind, inspected.size, inspected.source_stamp, inspected.is_inspected);
  if (due_inspection_ != InspectionKind::kNone) {
    // A later submission has its own inspection.
    request_inspection(std::exchange(due_inspection_, InspectionKind::kNone), now);
  } else if (is_running() && inspection.error) {
    return fail(*inspection.error, /*tells_peer=*/true, now);
  }
  save_record(now);
}

void OutgoingTransfer::save_record(TimePoint now) {
  if (has_ended_ || (is_inspecting() && !record_.is_inspected)) return;
  // A start raises the event of a completed record at once, unless it is resubmitted.
  TransferRecord record = record_;
  record.is_resubmitted |= comparison_ && !comparison_->has_matched();
  const bool is_rechecking = comparison_ && !record.is_resubmitted && !comparison_->is_matching();
  if (!is_inspecting() && !is_rechecking)
    committer_.hold_token(std::exchange(sync_token_, nullptr));
  const auto callback = [this](const CommitResult& result,
                               const std::optional<TransferRecord>& previous, TimePoint time) {
    if (has_ended_) return;
    request_advance();
    return result ? handle_commit(previous, time) : handle_commit_error(result.error(), time);
  };
  if (!committer_.commit_record(record, callback, now)) return;
  finish_comparison(now);
  if (std::exchange(is_completion_due_, false)) raise_completed_event();
  if (stage_ != Stage::kPreparing || is_inspecting()) return;
  // Only the receiver knows whether it still has a completed transfer; it may be a new device.
  stage_ = Stage::kPrepared;
  request_advance();
  raise_writable_event();
  spool_input(now);
}

void OutgoingTransfer::handle_commit(const std::optional<TransferRecord>& previous, TimePoint now) {
  context_.save_errors.erase(record_.id);
  const TransferRecord& stored = *committer_.get_stored_record();
  if (attempt_) attempt_->handle_commit(stored, now);
  if (previous && record_.phase != RecordPhase::kFailed) {
    if (!stored.is_size_final && previous->size != stored.size && is_prepared()) {
      raise_event(StreamWritableEvent{stored.id, stored.size});
    }
    if (stored.acknowledged.size > previous->acknowledged.size) {
      progress_time_ = now;
      raise_event(TransferProgressEvent{stored.id, stored.acknowledged.size, stored.size});
    }
  }
  save_record(now);
}

void OutgoingTransfer::retry_save(TimePoint now) { save_record(now); }

void OutgoingTransfer::store_at_shutdown(TimePoint now) {
  if (has_ended_) return;
  RecordBatcher::Preparation prepare;
  if (input_ && record_.phase <= RecordPhase::kSuspended) {
    prepare = input_->make_final_append(record_);
  } else if (is_running() &&
             std::max(running_inspection_, due_inspection_) == InspectionKind::kSubmission) {
    // If this fails, the next start tries again and reports the error.
    prepare = [](FileSystem& file_system, StoreChange& change) {
      TransferRecord& row = change.rows.records.front().record;
      row = inspect_record(file_system, row, /*is_submission=*/true).record;
    };
  }
  TransferRecord record = record_;
  record.is_resubmitted |= comparison_ && !comparison_->is_matching();
  committer_.commit_at_shutdown(record, std::move(prepare), now);
}

Result<std::size_t> OutgoingTransfer::write_stream(std::uint64_t offset, ByteView data,
                                                   TimePoint now) {
  if (input_->get_state() != StreamInput::State::kOpen || !is_running()) {
    return make_error(ErrorCode::kClosed,
                      fmt::format("stream {} is finished or suspended", to_string(record_.id)));
  }
  if (offset != input_->get_written_size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("offset is {}, but {} bytes have been written to stream {}",
                                  offset, input_->get_written_size(), to_string(record_.id)));
  }
  const std::size_t size = input_->write_bytes(data);
  spool_input(now);
  return size;
}

Result<void> OutgoingTransfer::finish_stream(TimePoint now) {
  if (input_->get_state() == StreamInput::State::kRewound) {
    return make_error(ErrorCode::kClosed,
                      fmt::format("stream {} stored only {} of the bytes written; open it again, "
                                  "and continue at the stored_bytes of its next writable event",
                                  to_string(record_.id), record_.size));
  }
  input_->set_state(StreamInput::State::kFinished);
  spool_input(now);
  return {};
}

bool OutgoingTransfer::is_idle_stream() const {
  return input_ && is_prepared() && input_->get_state() != StreamInput::State::kFinished &&
         record_.acknowledged.size == input_->get_written_size();
}

bool OutgoingTransfer::is_preemptible(TimePoint now) const {
  return is_idle_stream() && attempt_ && attempt_->is_sending() &&
         now - activity_time_ >= kMinPreemptionIdleTime;
}

void OutgoingTransfer::spool_input(TimePoint now) {
  // The record precedes the spool, so that no spool is left without one.
  if (!input_ || !committer_.get_stored_record() || !get_state() || input_->is_appending() ||
      record_.is_size_final) {
    return;
  }
  if (!input_->has_pending_bytes()) {
    record_.is_size_final = input_->get_state() == StreamInput::State::kFinished;
    return save_record(now);
  }
  input_->append_pending_bytes(
      record_,
      [this](const TransferResult<PrefixDigest>& spooled, TimePoint time) {
        if (!get_state()) return;
        if (!spooled) return fail(spooled.error(), /*tells_peer=*/true, time);
        record_.size = spooled->size;
        record_.acknowledged.hash = spooled->hash;
        activity_time_ = time;
        spool_input(time);
        save_record(time);
      },
      now);
}

void OutgoingTransfer::raise_writable_event() {
  if (!input_ || input_->get_state() == StreamInput::State::kFinished) return;
  input_->set_state(StreamInput::State::kOpen);
  // Otherwise, the event follows the commit of the bytes that are on their way.
  if (const std::uint64_t size = committer_.get_stored_record()->size;
      size == input_->get_written_size()) {
    raise_event(StreamWritableEvent{record_.id, size});
  }
}

std::optional<TransferHandle> OutgoingTransfer::get_handle() const {
  return attempt_ ? std::optional(attempt_->get_handle()) : std::nullopt;
}

bool OutgoingTransfer::is_attempt_due(TimePoint now) const {
  return is_prepared() && !attempt_ && !is_inspecting() && now >= retry_time_;
}

void OutgoingTransfer::start_attempt(TransferHandle handle, TimePoint now) {
  assert(is_attempt_due(now));
  retry_time_ = kDistantPast;
  progress_time_ = now;
  attempt_ =
      std::make_unique<SendAttempt>(context_.storage, record_.id, handle,
                                    std::bind_front(&OutgoingTransfer::report_hashing, this));
  attempt_->handle_commit(*committer_.get_stored_record(), now);
  if (!std::exchange(record_.is_offered, true)) save_record(now);
}

void OutgoingTransfer::end_attempt(TimePoint now) {
  if (attempt_) attempt_->close_reader(now);
  attempt_.reset();
  request_advance();
}

void OutgoingTransfer::handle_disconnected(TransferFailure reason, TimePoint now) {
  if (!is_running() || stage_ == Stage::kComparing) return;
  if (reason == TransferFailure::kRevoked ||
      (reason == TransferFailure::kUnknownPeer && absence_ == Absence::kNone)) {
    return fail(make_unanswered_error(reason), /*tells_peer=*/false, now);
  }
  if (!is_prepared()) return;
  if (attempt_) end_attempt(now);
  retry_time_ = kDistantPast;
  if (std::exchange(absence_, Absence::kReported) != Absence::kReported) {
    raise_event(TransferInterruptedEvent{record_.id});
  }
}

void OutgoingTransfer::handle_message(const TransferAcceptance& acceptance, TimePoint now) {
  assert(get_handle() == acceptance.handle);
  if (attempt_->get_state() != SendAttempt::State::kOffering) return;
  record_.phase = RecordPhase::kTransferring;
  record_.is_resubmitted = record_.may_be_delivered = record_.is_legacy = false;
  is_source_unread_ = is_awaiting_mount_ = false;
  if (acceptance.prefix.size > record_.size) {
    return fail({TransferFailure::kSourceChanged, "the receiver has more bytes than the source"},
                /*tells_peer=*/true, now);
  }
  attempt_->raise_limit(acceptance.limit);
  attempt_->verify_prefix(
      record_, acceptance.prefix,
      [this, acceptance](const TransferResult<void>& result, TimePoint time) {
        if (!result) return fail(result.error(), /*tells_peer=*/true, time);
        start_sending(acceptance, time);
      },
      now);
}

void OutgoingTransfer::start_sending(const TransferAcceptance& acceptance, TimePoint now) {
  const std::uint64_t offset = acceptance.prefix.size;
  const std::uint64_t expected = std::max(record_.acknowledged.size, acceptance.recorded_offset);
  if (offset < expected) {
    raise_event(TransferDataLostEvent{record_.id, record_.direction, expected, offset});
  }
  record_.acknowledged.size = offset;
  attempt_->start_sending(offset, now);
  absence_ = std::min(absence_, Absence::kUnreported);
  rate_meter_.restart(offset, now);
  raise_started_event();
  save_record(now);
  request_advance();
}

void OutgoingTransfer::raise_started_event() {
  raise_event(TransferStartedEvent{record_.id, record_.acknowledged.size, record_.size,
                                   record_.phase == RecordPhase::kCompleted});
}

void OutgoingTransfer::report_hashing(TimePoint now) {
  if (now - progress_time_ < kHashingReportInterval) return;
  progress_time_ = now;
  const TransferRecord& stored = *committer_.get_stored_record();
  raise_event(TransferProgressEvent{stored.id, stored.acknowledged.size, stored.size});
}

void OutgoingTransfer::handle_message(const TransferProgress& progress, TimePoint now) {
  assert(get_handle() == progress.handle);
  if (progress.is_complete && input_) {
    return complete_stream({progress.durable_offset, progress.delivered_hash}, now);
  }
  if (progress.is_complete) {
    return complete({record_.size, progress.delivered_hash}, /*compares_source=*/true, now);
  }
  if (!attempt_->handle_progress(progress, record_.acknowledged.size, now)) return;
  record_.acknowledged.size = progress.durable_offset;
  activity_time_ = now;
  has_retried_ = false;
  rate_meter_.record_offset(progress.durable_offset, now);
  save_record(now);
}

void OutgoingTransfer::handle_message(const TransferRejection& rejection, TimePoint now) {
  assert(get_handle() == rejection.handle);
  if (!rejection.failure) return end_attempt(now);
  if (rejection.failure == TransferFailure::kPeerUnreachable) {
    handle_disconnected(TransferFailure::kPeerUnreachable, now);
    retry_time_ = now + kDeferredOfferInterval;
    is_awaiting_mount_ = rejection.is_mount_missing;
    return;
  }
  TransferError error{convert_peer_failure(*rejection.failure)};
  if (error.reason == TransferFailure::kSizeLimitExceeded) {
    error.detail = fmt::format("{} bytes; the limit is {}", record_.size, rejection.max_size);
  }
  fail(error, /*tells_peer=*/false, now);
}

std::optional<TransferMessage> OutgoingTransfer::poll_message(Duration rtt, TimePoint now) {
  return attempt_ ? attempt_->poll_message(record_, rtt, now) : std::nullopt;
}

TimePoint OutgoingTransfer::get_next_timeout() const {
  if (retry_time_ != kDistantPast) return retry_time_;
  return attempt_ ? attempt_->get_next_timeout(record_) : kNever;
}

void OutgoingTransfer::mark_lost(IntegerRange range) { attempt_->mark_lost(range); }

SendBuffer::Segment OutgoingTransfer::take_segment(std::size_t max_size) {
  return attempt_ ? attempt_->take_segment(max_size) : SendBuffer::Segment();
}

void OutgoingTransfer::read_ahead(TimePoint now) {
  if (!attempt_) return;
  if (attempt_->try_finish_sending()) {
    record_.may_be_delivered = true;
    committer_.mark_modified();
    return save_record(now);
  }
  // Only stored bytes of a stream are sent, because a restart discards the others.
  attempt_->read_ahead(
      *committer_.get_stored_record(),
      [this](const TransferResult<void>& result, TimePoint time) { handle_read(result, time); },
      now);
}

void OutgoingTransfer::handle_read(const TransferResult<void>& result, TimePoint now) {
  if (!result) return fail(result.error(), /*tells_peer=*/true, now);
  const ContentHash& written_hash = record_.acknowledged.hash;
  const std::optional<PrefixDigest>& digest = attempt_->get_final_digest();
  if (digest && written_hash != ContentHash{} && digest->hash != written_hash) {
    return fail({TransferFailure::kSourceChanged, record_.path + " differs from the bytes written"},
                /*tells_peer=*/true, now);
  }
  request_advance();
}

std::optional<TransferState> OutgoingTransfer::get_state() const {
  if (has_ended_ || record_.phase == RecordPhase::kFailed) return std::nullopt;
  if (record_.phase == RecordPhase::kCompleted && !record_.is_resubmitted) {
    return TransferState::kCompleted;
  }
  if (!is_running()) return TransferState::kSuspended;
  return attempt_ && attempt_->is_sending() ? TransferState::kActive : TransferState::kWaiting;
}

}  // namespace roamlink
