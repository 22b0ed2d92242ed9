#include "sim/engine/server_partition.h"

#include "sim/world/utc_clock.h"
#include "wire/hop_messages.h"
#include "wire/registry_messages.h"
#include "wire/relay_messages.h"

namespace roamlink::sim {
namespace {

/// The datagrams that a socket's receive buffer of 4 MiB holds.
constexpr std::size_t kSocketBufferSize = 5000;
/// The size of one `recvmmsg` batch.
constexpr std::size_t kRegistryBatchSize = 64;
/// The part of `relay_datagram_cost` that is for sending. With it, a flow packet and its reports
/// cost 1.34 times a forward request, as on real sockets (docs/relay.md).
constexpr int kSendCostPercent = 60;
constexpr Duration kMinTimerInterval = 10us;

/// An old disk is a backup from halfway between the start of the run and the crash.
RunTime get_backup_time(const ServerOutage& crash) { return crash.interval.start / 2; }

}  // namespace

ServerPartition::ServerPartition(const PartitionContext& context, Index server,
                                 std::shared_ptr<const ServerIdentity> identity)
    : Partition(context, Duration::zero()),
      index_(server),
      server_(context.world.servers[server]),
      pool_(context.world.scenario.pool),
      record_(context.record.servers[server]),
      identity_(std::move(identity)),
      random_(derive_seed(context.world.seed, SeedPurpose::kServer, server)),
      relay_idle_times_(pool_.core_count - 1) {
  schedule_event(EventKind::kWorldChange, 0, RunTime::zero());
  for (const ServerOutage& outage : server_.outages) {
    for (const RunTime time :
         {get_backup_time(outage), outage.interval.start, outage.interval.end}) {
      schedule_event(EventKind::kWorldChange, 0, time);
    }
  }
}

void ServerPartition::handle_event(SimulationEvent event) {
  now_ = event.time;
  if (event.kind == EventKind::kWorldChange) apply_world();
  if (event.kind == EventKind::kCoreArrival) accept_datagram(std::move(event.datagram));
  if (event.kind == EventKind::kTimer) {
    if (now_ != timer_time_) return;
    timer_time_ = kEndOfTime;
  }
  if (!registry_ || is_paused_) return;
  run_relay();
  run_registry();
  schedule_timer();
}

void ServerPartition::apply_world() {
  for (const ServerOutage& outage : server_.outages) {
    if (outage.fault.kind != ServerFaultKind::kCrash) continue;
    const DiskState disk_state = outage.fault.disk;
    if (disk_state == DiskState::kOld && now_ == get_backup_time(outage))
      disk_backups_[now_] = disk_;
    if (now_ != outage.interval.start) continue;
    registry_.reset();
    relay_.reset();
    registry_queue_.clear();
    relay_queue_.clear();
    if (disk_state == DiskState::kOld) disk_ = disk_backups_[get_backup_time(outage)];
    if (disk_state == DiskState::kEmpty) disk_ = MemoryRegistryStorage();
    disk_.discard_pending_commit();
  }
  const ServerOutage* slow_disk = server_.find_outage(ServerFaultKind::kSlowDisk, now_);
  disk_.set_commit_latency(slow_disk != nullptr ? slow_disk->fault.fsync_time : pool_.fsync_time);
  is_paused_ = server_.find_outage(ServerFaultKind::kPause, now_) != nullptr;
  if (!registry_ && server_.find_outage(ServerFaultKind::kCrash, now_) == nullptr) start_process();
}

void ServerPartition::start_process() {
  registry_idle_time_ = now_;
  if (now_ > RunTime::zero()) rebinding_end_time_ = now_ + kMediaLeaseDuration;
  relay_.emplace(*identity_, random_);
  registry_.emplace(identity_, disk_, client_sink_, replication_sink_, random_,
                    RegistryOptions{.is_shedding_enabled = pool_.is_shedding_enabled,
                                    .votes_before_fsync = pool_.votes_before_fsync,
                                    .skips_recovery = pool_.skips_recovery},
                    read_clock());
  registry_->advance(read_clock());
}

void ServerPartition::accept_datagram(DatagramPointer datagram) {
  const bool is_for_relay =
      datagram->destination.get_port() == kServerBasePort + to_underlying(ServerPort::kRelay);
  std::deque<QueuedDatagram>& queue = is_for_relay ? relay_queue_ : registry_queue_;
  std::optional<DropCause> drop_cause;
  if (queue.size() >= kSocketBufferSize) drop_cause = DropCause::kServerOverloaded;
  if (is_cut_off(datagram->source, Direction::kDownlink)) drop_cause = DropCause::kPartition;
  if (!registry_) drop_cause = DropCause::kServerDown;
  if (drop_cause) {
    record_drop(*datagram, *drop_cause, now_);
    return;
  }
  if (datagram->origin.path_kind != PathKind::kRelayed) {
    get_trace().add_datagram(*datagram, std::nullopt, now_);
  }
  queue.push_back({now_, std::move(datagram)});
}

void ServerPartition::run_relay() {
  for (; !relay_queue_.empty(); relay_queue_.pop_front()) {
    relay_defects_.modify_input(*relay_queue_.front().datagram);
    relay_datagram(*relay_queue_.front().datagram, now_ - relay_queue_.front().arrival_time);
  }
  if (relay_->get_next_timeout() <= read_clock()) {
    relay_->advance(read_clock());
    drain_relay(now_);
  }
}

void ServerPartition::relay_datagram(const Datagram& datagram, Duration queue_delay) {
  // As in the real server, the second byte selects the thread.
  const std::size_t thread = get_shard_byte(datagram.payload);
  RunTime& idle_time = relay_idle_times_[thread % relay_idle_times_.size()];
  if (idle_time - now_ > static_cast<int>(kSocketBufferSize) * pool_.relay_datagram_cost) {
    record_drop(datagram, DropCause::kServerOverloaded, now_);
    return;
  }
  idle_time = std::max(idle_time, now_);
  const auto charge_relay = [&](Duration cost) {
    idle_time += cost;
    add_to_bucket(record_.relay_cpu, now_, cost);
  };
  charge_relay(pool_.relay_datagram_cost);

  if (const Duration max_error = get_world().scenario.server_clock_error; max_error != Duration{}) {
    relay_->set_wall_clock(
        read_utc_time(index_, max_error, now_).time_since_epoch() - read_clock().time_since_epoch(),
        max_error);
  }
  relay_->handle_datagram({datagram.source, datagram.destination}, datagram.payload, read_clock(),
                          queue_delay, read_clock() - queue_delay);
  const std::size_t packet_count = relay_tracker_.begin_input(datagram, now_);
  if (packet_count > 1)
    charge_relay(static_cast<int>(packet_count - 1) * pool_.relay_datagram_cost);
  const int output_count = drain_relay(idle_time);
  // The cost of a datagram includes one output.
  const std::optional<GatewayEnvelope> envelope = decode_gateway_envelope(datagram.payload);
  if (is_hop_message(envelope ? envelope->datagram : datagram.payload))
    charge_relay((output_count - 1) * pool_.relay_datagram_cost * kSendCostPercent / 100);
  const auto [dropped, is_duplicate] = relay_tracker_.end_input(now_);
  if (is_duplicate) get_trace().add_datagram(datagram, std::nullopt, now_);
  for (const RelayDefects::Output& output :
       relay_defects_.list_extra_outputs(datagram, packet_count > 0 && dropped.empty(), now_)) {
    send_datagram(ServerPort::kRelay, output.destination, output.origin, output.payload, now_);
  }
  for (const RelayedPacket& packet : dropped) {
    const bool is_fault = packet.origin.hop_role != HopRole::kNone &&
                          (queue_delay > Duration::zero() || now_ < rebinding_end_time_);
    record_drop({datagram.source, datagram.destination, packet.origin},
                is_fault ? DropCause::kServerDown : DropCause::kNotForwarded, now_);
  }
}

int ServerPartition::drain_relay(RunTime send_time) {
  int output_count = 0;
  while (const std::optional<RelayOutput> output = relay_->poll_datagram(read_clock())) {
    DatagramOrigin origin =
        relay_tracker_.match_output(output->payload, send_time, now_)
            .value_or(DatagramOrigin{.send_time = now_, .traffic_class = output->traffic_class});
    relay_defects_.observe_output(output->flow.remote, origin);
    origin.is_for_gateway = output->flow.channel != 0;
    add_to_bucket<std::uint64_t>(
        record_.relay_bytes, now_,
        output->payload.size() + get_ip_overhead(output->flow.remote.get_family()));
    send_datagram(ServerPort::kRelay, output->flow.remote, origin, output->payload, send_time);
    ++output_count;
  }
  return output_count;
}

void ServerPartition::run_registry() {
  const TimePoint local_time = read_clock();
  if (now_ < registry_idle_time_) return;
  if (registry_queue_.empty() && registry_->get_next_timeout() > local_time) return;
  registry_idle_time_ = now_;
  const TimePoint previous_commit_time = disk_.get_completion_time();
  for (std::size_t count = 0; count < kRegistryBatchSize && !registry_queue_.empty(); ++count) {
    const QueuedDatagram queued = std::move(registry_queue_.front());
    registry_queue_.pop_front();
    Datagram& datagram = *queued.datagram;
    const Route route{LinkId{}, datagram.source};
    charge_registry(pool_.registry_datagram_cost);
    if (datagram.destination.get_port() == kServerBasePort + to_underlying(ServerPort::kRegistry)) {
      registry_->handle_client_datagram(route, datagram.payload, now_ - queued.arrival_time,
                                        local_time);
    } else {
      registry_->handle_replication_datagram(route, datagram.payload, local_time);
    }
  }
  registry_->advance(local_time);
  const TimePoint commit_time = disk_.get_completion_time();
  if (commit_time != previous_commit_time && commit_time != kNever) {
    charge_registry(pool_.commit_cost);
  }
}

void ServerPartition::charge_registry(Duration cost) {
  registry_idle_time_ += cost;
  add_to_bucket(record_.registry_cpu, now_, cost);
}

void ServerPartition::schedule_timer() {
  const RunTime registry_time =
      registry_queue_.empty() ? server_.clock.find_time(registry_->get_next_timeout(), now_) : now_;
  const RunTime time = std::max(std::min(std::max(registry_time, registry_idle_time_),
                                         server_.clock.find_time(relay_->get_next_timeout(), now_)),
                                now_ + kMinTimerInterval);
  if (time < timer_time_) {
    timer_time_ = time;
    schedule_event(EventKind::kTimer, 0, time);
  }
}

void ServerPartition::RegistrySink::send_datagram(const Route& route, TrafficClass traffic_class,
                                                  ByteView payload) {
  const bool is_handshake_reply =
      payload.front() == to_underlying(RegistryDatagramType::kHandshakeReply);
  server_.charge_registry(server_.pool_.registry_datagram_cost +
                          (is_handshake_reply ? server_.pool_.public_key_cost : Duration::zero()));
  server_.send_datagram(port_, route.remote,
                        {.send_time = server_.now_, .traffic_class = traffic_class}, payload,
                        server_.registry_idle_time_);
}

void ServerPartition::send_datagram(ServerPort port, const SocketAddress& remote,
                                    const DatagramOrigin& origin, ByteView payload,
                                    RunTime send_time) {
  auto datagram = std::make_unique<Datagram>();
  datagram->source = make_public_address({OwnerKind::kServer, index_}, remote.get_family(),
                                         kServerBasePort + to_underlying(port));
  datagram->destination = remote;
  datagram->origin = origin;
  datagram->origin.server = index_;
  datagram->payload.assign(payload.begin(), payload.end());
  const std::optional<AddressOwner> owner = find_address_owner(get_world(), remote);
  if (!owner || is_cut_off(remote, Direction::kUplink)) {
    record_drop(*datagram, owner ? DropCause::kPartition : DropCause::kNoRoute, now_);
    return;
  }
  if (pool_.delay_trace) {
    const Duration offset = index_ * get_world().scenario.measurement.window;
    release_time_ = std::max(release_time_, now_ + pool_.delay_trace->get_delay(now_ + offset));
    send_time += release_time_ - now_;
  }
  send_through_core(std::move(datagram), *owner, send_time + server_.core_delay,
                    get_world().get_zone(index_));
}

// A one-way partition drops only what its side sends.
bool ServerPartition::is_cut_off(const SocketAddress& remote, Direction direction) const {
  return std::ranges::any_of(server_.outages, [&](const ServerOutage& outage) {
    const ServerFault& fault = outage.fault;
    if (fault.kind != ServerFaultKind::kPartition || !outage.interval.contains(now_) ||
        (fault.is_one_way && direction == Direction::kDownlink)) {
      return false;
    }
    const std::optional<AddressOwner> owner = find_address_owner(get_world(), remote);
    if (!owner || owner->kind != OwnerKind::kServer) return fault.blocks_phones;
    return std::ranges::count(fault.servers.indexes, owner->index) == 0;
  });
}

}  // namespace roamlink::sim
