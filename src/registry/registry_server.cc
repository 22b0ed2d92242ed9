#include "registry/registry_server.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "base/paced_rounds.h"
#include "base/random.h"
#include "base/request_wait.h"
#include "crypto/placement_history.h"
#include "registry/map_exchange.h"
#include "registry/membership.h"
#include "registry/operator_requests.h"
#include "registry/request_handler.h"
#include "wire/stun_responder.h"

namespace roamlink {

class RegistryServer::Implementation {
 public:
  Implementation(std::shared_ptr<const ServerIdentity> identity, RegistryStorage& storage,
                 DatagramSink& client_sink, DatagramSink& replication_sink, RandomSource& random,
                 const RegistryOptions& options, TimePoint now)
      : client_sink_(client_sink),
        pool_(std::move(identity)),
        table_(pool_),
        log_(storage, pool_, table_, options.commit_interval, now),
        transport_(pool_, pool_.get_own_id(), replication_sink, random,
                   counters_.dropped_datagrams),
        context_{.pool = pool_,
                 .table = table_,
                 .log = log_,
                 .transport = transport_,
                 .random = random,
                 .counters = counters_,
                 .versions = versions_,
                 .start_id = generate_random<std::uint64_t>(random) | 1,  // 0 means unknown.
                 .next_request_id = generate_random<std::uint64_t>(random),
                 .votes_before_fsync = options.votes_before_fsync,
                 .skips_recovery = options.skips_recovery},
        map_exchange_(pool_, transport_),
        synchronizer_(context_, now),
        voter_(context_, synchronizer_),
        replies_(pool_, client_sink, random),
        coordinator_(context_, synchronizer_, voter_, replies_),
        requests_(context_, coordinator_, replies_, devices_, options.is_shedding_enabled),
        is_shedding_enabled_(options.is_shedding_enabled) {}

  void handle_client_datagram(const Route& route, MutableByteView datagram, Duration queueing_delay,
                              TimePoint now) {
    if (queueing_delay > kMaxRequestWait && is_shedding_enabled_) {
      ++counters_.shed_count;
      return;
    }
    if (const ByteView response = stun_.answer_request(datagram, route.remote, now);
        !response.empty()) {
      ++counters_.stun_response_count;
      client_sink_.send_datagram(route, TrafficClass::kCheck, response);
      return;
    }
    input_time_ = std::min(input_time_, now);
    requests_.handle_datagram(route, datagram, queueing_delay, now);
  }

  void handle_replication_datagram(const Route& route, MutableByteView datagram, TimePoint now) {
    const std::optional<ReplicationHeader> header = transport_.open_datagram(datagram, messages_);
    if (!header) return;
    if (header->wire_version != kWireVersion) {
      const ServerInfo* sender = pool_.get_map()->find_server(header->sender);
      return versions_.record_mismatch(sender != nullptr ? "server" : "command",
                                       sender != nullptr ? sender->name : "roamlink",
                                       {header->wire_version, header->wire_version});
    }
    input_time_ = std::min(input_time_, now);
    if (auto map = map_exchange_.handle_datagram(route, *header, messages_, now)) {
      adopt_pool_map(map, now);
      // A command may have confirmed a revocation in the map that a peer has adopted.
      if (pool_.is_peer(header->sender) && merge_revocations(*map)) {
        if (map->get_epoch() < pool_.get_epoch()) refuse_outdated_map(*map, now);
        start_epoch_notices(/*has_new_placement=*/false, now);
      }
    }
    for (const ReplicationMessage& message : messages_) {
      if (const auto* forward = std::get_if<replication::Forward>(&message)) {
        table_.prefetch_index(forward->record.device);
      }
    }
    // Votes and merges count only within one placement.
    const bool is_from_peer = pool_.is_equivalent_epoch(header->epoch) &&
                              pool_.is_peer(header->sender) && log_.is_loaded();
    has_heard_peer_ |= is_from_peer;
    for (const ReplicationMessage& message : messages_) {
      if (const auto* request = std::get_if<replication::StatusRequest>(&message)) {
        transport_.send_reply(
            route, header->sender,
            replication::StatusReply{request->request_id, encode_registry_status(get_status())});
      } else if (header->sender == kOperatorId) {
        answer_operator_request(context_, synchronizer_, route, message, now);
      } else if (is_from_peer && !is_revoked_forward(*header, message)) {
        dispatch_message(header->sender, message, now);
      }
    }
  }

  void record_dropped_requests(std::uint64_t count) { counters_.shed_count += count; }

  void set_refused_versions(std::vector<std::uint8_t> versions) {
    refused_versions_ = std::move(versions);
  }

