#include "transfer/incoming_transfer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>

#include "transfer/file_names.h"

namespace roamlink {
namespace {

/// Each write costs two fsyncs, and its interval is the granularity of the sender's progress.
constexpr Duration kWriteInterval = 100ms;
/// A write starts early at this size, so that a fast sender does not exhaust its window.
constexpr std::uint64_t kEarlyWriteSize = 2 << 20;
/// The most bytes of a stream that are accepted beyond the application's read offset.
constexpr std::uint64_t kMaxUnreadStreamSize = 16 << 20;
constexpr std::size_t kMaxStreamReadSize = 1 << 20;
/// A stream without a new byte for this long returns its window.
constexpr Duration kStreamIdleTime = 1s;

constexpr auto kIgnoreResult = [](auto /*result*/, TimePoint /*time*/) {};

bool is_cancelled(const TransferRecord& record) {
  return record.phase == RecordPhase::kFailed &&
         (record.failure == TransferFailure::kCancelled ||
          record.failure == TransferFailure::kCancelledByPeer);
}

}  // namespace

template <typename Work, typename Callback>
void IncomingTransfer::run_file_task(Work work, Callback callback, TimePoint now) {
  ++task_count_;
  tasks_.run_task(
      [file = file_, work = std::move(work)](FileSystem& file_system) {
        auto result = work(*file, file_system);
        return std::tuple(file->get_record(), file->is_stored(), std::move(result));
      },
      [this, callback = std::move(callback), count = attempt_count_](auto outcome, TimePoint time) {
        auto& [record, is_stored, result] = outcome;
        is_stored_ = is_stored;
        const bool was_finished = is_finished();
        adopt_record(std::move(record), time);
        // The task does not say whether it has stored its failure.
        if (!was_finished && record_.phase == RecordPhase::kFailed) retry_save(time);
        if (attempt_ && count == attempt_count_) callback(std::move(result), time);
        if (--task_count_ == 0) has_final_write_ = false;
      },
      now);
}

IncomingTransfer::IncomingTransfer(TransferContext& context, const TransferRecord& record,
                                   TimePoint now)
    : StoredTransfer(context, record, now),
      file_(std::make_shared<PartialFile>(record, RecordWriter(context.store),
                                          context.receive_directory)) {
  update_usage();
}

IncomingTransfer::IncomingTransfer(TransferContext& context, const StoredTransferRecord& stored,
                                   TimePoint now)
    : StoredTransfer(context, stored, now),
      file_(std::make_shared<PartialFile>(record_, RecordWriter(context.store, record_),
                                          context.receive_directory)),
      is_stored_(true) {
  update_usage();
  // With one queue, a former directory that does not answer blocks only one storage worker.
  if (!is_finished() && is_in_former_directory()) {
    tasks_.set_queue_id(TransferId{std::hash<std::string>()(record_.path)});
  }
  if (record_.phase == RecordPhase::kPublishing) {
    run_file_task(std::mem_fn(&PartialFile::finish_publishing), kIgnoreResult, now);
  }
  if (record_.phase == RecordPhase::kCompleted) raise_received_event();
  if (record_.phase <= RecordPhase::kCompleted) announce_stream();
  // A former receive directory may not answer, so its partial files await the expiry.
  if (!is_in_former_directory()) delete_obsolete_bytes(now);
}

bool IncomingTransfer::is_in_former_directory() const {
  const std::string& directory = context_.settings.receive_directory;
  return record_.kind != TransferKind::kStream && record_.path != directory &&
         normalize_path(record_.path) != normalize_path(directory);
}

void IncomingTransfer::delete_obsolete_bytes(TimePoint now) {
  const bool is_obsolete =
      record_.phase == RecordPhase::kFailed
          ? is_retired_ || record_.failure != TransferFailure::kSourceChanged
          : record_.phase == RecordPhase::kConfirmed && record_.kind == TransferKind::kStream;
  if (!is_obsolete || has_ended_) return;
  const auto handle_result = [this](const Result<void>& result, TimePoint time) {
    if (!result) {
      context_.failed_deletions.insert(record_.id);
      return;
    }
    is_partial_file_deleted_ = true;
    if (std::exchange(is_removal_due_, false)) remove(time);
  };
  if (is_in_former_directory()) {
    context_.partial_file_remover.enqueue_deletion(record_, tasks_.bind_callback(handle_result),
                                                   now);
  } else {
    tasks_.run_task(std::bind_front(&PartialFile::remove_bytes, file_), handle_result, now);
  }
}

void IncomingTransfer::delete_intent_marker(TimePoint now) {
  if (record_.phase != RecordPhase::kCompleted && record_.phase != RecordPhase::kConfirmed) return;
  tasks_.run_task(
      [record = record_,
       directory = context_.settings.receive_directory](FileSystem& file_system) mutable {
        record.path = directory;  // The receive directory may have been renamed.
        std::ignore = remove_staging_files(file_system, record);
      },
      now);
}

void IncomingTransfer::adopt_record(TransferRecord record, TimePoint now) {
  // `confirm` takes effect before its task.
  if (record_.phase == RecordPhase::kConfirmed) return;
  const TransferRecord previous = std::exchange(record_, std::move(record));
  const bool has_new_phase = record_.phase != previous.phase;
  if (has_new_phase || record_.acknowledged.size > previous.acknowledged.size) {
    activity_time_ = now;
    if (attempt_) attempt_->is_progress_due = true;
  }
  if (has_new_phase && record_.phase == RecordPhase::kCompleted) raise_received_event();
  if (has_new_phase && record_.phase == RecordPhase::kFailed) {
    update_usage();
    is_failure_unreported_ = true;
  }
  if (attempt_ && is_finished()) attempt_->buffer.reset();
  serve_stream_read(now);
  request_advance();
}

void IncomingTransfer::report_hashing() {
  ++attempt_->hashed_part_count;
  attempt_->is_progress_due = true;
}

void IncomingTransfer::update_usage() {
  const bool is_counted = !has_ended_ && !is_retired_;
  SenderUsage usage{.transfer_count = is_counted ? 1U : 0U};
  if (is_counted && record_.kind == TransferKind::kFile) {
    if (record_.phase != RecordPhase::kFailed) {
      usage.byte_count = record_.size;
    } else if (record_.failure == TransferFailure::kSourceChanged) {
      usage.byte_count = record_.acknowledged.size;
    }
  }
  SenderUsage& total = context_.sender_usage[get_peer_id()];
  total.transfer_count += usage.transfer_count - usage_.transfer_count;
  total.byte_count += usage.byte_count - usage_.byte_count;
  usage_ = usage;
  if (total.transfer_count == 0) context_.sender_usage.erase(get_peer_id());
}

void IncomingTransfer::raise_received_event() {
  if (record_.kind == TransferKind::kStream) return;
  raise_event(FileReceivedEvent{record_.id, record_.peer,
                                fmt::format("{}/{}", record_.path, record_.stored_name),
                                record_.size, record_.kind == TransferKind::kDirectory});
}

void IncomingTransfer::announce_stream() {
  if (record_.kind != TransferKind::kStream || std::exchange(is_stream_announced_, true)) return;
  raise_event(IncomingStreamEvent{record_.id, record_.peer, record_.name});
}

std::optional<TransferHandle> IncomingTransfer::get_handle() const {
  return attempt_ ? std::optional(attempt_->handle) : std::nullopt;
}

bool IncomingTransfer::is_receiving() const {
  return attempt_ && !attempt_->failure && !attempt_->is_restart_due && !is_finished();
}

void IncomingTransfer::start_attempt(const TransferOffer& offer, const std::string& directory,
                                     TimePoint now) {
  if (attempt_) attempt_->failure.reset();  // The new attempt keeps this object in use.
  end_attempt(now);
  is_revoked_ = false;
  attempt_ = std::make_unique<Attempt>(
      Attempt{.handle = offer.handle,
              .expected_offset = std::max(offer.acknowledged_offset, record_.acknowledged.size),
              .is_progress_due = true});
  if (is_finished()) return;
  activity_time_ = now;
  open_file(directory, now);
}

void IncomingTransfer::end_attempt(TimePoint now) {
  const bool may_be_open = attempt_ && !is_finished();
  const bool is_refused =
      may_be_open && attempt_->failure && !is_stored_ && task_count_ == 0 && !is_awaiting_mount_;
  attempt_.reset();
  ++attempt_count_;
  if (is_refused) return mark_ended();
  if (!may_be_open) return;
  tasks_.run_task(std::bind_front(&PartialFile::suspend, file_), now);
}

void IncomingTransfer::open_file(const std::string& directory, TimePoint now) {
  run_file_task([directory](PartialFile& file,
                            FileSystem& file_system) { return file.open(file_system, directory); },
                [this, directory](const TransferResult<bool>& is_done, TimePoint time) {
                  // An unfinished file has no task outside `task_count_` during an attempt.
                  if (task_count_ == 1 && !is_finished() && !is_in_former_directory()) {
                    tasks_.set_queue_id(record_.id);
                  }
                  if (!is_done) return fail_attempt(is_done.error());
                  if (!*is_done) {
                    report_hashing();
                    return open_file(directory, time);
                  }
                  is_awaiting_mount_ = false;
                  if (!is_finished()) accept_attempt(time);
                },
                now);
}

void IncomingTransfer::accept_attempt(TimePoint now) {
  const std::uint64_t offset = record_.acknowledged.size;
  announce_stream();
  if (offset < attempt_->expected_offset) {
    raise_event(
        TransferDataLostEvent{record_.id, record_.direction, attempt_->expected_offset, offset});
  }
  attempt_->accepted_prefix = record_.acknowledged;
  attempt_->buffer.emplace(offset);
  attempt_->write_time = now;
  attempt_->is_acceptance_due = true;
  rate_meter_.restart(offset, now);
}

void IncomingTransfer::fail_attempt(const TransferError& error) {
  // The sender takes kPeerUnreachable as a request to offer the transfer again later.
  attempt_->failure = error.is_mount_missing ? TransferFailure::kPeerUnreachable : error.reason;
  attempt_->buffer.reset();
  attempt_->is_progress_due = true;
  const bool was_awaiting_mount = std::exchange(is_awaiting_mount_, error.is_mount_missing);
  if (!was_awaiting_mount || !is_awaiting_mount_) raise_event(make_failed_event(record_, error));
}

void IncomingTransfer::handle_repeated_offer() {
  assert(attempt_);
  attempt_->is_acceptance_due = attempt_->accepted_prefix.has_value();
  attempt_->is_progress_due = true;
}

void IncomingTransfer::handle_query(const TransferQuery& query, TimePoint now) {
  assert(attempt_);
  attempt_->is_progress_due = true;
  if (!query.final_digest || attempt_->final_digest || !attempt_->buffer) return;
  const std::uint64_t size = query.final_digest->size;
  if (size < attempt_->buffer->get_contiguous_offset() ||
      (record_.is_size_final && size != record_.size)) {
    return abandon(TransferFailure::kHashMismatch, /*keeps_bytes=*/false, now);
  }
  attempt_->final_digest = query.final_digest;
}

bool IncomingTransfer::handle_segment(const FileSegment& segment, TimePoint now) {
  assert(attempt_);
  if (!attempt_->buffer) return true;
  attempt_->segment_time = now;
  const std::uint64_t end = segment.offset + segment.data.size();
  if (end > attempt_->limit || (record_.is_size_final && end > record_.size)) return false;
  attempt_->received_end = std::max(attempt_->received_end, end);
  return attempt_->buffer->insert(segment.offset, segment.data);
}

bool IncomingTransfer::is_idle(TimePoint now) const {
  assert(attempt_);
  return record_.kind == TransferKind::kStream && now >= attempt_->segment_time + kStreamIdleTime &&
         attempt_->received_end <= record_.acknowledged.size;
}

std::uint64_t IncomingTransfer::get_granted_size() const {
  assert(attempt_);
  const std::uint64_t end =
      record_.is_size_final ? std::min(attempt_->limit, record_.size) : attempt_->limit;
  return end - std::min(end, record_.acknowledged.size);
}

bool IncomingTransfer::has_all_bytes() const {
  return attempt_->final_digest &&
         attempt_->buffer->get_contiguous_offset() >= attempt_->final_digest->size;
}

TimePoint IncomingTransfer::get_next_timeout() const {
  assert(attempt_);
  const Attempt& attempt = *attempt_;
  if (!attempt.buffer || attempt.is_writing) return kNever;
  const std::uint64_t size = attempt.buffer->get_contiguous_size();
  const bool is_at_limit = attempt.buffer->get_contiguous_offset() == attempt.limit;
  if (has_all_bytes() || size >= kEarlyWriteSize || (size > 0 && is_at_limit)) {
    return attempt.write_time;
  }
  return size > 0 ? attempt.write_time + kWriteInterval : kNever;
}

void IncomingTransfer::write_buffered_bytes(TimePoint now) {
  attempt_->is_writing = true;
  attempt_->write_time = now;
  const auto final_digest = has_all_bytes() ? attempt_->final_digest : std::nullopt;
  has_final_write_ |= final_digest.has_value();
  run_file_task(
      [parts = attempt_->buffer->take_contiguous(), final_digest](PartialFile& file,
                                                                  FileSystem& file_system) {
        return file.append(file_system, parts, final_digest);
      },
      [this, is_last = final_digest.has_value()](const TransferResult<bool>& is_done,
                                                 TimePoint time) {
        handle_write(is_done, is_last, time);
      },
      now);
}

void IncomingTransfer::handle_write(const TransferResult<bool>& is_done, bool is_last,
                                    TimePoint now) {
  if (is_done && !*is_done) {
    report_hashing();
    return run_file_task(
        std::mem_fn(&PartialFile::publish),
        [this](const TransferResult<bool>& result, TimePoint time) {
          handle_write(result, /*is_last=*/true, time);
        },
        now);
  }
  attempt_->is_writing = false;
  if (!is_done) return fail_attempt(is_done.error());
  // The partial file was changed while it was open. The sender's next attempt reports it.
  if (is_last && !is_finished()) return end_attempt(now);
  rate_meter_.record_offset(record_.acknowledged.size, now);
}

std::optional<TransferMessage> IncomingTransfer::advance(std::uint64_t window, TimePoint now) {
  assert(attempt_);
  Attempt& attempt = *attempt_;
  if (attempt.is_restart_due) return TransferRejection{attempt.handle};
  const std::uint64_t max_size = context_.settings.max_size_bytes;
  if (attempt.buffer && !attempt.is_writing && attempt.buffer->get_contiguous_offset() > max_size) {
    fail_attempt({TransferFailure::kSizeLimitExceeded, fmt::format("{} bytes", max_size)});
  }
  if (now >= get_next_timeout()) write_buffered_bytes(now);
  std::uint64_t limit = record_.acknowledged.size + window;
  if (record_.kind == TransferKind::kStream) {
    limit = std::min(limit, std::max(read_offset_ + kMaxUnreadStreamSize, attempt.largest_limit));
  }
  // The sender keeps the larger limit. Its first segment restores the window, and any that arrive
  // beyond the window before that are not acknowledged.
  if (is_idle(now)) attempt.limit = std::min(attempt.limit, limit);
  if (attempt.buffer && limit > attempt.limit) {
    // A sender that is stopped at the old limit would otherwise learn of the new one by a query.
    attempt.is_progress_due |= attempt.limit <= record_.acknowledged.size;
    attempt.limit = limit;
    attempt.largest_limit = std::max(attempt.largest_limit, limit);
  }

  const bool is_acceptance_due = std::exchange(attempt.is_acceptance_due, false);
  if (!std::exchange(attempt.is_progress_due, false) && !is_acceptance_due) return std::nullopt;
  if (record_.phase == RecordPhase::kFailed) {
    // After a restart, a transfer whose cancellation or expiry is not stored can be delivered.
    const bool is_reversible =
        (is_cancelled(record_) || record_.failure == TransferFailure::kExpired) &&
        !has_durable_result();
    attempt.failure = is_reversible ? TransferFailure::kReceiverIoError : record_.failure;
  }
  if (attempt.failure)
    return TransferRejection{attempt.handle, attempt.failure, max_size, is_awaiting_mount_};
  if (!is_finished() && !attempt.accepted_prefix && attempt.hashed_part_count == 0)
    return std::nullopt;
  if (!is_finished() && is_acceptance_due) {
    return TransferAcceptance{attempt.handle, *attempt.accepted_prefix, attempt.expected_offset,
                              attempt.limit};
  }
  return TransferProgress{attempt.handle,
                          record_.acknowledged.size,
                          attempt.limit,
                          attempt.final_digest.has_value(),
                          is_finished(),
                          record_.acknowledged.hash,
                          attempt.hashed_part_count};
}

void IncomingTransfer::handle_revocation() {
  if (attempt_ ? !is_receiving() : get_state() != TransferState::kWaiting) return;
  is_revoked_ = true;
  raise_event(make_failed_event(record_, {TransferFailure::kRevoked}));
}

bool IncomingTransfer::handle_abort(TransferFailure failure, TimePoint now) {
  if (is_finished()) return !has_durable_result();
  if (failure == TransferFailure::kSourceUnreadable) {
    if (is_receiving()) raise_event(make_failed_event(record_, {failure}));
    end_attempt(now);
    return false;
  }
  abandon(convert_peer_failure(failure), failure == TransferFailure::kSourceChanged, now);
  return true;
}

void IncomingTransfer::abandon(TransferFailure failure, bool keeps_bytes, TimePoint now) {
  if (attempt_) attempt_->buffer.reset();
  requested_failure_ = failure;
  // Only a local cancellation waits for a former directory. Otherwise no sync awaits this task, and
  // `delete_obsolete_bytes` follows without occupying a storage worker.
  const bool is_background_task = failure != TransferFailure::kCancelled &&
                                  !context_.settings.is_temporary && is_in_former_directory();
  keeps_bytes |= is_background_task;
  ++task_count_;
  tasks_.run_task(
      [file = file_, failure, keeps_bytes](FileSystem& file_system) {
        Result<void> result = file->abandon(file_system, failure, keeps_bytes);
        return std::pair(file->get_record(), std::move(result));
      },
      [this, token = is_background_task ? nullptr : context_.sync_token](auto outcome,
                                                                         TimePoint time) {
        if (--task_count_ == 0) has_final_write_ = false;
        adopt_record(std::move(outcome.first), time);
        if (!handle_save_result(outcome.second)) return;
        delete_obsolete_bytes(time);
        // A temporary Endpoint leaves the stored event to the usual one, unless it has cancelled.
        const bool raises_event =
            std::exchange(is_cancellation_unreported_, false) || !context_.settings.is_temporary;
        if (std::exchange(is_failure_unreported_, false) && raises_event) {
          context_.events.raise_stored_failure({make_final_incoming_event(record_)});
        }
      },
      now);
}

bool IncomingTransfer::handle_save_result(const Result<void>& result) {
  if (!result && !has_ended_) {
    context_.save_errors.insert_or_assign(record_.id, result.error());
    return false;
  }
  context_.save_errors.erase(record_.id);
  return true;
}

bool IncomingTransfer::has_durable_result() const {
  return is_finished() &&
         (record_.phase != RecordPhase::kFailed || !context_.save_errors.contains(record_.id));
}

void IncomingTransfer::retry_save(TimePoint now) {
  if (record_.phase == RecordPhase::kConfirmed) return store_confirmation(now);
  const TransferFailure failure =
      record_.phase == RecordPhase::kFailed ? record_.failure : requested_failure_;
  abandon(failure, failure == TransferFailure::kSourceChanged, now);
}

void IncomingTransfer::store_at_shutdown(TimePoint now) {
  if (context_.save_errors.contains(record_.id)) retry_save(now);
}

Result<void> IncomingTransfer::read_stream(std::uint64_t offset, std::size_t max_size,
                                           TimePoint now) {
  if (requested_read_size_ || is_reading_) {
    return make_error(ErrorCode::kUnavailable,
                      fmt::format("a read of stream {} is pending", to_string(record_.id)));
  }
  if (max_size == 0 || offset >= kMaxTransferOffset / 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("offset {} or max_size {} is out of range", offset, max_size));
  }
  read_offset_ = offset;
  requested_read_size_ = std::min(max_size, kMaxStreamReadSize);
  serve_stream_read(now);
  request_advance();
  return {};
}

