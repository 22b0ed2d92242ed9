#include "rtp/rtp_source.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/time_util.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

/// More malformed packets among the latest mean another codec.
constexpr std::size_t kMaxMalformedCount = 3;
/// A run of this many averages the error of timestamps that a sender takes from its system clock.
constexpr std::size_t kMaxUnprovenPacketCount = 8;
/// A run's timestamps may be off by this part of its duration. Those of codecs with 8 or 16 kHz
/// and 20 ms are off by a third from the nearest duration of Opus.
constexpr int kTimestampErrorDivisor = 4;
/// A run may take twice its duration and this time to arrive.
constexpr Duration kMaxArrivalJitter = milliseconds(10);
/// The bitrate of Opus ends at 510 kbit/s, and that of linear samples begins at 16 bits for each.
constexpr std::size_t kMaxBitsPerSample = 12;
/// The first byte has the configuration and the stereo flag above these bits (RFC 6716, 3.1).
constexpr unsigned kFrameCountBitCount = 2;
/// A source that has sent for longer beside the one that plays is not its successor.
constexpr Duration kMaxHandoverOverlap = milliseconds(100);
/// After a longer pause, a source that is no successor starts anew.
constexpr Duration kMaxPause = std::chrono::seconds(1);
/// RFC 4733, section 2.3.
constexpr std::size_t kTelephoneEventSize = 4;
/// The code of a digit parses as Opus of at least this duration. `kTelephoneEventSize` is then too
/// small for audio, whose bitrate begins at 6 kbit/s.
constexpr Duration kMinTelephoneEventDuration = milliseconds(10);

bool is_telephone_event(const OpusRtpPacket& packet) {
  return packet.payload.size() == kTelephoneEventSize &&
         SampleCount(packet.sample_count) >= kMinTelephoneEventDuration;
}

}  // namespace

bool RtpSource::is_successor() const { return is_proven_ && overlap_ < kMaxHandoverOverlap; }

bool RtpSource::check_packet(bool is_opus, TimePoint now) {
  if (now - std::exchange(packet_time_, now) > kMaxPause && !is_successor()) {
    (void)take_packets();
  }
  malformed_packets_ <<= 1;
  malformed_packets_[0] = !is_opus;
  is_foreign_ = malformed_packets_.count() > (is_foreign_ ? 0 : kMaxMalformedCount);
  return is_opus && !is_foreign_;
}

std::size_t RtpSource::hold_packet(OpusRtpPacket packet) {
  queued_count_ += packet.sample_count;
  packets_.push_back(std::move(packet));
  is_proven_ = is_proven_ || (!has_malformed_packet() && ends_with_opus_run());
  // Packets that have waited for a proof, or beside another source, would stay as delay.
  std::size_t dropped_count = 0;
  for (; queued_count_ > RtpJitterBuffer::kMaxQueuedCount ||
         (!is_successor() && packets_.size() > kMaxUnprovenPacketCount);
       ++dropped_count) {
    queued_count_ -= packets_.front().sample_count;
    packets_.pop_front();
  }
  return dropped_count;
}

bool RtpSource::ends_with_opus_run() const {
  const OpusRtpPacket& last = packets_.back();
  std::int64_t sample_count = 0;
  auto sequence = last.sequence;
  for (auto first = std::next(packets_.rbegin()); first != packets_.rend(); ++first) {
    if (first->sequence != --sequence || is_telephone_event(*first) ||
        (first->payload.front() ^ last.payload.front()) >> kFrameCountBitCount != 0 ||
        8 * first->payload.size() > kMaxBitsPerSample * first->sample_count) {
      return false;
    }
    sample_count += first->sample_count;
    const std::int64_t step = static_cast<std::int32_t>(last.timestamp - first->timestamp);
    if (std::abs(step - sample_count) <= sample_count / kTimestampErrorDivisor &&
        last.arrival_time - first->arrival_time <=
            2 * SampleCount(sample_count) + kMaxArrivalJitter) {
      return true;
    }
  }
  return false;
}

std::size_t RtpSource::yield_to_other_source() {
  const Duration overlap = overlap_ + to_duration(static_cast<std::size_t>(queued_count_));
  const std::size_t dropped_count = take_packets().size();
  overlap_ = overlap;
  return dropped_count;
}

std::deque<OpusRtpPacket> RtpSource::take_packets() {
  is_proven_ = false;
  overlap_ = {};
  queued_count_ = 0;
  return std::exchange(packets_, {});
}

TimePoint RtpSource::get_hold_time() const {
  return packets_.empty() ? kNever : packets_.front().arrival_time;
}

}  // namespace roamlink
