#include "roamlink/transfer_manager.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/random.h"
#include "crypto/certificate.h"
#include "transfer/expiry_timer.h"
#include "transfer/file_names.h"
#include "transfer/legacy_records.h"
#include "transfer/partial_path.h"
#include "transfer/peer_session.h"
#include "transfer/receive_directory_scan.h"
#include "transfer/record_removal.h"
#include "transfer/resumption_monitor.h"

namespace roamlink {
namespace {

/// Describing this many transfers takes about a millisecond.
constexpr std::size_t kTransferPageSize = 1024;
/// The loads that the start tries before it leaves an unreadable database to the retry timer.
constexpr int kInitialLoadCount = 3;
/// Unreadable sources, and records that could not be loaded or saved, are tried again at this
/// interval.
constexpr Duration kStorageRetryInterval = 3s;
constexpr std::size_t kMaxSaveRetryCount = 256;

Result<void> validate_submission(const TransferRecord& record, const PeerConnector& connector) {
  if (auto valid = connector.validate_peer_name(record.peer); !valid) return valid;
  if (record.name.empty() || record.name.size() > kMaxTransferNameSize) {
    return make_error(
        ErrorCode::kInvalidArgument,
        fmt::format(R"(name "{}" has {} bytes; it must have 1 to {})",
                    escape_transfer_name(record.name), record.name.size(), kMaxTransferNameSize));
  }
  if (record.path.empty() || record.path.size() > kMaxSourcePathSize ||
      record.path.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format(R"(path "{}" must have 1 to {} bytes and no NUL)",
                                  escape_transfer_name(record.path), kMaxSourcePathSize));
  }
  return {};
}

TransferRecord make_file_record(std::string_view peer, std::string_view path,
                                const SendOptions& options) {
  return {.peer = std::string(peer),
          .name = options.name.empty() ? std::string(get_base_name(path)) : options.name,
          .path = std::string(path),
          .is_inspected = false};
}

bool is_outgoing_file(const TransferRecord& record) {
  return record.direction == TransferDirection::kOutgoing && record.kind != TransferKind::kStream;
}

/// The removal of the records of completed outgoing files, all or none.
struct Confirmation {
  StoreChange change;
  std::vector<std::shared_ptr<OutgoingTransfer>> files;
};

Confirmation prepare_confirmation(const TransferTable& table, std::span<const TransferId> ids) {
  Confirmation confirmation;
  for (const TransferId id : ids) {
    auto file = table.find_transfer<OutgoingTransfer>(id);
    if (!file || !file->is_confirmable() || !is_outgoing_file(file->get_record())) continue;
    confirmation.change.removed_ids.push_back(id);
    confirmation.files.push_back(std::move(file));
  }
  return confirmation;
}

}  // namespace

class TransferManager::Implementation {
 public:
  Implementation(const TransferSettings& settings, const Tuning& tuning, PeerConnector& connector,
                 TransferStorage& storage, RandomSource& random, TimePoint now)
      : context_{settings, tuning, storage, random}, connector_(connector), latest_time_(now) {
    std::string& directory = context_.settings.receive_directory;
    while (directory.size() > 1 && directory.ends_with('/')) directory.pop_back();
    Result<StoreRows> rows = context_.store->load_rows(storage.get_file_system());
    for (int count = 1; !rows && count < kInitialLoadCount; ++count) {
      rows = context_.store->load_rows(storage.get_file_system());
    }
    restore_rows(std::move(rows), now);
    if (context_.load_error) retry_time_ = now + kStorageRetryInterval;
    expiry_timer_.emplace(context_, table_, now);
    start_receive_directory_scan(context_, table_, tasks_, now);
  }

  TransferContext& get_context() { return context_; }
  [[nodiscard]] const TransferTable& get_table() const { return table_; }