void IncomingTransfer::serve_stream_read(TimePoint now) {
  const std::uint64_t durable_size = record_.acknowledged.size;
  const bool is_complete = record_.phase == RecordPhase::kCompleted;
  if (!requested_read_size_ || (read_offset_ >= durable_size && !is_complete)) return;
  const std::uint64_t offset = std::min(read_offset_, durable_size);
  const std::size_t size = std::min(*requested_read_size_, durable_size - offset);
  is_reading_ = true;
  tasks_.run_task(
      [file = file_, offset, size](FileSystem& file_system) {
        auto data = file->read(file_system, offset, size);
        return std::pair(file->get_record(), std::move(data));
      },
      [this, offset, max_size = *std::exchange(requested_read_size_, std::nullopt),
       is_end = is_complete && offset + size == durable_size](auto outcome, TimePoint time) {
        auto& [record, data] = outcome;
        is_reading_ = false;
        if (!get_state()) return;
        if (!data) return raise_event(make_failed_event(record_, data.error()));
        if (*data)
          return raise_event(StreamDataEvent{record_.id, offset, std::move(**data), is_end});
        // The read is answered when the lost bytes have arrived again.
        requested_read_size_ = max_size;
        if (record.acknowledged.size < record_.acknowledged.size) restart_attempt();
        adopt_record(std::move(record), time);
      },
      now);
}

