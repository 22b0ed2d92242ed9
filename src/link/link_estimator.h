#pragma once
#include <algorithm>
#include <cstddef>
#include <optional>

#include "base/time_util.h"
#include "link/contention_meter.h"
#include "link/file_allowance.h"
#include "link/loss_meter.h"
#include "link/queue_filter.h"
#include "link/shortage_meter.h"
#include "link/step_detector.h"

namespace roamlink {

/// The level of the deepest shortage.
inline constexpr float kMinLevel = -0.25F;
/// A link with a lower ceiling is *full*: it has no capacity for optional bytes.
inline constexpr float kMinSpareCeiling = 0.65F;

/// What one direction of a link, or a direct path, can carry.
struct LinkLimit {
  /// The budget of each stream: 0 is the smallest frames in the fewest packets, and 1 the largest
  /// frames, one per packet. Below 0, to `kMinLevel`, is a shortage.
  float level = 0;
  /// The level that the link has sustained. Unlike `level`, it outlasts a silence.
  float ceiling = 1;
  Duration queue_delay{};  ///< 0 unless `is_fresh`.
  Duration jitter{};       ///< The mean change between two delays.
  Duration threshold{};    ///< A `queue_delay` above it is congestion.
  Duration stall_delay{};  ///< How long the link has recently held packets back.
  float loss_ratio = 0;
  bool is_lossy = false;  ///< See `LossMeter::is_lossy`.
  /// The link has a queue, or is contended and has recently had one.
  bool is_congested = false;
  bool is_saturated = false;  ///< See ShortageMeter.
  bool is_contended = false;  ///< See ContentionMeter.
  /// Traffic has just moved to the link, and that of other devices may still be arriving.
  bool is_settling = false;
  bool is_fresh = false;                   ///< The last sample is recent enough to show a queue.
  std::optional<double> file_bytes_per_s;  ///< Absent if unlimited.
  TimePoint voice_time = kDistantPast;     ///< Of the last sample with voice.
  Duration voice_duration{};  ///< For which the link has been measured with voice, in total.

  [[nodiscard]] bool is_full() const { return ceiling < kMinSpareCeiling; }
  [[nodiscard]] Duration get_excess() const {
    return std::max(queue_delay - threshold, Duration{});
  }
};

/// Removes the clock offset and the base delay from the transit times to or from one far end.
class TransitBaseline {
 public:
  /// Returns the delay above the baseline. `known_queue_delay` applies only to a first sample.
  Duration add_sample(Duration transit_time, Duration known_queue_delay, TimePoint now);
  /// Makes the next sample a first one.
  void restart_baseline();

 private:
  Duration baseline_{};
  TimePoint sample_time_ = kDistantPast;
};

/// Estimates the queue of one direction of a link from packet delays, and derives the budgets.
class LinkEstimator {
 public:
  struct Sample {
    /// On the local clock, less any constant. For a received packet, `arrival_time` -
    /// `extra_delay`.
    TimePoint send_time;
    TimePoint arrival_time;  ///< On the local clock: when the sample became known.
    Duration extra_delay{};  ///< From `TransitBaseline::add_sample`.
    bool has_voice = false;
  };

  struct Rules {
    /// Also how long the ceiling grows slowly after a delayed packet.
    Duration max_congestion_duration = 20s;
    Duration saturation_delay = 800ms;  ///< See ShortageMeter.
    /// Talkspurts start at level 0 until this much voice has met no contention.
    Duration min_voice_duration = 5s;
  };

  LinkEstimator() = default;
  explicit LinkEstimator(const Rules& rules) : rules_(rules) {}

  /// Returns whether the level or the file allowance fell.
  bool add_sample(const Sample& sample);
  /// Records that `received_count` of `sent_count` further packets arrived.
  void record_delivery(std::size_t sent_count, std::size_t received_count, TimePoint now);
  void record_file_bytes(std::size_t size, TimePoint now);
  /// Lowers the level to 0 and files to their floor, because other devices may be moving too.
  void restart_level(TimePoint now);
  /// Forgets everything but the jitter, because the apparent queue was a longer route.
  void restart_route();
  /// As `restart_level`, but voice keeps its frame size.
  void start_settling(TimePoint now);
  /// The devices that are moving here come from a link that had this `ceiling`.
  void expect_crowd(float ceiling, bool is_saturated, TimePoint now);
  /// With `expects_contention`, as in a crew, two delayed packets suffice as evidence of it.
  void set_expects_contention(bool expects_contention) { expects_contention_ = expects_contention; }
  /// Slows the increase of the level, as a delayed packet does.
  void record_spike(TimePoint now) { spike_time_ = now; }
  [[nodiscard]] LinkLimit get_limit(TimePoint now) const;
  /// See `StepDetector::get_step_time`.
  [[nodiscard]] TimePoint get_step_time() const { return steps_.get_step_time(); }

 private:
  /// Applies a queue that is `excess` above the threshold. Returns whether the level fell.
  bool decrease_level(Duration excess, TimePoint now);
  /// Ends the restrictions of earlier queues, except that the level rises gradually.
  void lift_restrictions();
  void increase_level(Duration elapsed, TimePoint now);
  [[nodiscard]] float get_ceiling(TimePoint now) const;
  /// Returns the level at which voice starts after a silence.
  [[nodiscard]] float get_start_level(TimePoint now) const;
  [[nodiscard]] bool is_contended(TimePoint now) const { return contention_.is_contended(now); }
  [[nodiscard]] bool is_congested(TimePoint now) const { return now < congestion_end_time_; }

  Rules rules_;
  QueueFilter queue_;
  StepDetector steps_;
  LossMeter loss_;
  ContentionMeter contention_;
  FileAllowance files_;
  ShortageMeter shortage_{rules_.saturation_delay};
  bool expects_contention_ = false;
  float level_ = 0;
  float ceiling_ = 1;
  Duration decrease_queue_delay_{};  ///< At `decrease_time_`.
  TimePoint decrease_time_ = kDistantPast;
  TimePoint congestion_end_time_ = kDistantPast;
  Duration max_congestion_duration_ = rules_.max_congestion_duration;  ///< Of this congestion.
  TimePoint settled_time_ = kDistantPast;
  TimePoint spike_time_ = kDistantPast;  ///< Of the last sample above the threshold.
  TimePoint voice_time_ = kDistantPast;
  Duration voice_duration_{};
};

}  // namespace roamlink
