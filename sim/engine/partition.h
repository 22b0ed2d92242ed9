#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "sim/network/region_network.h"
#include "sim/record/trace_log.h"
#include "sim/record/wire_observer.h"

namespace roamlink::sim {

/// No datagram takes less than this from one partition to another.
inline constexpr Duration kLookahead = 2 * kMinCoreDelay;

enum class EventKind : std::uint8_t { kTimer, kWorldChange, kCoreArrival, kDelivery };

struct SimulationEvent {
  RunTime time{};
  /// Breaks ties by the scheduling partition and its count of events, so that the order does not
  /// depend on threads.
  std::uint64_t order = 0;
  EventKind kind{};
  Index index = 0;  ///< A phone, or for kCoreArrival a gateway.
  DatagramPointer datagram;
};

class Partition;
using PartitionList = std::vector<std::unique_ptr<Partition>>;

/// A region or a server, with its own queue of events. Partitions may run on different threads
/// within one window of `kLookahead`.
class Partition {
 public:
  /// `partitions` holds the regions and then the servers.
  Partition(const World& world, Index index, const PartitionList& partitions, RunRecord& record,
            const TraceOptions& trace_options);
  virtual ~Partition() = default;

  /// Runs the events before `end`. Returns their number.
  std::size_t run_until(RunTime end);
  /// Completes the record after the last window.
  virtual void finish() {}
  /// Destroys the Endpoints, so that the caller can measure their memory.
  virtual void release_endpoints() {}

  void schedule_event(EventKind kind, Index index, RunTime time,
                      DatagramPointer datagram = nullptr);
  /// Passes a datagram that reaches the core at `core_time` to the partition of `owner`.
  void send_through_core(DatagramPointer datagram, AddressOwner owner, RunTime core_time);
  void record_drop(const Datagram& datagram, DropCause cause, DropSide side, RunTime now);

  [[nodiscard]] const World& get_world() const { return world_; }
  [[nodiscard]] TraceLog& get_trace() { return trace_; }
  [[nodiscard]] WireObserver& get_observer() { return observer_; }

 protected:
  virtual void handle_event(SimulationEvent event) = 0;

 private:
  void push_event(SimulationEvent event);

  const World& world_;
  const PartitionList& partitions_;
  TraceLog trace_;
  WireObserver observer_;
  std::uint64_t next_order_;
  std::vector<SimulationEvent> heap_;
  std::vector<SimulationEvent> received_events_;

  alignas(64) std::mutex inbox_mutex_;  // On its own cache line, because other threads write it.
  std::vector<SimulationEvent> inbox_;
};

}  // namespace roamlink::sim