  Result<TransferId> submit_transfer(TransferRecord record, TimePoint now,
                                     std::optional<SourceVersion> version = std::nullopt) {
    record.id = generate_random<TransferId>(context_.random);
    if (record.kind == TransferKind::kStream) {
      record.path = get_partial_path(context_.settings.record_directory, record.id);
    }
    if (auto valid = validate_submission(record, connector_); !valid) {
      return tl::unexpected(valid.error());
    }
    std::shared_ptr<OutgoingTransfer> transfer = table_.find_equivalent(record);
    if (transfer && version) transfer->remove_if_superseded(*version, now);
    if (!transfer || !transfer->accepts_submission()) {
      if (const std::optional<Error>& error = context_.load_error) {
        return make_error(ErrorCode::kIo,
                          fmt::format("the stored transfers cannot be loaded, so a new one could "
                                      "deliver a second copy: {}",
                                      error->message));
      }
      if (table_.is_full_of_outgoing()) {
        return make_error(ErrorCode::kLimitExceeded,
                          fmt::format("{} transfers are stored; confirm or cancel some",
                                      kMaxStoredTransferCount));
      }
      apply_reserved_id(record, version, now);
      record.submission_index = ++latest_submission_index_;
      transfer = std::make_shared<OutgoingTransfer>(context_, record, now);
      table_.insert_transfer(transfer);
    }
    enqueue_transfer(transfer, now);
    transfer->store_submission(/*is_self_confirming=*/version.has_value(), now);
    return transfer->get_record().id;
  }

  void request_sync(SyncCallback callback) {
    remove_taken_failures(latest_time_);
    pending_syncs_.emplace_back(
        std::exchange(context_.sync_token, std::make_shared<std::monostate>()),
        std::move(callback));
  }

  [[nodiscard]] std::optional<TransferEvent> poll_event() {
    std::optional<TransferEvent> event = context_.events.poll_event();
    while (event && !has_external_queue_ && std::holds_alternative<TransferFailedEvent>(*event) &&
           !context_.events.take_failure(std::get<TransferFailedEvent>(*event))) {
      event = context_.events.poll_event();
    }
    return event;
  }

  void use_external_event_queue() { has_external_queue_ = true; }

  void reserve_record_space(TimePoint now) {
    tasks_.run_task(std::bind_front(&TransferStore::keep_space_reserve, context_.store), now);
  }

  void store_at_shutdown(TimePoint now) {
    for (const auto& [id, transfer] : table_.get_transfers()) transfer->store_at_shutdown(now);
    retry_removals(context_.failed_removals.size(), now);
    remove_taken_failures(now);
    context_.batcher.flush(now);
    expiry_timer_->save_uptime(now);
  }

  /// Returns the transfer `id` if the application can still act on it.
  template <typename Transfer = StoredTransfer>
  [[nodiscard]] Result<std::shared_ptr<Transfer>> find_transfer(TransferId id) const {
    auto transfer = table_.find_transfer<Transfer>(id);
    if (transfer && transfer->get_state()) return transfer;
    return make_error(ErrorCode::kNotFound,
                      fmt::format("no matching transfer has the id {}", to_string(id)));
  }

