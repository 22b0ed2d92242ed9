#pragma once

#include <atomic>
#include <deque>
#include <queue>
#include <stop_token>
#include <vector>

#include "crypto/fleet_authority.h"
#include "sim/load/pool/load_device.h"

namespace roamlink::load {

/// Runs some phones of a World on one thread, in real time and open loop: every update and lookup
/// starts at its scheduled time, whatever the pool does, and its latency counts from then.
class PoolWorker {
 public:
  /// Issues certificates for `phones`, which is in ascending order and not empty.
  PoolWorker(const sim::World& world, const FleetAuthority& authority,
             std::vector<sim::Index> phones, std::vector<UdpSocket> sockets);

  /// Runs the scenario from `start_time`, and then until the pending requests have ended.
  void run_scenario(TimePoint start_time, const std::stop_token& stop_token);
  /// Makes `run_scenario` go on as if the scenario had ended. Thread-safe.
  void end_scenario() { has_ended_ = true; }
  /// Looks up every record that was ever acknowledged.
  void run_audit(const std::shared_ptr<const PoolMap>& pool_map, const std::stop_token& stop_token);

  [[nodiscard]] const std::deque<LoadDevice>& get_devices() const { return devices_; }
  [[nodiscard]] const PoolObservations& get_observations() const { return observations_; }
  /// Returns the datagrams that the phones sent before the audit.
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  /// Returns the longest time by which this thread fell behind the schedule.
  [[nodiscard]] Duration get_max_lag() const { return max_lag_; }

 private:
  enum class EventKind : std::uint8_t { kChange, kLookup, kTimeout, kUpdate };
  struct Event {
    sim::RunTime time{};
    EventKind kind{};
    std::uint32_t device = 0;
    sim::Index target = 0;

    friend bool operator>(const Event& left, const Event& right) { return left.time > right.time; }
  };

  void create_devices(const FleetAuthority& authority);
  /// Schedules the next update of the scenario's Poisson stream.
  void schedule_update(sim::RunTime previous_time);
  void schedule_timeout(std::uint32_t device);
  void run_event(const Event& event);
  /// Handles what is due, and sleeps for the rest of one tick.
  void run_tick();
  void drain_requests(const std::stop_token& stop_token);

  std::vector<sim::Index> phones_;
  SystemRandom random_;
  sim::Sampler sampler_;
  DeviceNetwork network_;
  PoolObservations observations_;
  DeviceContext context_;
  std::deque<LoadDevice> devices_;
  std::vector<sim::RunTime> scheduled_timeouts_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  TimePoint start_time_;
  std::atomic<bool> has_ended_ = false;
  std::uint64_t request_count_ = 0;
  Duration max_lag_{};
};

}  // namespace roamlink::load
