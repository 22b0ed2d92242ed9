#include "voice/sent_packet_log.h"

#include <algorithm>

namespace roamlink {
namespace {

// Longer than the longest deadline, so a forgotten packet's frames have expired.
constexpr Duration kMaxPacketAge = 2500ms;
// Of a talkspurt that is sent in pairs of frames.
constexpr Duration kMaxPacketInterval = 40ms;
// Enough for a working path. The memory that an outage took is freed after it.
constexpr std::size_t kMaxIdleCapacity = 16;
// Exceeds the time in which a thin link sends a burst of proofs, but not that of a second report.
constexpr Duration kControlBurstDelay = 32ms;

/// Returns the delay after which a report of an overdue frame shows a loss on `path`. On a full
/// link that has no alternative, a premature recovery would add its packets to the queue.
Duration get_overdue_delay(const Path& path, const PathManager& paths, TimePoint now) {
  const bool is_only_route =
      path.limits_voice(now) &&
      std::ranges::all_of(paths.get_selector().get_standbys(),
                          [&](const Path* standby) { return standby->has_same_links(path); });
  return path.estimate.get_delay() + (is_only_route ? kControlBurstDelay : 2ms);
}

}  // namespace

void SentPacketLog::record_packet(const SentPacket& packet) {
  if (!packets_.empty() && packet.send_time - packets_.front().send_time > kMaxPacketAge) {
    std::erase_if(packets_, [&](const SentPacket& old_packet) {
      return packet.send_time - old_packet.send_time > kMaxPacketAge;
    });
  }
  // A queue delays the detection of a loss, but not the end of the lease.
  for (const SentPacket& old_packet : packets_) {
    if (packet.send_time - old_packet.send_time < kUnansweredMediaLimit - kMaxPacketInterval) break;
    if (Path* path = paths_.get_table().find_path(old_packet.path); path && !old_packet.is_lost)
      paths_.record_unanswered_media(*path, old_packet.send_time);
  }
  packets_.push_back(packet);
  timeout_ = std::min(timeout_, packet.feedback_timeout);
}

const SentPacketLog::SentPacket* SentPacketLog::find_packet(std::uint64_t number) const {
  const auto packet = std::ranges::lower_bound(packets_, number, {}, &SentPacket::number);
  return packet != packets_.end() && packet->number == number ? &*packet : nullptr;
}

bool SentPacketLog::apply_acknowledgement(const SentPacket& packet, const Feedback& feedback,
                                          std::int64_t offset, PeerTime report_time,
                                          PathSelector::Paths& sampled_paths, TimePoint now) {
  const auto* arrival = std::ranges::find(feedback.arrivals, offset, &ArrivalReport::number_offset);
  const bool is_reported = arrival != feedback.arrivals.end();
  const bool is_in_mask = offset > 0 && offset <= kFeedbackWindowSize &&
                          (feedback.missing_mask >> (offset - 1) & 1) == 0;
  if (!is_reported && offset != 0 && !is_in_mask) return false;
  if (Path* path = paths_.get_table().find_path(packet.path)) {
    if (is_reported) {
      const Duration rtt = now - packet.send_time - arrival->age;
      add_delay_sample(*path, paths_.get_clock(), paths_.get_table().get_baseline(*path),
                       packet.send_time, report_time - arrival->age,
                       packet.requests_feedback ? std::optional(rtt) : std::nullopt, now);
      if (packet.requests_feedback) paths_.get_sender().record_round_trip(*path, rtt, now);
      if (std::ranges::find(sampled_paths, path) == sampled_paths.end())
        sampled_paths.push_back(path);
    }
    if (!packet.is_lost) path->estimate.add_loss_sample(false);
    paths_.record_answer(*path, packet.send_time, now);
    // The path works, but only a challenge restores a lease that has lapsed before this answer.
    if (!path->has_lease(now)) paths_.request_check(*path, now);
  }
  return true;
}

bool SentPacketLog::handle_feedback(const Feedback& feedback, bool reports_overdue_frame,
                                    PeerTime report_time, TimePoint now) {
  // The peer cannot have received a packet that was not sent, so only past numbers are possible.
  const auto next_number =
      static_cast<std::int64_t>(paths_.get_sender().get_next_realtime_number());
  const std::int64_t largest_number = expand_truncated(
      feedback.largest_number, kFeedbackNumberBits, next_number - (1 << (kFeedbackNumberBits - 1)));
  const auto get_offset = [largest_number](const SentPacket& packet) {
    return largest_number - static_cast<std::int64_t>(packet.number);
  };
  PathSelector::Paths sampled_paths;
  std::erase_if(packets_, [&](const SentPacket& packet) {
    return apply_acknowledgement(packet, feedback, get_offset(packet), report_time, sampled_paths,
                                 now);
  });

  const TimePoint local_report_time = paths_.get_clock().to_local_time(report_time);
  bool has_loss = false;
  for (SentPacket& packet : packets_) {
    if (packet.is_lost || get_offset(packet) > kFeedbackWindowSize) continue;
    Path* path = paths_.get_table().find_path(packet.path);
    if (path == nullptr) continue;
    // While a queue grows, replies are late but keep their cadence.
    if (packet.feedback_timeout != kNever)
      packet.feedback_timeout =
          std::max(packet.feedback_timeout, packet.send_time + path->estimate.get_reply_timeout());
    const Duration delay = reports_overdue_frame ? get_overdue_delay(*path, paths_, now)
                                                 : path->estimate.get_pessimistic_delay();
    const bool is_merely_queued = !reports_overdue_frame &&
                                  path->answered_send_time < packet.send_time &&
                                  path->estimate.get_sample_time() == now;
    if (packet.send_time + delay >= local_report_time || is_merely_queued) continue;
    packet.is_lost = has_loss = true;
    packet.feedback_timeout = kNever;
    path->estimate.add_loss_sample(true);
    paths_.record_unanswered_media(*path, packet.send_time);
    paths_.record_timeout(*path, packet.send_time, now);
  }
  for (Path* path : sampled_paths) paths_.update_budgets(*path, now);
  if (packets_.empty() && packets_.capacity() > kMaxIdleCapacity) packets_.shrink_to_fit();
  update_timeout();
  return has_loss;
}

void SentPacketLog::handle_timeouts(TimePoint now) {
  if (now < timeout_) return;
  for (SentPacket& packet : packets_) {
    if (now < packet.feedback_timeout) continue;
    packet.feedback_timeout = kNever;
    if (Path* path = paths_.get_table().find_path(packet.path)) {
      paths_.record_timeout(*path, packet.send_time, now);
    }
  }
  update_timeout();
}

void SentPacketLog::update_timeout() {
  timeout_ = kNever;
  for (const SentPacket& packet : packets_) timeout_ = std::min(timeout_, packet.feedback_timeout);
}

}  // namespace roamlink