  template <typename Transfer>
  [[nodiscard]] Result<std::shared_ptr<Transfer>> find_stream(TransferId id) const {
    auto transfer = find_transfer<Transfer>(id);
    if (!transfer || (*transfer)->get_record().kind == TransferKind::kStream) return transfer;
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("transfer {} is not a stream", to_string(id)));
  }

  [[nodiscard]] TransferStatus describe_transfer(const StoredTransfer& transfer,
                                                 TimePoint now) const {
    TransferStatus status = transfer.get_status(now).value();
    const auto entry = sessions_.find(transfer.get_peer_id());
    if (entry == sessions_.end() || status.state != TransferState::kActive) return status;
    const LinkSet links = entry->second.session->get_used_links(status.direction, now);
    for (std::size_t index = 0; index < links.size(); ++index) {
      if (links.test(index)) status.links.push_back(static_cast<LinkId>(index));
    }
    return status;
  }

  void handle_peer_connected(DeviceId peer, PeerChannel& channel, TimePoint now) {
    channels_[peer] = &channel;
    if (PeerSession* session = wake_session(peer)) session->handle_connected(channel, now);
  }

  void handle_peer_closed(DeviceId peer, CloseReason reason, TimePoint now) {
    channels_.erase(peer);
    if (PeerSession* session = wake_session(peer)) session->handle_closed(reason, now);
  }

  bool handle_packet(DeviceId peer, const TransferPacket& packet, TimePoint now) {
    const auto channel = channels_.find(peer);
    if (channel == channels_.end()) return false;
    PeerSession* session = wake_session(peer);
    if (session == nullptr) session = &obtain_session(channel->second->get_peer_name(), now);
    return session->handle_packet(packet, now);
  }

  /// Returns the session of `peer`, if it has one, and schedules it for the next `advance`.
  PeerSession* wake_session(DeviceId peer) {
    const auto entry = sessions_.find(peer);
    if (entry == sessions_.end()) return nullptr;
    context_.ready_peers.insert(peer);
    return entry->second.session.get();
  }

  void advance(TimePoint now) {
    latest_time_ = now;
    expiry_timer_->advance(now);
    remove_taken_failures(now);
    context_.batcher.advance(now);
    while (auto callback = context_.storage.poll_callback(now)) (*callback)(now);
    retry_storage(now);
    for (; is_sync_finished(); pending_syncs_.pop_front()) {
      pending_syncs_.front().second(check_saves());
      if (pending_syncs_.size() == 1) context_.submission_error.reset();
    }
    if (context_.aborts.empty() && timers_.empty() && context_.ready_peers.empty() &&
        context_.ended_transfers.empty()) {
      return;
    }
    for (PendingAbort& abort : std::exchange(context_.aborts, {})) {
      PeerSession& session = obtain_session(abort.transfer->get_record().peer, now);
      session.get_sender().enqueue_abort(std::move(abort), now);
    }
    for (; !timers_.empty() && timers_.begin()->first <= now; timers_.erase(timers_.begin())) {
      context_.ready_peers.insert(timers_.begin()->second);
    }
    if (!context_.ready_peers.empty()) {
      for (const DeviceId peer : std::exchange(context_.ready_peers, {}))
        advance_session(peer, now);
    }
    std::deque<TransferId>& ended_ids = context_.ended_transfers;
    for (std::size_t count = 0; count < 2 * kBulkStepSize && !ended_ids.empty(); ++count) {
      table_.erase_transfer(ended_ids.front());
      ended_ids.pop_front();
    }
  }

  [[nodiscard]] TimePoint get_next_timeout() const {
    if (!context_.ready_peers.empty() || !context_.aborts.empty() ||
        context_.batcher.is_batch_due() || context_.events.has_obsolete_failures() ||
        is_sync_finished()) {
      return latest_time_;
    }
    const TimePoint timeout =
        std::min({retry_time_, timers_.empty() ? kNever : timers_.begin()->first,
                  context_.ended_transfers.empty() ? kNever : latest_time_ + kBulkStepInterval,
                  context_.storage.get_next_timeout(), expiry_timer_->get_next_timeout()});
    return std::max(timeout, latest_time_);
  }

 private:
  struct SessionEntry {
    std::unique_ptr<PeerSession> session;
    TimePoint timeout = kNever;
  };

  /// Gives a new `record` its reserved id, if any, unless `version` supersedes that transfer.
  void apply_reserved_id(TransferRecord& record, std::optional<SourceVersion> version,
                         TimePoint now) {
    if (context_.reserved_records.empty()) return;
    const auto entry = context_.reserved_records.extract(compute_submission_key(record));
    if (!entry) return;
    const TransferRecord& reserved = entry.mapped();
    if (version && reserved.is_inspected &&
        (version->size != reserved.size || version->modification_stamp != reserved.source_stamp)) {
      return enqueue_removal(context_, {{.removed_ids = {reserved.id}}}, context_.sync_token, now);
    }
    record.id = reserved.id;
    record.is_offered = record.may_be_delivered = true;
  }

  void remove_taken_failures(TimePoint now) {
    if (!context_.events.has_obsolete_failures()) return;
    enqueue_removal(context_, {{.removed_failures = context_.events.take_obsolete_failures()}},
                    context_.sync_token, now);
  }

  [[nodiscard]] bool is_sync_finished() const {
    return !pending_syncs_.empty() && pending_syncs_.front().first.expired();
  }

  /// Fails if a submission, a cancellation or a confirmation is not durable.
  [[nodiscard]] Result<void> check_saves() const {
    if (context_.submission_error) return tl::unexpected(*context_.submission_error);
    if (!context_.failed_removals.empty()) {
      return make_error(ErrorCode::kIo, context_.failed_removals.front().second.message);
    }
    for (const auto& [id, error] : context_.save_errors) {
      const auto incoming = table_.find_transfer<IncomingTransfer>(id);
      if (incoming && incoming->is_delivery_undecided()) continue;
      const TransferRecord& record = table_.find_transfer(id)->get_record();
      if (record.phase == RecordPhase::kCompleted && !record.is_resubmitted) continue;
      if (incoming && record.failure == TransferFailure::kExpired) continue;
      return tl::unexpected(make_save_error(record, error));
    }
    return {};
  }

  void retry_storage(TimePoint now) {
    if (now >= retry_time_) {
      retry_time_ = kNever;
      if (context_.load_error && !is_loading_) repeat_load(now);
      for (const auto& [id, error] : context_.save_errors | std::views::take(kMaxSaveRetryCount)) {
        table_.find_transfer(id)->retry_save(now);
      }
      retry_removals(kMaxSaveRetryCount, now);
      for (const TransferId id : std::exchange(context_.failed_deletions, {})) {
        const auto transfer = table_.find_transfer<IncomingTransfer>(id);
        if (transfer) transfer->delete_obsolete_bytes(now);
      }
      resumption_monitor_.check_transfers(now);
    }
    if (context_.load_error || !context_.save_errors.empty() ||
        !context_.blocked_transfers.empty() || !context_.failed_removals.empty() ||
        !context_.failed_deletions.empty()) {
      retry_time_ = std::min(retry_time_, now + kStorageRetryInterval);
    }
  }

  void retry_removals(std::size_t max_count, TimePoint now) {
    auto& removals = context_.failed_removals;
    for (; max_count > 0 && !removals.empty(); --max_count, removals.pop_front()) {
      enqueue_removal(context_, std::move(removals.front().first), context_.sync_token, now);
    }
  }

  void repeat_load(TimePoint now) {
    is_loading_ = true;
    tasks_.run_task(
        std::bind_front(&TransferStore::load_rows, context_.store),
        [this](Result<StoreRows> rows, TimePoint time) {
          is_loading_ = false;
          context_.is_load_failure_persistent = true;
          restore_rows(std::move(rows), time);
          if (!context_.load_error) start_receive_directory_scan(context_, table_, tasks_, time);
        },
        now);
  }

  void restore_rows(Result<StoreRows> rows, TimePoint now) {
    context_.load_error = rows ? context_.store->get_migration_error() : rows.error();
    if (!rows) return;
    std::ranges::sort(rows->failures, {}, &StoredFailure::sequence);
    for (const StoredFailure& failure : rows->failures) {
      context_.events.restore_failure(failure, /*is_raised=*/!context_.settings.is_temporary);
    }
    for (StoredTransferRecord& stored : rows->records) restore_transfer(stored, now);
  }

  void restore_transfer(StoredTransferRecord& stored, TimePoint now) {
    TransferRecord& record = stored.record;
    if (record.phase == RecordPhase::kReserved) {
      context_.reserved_records.emplace(record.name, record);
      return;
    }
    if (record.direction == TransferDirection::kIncoming) {
      return table_.insert_transfer(std::make_shared<IncomingTransfer>(context_, stored, now));
    }
    latest_submission_index_ = std::max(latest_submission_index_, record.submission_index);
    if (record.is_legacy && record.kind != TransferKind::kStream) {
      record.is_self_confirming = context_.settings.uses_queue_file;
    }
    const auto transfer = std::make_shared<OutgoingTransfer>(context_, stored, now);
    table_.insert_transfer(transfer);
    if (context_.settings.resumes_stored_transfers &&
        (record.phase == RecordPhase::kTransferring || record.is_resubmitted)) {
      enqueue_transfer(transfer, now);
    }
    if (transfer->needs_abort()) context_.aborts.push_back({transfer, record.failure});
  }

  void enqueue_transfer(const std::shared_ptr<OutgoingTransfer>& transfer, TimePoint now) {
    PeerSession& session = obtain_session(transfer->get_record().peer, now);
    session.reset_backoff();
    session.get_sender().submit_transfer(transfer, now);
  }

  PeerSession& obtain_session(std::string_view name, TimePoint now) {
    const DeviceId peer = compute_device_id(name);
    context_.ready_peers.insert(peer);
    std::unique_ptr<PeerSession>& session = sessions_[peer].session;
    if (!session) {
      session = std::make_unique<PeerSession>(context_, table_, connector_, name);
      const auto channel = channels_.find(peer);
      if (channel != channels_.end()) session->handle_connected(*channel->second, now);
    }
    return *session;
  }

  void advance_session(DeviceId peer, TimePoint now) {
    const auto found = sessions_.find(peer);
    if (found == sessions_.end()) return;
    SessionEntry& entry = found->second;
    entry.session->advance(now);
    timers_.erase({entry.timeout, peer});
    entry.timeout = entry.session->get_next_timeout();
    if (entry.session->is_idle()) {
      sessions_.erase(found);
    } else if (entry.timeout != kNever) {
      timers_.insert({entry.timeout, peer});
    }
  }

  TransferContext context_;
  PeerConnector& connector_;
  TransferTable table_;
  absl::flat_hash_map<DeviceId, PeerChannel*> channels_;
  absl::flat_hash_map<DeviceId, SessionEntry> sessions_;
  absl::btree_set<std::pair<TimePoint, DeviceId>> timers_;
  TimePoint latest_time_;
  TaskScope tasks_{context_.storage, kCommitQueueId};
  std::deque<std::pair<std::weak_ptr<std::monostate>, SyncCallback>> pending_syncs_;
  std::uint64_t latest_submission_index_ = 0;
  TimePoint retry_time_ = kNever;
  bool is_loading_ = false;
  bool has_external_queue_ = false;
  ResumptionMonitor resumption_monitor_{context_, table_,
                                        std::bind_front(&Implementation::enqueue_transfer, this)};
  std::optional<ExpiryTimer> expiry_timer_;  ///< Has a value once the records are loaded.
};

