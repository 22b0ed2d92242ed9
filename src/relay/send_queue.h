#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <vector>

#include "base/request_wait.h"
#include "base/time_util.h"
#include "relay/relay_types.h"

namespace roamlink {

/// Datagrams of one priority, served round robin by flow and dropped at their expiry time.
class FairQueue {
 public:
  /// About 100 ms of the output of one core.
  static constexpr std::size_t kMaxPacketCount = 32'768;

  /// A flow sends up to `turn_packet_count` datagrams before the next flow does.
  explicit FairQueue(std::size_t turn_packet_count) : turn_packet_count_(turn_packet_count) {}

  /// Returns false if the queue is full or the flow has its share of it.
  bool push_datagram(std::uint64_t flow_key, const RelayOutput& output, TimePoint expiry_time);
  /// The payload is valid until the next call of any method.
  [[nodiscard]] std::optional<RelayOutput> pop_datagram(TimePoint now);

  [[nodiscard]] bool is_empty() const { return turn_order_.empty(); }
  [[nodiscard]] std::uint64_t get_expired_count() const { return expired_count_; }

 private:
  struct Entry {
    UdpFlow flow;
    TrafficClass traffic_class{};
    std::uint32_t next_index = 0;
    TimePoint expiry_time;
    Bytes payload;  ///< Keeps its capacity when the entry is reused.
  };
  /// A linked list of entries. Never empty.
  struct Flow {
    std::uint32_t head_index = 0;
    std::uint32_t tail_index = 0;
    std::uint32_t packet_count = 0;
  };

  std::uint32_t allocate_entry();

  std::size_t turn_packet_count_;
  std::size_t sent_in_turn_count_ = 0;
  std::vector<Entry> entries_;
  std::vector<std::uint32_t> free_indices_;
  absl::flat_hash_map<std::uint64_t, Flow> flows_;
  std::deque<std::uint64_t> turn_order_;
  std::uint64_t expired_count_ = 0;
};

/// The relay's output. Voice and checks go before files. Under overload, a sender gets one share
/// per destination, up to `kMaxSharesPerSender`: a dispatcher gets more than a phone, and a sender
/// that floods takes no more than that.
class SendQueue {
 public:
  static constexpr std::uint64_t kMaxSharesPerSender = 16;
  /// An older frame has no chance of meeting its deadline, and older file data has been resent.
  static constexpr Duration kMaxMediaAge = 80ms;
  /// Exceeds `HoldQueue::kHoldTime`.
  static constexpr Duration kMaxControlAge = kMaxRequestWait;
  /// Files get one datagram after this many others, so that no sender can starve them.
  static constexpr std::size_t kRealtimeRunLength = 31;

  /// `arrival_time` is that of the datagram that `output` forwards or answers. It expires at the
  /// limit of its class, or at `expiry_time` if that is earlier. Returns false if it was dropped.
  bool push_datagram(std::uint32_t sender_serial, const RelayOutput& output, TimePoint arrival_time,
                     TimePoint expiry_time = kNever);
  /// The payload is valid until the next call of any method.
  [[nodiscard]] std::optional<RelayOutput> pop_datagram(TimePoint now);

  [[nodiscard]] bool is_empty() const { return realtime_.is_empty() && files_.is_empty(); }
  [[nodiscard]] std::uint64_t get_expired_count() const {
    return realtime_.get_expired_count() + files_.get_expired_count();
  }

 private:
  /// Consecutive datagrams to one destination can share a system call.
  static constexpr std::size_t kRealtimeTurnPacketCount = 4;
  static constexpr std::size_t kFileTurnPacketCount = 32;

  FairQueue realtime_{kRealtimeTurnPacketCount};
  FairQueue files_{kFileTurnPacketCount};
  std::size_t realtime_run_count_ = 0;
};

}  // namespace roamlink
