#include "relay/send_queue.h"

#include <algorithm>

#include "crypto/random_sources.h"

namespace roamlink {
namespace {

// Flows beyond their share leave half of the queue free for flows that have nothing queued.
constexpr std::size_t kSharedPacketCount = FairQueue::kMaxPacketCount / 2;
// With its 16 flows, one sender fills at most a quarter of the queue.
constexpr std::size_t kMaxFlowPacketCount = 512;

std::uint64_t compute_flow_key(std::uint32_t sender_serial, const SocketAddress& destination) {
  const std::uint64_t hash =
      mix_bits(std::uint64_t{destination.get_port()} << 8 | destination.get_ip().back());
  return sender_serial * SendQueue::kMaxSharesPerSender + hash % SendQueue::kMaxSharesPerSender;
}

}  // namespace

std::uint32_t FairQueue::allocate_entry() {
  if (free_indices_.empty()) {
    entries_.emplace_back();
    return static_cast<std::uint32_t>(entries_.size() - 1);
  }
  const std::uint32_t index = free_indices_.back();
  free_indices_.pop_back();
  return index;
}

bool FairQueue::push_datagram(std::uint64_t flow_key, const RelayOutput& output,
                              TimePoint expiry_time) {
  if (entries_.size() - free_indices_.size() >= kMaxPacketCount) return false;
  Flow& flow = flows_[flow_key];
  if (flow.packet_count >= kMaxFlowPacketCount ||
      flow.packet_count * flows_.size() >= kSharedPacketCount) {
    return false;
  }
  const std::uint32_t index = allocate_entry();
  Entry& entry = entries_[index];
  entry.flow = output.flow;
  entry.traffic_class = output.traffic_class;
  entry.expiry_time = expiry_time;
  entry.payload.assign(output.payload.begin(), output.payload.end());
  if (flow.packet_count++ == 0) {
    flow.head_index = index;
    turn_order_.push_back(flow_key);
  } else {
    entries_[flow.tail_index].next_index = index;
  }
  flow.tail_index = index;
  return true;
}

std::optional<RelayOutput> FairQueue::pop_datagram(TimePoint now) {
  while (!turn_order_.empty()) {
    const auto flow_entry = flows_.find(turn_order_.front());
    Flow& flow = flow_entry->second;
    const Entry& entry = entries_[flow.head_index];
    free_indices_.push_back(flow.head_index);
    flow.head_index = entry.next_index;
    const bool is_expired = now > entry.expiry_time;
    if (!is_expired) ++sent_in_turn_count_;
    if (--flow.packet_count == 0 || sent_in_turn_count_ == turn_packet_count_) {
      sent_in_turn_count_ = 0;
      turn_order_.pop_front();
      if (flow.packet_count == 0) {
        flows_.erase(flow_entry);
      } else {
        turn_order_.push_back(flow_entry->first);
      }
    }
    if (!is_expired) return RelayOutput{entry.flow, entry.traffic_class, entry.payload};
    ++expired_count_;
  }
  return std::nullopt;
}

bool SendQueue::push_datagram(std::uint32_t sender_serial, const RelayOutput& output,
                              TimePoint arrival_time, TimePoint expiry_time) {
  const bool is_file = output.traffic_class == TrafficClass::kFile;
  const bool is_media = is_file || output.traffic_class == TrafficClass::kVoice;
  return (is_file ? files_ : realtime_)
      .push_datagram(
          compute_flow_key(sender_serial, output.flow.remote), output,
          std::min(expiry_time, arrival_time + (is_media ? kMaxMediaAge : kMaxControlAge)));
}

std::optional<RelayOutput> SendQueue::pop_datagram(TimePoint now) {
  if (realtime_run_count_ < kRealtimeRunLength) {
    if (auto output = realtime_.pop_datagram(now)) {
      if (!files_.is_empty()) ++realtime_run_count_;
      return output;
    }
  }
  realtime_run_count_ = 0;
  if (auto output = files_.pop_datagram(now)) return output;
  return realtime_.pop_datagram(now);
}

}  // namespace roamlink
