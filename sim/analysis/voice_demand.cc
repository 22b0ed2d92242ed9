#include "sim/analysis/voice_demand.h"

#include "sim/world/link_conditions.h"

namespace roamlink::sim {
namespace {

constexpr std::size_t kFrameOverheadBytes = 85;
constexpr double kMaxLoad = 0.85;
constexpr std::size_t kFramesPerBucket = kBucketLength / kFrameInterval;

}  // namespace

VoiceDemand::VoiceDemand(const World& world, const RunRecord& record)
    : world_(world),
      frame_bits_(8 *
                  static_cast<double>(world.scenario.voice.min_frame_size + kFrameOverheadBytes)) {
  const std::size_t bucket_count = get_bucket(world.scenario.duration) + 1;
  for (Index stream = 0; stream < world.get_stream_count(); ++stream) {
    const StreamHistory history(world, record, stream);
    const std::span<const RunTime> times = history.get_submit_times();
    for (std::size_t frame = 0; frame < times.size(); ++frame) {
      const TruePath* path = history.find_carrier(frame);
      if (path == nullptr) continue;
      for (const LinkQueue& queue : list_queues(history, *path, times[frame])) {
        ++frame_counts_.try_emplace(queue, bucket_count).first->second[get_bucket(times[frame])];
      }
    }
  }
}

QueueList VoiceDemand::list_queues(const StreamHistory& history, const TruePath& path,
                                   RunTime time) const {
  QueueList queues;
  const auto add_end = [&](Index index, LinkId link, Direction direction) {
    const Phone& phone = world_.phones[index];
    const LinkEpoch& epoch = phone.links[to_underlying(link)].get_epoch(time);
    const LinkQueue own_queue{index, to_underlying(link), direction};
    if (exceeds_capacity(own_queue, get_bucket(time), phone.calls.size() * kFramesPerBucket)) {
      queues.push_back(own_queue);
    }
    if (path.kind == PathKind::kLocal || epoch.shared_link == kNoIndex) return;
    queues.push_back({kNoIndex, epoch.shared_link, direction});
  };
  add_end(history.get_sender(), path.sender.link, Direction::kUplink);
  add_end(history.get_receiver(), path.receiver.link, Direction::kDownlink);
  return queues;
}

bool VoiceDemand::is_full(const LinkQueue& queue, std::size_t bucket,
                          std::size_t added_stream_count) const {
  const auto entry = frame_counts_.find(queue);
  const bool is_used = entry != frame_counts_.end() && bucket < entry->second.size();
  return exceeds_capacity(
      queue, bucket, (is_used ? entry->second[bucket] : 0) + added_stream_count * kFramesPerBucket);
}

bool VoiceDemand::has_capacity(const StreamHistory& history, const TruePath& path,
                               const Interval& interval) const {
  const std::span<const RunTime> times = history.get_submit_times();
  const std::size_t end_frame = history.find_frame(interval.end);
  for (std::size_t frame = history.find_frame(interval.start); frame < end_frame; ++frame) {
    const TruePath* carrier = history.find_carrier(frame);
    const QueueList used_queues =
        carrier != nullptr ? list_queues(history, *carrier, times[frame]) : QueueList();
    for (const LinkQueue& queue : list_queues(history, path, times[frame])) {
      const bool is_counted = std::ranges::count(used_queues, queue) > 0;
      if (is_full(queue, get_bucket(times[frame]), is_counted ? 0 : 1)) return false;
    }
  }
  return true;
}

double VoiceDemand::get_capacity_bits(const LinkQueue& queue, std::size_t bucket) const {
  const RunTime start = static_cast<int>(bucket) * kBucketLength;
  const Interval interval{start, start + kBucketLength};
  if (queue.phone == kNoIndex) {
    return world_.shared_links[queue.link].get_capacity_bits(queue.direction, interval);
  }
  return LinkConditions(world_, queue.phone, static_cast<LinkId>(queue.link), queue.direction,
                        start)
      .get_capacity_bits(interval);
}

std::vector<LinkQueue> VoiceDemand::list_used_queues() const {
  std::vector<LinkQueue> queues;
  for (const auto& [queue, counts] : frame_counts_) queues.push_back(queue);
  return queues;
}

bool VoiceDemand::exceeds_capacity(const LinkQueue& queue, std::size_t bucket,
                                   std::size_t frame_count) const {
  return static_cast<double>(frame_count) * frame_bits_ >
         kMaxLoad * get_capacity_bits(queue, bucket);
}

}  // namespace roamlink::sim
