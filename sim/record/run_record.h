#pragma once

#include <deque>
#include <vector>

#include "roamlink/events.h"
#include "sim/network/link_model.h"
#include "sim/record/violation_log.h"

// What was observed from outside during a run: what applications sent and got, and what was on the
// wire. Each vector and counter has one writer, so threads need no lock.

namespace roamlink::sim {

[[nodiscard]] inline std::size_t get_bucket(RunTime time) {
  return static_cast<std::size_t>(time / kBucketLength);
}

template <typename Value>
void add_to_bucket(std::vector<Value>& series, RunTime time, Value value) {
  if (series.size() <= get_bucket(time)) series.resize(get_bucket(time) + 1);
  series[get_bucket(time)] += value;
}

/// The links that the delivered copy of a frame crossed.
struct FramePath {
  LinkId sender_link{};
  LinkId receiver_link{};
  PathKind kind{};
  AddressFamily sender_family{};
  AddressFamily receiver_family{};
};

struct DeliveredFrame {
  std::uint32_t index = 0;  ///< Into `CallEndRecord::submit_times` of the sender.
  std::chrono::duration<std::int32_t, std::micro> delay{};
  FramePath path;
  std::uint16_t size = 0;  ///< Less than the submitted size if the fallback payload was delivered.
};

struct CallClosure {
  RunTime time{};
  CloseReason reason{};
  RunTime connect_time = kEndOfTime;  ///< When the closed call had connected, if it had.
};

/// One end of a call. Its index is that of the stream that it sends.
struct CallEndRecord {
  RunTime first_open_time = kEndOfTime;
  std::vector<RunTime> connect_times;
  std::vector<CallClosure> closures;
  std::vector<RunTime> submit_times;
  std::vector<std::uint16_t> frame_sizes;  ///< Indexed like `submit_times`.
  std::vector<RunTime> refusal_times;      ///< Of each TalkspurtRefusedEvent.
  /// The frames of the opposite stream, in ascending order of index.
  std::vector<DeliveredFrame> deliveries;

  [[nodiscard]] bool has_frame(const Interval& interval) const {
    const auto next = std::ranges::lower_bound(submit_times, interval.start);
    return next != submit_times.end() && *next < interval.end;
  }
};

struct ByteCountSample {
  RunTime time{};
  std::uint64_t byte_count = 0;
};

struct TransferRecord {
  // At the sender.
  std::vector<ByteCountSample> acknowledged;
  RunTime completion_time = kEndOfTime;
  std::uint32_t failure_count = 0;
  // At the receiver.
  std::vector<ByteCountSample> durable;  ///< The correct prefix on its disk.
  RunTime receive_time = kEndOfTime;
};

struct LookupRecord {
  RunTime start_time = kEndOfTime;
  RunTime end_time = kEndOfTime;
  std::optional<Result<PeerRecord>> result;
};

struct Registration {
  RunTime time{};
  std::uint64_t version = 0;
};

/// The first arrival of a connection's packets, or of its media, over one path. With the
/// sender `kNoIndex`, the first proof of the receiver's address for its routes at a relay.
struct PathSighting {
  RunTime time{};
  Index sender = 0;
  ConnectionId connection_id{};
  PathKind kind{};
  PathEnd sender_end;
  PathEnd receiver_end;
  bool has_media = false;
};

/// The IP bytes, without files, that a phone sent on one connection in one bucket of time.
struct TrafficSample {
  std::optional<ConnectionId> connection_id;  ///< Absent for bindings, beacons and the registry.
  std::uint32_t bucket = 0;
  std::uint32_t check_bytes = 0;
  std::uint32_t total_bytes = 0;
  std::uint32_t control_bytes = 0;  ///< All but voice and feedback.
  std::uint32_t link_report_bytes = 0;
};

/// A voice datagram that the network or a server dropped.
struct VoiceDrop {
  RunTime send_time{};
  Index sender = 0;
  ConnectionId connection_id{};
  DropCause cause{};
};

/// A voice datagram that arrived with less than this left of the deadline is a SlowArrival.
inline constexpr Duration kSlowArrivalSlack = 45ms;

struct SlowArrival {
  RunTime send_time{};
  Index sender = 0;
  Duration delay{};
};

struct PhoneRecord {
  std::vector<Registration> registrations;
  std::vector<PathSighting> sightings;
  std::vector<TrafficSample> traffic;  ///< From the steady state to the end of the fault window.
  std::vector<SlowArrival> slow_arrivals;
  std::uint32_t call_hold_count = 0;
};

/// Datagrams by DropCause and TrafficClass.
using DropCounts =
    std::array<std::array<std::uint64_t, kTrafficClassNames.size()>, kDropCauseNames.size()>;

/// The counts of one observer, which one thread writes.
struct ObserverRecord {
  ViolationLog violations;
  TrafficSeries sent_traffic;  ///< By phones.
  std::uint64_t sent_datagram_count = 0;
  std::uint64_t received_byte_count = 0;  ///< By phones in the fault window, without files.
  std::uint64_t relayed_media_count = 0;
  std::uint64_t arrived_media_count = 0;
  DropCounts drop_counts{};
  std::vector<VoiceDrop> voice_drops;

  void add_drop(const Datagram& datagram, DropCause cause);
};

struct ServerRecord {
  /// CPU time in each bucket of time.
  std::vector<Duration> relay_cpu;
  std::vector<Duration> registry_cpu;
  std::vector<std::uint64_t> relay_bytes;  ///< The IP bytes that the relay sent in each bucket.
};

struct PhoneCpuRecord {
  std::vector<Duration> busy_times;  ///< In each second of the run.
  std::uint64_t socket_drop_count = 0;
};

struct RunRecord {
  explicit RunRecord(const World& world)
      : call_ends(world.get_stream_count()),
        transfers(world.transfers.size()),
        lookups(world.lookups.size()),
        phones(world.phones.size()),
        phone_cpus(world.scenario.phone_cpu ? world.phones.size() : 0),
        shared_traffic(world.shared_links.size()),
        shared_copy_traffic(world.shared_links.size()),
        servers(world.servers.size()) {}

  std::vector<CallEndRecord> call_ends;
  std::vector<TransferRecord> transfers;
  std::vector<LookupRecord> lookups;
  std::vector<PhoneRecord> phones;
  std::vector<PhoneCpuRecord> phone_cpus;  ///< Empty if phones take no CPU time.
  std::deque<ObserverRecord> observers;
  /// The bytes offered to each shared link, by Direction.
  std::vector<std::array<TrafficSeries, 2>> shared_traffic;
  /// The part of `shared_traffic` that has `DatagramOrigin::is_copy`.
  std::vector<std::array<TrafficSeries, 2>> shared_copy_traffic;
  std::vector<ServerRecord> servers;
  /// The heap memory of all Endpoints at the end of the run; 0 if it was not measured.
  std::uint64_t endpoint_heap_bytes = 0;
};

}  // namespace roamlink::sim
