#include "voice/file_channel.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <cassert>
#include <utility>

namespace roamlink {
namespace {

/// Files keep yielding for this long after a frame, so that a reply does not meet their queue.
constexpr Duration kMaxTalkPause = 1s;

// Longer than most pauses between the talkspurts of a device that is in use.
constexpr Duration kCallMemory = 60s;

/// Keeps bulk data off the relays, and keeps each pair of links on the path that it already uses.
Duration get_file_bias(const Path& path, TimePoint now) {
  return (path.is_relayed() ? 400ms : 0ms) -
         (now - path.file_time < kFileUseDuration ? 150ms : 0ms);
}

bool is_metered(const Path& path) {
  return path.local->config.is_metered || path.remote->is_metered;
}

/// Returns whether a queue keeps voice on `path` below its maximum bitrate, or delays its answers.
bool is_full(const Path& path, const PacketSender& sender, TimePoint now) {
  return path.limits_voice(now) || sender.is_overloaded(*path.local, now);
}

/// Returns whether files must leave `path` to voice. `serves_calls` is that of FilePath.
bool must_yield(const Path& path, const PacketSender& sender, bool serves_calls, TimePoint now) {
  // The file's path may share the peer's link with voice that takes another local link.
  const bool has_voice = std::ranges::any_of(
      sender.get_context().links.get_links(),
      [now](const SupervisedLink* link) { return now - link->voice_time < kMaxTalkPause; });
  if (path.estimate.is_local())
    return has_voice && path.limits_voice(now) && path.is_congested(now);
  // After a move, the calls of other phones arrive before a queue can show them.
  if (serves_calls && now < path.local->budget.get_settled_time()) return true;
  return has_voice && is_full(path, sender, now);
}

}  // namespace

bool FileChannel::poll_path_change(TimePoint now) {
  std::size_t hash = 0;
  for (const Path& path : paths_.get_table().get_paths()) {
    if (!path.is_healthy(now)) continue;
    hash = absl::HashOf(hash, path.id, path.local->config.is_metered, path.remote->is_metered);
  }
  return std::exchange(healthy_path_hash_, hash) != hash;
}

std::span<const FilePath> FileChannel::get_file_paths(TimePoint now) {
  file_paths_.clear();
  const PathSelector::Paths paths = paths_.get_selector().get_link_pair_paths(now, get_file_bias);
  // A crewmate's uplink is spared while an unmetered one of the two ends' own works.
  const Path* active = paths_.get_selector().get_active();
  const bool needs_neighbor =
      (active != nullptr && active->uses_neighbor()) ||
      std::ranges::none_of(paths, [](const Path* path) {
        return !path->uses_neighbor() && !is_metered(*path) && !path->has_silent_link();
      });
  const bool serves_calls = std::ranges::any_of(
      links_.get_links(),
      [now](const SupervisedLink* link) { return now - link->voice_time < kCallMemory; });
  for (const Path* path : paths) {
    if (!path->is_healthy(now) || (path->uses_neighbor() && !needs_neighbor)) continue;
    const std::size_t overhead_size = get_packet_overhead(*path, PacketSpace::kFirstFile);
    // An IPv4 packet that holds a datagram of `kMaxDatagramSize` bytes has 1,500.
    const std::size_t packet_size = std::min<std::size_t>(path->local->config.mtu, 1500);
    file_paths_.push_back(
        {.id = path->id,
         .local_link = path->local->get_id(),
         .remote_link = path->remote->link,
         .is_relayed = path->is_relayed(),
         .is_metered = is_metered(*path),
         .rtt = path->estimate.get_rtt(),
         .overhead_size = overhead_size,
         .max_payload_size = packet_size - overhead_size,
         .move_time = path->local->budget.get_restart_time(),
         .limits_voice = must_yield(*path, paths_.get_sender(), serves_calls, now),
         .serves_calls = serves_calls});
  }
  // Each path has a minimum rate, and all of them may cross the link that is full.
  if (serves_calls && file_paths_.size() > 1 && std::ranges::any_of(paths, [&](const Path* path) {
        return is_full(*path, paths_.get_sender(), now);
      })) {
    // Transfers may be barred from metered paths.
    file_paths_ = {*std::ranges::min_element(file_paths_, {}, &FilePath::is_metered)};
  }
  return file_paths_;
}

std::optional<std::uint64_t> FileChannel::send_file_packet(PathId path_id, PacketSpace space,
                                                           ByteView header, ByteView data,
                                                           TimePoint now) {
  assert(space >= PacketSpace::kFirstFile);
  Path* path = paths_.get_table().find_path(path_id);
  if (path == nullptr) return std::nullopt;
  const bool was_unused = now - std::exchange(path->file_time, now) >= kFileUseDuration;
  check_relayed_packets(now);
  const auto number = paths_.get_sender().send_transfer(*path, space, header, data, now);
  if (number && path->is_relayed()) relayed_packets_.push_back({path_id, now});
  if (was_unused || !number) {
    paths_.invalidate_selection();
    owner_.prepare_paths(now);
  }
  return number;
}

void FileChannel::check_relayed_packets(TimePoint now) {
  for (; !relayed_packets_.empty(); relayed_packets_.pop_front()) {
    const auto [path_id, send_time] = relayed_packets_.front();
    Path* path = paths_.get_table().find_path(path_id);
    if (path == nullptr || path->answered_send_time >= send_time) continue;
    if (now - send_time < kUnansweredMediaLimit) return;
    path->record_unanswered_media(send_time);
  }
}

void FileChannel::send_transfer_control(std::optional<PathId> path_id, ByteView payload,
                                        TimePoint now) {
  Path* path = path_id ? paths_.get_table().find_path(*path_id) : nullptr;
  if (path == nullptr) {
    owner_.prepare_paths(now);
    path = paths_.get_selector().get_active();
  }
  if (path != nullptr) {
    paths_.get_sender().send_transfer(*path, PacketSpace::kTransferControl, payload, {}, now);
    return;
  }
  const auto link = std::ranges::find_if(links_.get_links(), [](const SupervisedLink* candidate) {
    return candidate->reaches_pool() && !candidate->is_silent();
  });
  if (link != links_.get_links().end()) {
    paths_.get_sender().send_addressed_transfer_control(**link, payload, now);
  }
}

void FileChannel::record_file_acknowledgement(PathId path_id, TimePoint send_time, TimePoint now) {
  Path* path = paths_.get_table().find_path(path_id);
  if (path == nullptr) return;
  const bool was_overdue = path->is_overdue();
  paths_.record_answer(*path, send_time, now);
  check_relayed_packets(now);
  if (was_overdue) owner_.prepare_paths(now);
}

void FileChannel::report_path_timeout(PathId path_id, TimePoint now) {
  Path* path = paths_.get_table().find_path(path_id);
  if (path == nullptr) return;
  paths_.request_check(*path, now);
  owner_.prepare_paths(now);
}

}  // namespace roamlink
