#include "transfer/record_committer.h"

#include "transfer/record_removal.h"

namespace roamlink {
namespace {

void erase_prefix(auto& values, std::size_t count) {
  values.erase(values.begin(), values.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace

bool RecordCommitter::is_current(const TransferRecord& record) const {
  return !is_committing_ && !is_modified_ && stored_record_ == record && failures_.empty() &&
         removed_failures_.empty();
}

void RecordCommitter::hold_token(SyncToken token) {
  // Syncs end in order, so the oldest token delays the later ones too.
  if (!sync_token_) sync_token_ = std::move(token);
}

void RecordCommitter::add_failure(TransferFailedEvent event) {
  failures_.push_back({std::move(event), context_.events.allocate_sequence()});
  unraised_failures_.push_back(failures_.back());
}

void RecordCommitter::add_provisional_failure(TransferFailedEvent event) {
  discard_provisional_failure();
  failures_.push_back({std::move(event), context_.events.allocate_sequence()});
  provisional_key_.emplace(failures_.back().event.transfer, failures_.back().sequence);
}

void RecordCommitter::discard_provisional_failure() {
  if (provisional_key_) removed_failures_.push_back(*std::exchange(provisional_key_, std::nullopt));
}

bool RecordCommitter::commit_record(const TransferRecord& record, Callback callback,
                                    TimePoint now) {
  if (is_committing_) return false;
  SyncToken token = std::exchange(sync_token_, nullptr);
  if (is_current(record)) return true;
  is_committing_ = true;
  is_modified_ = false;
  running_extent_ = {failures_.size(), removed_failures_.size(), unraised_failures_.size()};
  submit_change(
      record,
      tasks_.bind_callback([this, record, callback = std::move(callback), token = std::move(token)](
                               const CommitResult& result, TimePoint time) {
        is_committing_ = false;
        if (!result) {
          is_modified_ = true;
          may_be_stored_ |= result.error().may_be_committed;
          sync_token_.reset();
          return callback(result, stored_record_, time);
        }
        finish_commit();
        callback(result, std::exchange(stored_record_, record), time);
      }),
      {}, now);
  return false;
}

void RecordCommitter::finish_commit() {
  for (std::size_t index = 0; index < running_extent_.unraised_count; ++index) {
    context_.events.raise_stored_failure(unraised_failures_[index]);
  }
  erase_prefix(unraised_failures_, running_extent_.unraised_count);
  erase_prefix(failures_, running_extent_.failure_count);
  erase_prefix(removed_failures_, running_extent_.removed_failure_count);
}

void RecordCommitter::commit_at_shutdown(const TransferRecord& record,
                                         RecordBatcher::Preparation prepare, TimePoint now) {
  if (is_removed_) prepare = nullptr;
  if (!prepare && is_current(record)) return;
  submit_change(
      record, [](const CommitResult& /*result*/, TimePoint /*time*/) {}, std::move(prepare), now);
}

void RecordCommitter::submit_change(const TransferRecord& record, RecordBatcher::Callback callback,
                                    RecordBatcher::Preparation prepare, TimePoint now) {
  StoreChange change{.rows = {.failures = failures_}, .removed_failures = removed_failures_};
  if (!is_removed_) change.rows.records.push_back({record, context_.store->get_uptime()});
  if (!stored_record_) change.priority = ChangePriority::kNewOutgoingTransfer;
  if (record.kind != TransferKind::kStream) {
    return context_.batcher.add_change(std::move(change), std::move(callback), std::move(prepare));
  }
  tasks_.run_task(
      [store = context_.store, change = std::move(change),
       prepare = std::move(prepare)](FileSystem& file_system) {
        StoreChange prepared = change;
        if (prepare) prepare(file_system, prepared);
        return store->commit_changes(file_system, {&prepared, 1}).front();
      },
      std::move(callback), now);
}

void RecordCommitter::commit_removal(const TransferRecord& record, TimePoint now) {
  // The removal takes over the events of a running commit, which may fail.
  running_extent_ = {};
  is_removed_ = true;
  enqueue_removal(context_,
                  {.change = {.rows = {.failures = std::exchange(failures_, {})},
                              .removed_ids = {record.id},
                              .removed_failures = std::exchange(removed_failures_, {}),
                              .priority = has_record() ? ChangePriority::kUpdate
                                                       : ChangePriority::kNewOutgoingTransfer},
                   .events = std::exchange(unraised_failures_, {}),
                   .spool_path = record.kind == TransferKind::kStream ? record.path : "",
                   .is_stored = has_record() || may_be_stored_},
                  sync_token_ ? std::exchange(sync_token_, nullptr) : context_.sync_token, now);
}

}  // namespace roamlink
