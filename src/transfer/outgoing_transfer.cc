#include "transfer/outgoing_transfer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>

#include "transfer/record_removal.h"

namespace roamlink {
namespace {

/// Bytes of a stream that wait in memory for the next spool write.
constexpr std::size_t kMaxPendingStreamSize = 2 << 20;
/// Added to the round trip before an offer or a query is repeated; covers the receiver's fsyncs.
constexpr Duration kAnswerMargin = 60ms;
constexpr Duration kMaxMessageInterval = 2s;
/// The receiver reports progress by itself, even at the lowest rate, so a longer silence suggests
/// a loss.
constexpr Duration kProgressTimeout = 600ms;
/// Delays the queries of an idle stream, which only reveal a rejection that was lost.
constexpr Duration kIdleQueryDelay = 4s;
/// A stream that writes more often keeps its attempt while other transfers wait.
constexpr Duration kMinPreemptionIdleTime = 4s;
/// The interval of offers to a peer that is connected but not receiving.
constexpr Duration kDeferredOfferInterval = 4s;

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

/// Closing a file may block.
void close_source(TaskScope& tasks, const std::shared_ptr<SourceReader>& reader, TimePoint now) {
  tasks.run_task([reader](FileSystem& /*file_system*/) { reader->close(); }, now);
}

/// Compares the source of `reader` with `prefix` in a series of tasks, then calls `callback`.
void verify_source(TaskScope& tasks, const std::shared_ptr<SourceReader>& reader,
                   const PrefixDigest& prefix,
                   const std::function<void(const TransferResult<void>&, TimePoint)>& callback,
                   TimePoint now) {
  tasks.run_task(
      [reader, prefix](FileSystem& file_system) {
        return reader->verify_prefix(file_system, prefix);
      },
      [&tasks, reader, prefix, callback](const TransferResult<bool>& is_done, TimePoint time) {
        if (is_done && !*is_done) return verify_source(tasks, reader, prefix, callback, time);
        callback(is_done.map([](bool /*is_done*/) {}), time);
      },
      now);
}

}  // namespace

OutgoingTransfer::OutgoingTransfer(TransferContext& context, const TransferRecord& record,
                                   TimePoint now)
    : StoredTransfer(context, record, now),
      record_file_(std::make_shared<RecordFile>(context.store, record.id)) {
  if (record.is_offered) record_file_->adopt_marker(record);
}

OutgoingTransfer::OutgoingTransfer(TransferContext& context, LoadedRecord loaded, TimePoint now)
    : StoredTransfer(context, loaded, now),
      record_file_(std::make_shared<RecordFile>(std::move(loaded.file))),
      saved_record_(std::move(loaded.record)),
      input_{.written_size = record_.size, .is_finished = record_.is_size_final},
      is_source_unread_(true),
      has_submission_(record_.is_resubmitted),
      was_stored_(true),
      may_have_unsaved_offer_(!record_.is_offered),
      is_legacy_delivery_(record_.lacks_trailer && record_.phase == RecordPhase::kCompleted),
      has_waited_(true) {
  if (record_.phase == RecordPhase::kCompleted && !record_.is_resubmitted) raise_completed_event();
  if (record_.phase == RecordPhase::kSuspended) register_if_blocked();
}

bool OutgoingTransfer::is_blocked() const {
  return context_.settings.resumes_stored_transfers && !has_ended_ && !is_running_ &&
         record_.phase <= RecordPhase::kSuspended && record_.kind != TransferKind::kStream &&
         record_.is_inspected && record_.failure == TransferFailure::kSourceUnreadable;
}

void OutgoingTransfer::register_if_blocked() {
  if (is_blocked()) context_.blocked_transfers.emplace(record_.submission_index, record_.id);
}

bool OutgoingTransfer::try_unblock(bool is_source_readable) {
  if (!is_blocked()) return false;
  has_retried_ &= is_source_readable;
  if (!is_source_readable ||
      (needs_writable_record_ && context_.save_errors.contains(record_.id))) {
    return false;
  }
  if (std::exchange(has_retried_, true) && !needs_writable_record_) return false;
  record_.phase = RecordPhase::kTransferring;
  return true;
}

bool OutgoingTransfer::submit() {
  is_source_unread_ = is_comparison_outdated_ = true;
  is_interruption_raised_ = false;
  if (is_running_) {
    if (attempt_ && attempt_->buffer) raise_started_event();
    if (is_prepared()) raise_writable_event();
    return false;
  }
  is_running_ = true;
  cancellation_event_.reset();
  is_delivery_reported_ = is_completion_due_ = false;
  stage_ = Stage::kSubmitted;
  request_advance();
  return !std::exchange(is_queued_, true);
}

void OutgoingTransfer::store_submission(bool is_self_confirming, TimePoint now) {
  if (!is_running_) return;
  record_.is_self_confirming = is_self_confirming;
  has_submission_ = true;
  is_legacy_delivery_ = false;
  defers_failure_ = false;
  // The application would take that event for the result of this submission.
  if (record_.kind != TransferKind::kStream) {
    if (auto entry = context_.completion_events.extract(record_.id)) {
      context_.events.erase(entry.mapped());
    }
  }
  activity_time_ = now;
  if (!sync_token_) sync_token_ = context_.sync_token;
  if (stage_ == Stage::kSubmitted) stage_ = Stage::kPreparing;
  if (record_.phase == RecordPhase::kSuspended) record_.phase = RecordPhase::kTransferring;
  record_.is_resubmitted = record_.phase == RecordPhase::kCompleted && !is_delivery_reported_;
  is_inspection_due_ = is_submission_unsaved_ = true;
  save_record(now);
}

void OutgoingTransfer::require_confirmation(TimePoint now) {
  if (std::exchange(record_.is_self_confirming, false)) save_record(now);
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
      !is_running_ && record_.failure == TransferFailure::kSourceChanged;
  if (!is_unstarted_legacy_record && !has_deferred_change && !has_expired_without_result()) return;
  if (is_running_ && has_submission_) {
    raise_event(make_failed_event(
        record_, {TransferFailure::kSourceChanged, "a later submission has replaced it"}));
  }
  remove(now);
}

void OutgoingTransfer::prepare(TimePoint now) {
  assert(needs_preparation());
  stage_ = Stage::kPreparing;
  is_inspection_due_ = true;
  save_record(now);
}

void OutgoingTransfer::start_inspection(bool is_final) {
  is_saving_ = is_inspecting_ = true;
  is_inspection_due_ = false;
  const auto inspection = std::make_shared<Inspection>(Inspection{record_});
  context_.batcher.add_change(
      {record_file_,
       [file = record_file_, inspection, is_final,
        is_submission = std::exchange(is_submission_unsaved_, false)](
           FileSystem& file_system, SyncMode mode) -> Result<bool> {
         *inspection = inspect_record(file_system, inspection->record, is_submission);
         if (!inspection->needs_save) return false;
         return file->save(file_system, inspection->record, mode, is_final).map([] {
           return true;
         });
       },
       [self = shared_from_this(), inspection, token = std::exchange(sync_token_, nullptr)](
           const Result<void>& result, TimePoint time) {
         self->handle_inspection(*inspection, result, time);
       }});
}

void OutgoingTransfer::handle_inspection(const Inspection& inspection, const Result<void>& result,
                                         TimePoint now) {
  is_saving_ = is_inspecting_ = false;
  if (has_ended_) return;
  request_advance();
  const TransferRecord& inspected = inspection.record;
  if (record_.kind != TransferKind::kStream) {
    std::tie(record_.kind, record_.size, record_.source_stamp, record_.is_inspected) =
        std::tie(inspected.kind, inspected.size, inspected.source_stamp, inspected.is_inspected);
  }
  // A later submission has its own inspection.
  const bool is_current = is_running_ && !is_inspection_due_;
  if (inspection.needs_save && (saved_record_ || !inspection.error)) {
    handle_record_saved(inspected, result, now);
  }
  if (is_current && inspection.error) return fail(*inspection.error, /*tells_peer=*/true, now);
  if (is_current && is_preparing()) finish_preparation(now);
  save_record(now);
}

void OutgoingTransfer::finish_preparation(TimePoint now) {
  // Only the receiver knows whether it still has a completed transfer; it may be a new device.
  if (!is_delivery_reported_) {
    stage_ = Stage::kPrepared;
    raise_writable_event();
    return spool_input(now);
  }
  if (!is_comparing_) start_comparison(/*is_repetition=*/false, now);
}

void OutgoingTransfer::start_comparison(bool is_repetition, TimePoint now) {
  is_comparing_ = true;
  is_comparison_outdated_ = false;
  const auto reader = std::make_shared<SourceReader>(record_);
  verify_source(
      tasks_, reader, record_.acknowledged,
      [this, reader, is_repetition](const TransferResult<void>& result, TimePoint time) {
        close_source(tasks_, reader, time);
        finish_comparison(result, is_repetition, time);
      },
      now);
}

void OutgoingTransfer::finish_comparison(const TransferResult<void>& result, bool is_repetition,
                                         TimePoint now) {
  if (!result || !is_comparison_outdated_ || !is_preparing() || !is_delivery_reported_) {
    is_comparing_ = false;
    return repeat_completion(result, now);
  }
  if (!is_repetition) return start_comparison(/*is_repetition=*/true, now);
  is_comparison_outdated_ = false;
  tasks_.run_task(
      [record = record_](FileSystem& file_system) {
        return SourceReader(record).verify_prefix(file_system, ContentHasher().get_digest());
      },
      [this](const TransferResult<bool>& is_done, TimePoint time) {
        finish_comparison(is_done.map([](bool /*is_done*/) {}), /*is_repetition=*/true, time);
      },
      now);
}

void OutgoingTransfer::repeat_completion(const TransferResult<void>& verification, TimePoint now) {
  if (!is_preparing() || !is_delivery_reported_) return;
  if (!verification) return fail(verification.error(), /*tells_peer=*/false, now);
  is_running_ = false;
  is_completion_due_ = true;
  request_advance();
  raise_started_event();
  save_record(now);
}

void OutgoingTransfer::retry_save(TimePoint now) {
  is_retry_due_ = true;
  save_record(now);
}

void OutgoingTransfer::store_at_shutdown(TimePoint now) {
  if (has_ended_) return;
  if (record_.kind == TransferKind::kStream && record_.phase <= RecordPhase::kSuspended) {
    return store_input_at_shutdown(now);
  }
  if (is_running_ && is_submission_unsaved_) return start_inspection(/*is_final=*/true);
  const bool is_being_stored = is_inspecting_ && record_.phase == RecordPhase::kTransferring;
  if (is_being_stored || (saved_record_ == record_ && !context_.save_errors.contains(record_.id))) {
    return;
  }
  context_.batcher.add_change(
      {record_file_,
       [file = record_file_, record = record_](FileSystem& file_system, SyncMode mode) {
         return file->save(file_system, record, mode, /*is_final=*/true).map([] { return true; });
       },
       {}});
}

void OutgoingTransfer::store_input_at_shutdown(TimePoint now) {
  if (!input_.writer) input_.writer = std::make_shared<SpoolWriter>(record_.path);
  const bool is_saved = saved_record_ == record_ && !context_.save_errors.contains(record_.id);
  if (is_saved && input_.written_size == record_.size &&
      input_.is_finished == record_.is_size_final) {
    return;
  }
  tasks_.run_task(
      [file = record_file_, record = record_, input = input_](FileSystem& file_system) mutable {
        TransferStore& store = file->get_store();
        std::ignore = store.prepare_directory(file_system, store.get_record_directory());
        const std::uint64_t offset = input.written_size - input.pending.size();
        PrefixDigest stored{record.size, record.acknowledged.hash};
        if (input.is_appending && input.writer->get_digest().size == offset) {
          stored = input.writer->get_digest();
        }
        if (stored.size == offset && !input.pending.empty() &&
            input.writer->append(file_system, stored, input.pending)) {
          stored = input.writer->get_digest();
        }
        record.size = stored.size;
        record.acknowledged.hash = stored.hash;
        record.is_size_final = input.is_finished && stored.size == input.written_size;
        std::ignore = file->save(file_system, record, SyncMode::kImmediate, /*is_final=*/true);
      },
      now);
}

Result<std::size_t> OutgoingTransfer::write_stream(std::uint64_t offset, ByteView data,
                                                   TimePoint now) {
  if (input_.is_finished || input_.is_rewound || !is_running_) {
    return make_error(ErrorCode::kClosed,
                      fmt::format("stream {} is finished or suspended", to_string(record_.id)));
  }
  if (offset != input_.written_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("offset is {}, but {} bytes have been written to stream {}",
                                  offset, input_.written_size, to_string(record_.id)));
  }
  data = data.first(std::min(data.size(), kMaxPendingStreamSize - input_.pending.size()));
  input_.pending.insert(input_.pending.end(), data.begin(), data.end());
  input_.written_size += data.size();
  spool_input(now);
  return data.size();
}

