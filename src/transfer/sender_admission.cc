#include "transfer/sender_admission.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace roamlink {
namespace {

constexpr Duration kAdmissionReviewInterval = 250ms;
/// This many senders fill a link even while some of them are starting.
constexpr double kMinSenderLimit = 4;
/// The queue that senders build by probing is shorter.
constexpr Duration kMaxAdmissionBacklog = 10ms;
/// With this queue, frames are late.
constexpr Duration kOverloadBacklog = 40ms;
/// The changes of the limit per review: below and above the growth threshold, and for a queue.
constexpr double kFastLimitGrowth = 1.25;
constexpr double kSlowLimitGrowth = 1.02;
constexpr double kLimitDecrease = 0.75;
/// Long enough for a sender to reach its rate.
constexpr Duration kTurnDuration = 5s;
/// Longer than the packet interval at the minimum rate.
constexpr Duration kSenderIdleTimeout = 2s;
/// A waiting sender yields to later ones with less to send: this long per byte, and at most.
constexpr Duration kYieldTimePerByte = 100us;
constexpr std::uint64_t kMaxYieldSize = 600'000;

}  // namespace

void SenderAdmission::record_bytes(DeviceId peer, std::uint64_t remaining_size, TimePoint now) {
  Sender& sender = senders_[peer];
  sender.data_time = now;
  sender.remaining_size = remaining_size;
  if (sender.state != State::kIdle) return;
  set_state(peer, State::kWaiting, now);
}

void SenderAdmission::remove_sender(DeviceId peer) {
  const auto entry = senders_.extract(peer);
  if (!entry) return;
  get_queue(entry.mapped().state).erase({entry.mapped().key_time, peer});
  if (!waiting_.empty()) ready_peers_.insert(waiting_.begin()->second);
}

SenderAdmission::State SenderAdmission::get_state(DeviceId peer) const {
  const auto entry = senders_.find(peer);
  return entry == senders_.end() ? State::kIdle : entry->second.state;
}

std::size_t SenderAdmission::get_slot_count() const {
  return has_calls_ ? static_cast<std::size_t>(std::max(limit_, kMinSenderLimit)) : senders_.size();
}

void SenderAdmission::set_state(DeviceId peer, State state, TimePoint now) {
  Sender& sender = senders_.at(peer);
  get_queue(sender.state).erase({sender.key_time, peer});
  const auto yield_size = static_cast<int>(std::min(sender.remaining_size, kMaxYieldSize));
  sender.state = state;
  sender.key_time = state == State::kWaiting ? now + yield_size * kYieldTimePerByte : now;
  sender.data_time = now;
  get_queue(state).emplace(sender.key_time, peer);
  ready_peers_.insert(peer);
}

void SenderAdmission::update_limit(Duration backlog, TimePoint now) {
  review_time_ = now + kAdmissionReviewInterval;
  const auto admitted_count = static_cast<double>(admitted_.size());
  const bool had_queue = std::exchange(has_queue_, has_calls_ && backlog > kMaxAdmissionBacklog);
  if (has_queue_) {
    if (!had_queue) growth_threshold_ = admitted_count / 2;
    limit_ = backlog > kOverloadBacklog ? 0 : admitted_count * kLimitDecrease;
  } else if (waiting_.empty()) {
    // Only the senders that the link has carried show that it can.
    limit_ = has_calls_ ? std::min(limit_, admitted_count * kFastLimitGrowth) : admitted_count;
    if (senders_.size() <= 1) growth_threshold_ = std::numeric_limits<double>::infinity();
  } else {
    limit_ = std::max(limit_, kMinSenderLimit);
    limit_ *= limit_ < growth_threshold_ ? kFastLimitGrowth : kSlowLimitGrowth;
  }
}

void SenderAdmission::end_turns(TimePoint now) {
  std::vector<DeviceId> idle_peers;
  for (const auto& [start_time, peer] : admitted_) {
    if (now >= senders_.at(peer).data_time + kSenderIdleTimeout) idle_peers.push_back(peer);
  }
  for (const DeviceId peer : idle_peers) remove_sender(peer);
  while (admitted_.size() > get_slot_count())
    set_state(admitted_.begin()->second, State::kWaiting, now);
  // One per review, so that the senders do not start together.
  if (waiting_.empty() || admitted_.size() < get_slot_count() ||
      now < admitted_.begin()->first + kTurnDuration) {
    return;
  }
  const DeviceId successor = waiting_.begin()->second;
  set_state(admitted_.begin()->second, State::kWaiting, now);
  set_state(successor, State::kAdmitted, now);
}

void SenderAdmission::advance(const LinkLoad& load, TimePoint now) {
  has_calls_ = load.has_calls;
  if (now >= review_time_) {
    update_limit(load.backlog, now);
    end_turns(now);
  }
  while (!waiting_.empty() && admitted_.size() < get_slot_count())
    set_state(waiting_.begin()->second, State::kAdmitted, now);
}

TimePoint SenderAdmission::get_next_timeout(DeviceId peer) const {
  // A sender waits only while others are admitted.
  return get_state(peer) == State::kAdmitted ? review_time_ : kNever;
}

}  // namespace roamlink
