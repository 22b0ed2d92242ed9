#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

constexpr Duration kMinTalkForResume = 300ms;

struct Wait {
  Duration length{};
  RunTime start{};
  bool is_lower_bound = false;
  bool was_talking = false;  ///< When the episode began.
};

class StreamMeter {
 public:
  StreamMeter(const AnalysisContext& context, const StreamHistory& history)
      : context_(context),
        history_(history),
        submit_times_(history.get_submit_times()),
        window_(context.get_fault_window()),
        deadline_(context.world.scenario.voice.deadline) {}

  void measure() {
    const Call& call = context_.world.calls[history_.get_stream() / 2];
    count_stream("total");
    if (call.is_new_call) {
      measure_new_call();
    } else if (call.start >= window_.start || call.end <= window_.start) {
      count_stream("excluded_not_open_at_fault");
    } else {
      measure_established_stream();
    }
  }

 private:
  void count_stream(const std::string& name) { ++context_.summary.stream_counts[name]; }
  void add_sample(const std::string& name, const Sample& sample) {
    context_.summary.distributions[name].add(sample);
  }
  void add_wait(const std::string& name, const Wait& wait) {
    add_sample(name, history_.make_sample(wait.length, wait.start, wait.is_lower_bound));
  }

  void measure_established_stream() {
    const RunTime last_healthy_time = std::max(window_.start - 1ns, RunTime::zero());
    if (history_.get_period(last_healthy_time).paths.empty()) {
      count_stream("excluded_no_feasible_path_before_fault");
      return;
    }
    const std::vector<Interval> episodes = history_.list_episodes(last_healthy_time);
    const std::optional<RunTime> hit_time = find_hit_time();
    const RunTime window_end =
        std::min(hit_time.value_or(window_.start) + context_.world.scenario.measurement.window,
                 context_.world.scenario.duration);
    if (episodes.front().end < window_end) {
      measure_reattach(episodes);
    } else if (hit_time) {
      measure_hit({*hit_time, window_end});
    } else {
      const bool has_prior_frame = find_last_delivery(window_.start) != nullptr;
      count_stream(has_prior_frame ? "not_hit" : "excluded_no_frame_before_fault");
      if (history_.find_frame(window_.start) == history_.find_frame(window_.end)) return;
      const Gap gap = find_longest_gap(history_.list_gaps(window_));
      add_sample("audio_gap_not_hit_ms", history_.make_sample(gap.get_length(), get_start(gap)));
    }
  }

  [[nodiscard]] const DeliveredFrame* find_last_delivery(RunTime time) const {
    const std::vector<DeliveredFrame>& deliveries = history_.get_deliveries();
    const auto next = std::ranges::upper_bound(
        deliveries, time, {},
        [&](const DeliveredFrame& frame) { return history_.get_delivery_time(frame); });
    return next == deliveries.begin() ? nullptr : &*std::prev(next);
  }

  /// Returns the first failure of a link that the last frame delivered before it had crossed.
  [[nodiscard]] std::optional<RunTime> find_hit_time() const {
    for (const RunTime time : history_.list_failures(window_)) {
      const DeliveredFrame* frame = find_last_delivery(time);
      if (frame != nullptr && !history_.list_failures({time, time + 1ns}, &frame->path).empty()) {
        return time;
      }
    }
    return std::nullopt;
  }

  static Gap find_longest_gap(const std::vector<Gap>& gaps) {
    return gaps.empty() ? Gap{} : *std::ranges::max_element(gaps, {}, &Gap::frame_count);
  }
  [[nodiscard]] RunTime get_start(const Gap& gap) const {
    return gap.frame_count == 0 ? window_.start : submit_times_[gap.first_frame];
  }