Result<void> OutgoingTransfer::finish_stream(TimePoint now) {
  if (input_.is_rewound) {
    return make_error(ErrorCode::kClosed,
                      fmt::format("stream {} stored only {} of the bytes written; open it again, "
                                  "and continue at the stored_bytes of its next writable event",
                                  to_string(record_.id), record_.size));
  }
  input_.is_finished = true;
  spool_input(now);
  return {};
}

bool OutgoingTransfer::is_idle_stream() const {
  return record_.kind == TransferKind::kStream && is_prepared() && !input_.is_finished &&
         record_.acknowledged.size == input_.written_size;
}

bool OutgoingTransfer::is_preemptible(TimePoint now) const {
  return is_idle_stream() && attempt_ && attempt_->buffer &&
         now - activity_time_ >= kMinPreemptionIdleTime;
}

void OutgoingTransfer::spool_input(TimePoint now) {
  if (!is_prepared() || !get_state() || input_.is_appending || record_.is_size_final) return;
  if (input_.pending.empty()) {
    record_.is_size_final = input_.is_finished;
    return save_record(now);
  }
  input_.is_appending = true;
  if (!input_.writer) input_.writer = std::make_shared<SpoolWriter>(record_.path);
  tasks_.run_task(
      [writer = input_.writer, stored = PrefixDigest{record_.size, record_.acknowledged.hash},
       data = std::exchange(input_.pending, {})](FileSystem& file_system) {
        return writer->append(file_system, stored, data).map_error(to_source_error);
      },
      [this, size = input_.written_size](const TransferResult<ContentHash>& result,
                                         TimePoint time) {
        input_.is_appending = false;
        if (!get_state()) return;
        if (!result) {
          input_ = {.written_size = record_.size, .is_rewound = true};
          return fail(result.error(), /*tells_peer=*/true, time);
        }
        record_.size = size;
        record_.acknowledged.hash = *result;
        activity_time_ = time;
        spool_input(time);
        save_record(time);
      },
      now);
}