TransferManager::TransferManager(const TransferSettings& settings, const Tuning& tuning,
                                 PeerConnector& connector, TransferStorage& storage,
                                 RandomSource& random, TimePoint now)
    : implementation_(
          std::make_unique<Implementation>(settings, tuning, connector, storage, random, now)) {}

TransferManager::~TransferManager() = default;

Result<TransferId> TransferManager::send_file(std::string_view peer, std::string_view path,
                                              const SendOptions& options, TimePoint now) {
  return implementation_->submit_transfer(make_file_record(peer, path, options), now);
}

std::optional<DeliveredFile> TransferManager::find_delivered_file(
    std::string_view peer, std::string_view path, const SendOptions& options) const {
  const auto transfer =
      implementation_->get_table().find_equivalent(make_file_record(peer, path, options));
  if (!transfer || transfer->get_state() != TransferState::kCompleted) return std::nullopt;
  const auto verify_source = [record = transfer->get_record()](FileSystem& file_system) {
    if (inspect_record(file_system, record, /*is_submission=*/false).error) return false;
    SourceReader reader(record);
    TransferResult<bool> is_done = false;
    while (is_done && !*is_done) is_done = reader.verify_prefix(file_system, record.acknowledged);
    return is_done.has_value();
  };
  return DeliveredFile{transfer->get_record().id, verify_source};
}

