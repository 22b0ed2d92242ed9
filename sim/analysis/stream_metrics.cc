#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

constexpr Duration kMinTalkForRecovery = 300ms;
constexpr std::size_t kFramesPerSecond = 1s / kFrameInterval;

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

  std::string measure() {
    const Call& call = context_.world.calls[history_.get_stream() / 2];
    ++context_.summary.stream_counts["total"];
    if (call.is_new_call) {
      measure_new_call();
    } else if (call.start >= window_.start || call.end <= window_.start) {
      class_name_ = "excluded_not_open_at_fault";
    } else {
      measure_established_stream();
      measure_longest_gap(context_, history_);
    }
    ++context_.summary.stream_counts[class_name_];
    add_longest_span("impaired_span_steady_ms", context_.get_steady_window());
    return class_name_;
  }

 private:
  void add_sample(const std::string& name, const Sample& sample) {
    context_.summary.distributions[name].add(sample);
  }
  void add_wait(const std::string& name, const Wait& wait) {
    add_sample(name, history_.make_sample(wait.length, wait.start, wait.is_lower_bound));
  }

  /// Adds nothing if the stream is silent throughout `interval`.
  void add_longest_span(const std::string& name, const Interval& interval) {
    if (history_.find_frame(interval.start) == history_.find_frame(interval.end)) return;
    const Gap span = find_longest_gap(history_.list_impaired_spans(interval));
    add_sample(name, history_.make_sample(span.get_length(), get_start(span)));
  }

  void measure_established_stream() {
    const RunTime last_healthy_time = std::max(window_.start - 1ns, RunTime::zero());
    if (history_.get_period(last_healthy_time).paths.empty()) {
      class_name_ = "excluded_no_feasible_path_before_fault";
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
      class_name_ = has_prior_frame ? "not_hit" : "excluded_no_frame_before_fault";
      if (history_.find_frame(window_.start) == history_.find_frame(window_.end)) return;
      const Gap gap = find_longest_gap(history_.list_gaps(window_));
      add_sample("audio_gap_not_hit_ms", history_.make_sample(gap.get_length(), get_start(gap)));
      add_longest_span("impaired_span_not_hit_ms", window_);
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
      class_name_ = "excluded_hit_but_silent";
      return;
    }
    const bool is_talking = !history_.starts_talkspurt(first_frame);
    class_name_ = is_talking ? "hit_talking" : "hit_starting";

    const std::string suffix = is_talking ? "_talking_ms" : "_starting_ms";
    const Gap gap = find_longest_gap(history_.list_gaps(frame_window));
    for (const std::string& ending : {std::string("_ms"), suffix}) {
      add_sample("audio_gap" + ending, history_.make_sample(gap.get_length(), get_start(gap)));
      add_longest_span("impaired_span" + ending, frame_window);
    }
    const bool is_refused =
        std::ranges::any_of(context_.record.call_ends[history_.get_stream()].refusal_times,
                            [&](RunTime time) { return frame_window.contains(time); });
    add_sample(is_refused ? "audio_gap_refused_ms" : "audio_gap_admitted_ms",
               history_.make_sample(gap.get_length(), get_start(gap)));
    if (is_talking) {
      measure_loss(history_.list_lost_frames(frame_window), window.start);
      measure_bitrate_recovery(context_, history_, window.start);
    }
    measure_recovery(first_frame, gap);
  }

  void measure_loss(const std::vector<std::size_t>& lost_frames, RunTime time) {
    Sample sample = history_.make_sample({}, time);
    sample.value = static_cast<double>(lost_frames.size());
    add_sample("lost_frame_count", sample);
    std::ptrdiff_t worst_count = 0;
    for (auto first = lost_frames.begin(); first != lost_frames.end(); ++first) {
      worst_count =
          std::max(worst_count,
                   std::lower_bound(first, lost_frames.end(), *first + kFramesPerSecond) - first);
    }
    sample.value = static_cast<double>(worst_count) / kFramesPerSecond;
    add_sample("worst_second_loss_ratio", sample);
  }

  void measure_recovery(std::size_t first_frame, const Gap& gap) {
    const std::size_t talk_end = history_.find_talkspurt_end(first_frame);
    if (submit_times_[talk_end - 1] + kFrameInterval - submit_times_[first_frame] <
        kMinTalkForRecovery) {
      return;
    }
    const std::size_t next_frame = std::max(first_frame, gap.first_frame + gap.frame_count);
    // A gap that reaches the end of its talkspurt is not ended by a delivery.
    const bool is_cut_short = next_frame != first_frame && (next_frame == submit_times_.size() ||
                                                            history_.starts_talkspurt(next_frame));
    const DeliveredFrame* delivery = is_cut_short ? nullptr : history_.find_delivery(next_frame);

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
      class_name_ = "excluded_no_feasible_path_after_fault";
      return;
    }
    std::optional<Wait> longest;
    for (std::size_t index = 1; index < episodes.size(); ++index) {
      const std::optional<Wait> wait = measure_wait(episodes[index], episodes[index - 1].end);
      if (wait && (!longest || wait->length > longest->length)) longest = wait;
    }
    class_name_ = longest ? "reattached" : "excluded_reattached_but_silent";
    if (!longest) return;
    if (has_unnoticed_rebind(context_, history_, longest->start)) {
      class_name_ = "unnoticed_rebind";
      add_wait("unnoticed_rebind_ms", *longest);
      return;
    }
    add_wait("reattach_ms", *longest);
    if (longest->was_talking) add_wait("reattach_talking_ms", *longest);
  }

  void measure_new_call() {
    const RunTime open_time = context_.record.call_ends[history_.get_stream()].first_open_time;
    if (history_.get_stream() % 2 == 1 || open_time == kEndOfTime) {
      class_name_ = "excluded_new_call_callee";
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
      class_name_ = "excluded_new_call_no_feasible_path";
      return;
    }
    const bool is_delayed = episodes.front().start > open_time;
    class_name_ = is_delayed            ? "new_call_no_path_at_open"
                  : episodes.size() > 1 ? "new_call_path_lost_during_setup"
                                        : "new_call";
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
  std::string class_name_;
};

}  // namespace

std::string measure_stream(const AnalysisContext& context, const StreamHistory& history) {
  return StreamMeter(context, history).measure();
}

}  // namespace roamlink::sim