void OutgoingTransfer::save_record(TimePoint now) {
  if (is_saving_ || has_ended_) return;
  if (is_inspection_due_ && is_running_) return start_inspection(/*is_final=*/false);
  SyncToken token = std::exchange(sync_token_, nullptr);
  if (!std::exchange(is_retry_due_, false) && saved_record_ == record_) {
    if (std::exchange(is_completion_due_, false)) raise_completed_event();
    const bool is_durable = !was_stored_ || !context_.save_errors.contains(record_.id);
    const bool defers_suspension = defers_failure_ && record_.phase == RecordPhase::kTransferring;
    if (cancellation_event_ && is_durable && !awaits_abort_confirmation_ && !defers_suspension) {
      raise_event(*std::exchange(cancellation_event_, std::nullopt));
      // A start does not report a stored suspension, so it is stored only after its event.
      if (record_.phase == RecordPhase::kTransferring) {
        record_.phase = RecordPhase::kSuspended;
      }
    }
    if (saved_record_ == record_) return;
  }
  is_saving_ = true;
  tasks_.run_task(
      [file = record_file_, record = record_](FileSystem& file_system) {
        const Result<void> saved = file->save(file_system, record);
        const bool needs_marker =
            !saved && record.may_be_delivered && record.kind != TransferKind::kStream;
        return std::tuple(record, saved,
                          needs_marker ? file->store_delivery_marker(file_system, record) : saved);
      },
      [this, token = std::move(token)](auto outcome, TimePoint time) {
        auto& [record, saved, flag_result] = outcome;
        is_saving_ = false;
        if (has_ended_) return;
        const bool has_flag = record.may_be_delivered;
        handle_record_saved(std::move(record), saved, time);
        if (has_flag) release_digest(flag_result, time);
        save_record(time);
      },
      now);
}

