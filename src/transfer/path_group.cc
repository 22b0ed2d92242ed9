#include "transfer/path_group.h"

#include <algorithm>

#include "transfer/control_message.h"

namespace roamlink {
namespace {

/// Leases and responsiveness change with time, without an event.
constexpr Duration kRefreshInterval = 100ms;
/// Covers a burst of loss, and the validation of the other paths of a new connection.
constexpr Duration kMeteredDelay = 1s;
/// Longer than it takes to confirm that a path has failed.
constexpr Duration kRecentUseTime = 2s;
/// Longer than the packet interval at the minimum rate.
constexpr Duration kRecentAnswerTime = 500ms;
constexpr Duration kDefaultRtt = 100ms;
/// For this long after a pause, the receiver's link is taken to carry calls.
constexpr Duration kPauseMemory = 60s;

/// Keeps a link busy whose capacity varies.
constexpr Duration kDeliveryRateQueueDelay = 50ms;

Duration get_extra_queue_delay(const Tuning& tuning) {
  return tuning.file_congestion_control == FileCongestionControl::kDeliveryRate
             ? kDeliveryRateQueueDelay
             : Duration{};
}

}  // namespace

PathGroup::PathGroup(TransferContext& context, PeerChannel& channel, TimePoint now)
    : context_(context), channel_(channel), unmetered_time_(now) {}

void PathGroup::advance(TimePoint now) {
  if (now >= refresh_time_) refresh_selection(now);
  for (const auto& sender : senders_) {
    if (!sender) continue;
    const bool was_usable = sender->is_usable() && is_selected(*sender);
    if (is_selected(*sender) || sender->has_packets_in_flight())
      sender->handle_timeout(now, is_selected(*sender));
    if (was_usable && !sender->is_responsive()) handle_path_failure(*sender, now);
  }
  // Without another path, the bytes of a stalled one would only cross it twice.
  if (std::ranges::none_of(selected_, &PathSender::is_usable)) return;
  for (const auto& sender : senders_) {
    if (sender && !sender->is_responsive()) sender->release_segments();
  }
}

/// Whatever stopped `failed` also moves calls to the other links, those of other phones too.
void PathGroup::handle_path_failure(const PathSender& failed, TimePoint now) {
  const TimePoint failure_time = failed.get_answer_time() + failed.get_rtt() / 2;
  // A path that fell silent at the same time shares the failed link, and takes over nothing.
  const auto has_answered = [&](const PathSender* sender) {
    return sender->get_answer_time() > failure_time;
  };
  if (std::ranges::any_of(selected_, has_answered)) move_time_ = now;
  for (PathSender* sender : selected_) sender->handle_move(move_time_);
}

void PathGroup::share_trickle(const PathSender& sender) {
  if (sender.get_trickle_time() < sender.get_data_time()) return;
  for (const auto& other : senders_) {
    if (other && other.get() != &sender &&
        other->get_path().local_link == sender.get_path().local_link) {
      other->defer_segments(sender.get_trickle_time());
    }
  }
}

void PathGroup::suspend(TimePoint now) {
  selected_.clear();
  for (const auto& sender : senders_) {
    if (sender) sender->abandon_packets(now);
  }
  invalidate_paths();
  unmetered_time_ = kNever;
}

std::vector<FilePath> PathGroup::choose_paths(std::span<const FilePath> paths, TimePoint now) {
  const auto is_responsive = [&](const FilePath& path) {
    const PathSender* sender = find_sender(path.id);
    return sender == nullptr || sender->is_responsive();
  };
  LinkSet direct_local_links;
  LinkSet direct_remote_links;
  unmetered_time_ = std::min(unmetered_time_, now);
  for (const FilePath& path : paths) {
    if (path.is_metered || !is_responsive(path)) continue;
    unmetered_time_ = now;
    if (path.is_relayed) continue;
    direct_local_links.set(to_underlying(path.local_link));
    direct_remote_links.set(to_underlying(path.remote_link));
  }
  std::vector<FilePath> chosen;
  std::ranges::copy_if(paths, std::back_inserter(chosen), [&](const FilePath& path) {
    if (path.is_metered && now - unmetered_time_ < kMeteredDelay) return false;
    // A relay is shared by the fleet, so it is used only for a link that has no direct path.
    return !path.is_relayed || !direct_local_links.test(to_underlying(path.local_link)) ||
           !direct_remote_links.test(to_underlying(path.remote_link));
  });
  chosen.resize(std::min(chosen.size(), kFileSpaceCount));
  for (FilePath& path : chosen) path.serves_calls |= now < pause_end_time_ + kPauseMemory;
  return chosen;
}

void PathGroup::refresh_selection(TimePoint now) {
  refresh_time_ = now + kRefreshInterval;
  const std::vector<FilePath> paths = choose_paths(channel_.get_file_paths(now), now);
  std::vector<PathId> previous_paths;
  for (const PathSender* sender : selected_) previous_paths.push_back(sender->get_path().id);
  selected_.clear();
  for (const FilePath& path : paths) {
    if (PathSender* sender = find_sender(path.id)) selected_.push_back(sender);
  }
  for (const FilePath& path : paths) {
    if (find_sender(path.id) == nullptr) selected_.push_back(create_sender(path, now));
  }
  for (const FilePath& path : paths) {
    PathSender& sender = *find_sender(path.id);
    const PathSender* predecessor = find_predecessor(path);
    if (predecessor != nullptr && predecessor != &sender) sender.inherit_rate(*predecessor, now);
    sender.update_path(path, now);
    sender.handle_move(move_time_);
  }
  std::ranges::stable_sort(selected_, {}, &PathSender::get_rtt);
  verify_added_paths(previous_paths, now);
}

/// After a link fails, its other leases are selected one by one. Each would take the next bytes,
/// and so stop the acknowledged offset for one timeout.
void PathGroup::verify_added_paths(std::span<const PathId> previous_paths, TimePoint now) {
  const auto has_answered = [&](const PathSender* sender) {
    return sender->is_usable() && now - sender->get_answer_time() < kRecentAnswerTime;
  };
  // A path between the links of a silent one is probably silent too.
  const auto replaces_silent_path = [&](const PathSender* sender) {
    const PathSender* predecessor = find_predecessor(sender->get_path());
    return predecessor != nullptr && predecessor != sender && !predecessor->is_responsive();
  };
  const bool has_other_path = std::ranges::any_of(selected_, has_answered);
  for (PathSender* sender : selected_) {
    const bool is_added =
        std::ranges::find(previous_paths, sender->get_path().id) == previous_paths.end();
    // A path that returns from a suspended lease would spend the new one on the probe.
    const bool was_in_use = now - sender->get_answer_time() < kRecentUseTime;
    if (is_added && sender->is_usable() &&
        ((has_other_path && !was_in_use) || replaces_silent_path(sender))) {
      sender->verify_path(now);
    }
  }
}

bool PathGroup::is_selected(const PathSender& sender) const {
  return std::ranges::find(selected_, &sender) != selected_.end();
}

PathSender* PathGroup::find_sender(PathId id) const {
  const auto* found = std::ranges::find_if(
      senders_, [&](const auto& sender) { return sender && sender->get_path().id == id; });
  return found == senders_.end() ? nullptr : found->get();
}

const PathSender* PathGroup::find_predecessor(const FilePath& path) const {
  const PathSender* predecessor = nullptr;
  for (const auto& sender : senders_) {
    if (sender && sender->get_data_time() != kDistantPast &&
        sender->get_path().local_link == path.local_link &&
        sender->get_path().remote_link == path.remote_link &&
        (predecessor == nullptr || sender->get_data_time() > predecessor->get_data_time())) {
      predecessor = sender.get();
    }
  }
  return predecessor;
}

/// Takes a free packet space, or else that of the unselected path that sent least recently.
PathSender* PathGroup::create_sender(const FilePath& path, TimePoint now) {
  auto* slot = std::ranges::min_element(senders_, {}, [&](const auto& sender) {
    if (!sender) return TimePoint::min();
    return is_selected(*sender) ? kNever : sender->get_data_time();
  });
  if (*slot) (*slot)->abandon_packets(now);
  const auto space =
      static_cast<PacketSpace>(to_underlying(PacketSpace::kFirstFile) + (slot - senders_.begin()));
  *slot = std::make_unique<PathSender>(path, space, get_extra_queue_delay(context_.tuning),
                                       channel_, ceilings_[{path.local_link, path.remote_link}],
                                       lost_segments_, now);
  for (const auto& other : senders_) {
    if (other) share_trickle(*other);
  }
  return slot->get();
}

void PathGroup::handle_acknowledgement(const PacketAcknowledgement& message, TimePoint now) {
  const auto& sender =
      senders_.at(to_underlying(message.space) - to_underlying(PacketSpace::kFirstFile));
  if (!sender) return;
  sender->handle_acknowledgement(message, now);
}

void PathGroup::handle_pause(Duration duration, std::uint64_t packet_number, TimePoint now) {
  if (packet_number < pause_packet_number_) return;
  pause_packet_number_ = packet_number;
  pause_end_time_ = now + duration;
  invalidate_paths();
}

void PathGroup::send_message(const TransferMessage& message, TimePoint now) {
  std::optional<PathId> path;
  for (std::size_t count = 0; count < selected_.size() && !path; ++count) {
    const PathSender& sender = *selected_[message_count_++ % selected_.size()];
    if (sender.is_usable()) path = sender.get_path().id;
  }
  send_transfer_message(channel_, path, message, now);
}

Duration PathGroup::get_max_rtt() const {
  return selected_.empty() ? kDefaultRtt : selected_.back()->get_rtt();
}

LinkSet PathGroup::get_used_links(TimePoint now) const {
  LinkSet links;
  for (const PathSender* sender : selected_) {
    if (sender->is_responsive() && now - sender->get_data_time() <= kLinkUsageTime) {
      links.set(to_underlying(sender->get_path().local_link));
    }
  }
  return links;
}

TimePoint PathGroup::get_next_timeout() const {
  TimePoint timeout = refresh_time_;
  for (const auto& sender : senders_) {
    if (sender && sender->has_packets_in_flight())
      timeout = std::min(timeout, sender->get_next_timeout());
  }
  for (const PathSender* sender : selected_) {
    timeout = std::min({timeout, sender->get_next_timeout(), sender->get_send_time()});
  }
  return timeout;
}

}  // namespace roamlink