  void advance(TimePoint now) {
    input_time_ = kNever;
    log_.poll_commit(now);
    synchronizer_.advance(now);
    deliver_votes(now);
    coordinator_.advance(now);
    deliver_votes(now);
    log_.start_commit(now);
    send_epoch_notices(now);
    map_exchange_.advance(now);
    transport_.flush_messages();
  }

  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min({input_time_, log_.get_next_timeout(), synchronizer_.get_next_timeout(),
                     coordinator_.get_next_timeout(), epoch_notices_.get_next_timeout(),
                     map_exchange_.get_next_timeout()});
  }

  [[nodiscard]] std::size_t get_queue_limit(TimePoint now) const {
    return requests_.get_queue_limit(now);
  }

  void adopt_pool_map(std::shared_ptr<const PoolMap> map, TimePoint now) {
    if (map->get_epoch() < pool_.get_epoch() ||
        map->get_fingerprint() == pool_.get_map()->get_fingerprint()) {
      return;
    }
    if (!map->is_successor_of(*pool_.get_map())) return refuse_outdated_map(*map, now);
    input_time_ = std::min(input_time_, now);
    transport_.flush_messages();
    const std::shared_ptr<const PoolMap> previous_map = pool_.get_map();
    // Such a server has recovered from nobody, and its map may have come from an old disk.
    const bool was_only_replica = pool_.is_only_replica() && !has_heard_peer_;
    pool_.set_map(std::move(map));
    map_exchange_.record_merged_map(previous_map->get_fingerprint());
    const PoolMapContents& previous = previous_map->get_contents();
    const PoolMapContents& current = pool_.get_map()->get_contents();
    // In skipped epochs, a handoff may have been cancelled and started again.
    if (!has_same_placement(previous, current) ||
        (pool_.is_membership_changing() && current.epoch > previous.epoch + 1)) {
      has_heard_peer_ = false;
      pool_.clear_equivalent_epochs();
      table_.update_placements();
      synchronizer_.restart_merges(was_only_replica || may_skip_handoff(previous, current), now);
    } else {
      pool_.add_equivalent_epoch(previous.epoch);
    }
    versions_.remove_revoked_devices(*pool_.get_map());
    start_epoch_notices(!has_same_placement(previous, current), now);
    map_exchange_.announce_map(now);
    voter_.discard_votes();
    coordinator_.restart_operations(now);
  }

  [[nodiscard]] const std::shared_ptr<const PoolMap>& get_pool_map() const {
    return pool_.get_map();
  }

  [[nodiscard]] RegistryStatus get_status() const {
    RegistryStatus status{
        .epoch = pool_.get_epoch(),
        .map_fingerprint = pool_.get_map()->get_fingerprint(),
        .refused_map = map_exchange_.get_refused_map(),
        .record_count = table_.get_record_count(),
        .unmerged_servers = synchronizer_.get_unmerged_servers(),
        .unreachable_servers = synchronizer_.get_unreachable_servers(),
        .is_handoff_complete = synchronizer_.is_handoff_complete() && !epoch_notices_.is_active(),
        .is_map_durable = log_.is_map_durable(),
        .storage_error = log_.get_error(),
        .counters = counters_,
        .device_counts = versions_.get_device_counts(),
        .version_mismatch = versions_.get_last_mismatch()};
    for (const std::uint8_t version : refused_versions_)
      status.device_counts.try_emplace(version, 1);
    status.is_partitioned =
        2 * status.unreachable_servers.size() > synchronizer_.get_stream_count();
    status.counters.unsupported_version_count = versions_.get_mismatch_count();
    status.counters.commit_count = log_.get_commit_count();
    return status;
  }

 private:
  void refuse_outdated_map(const PoolMap& map, TimePoint now) {
    map_exchange_.refuse_map({map.get_epoch(), map.get_fingerprint(),
                              "it undoes a revocation or a change of servers, so an "
                              "outdated fleet directory signed it"},
                             now);
  }

  /// Returns whether `other` had revocations that were unknown.
  bool merge_revocations(const PoolMap& other) {
    map_exchange_.record_merged_map(other.get_fingerprint());
    return pool_.add_other_map(other);
  }

  /// Returns whether a peer forwards a record that it does not know to be revoked yet.
  [[nodiscard]] bool is_revoked_forward(const ReplicationHeader& header,
                                        const ReplicationMessage& message) const {
    const auto* forward = std::get_if<replication::Forward>(&message);
    return forward != nullptr && header.epoch < pool_.get_epoch() &&
           pool_.get_map()->is_revoked(forward->record.serial);
  }

  void count_replicated_update(const ReplicationMessage& message) {
    const auto* forward = std::get_if<replication::Forward>(&message);
    const auto* copy = std::get_if<replication::RecordCopy>(&message);
    if (forward == nullptr && copy == nullptr) return;
    const RecordView& record = forward != nullptr ? forward->record : copy->record;
    // A record without an age was loaded from a disk, and may be from an earlier release.
    if (record.age) versions_.record_replicated_update(record.serial);
  }