Result<TransferId> TransferManager::queue_file(std::string_view peer, std::string_view path,
                                               const SendOptions& options, SourceVersion version,
                                               TimePoint now) {
  return implementation_->submit_transfer(make_file_record(peer, path, options), now, version);
}

Result<TransferId> TransferManager::open_stream(std::string_view peer, std::string_view name,
                                                TimePoint now) {
  return implementation_->submit_transfer({.kind = TransferKind::kStream,
                                           .is_size_final = false,
                                           .peer = std::string(peer),
                                           .name = std::string(name)},
                                          now);
}

Result<std::size_t> TransferManager::write_stream(TransferId id, std::uint64_t offset,
                                                  ByteView data, TimePoint now) {
  return implementation_->find_stream<OutgoingTransfer>(id).and_then(
      [&](const auto& transfer) { return transfer->write_stream(offset, data, now); });
}

Result<void> TransferManager::finish_stream(TransferId id, TimePoint now) {
  return implementation_->find_stream<OutgoingTransfer>(id).and_then(
      [&](const auto& transfer) { return transfer->finish_stream(now); });
}

Result<void> TransferManager::read_stream(TransferId id, std::uint64_t offset, std::size_t max_size,
                                          TimePoint now) {
  return implementation_->find_stream<IncomingTransfer>(id).and_then(
      [&](const auto& transfer) { return transfer->read_stream(offset, max_size, now); });
}