void IncomingTransfer::restart_attempt() {
  if (!attempt_) return;
  attempt_->buffer.reset();
  attempt_->is_restart_due = true;
}

std::optional<TransferState> IncomingTransfer::get_state() const {
  if (has_ended_ || record_.phase > RecordPhase::kCompleted) return std::nullopt;
  if (record_.phase == RecordPhase::kCompleted) return TransferState::kCompleted;
  if (!attempt_) return is_revoked_ ? TransferState::kSuspended : TransferState::kWaiting;
  return attempt_->failure ? TransferState::kSuspended : TransferState::kActive;
}

bool IncomingTransfer::is_delivering() const {
  return has_final_write_ || (task_count_ > 0 && record_.phase == RecordPhase::kPublishing);
}

void IncomingTransfer::cancel(TimePoint now) {
  assert(get_state() && get_state() != TransferState::kCompleted);
  is_cancellation_unreported_ = true;
  abandon(TransferFailure::kCancelled, /*keeps_bytes=*/false, now);
}

void IncomingTransfer::confirm(TimePoint now) {
  assert(get_state() == TransferState::kCompleted);
  record_.phase = RecordPhase::kConfirmed;
  activity_time_ = now;
  requested_read_size_.reset();
  store_confirmation(now);
}

void IncomingTransfer::store_confirmation(TimePoint now) {
  tasks_.run_task(
      std::bind_front(&PartialFile::confirm, file_),
      [this, token = context_.sync_token](const Result<void>& result, TimePoint time) {
        if (handle_save_result(result)) delete_obsolete_bytes(time);
      },
      now);
}

