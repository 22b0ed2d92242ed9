#include "path/lease.h"

#include <algorithm>
#include <bit>

namespace roamlink {
namespace {

constexpr std::int64_t kLastSlot = 63;
// One answer that comes through a short queue shows that a path is fast. A satellite path needs
// about this long for these challenges, which delays its first file; see
// journal/real-socket-peak.md.
constexpr Duration kMinSlowDuration = 1s;
constexpr std::uint8_t kMinSlowGrantCount = 3;
// How much sooner one link of a device reaches a relay than another that is fast enough for voice.
constexpr Duration kMaxOvertakingTime = 60ms;

Duration compute_limit(Duration rtt) {
  return kUnansweredMediaLimit + (rtt > kMaxVoiceRtt ? 2 * rtt : Duration{});
}

}  // namespace

std::uint64_t Lease::get_slot_bit(Duration offset) {
  return std::uint64_t{1} << std::clamp<std::int64_t>(offset / kSlotDuration, 0, kLastSlot);
}

void Lease::grant(TimePoint challenge_time, TimePoint expiry_time, Duration rtt) {
  expiry_time_ = std::max(expiry_time_, expiry_time);
  update_limit(challenge_time, rtt);
  clear_media_until(challenge_time);
}

void Lease::grant_route(bool needs_recent_proof, TimePoint now) {
  expiry_time_ = loss_end_time_ = kNever;
  unanswered_slots_ = 0;
  needs_recent_proof_ = needs_recent_proof;
  if (needs_recent_proof) answered_time_ = now;
}

void Lease::update_limit(TimePoint challenge_time, Duration rtt) {
  unanswered_limit_ = compute_limit(rtt);
  if (rtt <= kMaxVoiceRtt) {
    slow_grant_count_ = 0;
    return;
  }
  if (slow_grant_count_ == 0) first_slow_time_ = challenge_time;
  if (slow_grant_count_ < kMinSlowGrantCount) ++slow_grant_count_;
  const bool is_lasting = slow_grant_count_ == kMinSlowGrantCount &&
                          challenge_time - first_slow_time_ >= kMinSlowDuration;
  min_extended_kind_ = is_lasting ? MediaKind::kFile : MediaKind::kLongDeadlineVoice;
}

void Lease::record_media(TimePoint now, MediaKind kind, Duration measured_rtt) {
  measured_limit_ = compute_limit(measured_rtt);
  unanswered_kind_ = has_unanswered_media() ? std::min(unanswered_kind_, kind) : kind;
  if (unanswered_slots_ == 0) first_slot_time_ = now;
  const std::uint64_t slot_bit = get_slot_bit(now - first_slot_time_);
  // An answer clears a whole slot, so a later packet of the same slot is also noted in the next.
  const bool shares_slot = (unanswered_slots_ & slot_bit) != 0 && now != last_media_time_;
  unanswered_slots_ |= shares_slot ? slot_bit | slot_bit << 1 : slot_bit;
  last_media_time_ = now;
}

void Lease::record_answer(TimePoint send_time, TimePoint now) {
  if (is_valid(now)) clear_media_until(send_time);
}

void Lease::record_loss(TimePoint send_time) {
  if (answered_time_ < send_time || answered_time_ >= send_time + kMaxOvertakingTime) return;
  loss_end_time_ = std::min(loss_end_time_, send_time + get_limit());
}

TimePoint Lease::get_loss_check_time() const {
  if (loss_end_time_ == kNever) return kNever;
  const TimePoint time = loss_end_time_ - get_limit() + kMaxOvertakingTime;
  return last_media_time_ < time ? time : kNever;
}

void Lease::clear_media_until(TimePoint send_time) {
  needs_recent_proof_ &= send_time < answered_time_;
  answered_time_ = std::max(answered_time_, send_time);
  if (send_time - kMaxOvertakingTime + get_limit() >= loss_end_time_) loss_end_time_ = kNever;
  if (send_time >= last_media_time_) unanswered_slots_ = 0;
  if (unanswered_slots_ == 0 || send_time < first_slot_time_) return;
  const std::int64_t answered_count = (send_time - first_slot_time_) / kSlotDuration + 1;
  first_slot_time_ += answered_count * kSlotDuration;
  unanswered_slots_ = answered_count > kLastSlot ? 1 : unanswered_slots_ >> answered_count;
  unanswered_slots_ |= get_slot_bit(last_media_time_ - first_slot_time_);
  const int empty_count = std::countr_zero(unanswered_slots_);
  unanswered_slots_ >>= empty_count;
  first_slot_time_ += empty_count * kSlotDuration;
}

}  // namespace roamlink
