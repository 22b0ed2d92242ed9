#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "sim/network/region_network.h"
#include "sim/record/run_record.h"
#include "sim/record/trace_log.h"

namespace roamlink::sim {

enum class EventKind : std::uint8_t { kTimer, kWorldChange, kSend, kCoreArrival, kDelivery };

struct SimulationEvent {
  RunTime time{};
  /// Breaks ties by the scheduling partition and its count of events, so that the order does not
  /// depend on threads.
  std::uint64_t order = 0;
  EventKind kind{};
  Index index = 0;  ///< A phone, a network's timer, or for kCoreArrival a gateway.
  DatagramPointer datagram;
};

class Partition;

/// What all partitions of a run share. It is complete before the first event runs.
struct PartitionContext {
  const World& world;
  RunRecord& record;
  const TraceOptions& trace_options;
  Duration lookahead{};
  std::vector<Partition*> by_region;
  std::vector<Partition*> by_phone;
  std::vector<Partition*> by_server;
};

/// A part of the world with its own queue of events: a region's network, a group of phones or a
/// server. It runs an event when the engine's time is the event's time plus the partition's `lag`.
///
/// Invariant: an event that it posts to another partition runs there at least `lookahead` of engine
/// time later. So all partitions can run one window of that length in parallel.
class Partition {
 public:
  Partition(const PartitionContext& context, Duration lag);
  virtual ~Partition() = default;

  /// Runs the events before the engine time `end`. Returns the engine time of the earliest event
  /// that it still holds or has just posted.
  RunTime run_until(RunTime end);
  /// Runs the events that are due at `now` as if they occurred at `now`. Returns the longest time
  /// by which one was late.
  Duration run_in_real_time(RunTime now);
  /// Completes the record after the last window.
  virtual void finish() {}
  /// Destroys the Endpoints, so that the caller can measure their memory.
  virtual void release_endpoints() {}

  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }
  [[nodiscard]] TraceLog& get_trace() { return trace_; }

 protected:
  virtual void handle_event(SimulationEvent event) = 0;

  void schedule_event(EventKind kind, Index index, RunTime time);
  void post_event(Partition& target, EventKind kind, Index index, RunTime time,
                  DatagramPointer datagram);
  /// Passes a datagram that reaches the core of `zone` at `core_time` to the partition of `owner`.
  void send_through_core(DatagramPointer datagram, AddressOwner owner, RunTime core_time,
                         Index zone);
  void record_drop(const Datagram& datagram, DropCause cause, RunTime now);

  [[nodiscard]] const PartitionContext& get_context() const { return context_; }
  [[nodiscard]] const World& get_world() const { return context_.world; }
  [[nodiscard]] ObserverRecord& get_observer_record() { return observer_record_; }

 private:
  SimulationEvent pop_event();
  void push_event(SimulationEvent event);
  void receive_events();
  RunTime flush_outbox();

  const PartitionContext& context_;
  Duration lag_;
  std::uint64_t next_order_;
  ObserverRecord& observer_record_;
  TraceLog trace_;
  std::uint64_t event_count_ = 0;
  std::vector<SimulationEvent> heap_;
  std::vector<SimulationEvent> received_events_;
  std::vector<std::pair<Partition*, SimulationEvent>> outbox_;

  alignas(64) std::mutex inbox_mutex_;  // On its own cache line, because other threads write it.
  std::atomic<bool> has_inbox_events_ = false;
  std::vector<SimulationEvent> inbox_;
};

}  // namespace roamlink::sim
