#include "sim/analysis/stream_history.h"

namespace roamlink::sim {
namespace {

/// Leaves room for the timer error of a generator that runs in real time.
constexpr Duration kMaxFrameSpacing = 2 * kFrameInterval + 10ms;

struct LinkUse {
  LinkId link;
  AddressFamily family;
  bool is_local;
};

bool is_failure(const LinkEpoch& before, const LinkEpoch& after,
                const std::optional<LinkUse>& use) {
  if (!before.is_working()) return false;
  if (!after.is_working()) return true;
  if (!use) return before.addresses != after.addresses;
  return use->is_local ? before.lan != after.lan
                       : before.get_gateway(use->family) != after.get_gateway(use->family);
}

void append_failures(const Phone& phone, const Interval& interval,
                     const std::optional<LinkUse>& use, std::vector<RunTime>& times) {
  for (std::size_t link = 0; link < phone.links.size(); ++link) {
    if (use && link != to_underlying(use->link)) continue;
    const std::vector<LinkEpoch>& epochs = phone.links[link].epochs;
    for (std::size_t index = 1; index < epochs.size(); ++index) {
      if (interval.contains(epochs[index].start) &&
          is_failure(epochs[index - 1], epochs[index], use)) {
        times.push_back(epochs[index].start);
      }
    }
  }
}

}  // namespace

std::vector<Gap> group_frames(const std::vector<std::size_t>& lost_frames, std::size_t separation) {
  std::vector<Gap> gaps;
  for (const std::size_t frame : lost_frames) {
    if (gaps.empty() || frame >= gaps.back().first_frame + gaps.back().frame_count + separation) {
      gaps.push_back({.first_frame = frame});
    }
    gaps.back().frame_count = frame + 1 - gaps.back().first_frame;
    ++gaps.back().lost_count;
  }
  return gaps;
}

StreamHistory::StreamHistory(const World& world, const RunRecord& record, Index stream)
    : world_(world),
      stream_(stream),
      sender_(world.get_sender(stream)),
      receiver_(world.get_receiver(stream)),
      periods_(list_path_periods(world, sender_, receiver_)),
      all_submit_times_(record.call_ends[stream].submit_times),
      submit_times_(all_submit_times_),
      deliveries_(record.call_ends[stream ^ 1U].deliveries),
      is_on_time_(all_submit_times_.size()) {
  const Duration deadline = world.scenario.voice.deadline;
  const RunTime end = std::min(world.scenario.duration, world.calls[stream / 2].end);
  submit_times_ = submit_times_.first(find_frame(end - deadline));
  for (const DeliveredFrame& delivery : deliveries_) {
    is_on_time_[delivery.index] = delivery.delay <= deadline;
  }
}

const PathPeriod& StreamHistory::get_period(RunTime time) const {
  return *std::ranges::upper_bound(periods_, time, {},
                                   [](const PathPeriod& period) { return period.interval.end; });
}

std::size_t StreamHistory::find_frame(RunTime time) const {
  return static_cast<std::size_t>(std::ranges::lower_bound(submit_times_, time) -
                                  submit_times_.begin());
}

const DeliveredFrame* StreamHistory::find_delivery(std::size_t frame) const {
  const auto delivery = std::ranges::lower_bound(deliveries_, frame, {}, &DeliveredFrame::index);
  return delivery == deliveries_.end() ? nullptr : &*delivery;
}

bool StreamHistory::starts_talkspurt(std::size_t frame) const {
  return frame == 0 || submit_times_[frame] - submit_times_[frame - 1] > kMaxFrameSpacing;
}

std::size_t StreamHistory::find_talkspurt_end(std::size_t frame) const {
  std::size_t end = frame + 1;
  while (end < submit_times_.size() && !starts_talkspurt(end)) ++end;
  return end;
}

std::vector<std::size_t> StreamHistory::list_lost_frames(const Interval& interval) const {
  std::vector<std::size_t> frames;
  const std::size_t end = find_frame(interval.end);
  for (std::size_t frame = find_frame(interval.start); frame < end; ++frame) {
    if (!is_on_time(frame)) frames.push_back(frame);
  }
  return frames;
}

const TruePath* StreamHistory::find_carrier(std::size_t frame) const {
  const PathList& paths = get_period(submit_times_[frame]).paths;
  if (paths.empty()) return nullptr;
  const auto find_path = [&](const FramePath& used) {
    return std::ranges::find_if(paths, [&](const TruePath& path) {
      return path.sender.link == used.sender_link && path.receiver.link == used.receiver_link &&
             (path.kind == PathKind::kLocal) == (used.kind == PathKind::kLocal);
    });
  };
  const auto next = std::ranges::lower_bound(deliveries_, frame, {}, &DeliveredFrame::index);
  auto path = next == deliveries_.end() ? paths.end() : find_path(next->path);
  if (path == paths.end() && next != deliveries_.begin()) path = find_path(std::prev(next)->path);
  return &*(path != paths.end() ? path : std::ranges::min_element(paths, {}, &TruePath::delay));
}

std::vector<Interval> StreamHistory::list_episodes(RunTime start) const {
  std::vector<Interval> episodes;
  PathList lasting_paths;
  for (const PathPeriod& period : periods_) {
    if (period.interval.end <= start) continue;
    std::erase_if(lasting_paths,
                  [&](const TruePath& path) { return !has_path(period.paths, path); });
    if (!lasting_paths.empty()) {
      episodes.back().end = period.interval.end;
    } else if (!period.paths.empty()) {
      lasting_paths = period.paths;
      episodes.push_back({std::max(start, period.interval.start), period.interval.end});
    }
  }
  return episodes;
}

std::vector<RunTime> StreamHistory::list_failures(const Interval& interval,
                                                  const FramePath* path) const {
  std::optional<LinkUse> sender_use;
  std::optional<LinkUse> receiver_use;
  if (path != nullptr) {
    const bool is_local = path->kind == PathKind::kLocal;
    sender_use = {path->sender_link, path->sender_family, is_local};
    receiver_use = {path->receiver_link, path->receiver_family, is_local};
  }
  std::vector<RunTime> times;
  append_failures(world_.phones[sender_], interval, sender_use, times);
  append_failures(world_.phones[receiver_], interval, receiver_use, times);
  std::ranges::sort(times);
  return times;
}

}  // namespace roamlink::sim
