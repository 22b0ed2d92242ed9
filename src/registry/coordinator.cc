#include "registry/coordinator.h"

#include <absl/algorithm/container.h>

#include <bit>
#include <cassert>
#include <utility>

namespace roamlink {
namespace {

/// Requests are repeated after 1, 2, 4, ... ticks. One tick is above the usual time to a quorum.
constexpr Duration kTickInterval = 50ms;
/// A lookup gives up first, because it has a stale answer to offer.
constexpr unsigned kMaxLookupTickCount = 10;
/// Two seconds, so that even a very slow disk makes progress.
constexpr unsigned kMaxTickCount = 40;

RegistryReply make_record_reply(RegistryReplyStatus status, const RecordView& record) {
  return {.status = status,
          .version = record.version,
          .certificate = record.certificate,
          .content = is_generation_claim(record.version) ? ByteView() : record.content};
}

}  // namespace

void Coordinator::start_update(const Requester& requester, const RecordEntry& entry,
                               bool omits_certificate, TimePoint now) {
  start_operation({.requester = requester,
                   .kind = RegistryRequestKind::kUpdate,
                   .device = entry.record->get_device(),
                   .placement = entry.placement,
                   .record = entry.record,
                   .omits_certificate = omits_certificate},
                  now);
}

void Coordinator::start_read(const Requester& requester, RegistryRequestKind kind, DeviceId device,
                             TimePoint now) {
  assert(kind == RegistryRequestKind::kLookup || kind == RegistryRequestKind::kReadVersion);
  start_operation({.requester = requester,
                   .kind = kind,
                   .device = device,
                   .placement = context_.pool.compute_placement(device),
                   .start_time = now,
                   .known_version = context_.table.get_version(device)},
                  now);
}

void Coordinator::restart_operations(TimePoint now) {
  auto previous_operations = std::exchange(operations_, {});
  for (const Tick& tick : std::exchange(ticks_, {})) {
    auto node = previous_operations.extract(tick.request_id);
    if (node.empty()) continue;
    Operation& operation = node.mapped();
    operation.placement = context_.pool.compute_placement(operation.device);
    if (!context_.pool.may_coordinate(operation.placement)) {
      replies_.send_reply(operation.requester, {.status = RegistryReplyStatus::kWrongServer});
      continue;
    }
    operation.readers.clear();
    operation.durable_voters.clear();
    start_operation(std::move(operation), now);
  }
}

void Coordinator::start_operation(Operation&& operation, TimePoint now) {
  const std::uint64_t request_id = context_.generate_request_id();
  ticks_.push_back({now + kTickInterval, request_id});
  send_requests(request_id, operations_.emplace(request_id, std::move(operation)).first->second,
                now);
}

void Coordinator::send_requests(std::uint64_t request_id, Operation& operation, TimePoint now) {
  if (operation.record) return send_forwards(request_id, operation, now);
  const replication::Read read{request_id, operation.device, operation.known_version};
  for (const ServerId replica : operation.placement.get_replicas()) {
    if (context_.pool.is_peer(replica) && !absl::c_linear_search(operation.readers, replica)) {
      context_.transport.queue_message(replica, read);
    }
  }
  if (const auto reply = voter_.answer_read(read, now)) {
    record_read_reply(context_.pool.get_own_id(), *reply, operation, now);
    evaluate_reads(request_id, operation, now);
  }
}

void Coordinator::send_forwards(std::uint64_t request_id, const Operation& operation,
                                TimePoint now) {
  replication::Forward forward{request_id, operation.record->get_view()};
  const RecordEntry* entry = context_.table.find_entry(operation.device);
  if (entry != nullptr && entry->record->get_version() == forward.record.version) {
    forward.record.age = entry->get_age(now);
  }
  if (operation.omits_certificate && operation.tick_count == 0) forward.record.certificate = {};
  for (const ServerId replica : operation.placement.get_replicas()) {
    if (absl::c_linear_search(operation.durable_voters, replica)) continue;
    if (replica == context_.pool.get_own_id()) {
      voter_.handle_forward(replica, forward, now);
    } else if (context_.pool.is_peer(replica)) {
      context_.transport.queue_message(replica, forward);
    }
  }
}

void Coordinator::handle_message(ServerId voter, const replication::Confirmation& confirmation,
                                 TimePoint /*now*/) {
  const auto found = operations_.find(confirmation.request_id);
  if (found == operations_.end() || !found->second.record) return;
  Operation& operation = found->second;
  if (operation.kind == RegistryRequestKind::kUpdate &&
      (confirmation.version > operation.record->get_version() || confirmation.has_other_content)) {
    return finish_operation(found->first, operation, {.status = RegistryReplyStatus::kSuperseded});
  }
  insert_server(operation.durable_voters, voter);
  if (is_durable(operation)) {
    finish_operation(found->first, operation, build_success_reply(operation));
  }
}

void Coordinator::handle_message(ServerId voter, const replication::ReadReply& reply,
                                 TimePoint now) {
  const auto found = operations_.find(reply.request_id);
  if (found == operations_.end() || found->second.record) return;
  record_read_reply(voter, reply, found->second, now);
  evaluate_reads(found->first, found->second, now);
}

void Coordinator::record_read_reply(ServerId voter, const replication::ReadReply& reply,
                                    Operation& operation, TimePoint now) {
  if (reply.newer_record) context_.table.apply_record(*reply.newer_record, now);
  insert_server(operation.readers, voter);
  if (reply.is_known_version_durable) insert_server(operation.durable_voters, voter);
}

void Coordinator::evaluate_reads(std::uint64_t request_id, Operation& operation, TimePoint now) {
  if (!operation.placement.is_quorum(operation.readers)) return;
  if (const RecordEntry* entry = context_.table.find_entry(operation.device)) {
    operation.record = entry->record;
    // A vote counts only for a version that was applied here before the vote was requested: a
    // voter that loses its disk recovers that version from this server.
    if (entry->record->get_version() != operation.known_version) operation.durable_voters.clear();
    if (!is_durable(operation)) {
      return send_forwards(request_id, operation, now);
    }
  }
  finish_operation(request_id, operation, build_success_reply(operation));
}

bool Coordinator::is_durable(const Operation& operation) const {
  // A voter that loses its disk may merge from this server only after this server has crashed. The
  // recovery of this server restores the second copy, but not if it is leaving.
  return operation.placement.is_quorum(operation.durable_voters) &&
         (!context_.pool.is_membership_changing() ||
          absl::c_linear_search(operation.durable_voters, context_.pool.get_own_id()));
}

void Coordinator::advance(TimePoint now) {
  while (!ticks_.empty()) {
    const Tick tick = ticks_.front();
    const auto found = operations_.find(tick.request_id);
    if (found != operations_.end() && tick.time > now) return;
    ticks_.pop_front();
    if (found == operations_.end()) continue;
    Operation& operation = found->second;
    const bool is_lookup = operation.kind == RegistryRequestKind::kLookup;
    if (++operation.tick_count >= (is_lookup ? kMaxLookupTickCount : kMaxTickCount)) {
      finish_operation(tick.request_id, operation, build_timeout_reply(operation));
      continue;
    }
    ticks_.push_back({now + kTickInterval, tick.request_id});
    if (std::has_single_bit(operation.tick_count)) send_requests(tick.request_id, operation, now);
  }
}

TimePoint Coordinator::get_next_timeout() const {
  return ticks_.empty() ? kNever : ticks_.front().time;
}

RegistryReply Coordinator::build_success_reply(const Operation& operation) {
  const RecordView record = operation.record ? operation.record->get_view() : RecordView();
  if (operation.kind != RegistryRequestKind::kLookup) {
    context_.counters.update_count += operation.kind == RegistryRequestKind::kUpdate ? 1 : 0;
    return {.status = RegistryReplyStatus::kVersion, .version = record.version};
  }
  ++context_.counters.lookup_count;
  if (!operation.record) return {.status = RegistryReplyStatus::kNotFound};
  if (context_.pool.get_map()->is_revoked(record.serial)) {
    return {.status = RegistryReplyStatus::kPeerRevoked};
  }
  return make_record_reply(RegistryReplyStatus::kRecord, record);
}

RegistryReply Coordinator::build_timeout_reply(const Operation& operation) {
  const RecordEntry* entry = context_.table.find_entry(operation.device);
  const std::optional<TimePoint> complete_time =
      synchronizer_.find_complete_time(operation.placement);
  if (operation.kind != RegistryRequestKind::kLookup || entry == nullptr || !entry->arrival_time ||
      !complete_time || context_.pool.get_map()->is_revoked(entry->record->get_serial())) {
    ++context_.counters.refused_count;
    return {.status = RegistryReplyStatus::kUnavailable};
  }
  ++context_.counters.stale_lookup_count;
  RegistryReply reply =
      make_record_reply(RegistryReplyStatus::kStaleRecord, entry->record->get_view());
  // The arrival time alone would understate the age of an old update that was delayed in transit.
  reply.age =
      operation.start_time - std::min({*entry->arrival_time, *complete_time, operation.start_time});
  return reply;
}

void Coordinator::finish_operation(std::uint64_t request_id, const Operation& operation,
                                   const RegistryReply& reply) {
  replies_.send_reply(operation.requester, reply);
  operations_.erase(request_id);
}

}  // namespace roamlink