Result<void> TransferManager::cancel_transfer(TransferId id, TimePoint now) {
  return implementation_->find_transfer(id).and_then([&](const auto& transfer) -> Result<void> {
    if (transfer->get_state() == TransferState::kCompleted) {
      return make_error(ErrorCode::kClosed,
                        fmt::format("transfer {} is already complete", to_string(id)));
    }
    if (transfer->is_delivering()) {
      return make_error(ErrorCode::kClosed,
                        fmt::format("transfer {} is already being delivered", to_string(id)));
    }
    transfer->cancel(now);
    return {};
  });
}

Result<void> TransferManager::confirm_transfer(TransferId id, TimePoint now) {
  return implementation_->find_transfer(id).and_then([&](const auto& transfer) -> Result<void> {
    if (!transfer->is_confirmable()) {
      return make_error(ErrorCode::kUnavailable,
                        fmt::format("transfer {} is not complete", to_string(id)));
    }
    transfer->confirm(now);
    return {};
  });
}

void TransferManager::confirm_transfers(std::span<const TransferId> ids, TimePoint now) {
  TransferContext& context = implementation_->get_context();
  const auto [change, files] = prepare_confirmation(implementation_->get_table(), ids);
  if (!files.empty()) enqueue_removal(context, {change}, context.sync_token, now);
  for (const auto& file : files) file->handle_shared_confirmation(now);
  for (const TransferId id : ids) {
    const auto transfer = implementation_->get_table().find_transfer(id);
    if (transfer && transfer->is_confirmable() && !is_outgoing_file(transfer->get_record())) {
      transfer->confirm(now);
    }
  }
}

void TransferManager::try_confirm_files(std::span<const TransferId> ids, SyncCallback callback) {
  TransferContext& context = implementation_->get_context();
  const Confirmation confirmation = prepare_confirmation(implementation_->get_table(), ids);
  context.batcher.add_change(
      confirmation.change, [&context, confirmation, callback = std::move(callback),
                            token = context.sync_token](const CommitResult& result, TimePoint now) {
        if (!result && !result.error().may_be_committed) {
          return callback(tl::unexpected(result.error().error));
        }
        if (!result)
          context.failed_removals.emplace_back(RecordRemoval{confirmation.change},
                                               result.error().error);
        for (const auto& file : confirmation.files) file->handle_shared_confirmation(now);
        callback({});
      });
}

void TransferManager::require_confirmation(std::span<const TransferId> ids, TimePoint now) {
  for (const TransferId id : ids) {
    const auto transfer = implementation_->find_transfer<OutgoingTransfer>(id);
    if (transfer) (*transfer)->require_confirmation(now);
  }
}

void TransferManager::defer_failures(std::span<const TransferId> ids) {
  for (const TransferId id : ids) {
    const auto transfer = implementation_->get_table().find_transfer<OutgoingTransfer>(id);
    if (transfer) transfer->defer_failure();
  }
}

void TransferManager::use_external_event_queue() { implementation_->use_external_event_queue(); }

bool TransferManager::take_failure(const TransferFailedEvent& event) {
  return implementation_->get_context().events.take_failure(event);
}

void TransferManager::require_failure_confirmation() {
  implementation_->get_context().events.require_failure_confirmation();
}

void TransferManager::confirm_failure(TransferId id, std::string_view message) {
  implementation_->get_context().events.confirm_failure(id, message);
}