  void measure_hit(const Interval& window) {
    // Frames that were in flight at the fault count too.
    const Interval frame_window{window.start - deadline_, window.end};
    const std::size_t first_frame = history_.find_frame(window.start);
    if (first_frame == history_.find_frame(window.end)) {
      count_stream("excluded_hit_but_silent");
      return;
    }
    const bool is_talking = !history_.starts_talkspurt(first_frame);
    count_stream(is_talking ? "hit_talking" : "hit_starting");

    const std::vector<Gap> gaps = history_.list_gaps(frame_window);
    const Gap gap = find_longest_gap(gaps);
    const Sample gap_sample = history_.make_sample(gap.get_length(), get_start(gap));
    add_sample("audio_gap_ms", gap_sample);
    add_sample(is_talking ? "audio_gap_talking_ms" : "audio_gap_starting_ms", gap_sample);
    Sample lost_frames = history_.make_sample({}, window.start);
    for (const Gap& each : gaps) lost_frames.value += static_cast<double>(each.frame_count);
    add_sample("lost_frame_count", lost_frames);
    measure_resume(first_frame, gap);
  }

  void measure_resume(std::size_t first_frame, const Gap& gap) {
    const RunTime first_time = submit_times_[first_frame];
    const std::size_t talk_end = history_.find_talkspurt_end(first_frame);
    if (submit_times_[talk_end - 1] + kFrameInterval - first_time < kMinTalkForResume) {
      count_stream("hit_without_talk_for_resume");
      return;
    }
    const std::size_t next_frame = std::max(first_frame, gap.first_frame + gap.frame_count);
    // A gap that reaches the end of its talkspurt is not ended by a delivery.
    const bool is_cut_short = next_frame != first_frame && (next_frame == submit_times_.size() ||
                                                            history_.starts_talkspurt(next_frame));
    const DeliveredFrame* delivery = is_cut_short ? nullptr : history_.find_delivery(next_frame);
    const RunTime end_time =
        delivery != nullptr ? history_.get_delivery_time(*delivery)
                            : submit_times_[std::max(next_frame, first_frame + 1) - 1] + deadline_;
    add_sample("resume_ms",
               history_.make_sample(end_time - first_time, first_time, delivery == nullptr));

    // The silences within a gap that spans talkspurts do not count.
    const std::size_t gap_start =
        gap.frame_count == 0 ? first_frame : std::max(first_frame, gap.first_frame);
    const Duration talk_time = static_cast<int>(next_frame - gap_start) * kFrameInterval;
    const Duration last_delay =
        delivery != nullptr ? Duration(delivery->delay) : deadline_ - kFrameInterval;
    add_sample("gap_recovery_ms",
               history_.make_sample(talk_time + last_delay, submit_times_[gap_start],
                                    delivery == nullptr));
  }

  /// Returns the longest time that talk went on in `episode` before its first delivery.
  [[nodiscard]] std::optional<Wait> measure_wait(const Interval& episode,
                                                 RunTime earliest_submit) const {
    const DeliveredFrame* delivery = history_.find_delivery(history_.find_frame(earliest_submit));
    while (delivery != nullptr && history_.get_delivery_time(*delivery) < episode.start) {
      delivery = history_.find_delivery(delivery->index + 1);
    }
    const std::size_t first_frame = history_.find_frame(episode.start);
    const std::size_t end_frame = history_.find_frame(episode.end);
    std::optional<Wait> longest;
    for (std::size_t frame = first_frame; frame < end_frame;) {
      const bool was_talking = frame == first_frame && !history_.starts_talkspurt(frame);
      const RunTime start = was_talking ? episode.start : submit_times_[frame];
      frame = std::min(history_.find_talkspurt_end(frame), end_frame);
      const bool is_delivered = delivery != nullptr && delivery->index < frame;
      const RunTime end =
          is_delivered ? history_.get_delivery_time(*delivery) : submit_times_[frame - 1];
      const Wait wait{std::max(end - start, Duration::zero()), start, !is_delivered, was_talking};
      const bool is_informative = is_delivered || wait.length > deadline_;
      if (is_informative && (!longest || wait.length > longest->length)) longest = wait;
      if (is_delivered) break;
    }
    return longest;
  }

