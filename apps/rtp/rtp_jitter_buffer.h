#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "audio/opus_codec.h"
#include "audio/sample_clock.h"
#include "audio/sample_format.h"

namespace roamlink {

/// Returns whether `step` between two sequence numbers is too large for reordering or loss.
[[nodiscard]] bool is_sequence_jump(std::int64_t step);

/// A valid Opus packet of an RTP stream.
struct OpusRtpPacket {
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t sample_count = 0;
  Bytes payload;
  TimePoint arrival_time;
};

/// Turns the packets of one RTP source, of any duration, into frames of 20 ms in real time. Only a
/// frame that lacks samples waits for them, so an orderly stream gets no delay. Frames are dated by
/// the packets' arrival, so they age while the caller is stalled. Reads no clock.
class RtpJitterBuffer {
 public:
  /// ffmpeg sends up to 0.5 s at once.
  static constexpr std::int64_t kMaxQueuedCount = SampleCount(std::chrono::seconds(3)).count();

  struct FrameInfo {
    TimePoint end_time;  ///< When the frame was due. Never in the future.
    bool ends_talkspurt = false;
  };

  /// Ignores a packet whose successor was played, and a copy. Returns false if the buffer is full.
  bool add_packet(OpusRtpPacket packet);
  /// Returns whether `sequence` is plausible for the packets that were added (RFC 3550, A.1).
  [[nodiscard]] bool is_in_sequence(std::uint16_t sequence) const;
  /// Returns whether a higher sequence number than `sequence` was added.
  [[nodiscard]] bool is_behind(std::uint16_t sequence) const { return get_step(sequence) < 0; }
  /// Prepares for another source. Precondition: `is_exhausted`.
  void change_source();
  /// Fills `samples` if a frame is due. Precondition: it has `kFrameSampleCount` elements.
  [[nodiscard]] std::optional<FrameInfo> take_frame(std::span<float> samples, TimePoint now);
  /// Returns when to call `take_frame` again, after it has returned nothing at `now`.
  [[nodiscard]] TimePoint get_next_timeout(TimePoint now) const;
  /// Returns whether no packet is queued, and no frame has reason to wait for one.
  [[nodiscard]] bool is_exhausted(TimePoint now) const;
  [[nodiscard]] bool is_idle() const { return packets_.empty() && !talkspurt_; }

 private:
  struct Talkspurt {
    SampleClock clock;
    /// The timestamp that follows the last decoded packet. Empty before a source's first.
    std::optional<std::uint32_t> next_timestamp;
    std::int64_t concealed_count = 0;  ///< Samples since that packet.
    std::vector<float> samples;
    int window_frame_count = 0;
    std::int64_t min_queued_count = INT64_MAX;  ///< In that window.
    std::int64_t excess_count = 0;              ///< Samples that only add delay.
    bool may_skip_sound = false;
  };

  [[nodiscard]] std::int64_t get_step(std::uint16_t sequence) const;
  /// Returns the samples that are missing before the oldest packet, or nothing if no packet has
  /// arrived by the end of the next frame's wait.
  [[nodiscard]] std::optional<std::int64_t> measure_gap(const Talkspurt& talkspurt) const;
  void decode_packet(Talkspurt& talkspurt);
  void measure_excess(Talkspurt& talkspurt) const;

  SpeechDecoder decoder_;
  std::map<std::int64_t, OpusRtpPacket> packets_;  ///< By extended sequence number.
  std::int64_t queued_count_ = 0;                  ///< Their samples.
  std::optional<std::int64_t> newest_sequence_;
  std::int64_t played_sequence_ = INT64_MIN;
  std::optional<Talkspurt> talkspurt_;
  TimePoint due_time_ = TimePoint::min();  ///< Of the next frame.
};

}  // namespace roamlink