std::string TransferManager::get_storage_error() const {
  const TransferContext& context = implementation_->get_context();
  if (!context.load_error) return context.store->get_damage_report();
  return "the stored transfers cannot be loaded: " + context.load_error->message;
}

bool TransferManager::is_receive_mount_missing(FileSystem& file_system) const {
  const TransferContext& context = implementation_->get_context();
  const TransferResult<void> mounted =
      context.receive_directory->check_mounts(file_system, context.settings.receive_directory, "");
  return !mounted && mounted.error().is_mount_missing;
}

void TransferManager::request_sync(SyncCallback callback) {
  implementation_->request_sync(std::move(callback));
}

void TransferManager::reserve_record_space(TimePoint now) {
  implementation_->reserve_record_space(now);
}

void TransferManager::store_submitted_transfers(TimePoint now) {
  implementation_->store_at_shutdown(now);
}

std::vector<TransferStatus> TransferManager::list_transfers(TimePoint now) const {
  return collect_transfer_pages(
      [&](TransferId first_id) { return list_transfer_page(first_id, now); });
}

TransferPage TransferManager::list_transfer_page(TransferId first_id, TimePoint now) const {
  const TransferTable::Transfers& transfers = implementation_->get_table().get_transfers();
  TransferPage page;
  auto entry = transfers.lower_bound(first_id);
  for (std::size_t count = 0; entry != transfers.end() && count < kTransferPageSize;
       ++count, ++entry) {
    if (entry->second->get_state()) {
      page.transfers.push_back(implementation_->describe_transfer(*entry->second, now));
    }
  }
  if (entry != transfers.end()) page.next_id = entry->first;
  return page;
}

std::vector<TransferStatus> collect_transfer_pages(
    const std::function<TransferPage(TransferId)>& list_page) {
  std::vector<TransferStatus> statuses;
  for (std::optional<TransferId> first_id = TransferId{}; first_id;) {
    TransferPage page = list_page(*first_id);
    std::ranges::move(page.transfers, std::back_inserter(statuses));
    first_id = page.next_id;
  }
  std::ranges::stable_sort(statuses, {}, [](const TransferStatus& status) {
    return std::tie(status.direction, status.peer, status.name);
  });
  return statuses;
}

Result<TransferStatus> TransferManager::get_transfer_status(TransferId id, TimePoint now) const {
  return implementation_->find_transfer(id).map(
      [&](const auto& transfer) { return implementation_->describe_transfer(*transfer, now); });
}

void TransferManager::handle_peer_connected(DeviceId peer, PeerChannel& channel, TimePoint now) {
  implementation_->handle_peer_connected(peer, channel, now);
}

void TransferManager::handle_peer_closed(DeviceId peer, CloseReason reason, TimePoint now) {
  implementation_->handle_peer_closed(peer, reason, now);
}

void TransferManager::handle_revocations(const std::function<bool(DeviceId)>& is_revoked) {
  absl::btree_set<DeviceId> revoked_peers;
  for (const auto& [peer, usage] : implementation_->get_context().sender_usage) {
    if (is_revoked(peer)) revoked_peers.insert(peer);
  }
  if (revoked_peers.empty()) return;
  for (const auto& [id, transfer] : implementation_->get_table().get_transfers()) {
    if (!revoked_peers.contains(transfer->get_peer_id())) continue;
    auto* const incoming = dynamic_cast<IncomingTransfer*>(transfer.get());
    if (incoming != nullptr && !incoming->get_handle()) incoming->handle_revocation();
  }
}

void TransferManager::handle_paths_changed(DeviceId peer, TimePoint /*now*/) {
  if (auto* session = implementation_->wake_session(peer)) {
    session->get_sender().handle_paths_changed();
  }
}

bool TransferManager::handle_packet(DeviceId peer, const TransferPacket& packet, TimePoint now) {
  return implementation_->handle_packet(peer, packet, now);
}

void TransferManager::advance(TimePoint now) { implementation_->advance(now); }

TimePoint TransferManager::get_next_timeout() const { return implementation_->get_next_timeout(); }

std::optional<TransferEvent> TransferManager::poll_event() { return implementation_->poll_event(); }

}  // namespace roamlink
