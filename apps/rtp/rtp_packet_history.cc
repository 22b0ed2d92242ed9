#include "rtp/rtp_packet_history.h"

#include <algorithm>
#include <string_view>

#include "rtp/rtp_jitter_buffer.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::chrono::seconds kMaxRecordAge{10};
/// Packets of 2.5 ms for `kMaxRecordAge`.
constexpr std::size_t kMaxRecordCount = 4000;

}  // namespace

bool RtpPacketHistory::starts_stream(const Key& key, TimePoint now) const {
  const auto previous = std::ranges::find(keys_.rbegin(), keys_.rend(), key.first, &Key::first);
  if (previous == keys_.rend()) {
    return true;
  }
  const auto step = static_cast<std::int16_t>(key.second - previous->second);
  return is_sequence_jump(step) ||
         (step <= 0 && now - records_.at(*previous).arrival_time >= kMinRestartInterval);
}

RtpPacketHistory::Match RtpPacketHistory::add_packet(const RtpPacket& packet, TimePoint now) {
  const std::pair source(packet.header.ssrc, packet.header.payload_type);
  const auto has_source = [source](const Key& key) { return key.first == source; };
  const Key key(source, packet.header.sequence);
  // An expired record still shows that `packet` continues its stream.
  Record added{.timestamp = packet.header.timestamp,
               .payload_hash = std::hash<std::string_view>()(as_string_view(packet.payload)),
               .arrival_time = now,
               .is_first = starts_stream(key, now)};
  while (!keys_.empty() && (keys_.size() >= kMaxRecordCount ||
                            now - records_.at(keys_.front()).arrival_time > kMaxRecordAge)) {
    records_.erase(keys_.front());
    keys_.pop_front();
  }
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
