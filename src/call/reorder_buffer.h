#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time_util.h"
#include "roamlink/call_types.h"
#include "wire/realtime_payload.h"

namespace roamlink {

/// Holds a typical frame without an allocation.
using FramePayload = absl::InlinedVector<std::uint8_t, 120>;

/// The received frames of one call. Yields each at most once, in order, and before its deadline.
class ReorderBuffer {
 public:
  enum class Outcome : std::uint8_t {
    kNext,   ///< Directly follows the newest frame.
    kAhead,  ///< Is the newest frame, and frames before it are missing.
    kBehind  ///< Fills a gap, or is a copy or a fallback.
  };

  /// The times of a frame on the local clock.
  struct Timing {
    TimePoint submit_time;
    TimePoint expiry_time;  ///< The frame is never yielded after this.
    TimePoint hold_time;    ///< Its predecessor cannot arrive in time after this.
  };

  explicit ReorderBuffer(CallStats& stats) : stats_(stats) {}

  /// Stores `frame` unless it is late or a copy. With `has_full_sequence`, its wrap count is valid.
  Outcome insert_frame(const VoiceFrame& frame, bool has_full_sequence, const Timing& timing,
                       TimePoint now);
  /// Stores a frame that `insert_frame` has found late, if the corrected `timing` allows it and no
  /// frame from its sequence number on has been stored.
  void retry_frame(const VoiceFrame& frame, bool has_full_sequence, const Timing& timing,
                   TimePoint now);
  /// Releases the frames that need not wait any longer. Returns whether there were any.
  bool release_frames(TimePoint now);
  /// Returns when a held frame must be released, or `kNever`.
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns the next released frame that has not expired. Its payload is kept in `storage`.
  [[nodiscard]] std::optional<ReceivedFrame> take_frame(FramePayload& storage, TimePoint now);
  /// Makes every stored frame expire `reduction` earlier.
  void shorten_deadline(Duration reduction);
  /// Releases no frame before `time`. `get_next_timeout` does not include that.
  void set_min_release_time(TimePoint time) { min_release_time_ = time; }
  /// Drops every stored frame.
  void drop_frames() { frames_.clear(); }
  [[nodiscard]] ReceptionReport make_report(CallNumber call) const;
  /// See EndpointCore::report_playout.
  void record_playout(Duration margin, std::uint32_t late_frame_count);
  [[nodiscard]] Duration get_playout_margin() const { return playout_margin_; }

 private:
  struct StoredFrame {
    std::int64_t sequence = 0;
    Timing timing;
    FramePayload payload;
    bool is_fallback = false;
    bool ends_talkspurt = false;
  };

  [[nodiscard]] std::int64_t expand_sequence(const VoiceFrame& frame, bool has_full_sequence) const;
  void store_frame(const VoiceFrame& frame, std::int64_t sequence, const Timing& timing,
                   TimePoint now);
  void drop_expired_frames(TimePoint now);
  void record_poll(TimePoint now);

  CallStats& stats_;
  std::vector<StoredFrame> frames_;  ///< In ascending order of sequence.
  std::int64_t release_limit_ = 0;   ///< Frames below this are released or skipped.
  std::int64_t store_limit_ = 0;     ///< One more than the highest sequence number ever stored.
  std::int64_t delivery_limit_ = 0;  ///< Frames below this are delivered or counted as missed.
  std::int64_t newest_sequence_ = -1;
  std::int64_t newest_original_sequence_ = -1;  ///< Ignores fallbacks.
  TimePoint poll_time_ = kDistantPast;          ///< Of the last call of `take_frame`.
  Duration poll_interval_{};                    ///< The longest recent time between two such calls.
  TimePoint min_release_time_ = kDistantPast;
  std::uint32_t on_time_count_ = 0;
  /// Frames of `on_time_count_` that the playout has dropped. That count must not decrease, so as
  /// many later frames are left out of it.
  std::uint32_t unreported_late_count_ = 0;
  Duration playout_margin_{};
};

}  // namespace roamlink
