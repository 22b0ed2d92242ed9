#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "audio/rtp_packet.h"

namespace roamlink {

/// Tells the copies of recent packets from a sender that restarts with the same SSRC and sequence
/// numbers. Reads no clock.
class RtpPacketHistory {
 public:
  /// A sender restarts with equal packets no sooner than this after the first of them.
  static constexpr std::chrono::seconds kMinRestartInterval{2};

  enum class Match : std::uint8_t {
    kNone,
    kCopy,
    kRestart,  ///< The packet has the number of an earlier one, which the history now forgets.
  };

  /// Compares `packet` with the earlier ones, and records it.
  Match add_packet(const RtpPacket& packet, TimePoint now);

 private:
  /// The SSRC with the payload type, and the sequence number.
  using Key = std::pair<std::pair<std::uint32_t, std::uint8_t>, std::uint16_t>;

  struct Record {
    std::uint32_t timestamp = 0;
    std::size_t payload_hash = 0;
    TimePoint arrival_time;
    bool is_first = false;  ///< Of a stream of its source.
  };

  /// Returns whether `key` does not continue the sequence of its source's latest record.
  [[nodiscard]] bool starts_stream(const Key& key, TimePoint now) const;

  std::map<Key, Record> records_;
  std::deque<Key> keys_;  ///< Of `records_`, oldest first.
};

}  // namespace roamlink