  void measure_reattach(const std::vector<Interval>& episodes) {
    if (episodes.size() == 1 || episodes[1].start >= context_.world.scenario.duration) {
      count_stream("excluded_no_feasible_path_after_fault");
      return;
    }
    std::optional<Wait> longest;
    for (std::size_t index = 1; index < episodes.size(); ++index) {
      const std::optional<Wait> wait = measure_wait(episodes[index], episodes[index - 1].end);
      if (wait && (!longest || wait->length > longest->length)) longest = wait;
    }
    count_stream(longest ? "reattached" : "excluded_reattached_but_silent");
    if (!longest) return;
    add_wait("reattach_ms", *longest);
    if (longest->was_talking) add_wait("reattach_talking_ms", *longest);
  }

  void measure_new_call() {
    const RunTime open_time = context_.record.call_ends[history_.get_stream()].first_open_time;
    if (history_.get_stream() % 2 == 1 || open_time == kEndOfTime) {
      count_stream("excluded_new_call_callee");
      return;
    }
    // The observation ends with the first talkspurt, so that silence does not count as setup time.
    const std::size_t talk_end = submit_times_.empty() ? 0 : history_.find_talkspurt_end(0);
    const DeliveredFrame* delivery = history_.find_delivery(0);
    if (delivery != nullptr && delivery->index >= talk_end) delivery = nullptr;
    const RunTime talk_end_time =
        talk_end == 0 ? open_time : submit_times_[talk_end - 1] + deadline_;
    const RunTime end_time =
        delivery != nullptr ? history_.get_delivery_time(*delivery) : talk_end_time;
    std::vector<Interval> episodes = history_.list_episodes(open_time);
    std::erase_if(episodes, [&](const Interval& episode) { return episode.start >= end_time; });
    if (episodes.empty()) {
      count_stream("excluded_new_call_no_feasible_path");
      return;
    }
    const bool is_delayed = episodes.front().start > open_time;
    count_stream(is_delayed            ? "new_call_no_path_at_open"
                 : episodes.size() > 1 ? "new_call_path_lost_during_setup"
                                       : "new_call");
    Wait longest;
    for (const Interval& episode : episodes) {
      const Wait wait{std::min(episode.end, end_time) - episode.start, episode.start,
                      delivery == nullptr || episode.end < end_time};
      if (wait.length > longest.length) longest = wait;
    }
    add_wait("call_setup_ms", longest);
    add_wait("call_setup_raw_ms", {end_time - open_time, open_time, delivery == nullptr});
  }

  const AnalysisContext& context_;
  const StreamHistory& history_;
  std::span<const RunTime> submit_times_;
  Interval window_;
  Duration deadline_;
};

}  // namespace

void measure_stream(const AnalysisContext& context, const StreamHistory& history) {
  StreamMeter(context, history).measure();
}

void add_frame_totals(const AnalysisContext& context, const StreamHistory& history,
                      FrameTotals& totals) {
  const Interval fault_window = context.get_fault_window();
  const std::span<const RunTime> submit_times = history.get_submit_times();
  const std::size_t end_frame = history.find_frame(fault_window.end);
  for (std::size_t frame = history.find_frame(context.get_steady_window().start); frame < end_frame;
       ++frame) {
    // A lost frame is priced in the address family of the next delivered one.
    const DeliveredFrame* delivery = history.find_delivery(frame);
    const AddressFamily family =
        delivery != nullptr ? delivery->path.sender_family : AddressFamily::kIpv4;
    const bool is_steady = submit_times[frame] < fault_window.start;
    (is_steady ? totals.steady_srtp_bytes : totals.srtp_bytes) +=
        static_cast<double>(get_srtp_size(context.world.scenario.voice.frame_size, family));
    if (history.get_period(submit_times[frame]).paths.empty()) continue;
    ++(is_steady ? totals.steady_feasible_count : totals.feasible_count);
    if (history.is_on_time(frame))
      ++(is_steady ? totals.steady_on_time_count : totals.on_time_count);
  }
}

}  // namespace roamlink::sim
