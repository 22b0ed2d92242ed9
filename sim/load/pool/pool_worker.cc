#include "sim/load/pool/pool_worker.h"

#include <cmath>
#include <thread>

#include "platform/io/clock.h"

namespace roamlink::load {
namespace {

/// Above every serial that a fleet of the maximum size issues.
constexpr std::uint32_t kFirstSerial = 0x8000'0000;
constexpr Duration kTickInterval = 500us;
/// Several times the longest backoff of a client.
constexpr Duration kDrainTimeout = 20s;
/// Keeps the audit well below the capacity of a pool, and of a worker that verifies certificates.
constexpr std::size_t kAuditsPerTick = 4;
constexpr int kAuditPassCount = 3;

}  // namespace

PoolWorker::PoolWorker(const sim::World& world, const FleetAuthority& authority,
                       std::vector<sim::Index> phones, std::vector<UdpSocket> sockets)
    : phones_(std::move(phones)),
      sampler_(sim::derive_seed(world.seed, sim::SeedPurpose::kPhone, phones_.front())),
      network_(world, std::move(sockets),
               sim::derive_seed(world.seed, sim::SeedPurpose::kNetwork, phones_.front())),
      context_{world, network_, random_, sampler_, observations_},
      scheduled_timeouts_(phones_.size(), sim::kEndOfTime) {
  create_devices(authority);
  for (std::uint32_t device = 0; device < phones_.size(); ++device) {
    const sim::Phone& phone = world.phones[phones_[device]];
    for (const sim::RunTime time : phone.list_change_times()) {
      if (time >= sim::RunTime() && time < world.scenario.duration) {
        events_.push({time, EventKind::kChange, device});
      }
    }
    for (const sim::Index index : phone.lookups) {
      const sim::Session& lookup = world.lookups[index];
      if (lookup.source == phones_[device] && lookup.start < world.scenario.duration) {
        events_.push({lookup.start, EventKind::kLookup, device, lookup.target});
      }
    }
  }
  schedule_update(world.scenario.measurement.fault_time);
}

void PoolWorker::create_devices(const FleetAuthority& authority) {
  const SymmetricKey pool_secret =
      authority.get_server_identity(authority.get_pool_map()->get_servers().front().id).pool_secret;
  FleetAuthority issuer = authority;
  for (const sim::Index phone : phones_) {
    issuer.set_next_serial(kFirstSerial + phone);
    DeviceIdentity identity =
        issuer.issue_device(make_device_name(context_.world.phones[phone]), random_);
    std::optional<PoolKeys> keys;
    if (context_.world.scenario.registry_load.has_cached_keys) {
      keys = derive_pool_keys(pool_secret, identity.certificate.serial, identity.device_id);
    }
    devices_.emplace_back(context_, phone, std::move(identity), keys);
  }
}

void PoolWorker::schedule_update(sim::RunTime previous_time) {
  const sim::Scenario& scenario = context_.world.scenario;
  const double rate =
      scenario.registry_load.updates_per_phone_per_s * static_cast<double>(phones_.size());
  if (rate == 0) return;
  const sim::RunTime time =
      previous_time + sim::scale_duration(1s, -std::log1p(-sampler_.draw_unit()) / rate);
  if (time >=
      std::min(scenario.duration, scenario.measurement.fault_time + scenario.measurement.window)) {
    return;
  }
  events_.push(
      {time, EventKind::kUpdate, static_cast<std::uint32_t>(sampler_.draw_index(phones_.size()))});
}

void PoolWorker::schedule_timeout(std::uint32_t device) {
  const sim::RunTime timeout = std::max(devices_[device].get_next_timeout(), context_.now);
  if (timeout >= scheduled_timeouts_[device]) return;
  scheduled_timeouts_[device] = timeout;
  events_.push({timeout, EventKind::kTimeout, device});
}

void PoolWorker::run_event(const Event& event) {
  if (has_ended_ && event.kind != EventKind::kTimeout) return;
  LoadDevice& device = devices_[event.device];
  switch (event.kind) {
    case EventKind::kChange:
      device.apply_changes(event.time);
      break;
    case EventKind::kLookup:
      device.start_lookup(event.target, event.time);
      break;
    case EventKind::kUpdate:
      device.start_update(event.time);
      schedule_update(event.time);
      break;
    case EventKind::kTimeout:
      if (event.time != scheduled_timeouts_[event.device]) return;
      scheduled_timeouts_[event.device] = sim::kEndOfTime;
      device.advance();
      break;
  }
  schedule_timeout(event.device);
}

void PoolWorker::run_tick() {
  const auto update_clock = [&] { return context_.now = read_clock() - start_time_; };
  const sim::RunTime tick_time = update_clock();
  network_.advance(tick_time, [&](sim::Index phone, const Route& route, MutableByteView reply) {
    const std::uint32_t device = std::ranges::lower_bound(phones_, phone) - phones_.begin();
    update_clock();
    devices_[device].handle_reply(route, reply);
    schedule_timeout(device);
  });
  while (!events_.empty() && events_.top().time <= tick_time) {
    const Event event = events_.top();
    events_.pop();
    update_clock();
    if (event.kind != EventKind::kTimeout) max_lag_ = std::max(max_lag_, context_.now - event.time);
    run_event(event);
  }
  std::this_thread::sleep_for(tick_time + kTickInterval - update_clock());
  update_clock();
}

void PoolWorker::run_scenario(TimePoint start_time, const std::stop_token& stop_token) {
  start_time_ = start_time;
  while (context_.now < context_.world.scenario.duration && !has_ended_ &&
         !stop_token.stop_requested()) {
    run_tick();
  }
  has_ended_ = true;
  drain_requests(stop_token);
  request_count_ = network_.get_request_count();
}

void PoolWorker::drain_requests(const std::stop_token& stop_token) {
  const sim::RunTime deadline = context_.now + kDrainTimeout;
  // An acknowledgement can start a lookup, but only on a device that is still pending.
  for (const LoadDevice& device : devices_) {
    while (device.has_pending_request() && context_.now < deadline &&
           !stop_token.stop_requested()) {
      run_tick();
    }
  }
}

void PoolWorker::run_audit(const std::shared_ptr<const PoolMap>& pool_map,
                           const std::stop_token& stop_token) {
  network_.bypass_links();
  for (int pass = 0; pass < kAuditPassCount; ++pass) {
    std::size_t started_count = 0;
    for (std::uint32_t device = 0; device < devices_.size(); ++device) {
      if (stop_token.stop_requested()) return;
      if (pass > 0 && devices_[device].is_audited()) continue;
      if (started_count++ % kAuditsPerTick == 0) run_tick();
      devices_[device].start_audit(pool_map);
      schedule_timeout(device);
    }
    drain_requests(stop_token);
  }
}

}  // namespace roamlink::load
