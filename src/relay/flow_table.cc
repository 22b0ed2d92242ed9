#include "relay/flow_table.h"

#include "crypto/random_sources.h"

namespace roamlink {
namespace {

constexpr Duration kMaxReorderTime = 1s;
constexpr Duration kMinReportInterval = 60ms;
// Just below the least queue to which a speaker reacts.
constexpr Duration kReportedTransitRise = 4ms;
constexpr int kMaxIdAttemptCount = 16;

Duration subtract_ticks(std::uint16_t minuend, std::uint16_t subtrahend) {
  return static_cast<std::int16_t>(minuend - subtrahend) * kTimestampTick;
}

Duration subtract_times(WideHopTime minuend, WideHopTime subtrahend) {
  return static_cast<std::int32_t>(to_underlying(minuend) - to_underlying(subtrahend)) *
         kTimestampTick;
}

HandoverRecord make_handover_record(const Handover& handover, TimePoint now) {
  const bool has_age = handover.unanswered_age > Duration::zero();
  return {handover.suspended_links, has_age ? now - handover.unanswered_age : kNever,
          now - handover.pause};
}

std::uint8_t get_shard(DeviceId device) { return to_underlying(device) >> 56; }

bool is_expired(const RelayFlow& flow, TimePoint now) {
  return now - flow.get_packet_time() > FlowTable::kLifetime;
}

}  // namespace

bool RelayFlow::is_replayed(WideHopTime send_time) const {
  return subtract_times(newest_time_, send_time) > kMaxReorderTime;
}

void RelayFlow::apply_header(const LongFlowPacket& packet,
                             const std::optional<PacketHeader>& header, TimePoint now) {
  if (subtract_times(packet.get_wide_time(), header_time_) < Duration::zero()) return;
  header_time_ = packet.get_wide_time();
  if (header) connection_ = header->connection_id;
  options_ = packet.options;
  if (packet.handover) handover_ = make_handover_record(*packet.handover, now);
}

FlowReport RelayFlow::record_packet(WideHopTime send_time, TimePoint now) {
  if (subtract_times(send_time, newest_time_) > Duration::zero()) newest_time_ = send_time;
  FlowReport report{.hop = hop, .arrival = make_hop_time(now), .packet_count = ++packet_count_};
  const auto transit =
      static_cast<Transit>(to_underlying(report.arrival) - to_underlying(send_time));
  for (std::size_t index = 0; index < transits_.size(); ++index) {
    if (transits_[index])
      report.transit_differences[index] = subtract_ticks(*transits_[index], transit);
  }
  if (!transits_[0]) reported_transit_ = transit;
  transits_ = {transit, transits_[0]};
  packet_time_ = now;
  return report;
}

RelayFlow::Transit RelayFlow::get_least_transit() const {
  const Transit newest = transits_[0].value_or(0);
  const Transit previous = transits_[1].value_or(newest);
  return subtract_ticks(previous, newest) < Duration::zero() ? previous : newest;
}

bool RelayFlow::needs_report(const std::optional<DownlinkStatus>& status, TimePoint now) const {
  return now - report_time_ >= kMinReportInterval &&
         (subtract_ticks(get_least_transit(), reported_transit_) > kReportedTransitRise ||
          (status && reported_level_ - status->level >= kMinReportedLevelDecrease));
}

std::optional<AddressDigest> RelayFlow::poll_source_digest(const SocketAddress& source) {
  constexpr std::uint8_t kReportCount = 2;
  const AddressDigest digest = compute_address_digest(source);
  if (std::exchange(source_, digest) != digest) source_report_count_ = 0;
  if (source_report_count_ == kReportCount) return std::nullopt;
  ++source_report_count_;
  return digest;
}

void RelayFlow::record_report(const FlowReport& report, TimePoint now) {
  report_time_ = now;
  reported_transit_ = get_least_transit();
  // A speaker that knows no level assumes the highest.
  reported_level_ = report.listener ? report.listener->level : 1;
}

RelayFlow* FlowTable::open_flow(const LongFlowPacket& packet, const SymmetricKey& forwarding_key,
                                TimePoint now) {
  const LongKey key{packet.listener, packet.sender_serial, packet.hop};
  const std::uint8_t shard = get_shard(packet.listener);
  if (const auto entry = ids_.find(key); entry != ids_.end()) {
    RelayFlow& flow = flows_.at({shard, entry->second});
    if (is_expired(flow, now)) flow = RelayFlow(packet, flow.id, forwarding_key);
    return &flow;
  }
  const auto count = sender_flow_counts_.find(packet.sender_serial);
  if (flows_.size() >= kMaxFlowCount ||
      (count != sender_flow_counts_.end() && count->second >= kMaxFlowCountPerSender)) {
    return nullptr;
  }
  const std::optional<FlowId> id = allocate_id(shard);
  if (!id) return nullptr;
  ++sender_flow_counts_[packet.sender_serial];
  ids_.emplace(key, *id);
  return &flows_.try_emplace({shard, *id}, packet, *id, forwarding_key).first->second;
}

std::optional<FlowId> FlowTable::allocate_id(std::uint8_t shard) {
  for (int attempt = 0; attempt < kMaxIdAttemptCount; ++attempt) {
    const auto id = static_cast<FlowId>(mix_bits(++id_counter_));
    if (!flows_.contains({shard, id})) return id;
  }
  return std::nullopt;
}

RelayFlow* FlowTable::find_flow(const ShortFlowPacket& packet, TimePoint now) {
  const auto entry = flows_.find({packet.shard, packet.flow});
  return entry == flows_.end() || is_expired(entry->second, now) ? nullptr : &entry->second;
}

template <typename Predicate>
void FlowTable::remove_flows_if(Predicate predicate) {
  absl::erase_if(flows_, [&](const auto& entry) {
    const RelayFlow& flow = entry.second;
    if (!predicate(flow)) return false;
    ids_.erase({flow.listener, flow.sender_serial, flow.hop});
    if (--sender_flow_counts_[flow.sender_serial] == 0)
      sender_flow_counts_.erase(flow.sender_serial);
    return true;
  });
}

void FlowTable::remove_expired(TimePoint now) {
  remove_flows_if([&](const RelayFlow& flow) { return is_expired(flow, now); });
}

void FlowTable::remove_revoked(const PoolMap& pool_map) {
  remove_flows_if([&](const RelayFlow& flow) { return pool_map.is_revoked(flow.sender_serial); });
}

}  // namespace roamlink
