#pragma once

#include "sim/workload/channel_workload.h"
#include "sim/workload/transfer_workload.h"

namespace roamlink::sim {

/// The application of one phone: its calls, transfers and lookups. It uses only the Endpoint's
/// API, reads no clock, and keeps its own state across restarts of the Endpoint.
class Application {
 public:
  Application(const PhoneObservers& observers, const World& world, Index phone,
              VirtualFileSystem& file_system);

  [[nodiscard]] static EndpointSettings get_endpoint_settings(const World& world);

  /// `endpoint` must stay valid until `stop`.
  void start(EndpointCore& endpoint, RunTime now);
  /// Call it after the Endpoint is gone and the disk has lost its unsynced writes.
  void stop(RunTime now);
  /// Passes a datagram to the Endpoint. `advance` must follow.
  void deliver_datagram(Datagram& datagram, const Instant& now);
  /// Runs the due actions. `advance` must follow, but may do so later.
  void run_actions(const Instant& now);
  /// Runs the due actions, advances the Endpoint and handles its events.
  void advance(const Instant& now);
  /// Returns the time of the next action. The Endpoint has a timeout of its own.
  [[nodiscard]] RunTime get_next_action_time() const;
  /// Counts the actions that have run and the events that were handled.
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_; }

 private:
  void run_action(const Action& action, const Instant& now);
  void handle_event(const Event& event, const Instant& now);
  void start_lookup(Index lookup, const Instant& now);

  ApplicationContext context_;
  CallWorkload calls_;
  ChannelWorkload channel_{context_, calls_};
  TransferWorkload transfers_;
  std::map<LookupId, Index> lookups_;
  std::uint64_t call_count_ = 0;
};

}  // namespace roamlink::sim
