#include "rtp/rtp_packet_history.h"

#include <string_view>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::chrono::seconds kMaxRecordAge{10};
/// Packets of 2.5 ms for `kMaxRecordAge`.
constexpr std::size_t kMaxRecordCount = 4000;

}  // namespace

RtpPacketHistory::Match RtpPacketHistory::add_packet(const RtpPacket& packet, TimePoint now) {
  const std::pair source(packet.header.ssrc, packet.header.payload_type);
  const auto has_source = [source](const Key& key) { return key.first == source; };
  // A packet that follows an expired record of its source is not the first one either.
  const auto same_source = records_.lower_bound({source, 0});
  Record added{.timestamp = packet.header.timestamp,
               .payload_hash = std::hash<std::string_view>()(as_string_view(packet.payload)),
               .arrival_time = now,
               .is_first = same_source == records_.end() || !has_source(same_source->first)};
  while (!keys_.empty() && (keys_.size() >= kMaxRecordCount ||
                            now - records_.at(keys_.front()).arrival_time > kMaxRecordAge)) {
    records_.erase(keys_.front());
    keys_.pop_front();
  }
  const Key key(source, packet.header.sequence);
  Match match = Match::kNone;
  if (const auto entry = records_.find(key); entry != records_.end()) {
    const Record& record = entry->second;
    if (record.timestamp == added.timestamp && record.payload_hash == added.payload_hash &&
        (!record.is_first || now - record.arrival_time < kMinRestartInterval)) {
      return Match::kCopy;
    }
    std::erase_if(records_, [&](const auto& each) { return has_source(each.first); });
    std::erase_if(keys_, has_source);
    added.is_first = true;
    match = Match::kRestart;
  }
  records_.emplace(key, added);
  keys_.push_back(key);
  return match;
}

}  // namespace roamlink
