#pragma once

#include <span>

#include "sim/analysis/summary.h"
#include "sim/record/run_record.h"

namespace roamlink::sim {

/// This many consecutive on-time frames end an impaired span.
inline constexpr std::size_t kRecoveryFrameCount = 10;

/// Consecutive frames of which the first and the last were not delivered on time.
struct Gap {
  std::size_t first_frame = 0;
  std::size_t frame_count = 0;
  std::size_t lost_count = 0;

  [[nodiscard]] Duration get_length() const {
    return static_cast<int>(frame_count) * kFrameInterval;
  }
};

/// Groups the ascending `lost_frames`. `separation` other frames in a row end a group.
[[nodiscard]] std::vector<Gap> group_frames(const std::vector<std::size_t>& lost_frames,
                                            std::size_t separation);

/// The frames of one stream, and the true paths between its phones.
class StreamHistory {
 public:
  StreamHistory(const World& world, const RunRecord& record, Index stream);

  [[nodiscard]] Index get_stream() const { return stream_; }
  [[nodiscard]] Index get_sender() const { return sender_; }
  [[nodiscard]] Index get_receiver() const { return receiver_; }
  [[nodiscard]] const std::vector<PathPeriod>& get_periods() const { return periods_; }
  [[nodiscard]] const PathPeriod& get_period(RunTime time) const;
  /// Only the frames whose deadline lies within the run and the call.
  [[nodiscard]] std::span<const RunTime> get_submit_times() const { return submit_times_; }
  [[nodiscard]] const std::vector<DeliveredFrame>& get_deliveries() const { return deliveries_; }

  /// Returns the index of the first frame submitted at or after `time`, or the frame count.
  [[nodiscard]] std::size_t find_frame(RunTime time) const;
  /// Returns the first delivered frame whose index is at least `frame`, or null.
  [[nodiscard]] const DeliveredFrame* find_delivery(std::size_t frame) const;
  [[nodiscard]] RunTime get_delivery_time(const DeliveredFrame& delivery) const {
    return all_submit_times_[delivery.index] + delivery.delay;
  }
  [[nodiscard]] bool is_on_time(std::size_t frame) const { return is_on_time_[frame]; }
  [[nodiscard]] bool starts_talkspurt(std::size_t frame) const;
  /// Returns the index after the last frame of the talkspurt that contains `frame`.
  [[nodiscard]] std::size_t find_talkspurt_end(std::size_t frame) const;
  /// Returns the gaps among the frames submitted in `interval`.
  [[nodiscard]] std::vector<Gap> list_gaps(const Interval& interval) const {
    return group_frames(list_lost_frames(interval), 1);
  }
  /// Returns the spans from a lost frame to the next kRecoveryFrameCount on-time frames.
  [[nodiscard]] std::vector<Gap> list_impaired_spans(const Interval& interval) const {
    return group_frames(list_lost_frames(interval), kRecoveryFrameCount);
  }
  /// Returns the frames submitted in `interval` that were not delivered on time.
  [[nodiscard]] std::vector<std::size_t> list_lost_frames(const Interval& interval) const;
  /// Returns the feasible path that carries `frame`, or null: that of the next delivered frame, or
  /// else that of the previous one, or else the one with the least delay.
  [[nodiscard]] const TruePath* find_carrier(std::size_t frame) const;

  /// Splits the time from `start` into the longest intervals in which one path stays feasible.
  [[nodiscard]] std::vector<Interval> list_episodes(RunTime start) const;
  /// Returns the times in `interval` at which a link of either phone stopped working or silently
  /// changed its address. With `path`, only those that broke a path over these links.
  [[nodiscard]] std::vector<RunTime> list_failures(const Interval& interval,
                                                   const FramePath* path = nullptr) const;
  [[nodiscard]] Sample make_sample(Duration value, RunTime time,
                                   bool is_lower_bound = false) const {
    return {to_milliseconds(value), sender_, receiver_, time, is_lower_bound};
  }

 private:
  const World& world_;
  Index stream_;
  Index sender_;
  Index receiver_;
  std::vector<PathPeriod> periods_;
  const std::vector<RunTime>& all_submit_times_;
  std::span<const RunTime> submit_times_;
  const std::vector<DeliveredFrame>& deliveries_;
  std::vector<bool> is_on_time_;
};

}  // namespace roamlink::sim