  void dispatch_message(ServerId peer, const ReplicationMessage& message, TimePoint now) {
    count_replicated_update(message);
    std::visit(
        Overloaded{
            [&](const replication::Forward& forward) { voter_.handle_forward(peer, forward, now); },
            [&](const replication::Read& read) {
              if (auto reply = voter_.answer_read(read, now))
                transport_.queue_message(peer, *reply);
            },
            [&](const auto& other) {
              if constexpr (requires { coordinator_.handle_message(peer, other, now); }) {
                coordinator_.handle_message(peer, other, now);
              } else if constexpr (requires { synchronizer_.handle_message(peer, other, now); }) {
                synchronizer_.handle_message(peer, other, now);
              }
            }},
        message);
  }

  void deliver_votes(TimePoint now) {
    while (const std::optional<Voter::Vote> vote = voter_.poll_vote()) {
      if (vote->coordinator == pool_.get_own_id()) {
        coordinator_.handle_message(vote->coordinator, vote->confirmation, now);
      } else {
        transport_.queue_message(vote->coordinator, vote->confirmation);
      }
    }
  }

  void start_epoch_notices(bool has_new_placement, TimePoint now) {
    announces_placement_ =
        has_new_placement || (announces_placement_ && epoch_notices_.is_active());
    epoch_notices_ = {};  // The new rounds cover every device of the previous ones.
    epoch_notices_.start_rounds(devices_.list_serials(), now);
  }

  /// Otherwise an idle device would learn of a revocation late, and could not find the pool once
  /// the last server of its map has stopped.
  void send_epoch_notices(TimePoint now) {
    while (const std::optional<std::uint32_t> serial = epoch_notices_.poll_recipient(now)) {
      if (const DeviceContact* contact = devices_.find_contact(*serial)) {
        replies_.send_reply(replies_.make_requester(*contact),
                            {.status = RegistryReplyStatus::kEpochNotice,
                             .allows_paced_download = !announces_placement_});
      }
    }
  }

  DatagramSink& client_sink_;
  StunResponder stun_;
  RegistryCounters counters_;
  VersionCensus versions_;
  std::vector<std::uint8_t> refused_versions_;
  PoolView pool_;
  RecordTable table_;
  WriteLog log_;
  PeerTransport transport_;
  ReplicaContext context_;
  MapExchange map_exchange_;
  Synchronizer synchronizer_;
  Voter voter_;
  DeviceReplySender replies_;
  Coordinator coordinator_;
  RecentDevices devices_{pool_, versions_};
  RequestHandler requests_;
  bool is_shedding_enabled_;
  PacedRounds<std::uint32_t> epoch_notices_;  ///< By the serials of the devices.
  bool announces_placement_ = false;          ///< The notices are for a change of the placement.
  std::vector<ReplicationMessage> messages_;
  bool has_heard_peer_ = false;    ///< A peer had the same epoch under the current placement.
  TimePoint input_time_ = kNever;  ///< Of the first input since the last `advance`.
};

RegistryServer::RegistryServer(std::shared_ptr<const ServerIdentity> identity,
                               RegistryStorage& storage, DatagramSink& client_sink,
                               DatagramSink& replication_sink, RandomSource& random,
                               const RegistryOptions& options, TimePoint now)
    : implementation_(std::make_unique<Implementation>(std::move(identity), storage, client_sink,
                                                       replication_sink, random, options, now)) {}

RegistryServer::~RegistryServer() = default;

void RegistryServer::handle_client_datagram(const Route& route, MutableByteView datagram,
                                            Duration queueing_delay, TimePoint now) {
  implementation_->handle_client_datagram(route, datagram, queueing_delay, now);
}

void RegistryServer::handle_replication_datagram(const Route& route, MutableByteView datagram,
                                                 TimePoint now) {
  implementation_->handle_replication_datagram(route, datagram, now);
}

void RegistryServer::record_dropped_requests(std::uint64_t count) {
  implementation_->record_dropped_requests(count);
}

void RegistryServer::set_refused_versions(std::vector<std::uint8_t> versions) {
  implementation_->set_refused_versions(std::move(versions));
}

void RegistryServer::advance(TimePoint now) { implementation_->advance(now); }

TimePoint RegistryServer::get_next_timeout() const { return implementation_->get_next_timeout(); }

std::size_t RegistryServer::get_queue_limit(TimePoint now) const {
  return implementation_->get_queue_limit(now);
}

void RegistryServer::adopt_pool_map(std::shared_ptr<const PoolMap> pool_map, TimePoint now) {
  implementation_->adopt_pool_map(std::move(pool_map), now);
}

const std::shared_ptr<const PoolMap>& RegistryServer::get_pool_map() const {
  return implementation_->get_pool_map();
}

RegistryStatus RegistryServer::get_status() const { return implementation_->get_status(); }

}  // namespace roamlink