void OutgoingTransfer::handle_record_saved(TransferRecord saved, const Result<void>& result,
                                           TimePoint now) {
  const std::optional<TransferRecord> previous = std::exchange(saved_record_, std::move(saved));
  const TransferRecord& current = *saved_record_;
  request_advance();
  // A device with a full disk can still send files, and saves their records when it can.
  if (result) {
    was_stored_ = true;
    context_.save_errors.erase(record_.id);
  } else {
    context_.save_errors.insert_or_assign(record_.id, result.error());
    if (record_.kind == TransferKind::kStream && record_.phase != RecordPhase::kCompleted) {
      if (!is_running_) return;
      return fail({TransferFailure::kSourceUnreadable, result.error().message},
                  /*tells_peer=*/true, now);
    }
  }
  if (!previous || record_.phase == RecordPhase::kFailed) return;
  if (!current.is_size_final && previous->size != current.size && is_running_ && is_prepared()) {
    raise_event(StreamWritableEvent{current.id, current.size});
  }
  if (current.acknowledged.size > previous->acknowledged.size) {
    raise_event(TransferProgressEvent{current.id, current.acknowledged.size, current.size});
  }
}

void OutgoingTransfer::raise_writable_event() {
  if (record_.is_size_final || input_.is_finished) return;
  input_.is_rewound = false;
  // Otherwise, the event follows the save of the bytes that are on their way.
  if (saved_record_->size == input_.written_size) {
    raise_event(StreamWritableEvent{record_.id, saved_record_->size});
  }
}

std::optional<TransferHandle> OutgoingTransfer::get_handle() const {
  return attempt_ ? std::optional(attempt_->handle) : std::nullopt;
}

bool OutgoingTransfer::is_attempt_due(TimePoint now) const {
  return is_running_ && is_prepared() && !attempt_ && !is_inspecting_ && !is_inspection_due_ &&
         now >= retry_time_;
}

void OutgoingTransfer::start_attempt(TransferHandle handle, TimePoint now) {
  assert(is_attempt_due(now));
  may_have_unsaved_offer_ = false;
  if (!record_.is_offered) {
    // No sync is needed: without the flag, a cancellation leaves the receiver's part to its expiry.
    record_.is_offered = saved_record_->is_offered = true;
    tasks_.run_task(
        [file = record_file_, record = record_](FileSystem& file_system) {
          std::ignore = file->save(file_system, record, SyncMode::kDeferred);
        },
        now);
  }
  retry_time_ = kDistantPast;
  attempt_ =
      std::make_unique<Attempt>(Attempt{handle, TaskScope(context_.storage, record_.id), now});
}