bool IncomingTransfer::is_expired(TimePoint now) const {
  const int expiry_count = record_.phase == RecordPhase::kConfirmed ? 2 : 1;
  return !has_ended_ && !is_retired_ && !context_.settings.is_temporary &&
         record_.phase != RecordPhase::kCompleted &&
         (now - activity_time_) / expiry_count >= context_.settings.expiry;
}

void IncomingTransfer::expire(TimePoint now) {
  if (!is_finished()) return abandon(TransferFailure::kExpired, /*keeps_bytes=*/false, now);
  is_retired_ = true;
  update_usage();
  RetiredTransfers& retired = context_.retired_transfers[get_peer_id()];
  retired.ids.insert(record_.id);
  ++retired.insertion_count;
  request_advance();
  delete_obsolete_bytes(now);
}

void IncomingTransfer::remove(TimePoint now) {
  const bool removes_only_record = is_in_former_directory();
  // `expire` has started the deletion, which must precede that of the record.
  is_removal_due_ =
      removes_only_record && record_.phase == RecordPhase::kFailed && !is_partial_file_deleted_;
  if (is_removal_due_) return;
  end_attempt(now);
  if (std::exchange(is_retired_, false)) {
    context_.retired_transfers[get_peer_id()].ids.erase(record_.id);
  }
  mark_ended();
  tasks_.run_task(
      std::bind_front(removes_only_record ? &PartialFile::remove_record : &PartialFile::remove,
                      file_),
      now);
}

void IncomingTransfer::mark_ended() {
  context_.save_errors.erase(record_.id);
  has_ended_ = true;
  update_usage();
  context_.ended_transfers.push_back(record_.id);
}

}  // namespace roamlink