void OutgoingTransfer::end_attempt(TimePoint now) {
  if (attempt_ && attempt_->reader) close_source(tasks_, attempt_->reader, now);
  attempt_.reset();
  request_advance();
}

void OutgoingTransfer::handle_disconnected(TransferFailure reason, TimePoint now) {
  if (!is_running_ || is_delivery_reported_) return;
  if (reason == TransferFailure::kRevoked ||
      (reason == TransferFailure::kUnknownPeer && !has_waited_)) {
    return fail(make_unanswered_error(reason), /*tells_peer=*/false, now);
  }
  if (!is_prepared()) return;
  if (attempt_) end_attempt(now);
  has_waited_ = true;
  retry_time_ = kDistantPast;
  if (!std::exchange(is_interruption_raised_, true)) {
    raise_event(TransferInterruptedEvent{record_.id});
  }
}

void OutgoingTransfer::handle_message(const TransferAcceptance& acceptance, TimePoint now) {
  assert(attempt_ && acceptance.handle == attempt_->handle);
  if (attempt_->reader) return;
  record_.phase = RecordPhase::kTransferring;
  record_.is_resubmitted = record_.may_be_delivered = false;
  attempt_->reader = std::make_shared<SourceReader>(record_);
  is_source_unread_ = false;
  attempt_->limit = acceptance.limit;
  if (acceptance.prefix.size > record_.size) {
    return fail({TransferFailure::kSourceChanged, "the receiver has more bytes than the source"},
                /*tells_peer=*/true, now);
  }
  verify_source(
      attempt_->tasks, attempt_->reader, acceptance.prefix,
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
  attempt_->buffer.emplace(offset);
  attempt_->unanswered_count = 0;
  attempt_->message_time = now + kProgressTimeout;
  is_interruption_raised_ = false;
  rate_meter_.restart(offset, now);
  raise_started_event();
  save_record(now);
  request_advance();
}

void OutgoingTransfer::raise_completed_event() {
  raise_event(TransferCompletedEvent{record_.id, record_.size, record_.peer, record_.name});
  context_.completion_events[record_.id] = std::prev(context_.events.end());
}

void OutgoingTransfer::raise_started_event() {
  raise_event(TransferStartedEvent{record_.id, record_.acknowledged.size, record_.size,
                                   record_.phase == RecordPhase::kCompleted});
}

void OutgoingTransfer::handle_message(const TransferProgress& progress, TimePoint now) {
  assert(attempt_ && progress.handle == attempt_->handle);
  if (progress.is_complete && record_.kind == TransferKind::kStream) {
    return complete_stream({progress.durable_offset, progress.delivered_hash}, now);
  }
  if (progress.is_complete) return complete(progress.delivered_hash, now);
  Attempt& attempt = *attempt_;
  attempt.limit = std::max(attempt.limit, progress.limit);
  if (!attempt.buffer || progress.durable_offset > attempt.buffer->get_sent_offset()) return;
  if (progress.has_final_digest || !attempt.is_digest_released) {
    attempt.unanswered_count = 0;
    attempt.message_time = now + kProgressTimeout;
  }
  if (progress.durable_offset <= record_.acknowledged.size) return;
  attempt.buffer->acknowledge(progress.durable_offset);
  record_.acknowledged.size = progress.durable_offset;
  activity_time_ = now;
  has_retried_ = false;
  rate_meter_.record_offset(progress.durable_offset, now);
  save_record(now);
}

/// After a restore of the state directory, the receiver may have completed other bytes.
void OutgoingTransfer::complete_stream(const PrefixDigest& delivered, TimePoint now) {
  if (attempt_->final_digest == delivered) return complete(delivered.hash, now);
  if (!record_.is_size_final || record_.size != delivered.size) {
    return fail({TransferFailure::kSourceChanged,
                 fmt::format("the receiver has completed it with {} bytes", delivered.size)},
                /*tells_peer=*/false, now);
  }
  if (record_.acknowledged.hash == delivered.hash) return complete(delivered.hash, now);
  if (attempt_->reader) return;  // A comparison is running, or the next query is answered again.
  attempt_->reader = std::make_shared<SourceReader>(record_);
  verify_source(
      attempt_->tasks, attempt_->reader, delivered,
      [this, delivered](const TransferResult<void>& result, TimePoint time) {
        if (!result) return fail(result.error(), /*tells_peer=*/false, time);
        complete(delivered.hash, time);
      },
      now);
}

bool OutgoingTransfer::needs_source_comparison() const {
  return record_.kind != TransferKind::kStream && is_source_unread_ &&
         record_.acknowledged.hash != ContentHash{};
}

void OutgoingTransfer::complete(const ContentHash& delivered_hash, TimePoint now) {
  record_.acknowledged = {record_.size, delivered_hash};
  record_.phase = RecordPhase::kCompleted;
  activity_time_ = now;
  is_delivery_reported_ = true;
  record_.is_resubmitted = false;
  if (needs_source_comparison()) {
    stage_ = Stage::kSubmitted;
  } else {
    if (!attempt_->buffer) raise_started_event();
    is_running_ = false;
    is_completion_due_ = true;
  }
  end_attempt(now);
  save_record(now);
}

void OutgoingTransfer::handle_message(const TransferRejection& rejection, TimePoint now) {
  assert(attempt_ && rejection.handle == attempt_->handle);
  if (!rejection.failure) return end_attempt(now);
  if (rejection.failure == TransferFailure::kPeerUnreachable) {
    handle_disconnected(TransferFailure::kPeerUnreachable, now);
    retry_time_ = now + kDeferredOfferInterval;
    return;
  }
  TransferError error{convert_peer_failure(*rejection.failure)};
  if (error.reason == TransferFailure::kSizeLimitExceeded) {
    error.detail = fmt::format("{} bytes; the limit is {}", record_.size, rejection.max_size);
  }
  fail(error, /*tells_peer=*/false, now);
}

bool OutgoingTransfer::is_awaiting_answer() const {
  if (!attempt_) return false;
  if (!attempt_->reader) return true;
  return attempt_->buffer &&
         (attempt_->is_digest_released || record_.acknowledged.size < record_.size);
}

std::optional<TransferMessage> OutgoingTransfer::poll_message(Duration rtt, TimePoint now) {
  if (!attempt_ || now < get_next_timeout()) return std::nullopt;
  Attempt& attempt = *attempt_;
  const unsigned backoff = 1U << std::min(attempt.unanswered_count++ / 2, 5U);
  attempt.message_time =
      now + rtt + std::min((rtt / 2 + kAnswerMargin) * backoff, kMaxMessageInterval);
  if (attempt.reader) {
    return TransferQuery{attempt.handle,
                         attempt.is_digest_released ? attempt.final_digest : std::nullopt};
  }
  return TransferOffer{
      attempt.handle, record_.id, record_.kind, record_.size, record_.acknowledged.size,
      record_.name};
}

TimePoint OutgoingTransfer::get_next_timeout() const {
  if (retry_time_ != kDistantPast) return retry_time_;
  if (is_awaiting_answer()) return attempt_->message_time;
  return attempt_ && attempt_->buffer ? attempt_->message_time + kIdleQueryDelay : kNever;
}

void OutgoingTransfer::mark_lost(IntegerRange range) { attempt_->buffer->mark_lost(range); }

SendBuffer::Segment OutgoingTransfer::take_segment(std::size_t max_size) {
  if (!attempt_ || !attempt_->buffer) return {};
  return attempt_->buffer->take_segment(max_size, attempt_->limit);
}

void OutgoingTransfer::read_ahead(TimePoint now) {
  if (!attempt_ || !attempt_->buffer || attempt_->is_reading) return;
  if (attempt_->final_digest) return prepare_digest_release(now);
  // Only saved bytes of a stream are sent, because a restart discards the others.
  const TransferRecord& saved = *saved_record_;
  const SendBuffer& buffer = *attempt_->buffer;
  const std::size_t size = buffer.get_read_size(std::min(saved.size, attempt_->limit));
  const bool is_last = saved.is_size_final && buffer.get_read_offset() + size == saved.size;
  if (size == 0 && !is_last) return;
  attempt_->is_reading = true;
  attempt_->tasks.run_task(
      [reader = attempt_->reader, size, is_last,
       stored = PrefixDigest{saved.size, saved.acknowledged.hash}](FileSystem& file_system) {
        return reader->read_chunk(file_system, size, is_last, stored);
      },
      std::bind_front(&OutgoingTransfer::handle_chunk, this), now);
}

void OutgoingTransfer::handle_chunk(TransferResult<SourceReader::Chunk> chunk, TimePoint now) {
  if (!chunk) return fail(chunk.error(), /*tells_peer=*/true, now);
  const ContentHash& written_hash = record_.acknowledged.hash;
  if (chunk->final_digest && written_hash != ContentHash{} &&
      chunk->final_digest->hash != written_hash) {
    return fail({TransferFailure::kSourceChanged, record_.path + " differs from the bytes written"},
                /*tells_peer=*/true, now);
  }
  attempt_->is_reading = false;
  attempt_->buffer->append(std::move(chunk->data));
  attempt_->final_digest = chunk->final_digest;
  request_advance();
}

void OutgoingTransfer::prepare_digest_release(TimePoint now) {
  if (attempt_->buffer->get_sent_offset() < attempt_->buffer->get_read_offset()) return;
  if (!std::exchange(record_.may_be_delivered, true)) retry_save(now);
}

void OutgoingTransfer::release_digest(const Result<void>& flag_result, TimePoint now) {
  if (!attempt_ || !attempt_->final_digest || attempt_->is_digest_released ||
      !record_.may_be_delivered) {
    return;
  }
  if (!flag_result) {
    // After a restart, the outdated record would let a cancellation deny the delivery.
    record_.may_be_delivered = false;
    return fail({.reason = TransferFailure::kSourceUnreadable,
                 .detail = flag_result.error().message,
                 .is_record_unwritable = true},
                /*tells_peer=*/true, now);
  }
  attempt_->is_digest_released = true;
  attempt_->message_time = now;
}

void OutgoingTransfer::fail(const TransferError& error, bool tells_peer, TimePoint now) {
  retry_time_ = kDistantPast;
  is_running_ = is_inspection_due_ = false;
  // A check of the source shows when such a failure has ended.
  if (!attempt_ || error.is_open_failure) has_retried_ = false;
  end_attempt(now);
  if (defers_failure_ && was_stored_ && record_.is_inspected) {
    record_.is_resubmitted = record_.phase == RecordPhase::kCompleted;
    if (error.reason == TransferFailure::kSourceChanged) record_.failure = error.reason;
    if (tells_peer && record_.is_offered && !record_.is_resubmitted) {
      context_.aborts.push_back({shared_from_this(), error.reason});
    }
    return save_record(now);
  }
  record_.is_resubmitted = false;
  if (record_.phase == RecordPhase::kCompleted && error.reason == TransferFailure::kCancelled) {
    record_.is_offered = record_.may_be_delivered = true;
  } else if (record_.phase == RecordPhase::kCompleted) {
    // Without a submission, the delivery is the only result, as after a late cancellation.
    if (has_submission_ || !error.is_source_missing) {
      raise_event(make_failed_event(record_, error));
    } else {
      raise_started_event();
    }
    // The submission withdrew that event. A source that still exists may be a newer version.
    is_completion_due_ = error.is_source_missing && !is_confirmed_;
    // The record prevents a second copy for as long as the source is the one that was delivered.
    return error.reason == TransferFailure::kSourceChanged ? remove(now) : save_record(now);
  }
  const bool is_stream = record_.kind == TransferKind::kStream;
  // The source may have been deleted after a completion that could not be saved.
  const bool asks_peer = error.reason == TransferFailure::kSourceUnreadable && !is_stream &&
                         !has_submission_ && is_source_unread_;
  tells_peer = asks_peer || (tells_peer && record_.is_offered);
  if (tells_peer) context_.aborts.push_back({shared_from_this(), error.reason});
  record_.failure = error.reason;
  awaits_abort_confirmation_ =
      asks_peer || (tells_peer && error.reason == TransferFailure::kCancelled);
  if (record_.phase == RecordPhase::kCompleted && !is_confirmed_) {
    // The record prevents a second copy until the receiver denies the delivery.
    cancellation_event_ = make_failed_event(record_, {TransferFailure::kPeerUnreachable});
    return save_record(now);
  }
  // The bytes of a stream exist nowhere else, so any failure that can be fixed keeps them.
  if (error.is_result_unknown ||
      is_resumable(error.reason, is_stream ? input_.written_size : record_.acknowledged.size,
                   saved_record_.has_value())) {
    if (asks_peer) {
      cancellation_event_ = make_failed_event(record_, error);
    } else {
      raise_event(make_failed_event(record_, error));
      if (!error.is_record_unwritable) record_.phase = RecordPhase::kSuspended;
    }
    needs_writable_record_ = error.is_record_unwritable;
    register_if_blocked();
    return save_record(now);
  }
  record_.phase = RecordPhase::kFailed;
  // The receiver's part expires by itself.
  record_.is_offered = tells_peer && error.reason != TransferFailure::kExpired;
  activity_time_ = now;
  TransferFailedEvent event = make_failed_event(record_, error);
  if (keeps_spool()) {
    event.message += fmt::format("; the {} bytes stored stay in {} until they expire", record_.size,
                                 escape_transfer_name(record_.path));
  }
  if (error.reason == TransferFailure::kCancelled) {
    // Only the receiver's answer proves that it has not delivered.
    cancellation_event_ = record_.may_be_delivered
                              ? make_failed_event(record_, {TransferFailure::kPeerUnreachable})
                              : std::move(event);
  } else {
    raise_event(std::move(event));
  }
  if (!needs_abort() && !keeps_spool()) return remove(now);
  save_record(now);
  if (!is_stream || keeps_spool()) return;
  tasks_.run_task([path = record_.path](
                      FileSystem& file_system) { std::ignore = file_system.remove_file(path); },
                  now);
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
  if (!needs_abort() && (has_ended_ || !awaits_abort_confirmation_)) return;
  awaits_abort_confirmation_ = false;
  const bool is_delivered = delivered && record_.is_size_final && delivered->size == record_.size &&
                            (record_.kind != TransferKind::kStream || record_.size == 0 ||
                             delivered->hash == record_.acknowledged.hash);
  if (is_delivered && std::exchange(cancellation_event_, std::nullopt)) {
    record_.phase = RecordPhase::kCompleted;
    record_.acknowledged = *delivered;
    if (record_.failure == TransferFailure::kCancelled && needs_source_comparison()) {
      is_running_ = is_delivery_reported_ = true;
      stage_ = Stage::kSubmitted;
      return prepare(now);
    }
    is_completion_due_ = true;
    raise_started_event();
    return save_record(now);
  }
  const bool is_denied = record_.phase == RecordPhase::kCompleted && cancellation_event_;
  if (!needs_abort() && !is_denied) return save_record(now);
  if (cancellation_event_ && !delivered) {
    cancellation_event_ = make_failed_event(record_, {TransferFailure::kCancelled});
  }
  return is_denied ? remove(now) : discard_abort(now);
}

void OutgoingTransfer::discard_abort(TimePoint now) {
  if (!needs_abort()) return;
  record_.is_offered = false;
  return keeps_spool() ? save_record(now) : remove(now);
}

void OutgoingTransfer::handle_abort_timeout(TimePoint now) {
  if (!std::exchange(awaits_abort_confirmation_, false)) return;
  return may_have_unsaved_offer_ && needs_abort() ? discard_abort(now) : save_record(now);
}

void OutgoingTransfer::mark_ended() {
  // One caller of `queue_file` can confirm or supersede a delivery whose event another awaits.
  if (context_.settings.uses_queue_file && std::exchange(is_completion_due_, false)) {
    raise_completed_event();
  }
  has_ended_ = true;
  is_running_ = false;
  context_.save_errors.erase(record_.id);
  context_.ended_transfers.push_back(record_.id);
}

std::shared_ptr<RecordFile> OutgoingTransfer::detach_record() {
  if (record_.kind == TransferKind::kStream) return nullptr;
  is_confirmed_ = true;
  if (!is_running_) mark_ended();
  return record_file_;
}

void OutgoingTransfer::remove(TimePoint now) {
  if (attempt_) end_attempt(now);
  mark_ended();
  request_advance();
  remove_files(now);
}

void OutgoingTransfer::remove_files(TimePoint now) {
  // This object may be destroyed before the removal is durable.
  RecordRemoval removal{record_file_, std::exchange(cancellation_event_, std::nullopt)};
  SyncToken token = sync_token_ ? std::exchange(sync_token_, nullptr) : context_.sync_token;
  if (record_.kind != TransferKind::kStream) {
    return enqueue_removal(context_, std::move(removal), std::move(token));
  }
  removal.spool_path = record_.path;
  // The spool goes first, after the appends that precede this task.
  context_.storage.submit_task(
      record_.id,
      [&context = context_, removal, token](FileSystem& file_system) {
        return [&context, removal, token,
                result = apply_removal(file_system, removal, SyncMode::kImmediate)](
                   TimePoint /*time*/) { finish_removal(context, removal, result); };
      },
      now);
}

std::optional<TransferState> OutgoingTransfer::get_state() const {
  if (has_ended_ || record_.phase == RecordPhase::kFailed) return std::nullopt;
  if (record_.phase == RecordPhase::kCompleted && !record_.is_resubmitted) {
    return TransferState::kCompleted;
  }
  if (!is_running_) return TransferState::kSuspended;
  return attempt_ && attempt_->buffer ? TransferState::kActive : TransferState::kWaiting;
}

void OutgoingTransfer::cancel(TimePoint now) {
  assert(get_state() && get_state() != TransferState::kCompleted);
  if (!sync_token_) sync_token_ = context_.sync_token;
  defers_failure_ = false;
  record_.is_offered |= may_have_unsaved_offer_;
  fail({TransferFailure::kCancelled}, /*tells_peer=*/true, now);
}

void OutgoingTransfer::confirm(TimePoint now) {
  if (!is_running_ || record_.kind == TransferKind::kStream) return remove(now);
  is_confirmed_ = true;
  remove_files(now);
}

bool OutgoingTransfer::is_expired(TimePoint now) const {
  const bool is_final = record_.phase == RecordPhase::kCompleted || has_expired_without_result();
  if (record_.is_self_confirming && !is_legacy_delivery_ && is_retired(now)) return true;
  const bool is_exempt = !is_running_ && (is_final || context_.settings.is_temporary);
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
  return (is_confirmable() || has_expired_without_result()) && !is_running_ &&
         !context_.settings.is_temporary && (now - activity_time_) / 2 >= context_.settings.expiry;
}

}  // namespace roamlink
