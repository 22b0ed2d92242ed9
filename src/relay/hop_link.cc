#include "relay/hop_link.h"

#include <algorithm>
#include <tuple>

namespace roamlink {
namespace {

// Below half of the period of hop times, so that an echo from the future counts as too old.
constexpr Duration kMaxEchoAge = 8s;
constexpr Duration kCookieResolution = 1ms;
constexpr Duration kSaturatedEchoAge = 255ms;
constexpr Duration kBaseRttLifetime = 10s;
// A proof has the RTT of the previous one, which in a session is at most this old.
constexpr Duration kMaxReportedRttAge = 5s;
// For the queue and the jitter of one round trip.
constexpr Duration kAnswerMargin = 20ms;
// Behind a queue every packet is due for an answer, and more reports would lengthen that queue.
constexpr Duration kReportInterval = 100ms;
// P1's limit for media to an address that has changed owner.
constexpr Duration kFormerAddressLifetime = 5s;
// Likewise for proof requests, which every listener behind a queue gets.
constexpr int kProofIntervalPerQueueDelay = 4;
constexpr unsigned kTrailerCountModulus = 16;

}  // namespace

void HopLink::record_proof(TimePoint cookie_time, bool is_new_address, TimePoint now) {
  if (is_new_address) {
    HopLink moved;
    moved.trailer_count_ = trailer_count_;
    moved.unanswered_move_time_ = has_unanswered_media() ? now : unanswered_move_time_;
    *this = moved;
  }
  record_answer(std::min(cookie_time + kCookieResolution - 1ns, now));
}

void HopLink::set_reported_rtt(Duration base_rtt, TimePoint now) {
  const bool has_newer_sample = now - lease_rtt_.get_sample_time() < kMaxReportedRttAge;
  lease_rtt_.set_base_rtt(has_newer_sample ? std::min(base_rtt, latest_rtt_) : base_rtt);
  if (base_rtt_time_ == kDistantPast && base_rtt > kMaxVoiceRtt) base_rtt_ = latest_rtt_ = base_rtt;
}

bool HopLink::accept_report(const LinkReport& report, TimePoint now) {
  const TimePoint echo_time = expand_hop_time(report.echo, now);
  if (now - echo_time > kMaxEchoAge || echo_time > last_packet_time_ ||
      std::tie(echo_time, report.echo_age) <= std::tie(echo_time_, echo_age_)) {
    return false;
  }
  echo_time_ = echo_time;
  echo_age_ = report.echo_age;
  is_overdue_ = report.is_overdue;
  record_answer(std::min(echo_time + kTimestampTick - 1ns, now));
  if (!report.is_from_other_source && report.echo_age < kSaturatedEchoAge)
    record_rtt(std::max(now - echo_time - report.echo_age, Duration::zero()), now);
  return true;
}

void HopLink::record_answer(TimePoint send_time) {
  answer_time_ = std::max(answer_time_, send_time);
  // The send times between the answer and the last media are not kept, so the earliest is assumed.
  unanswered_time_ =
      last_media_time_ <= answer_time_ ? kNever : std::max(unanswered_time_, answer_time_);
  if (first_request_time_ <= answer_time_)
    first_request_time_ = last_request_time_ <= answer_time_ ? kNever : last_request_time_;
}

void HopLink::record_rtt(Duration rtt, TimePoint now) {
  lease_rtt_.add_sample(rtt, now);
  latest_rtt_ = rtt;
  min_rtt_ = std::min(min_rtt_, rtt);
  if (rtt > base_rtt_ && now - base_rtt_time_ < kBaseRttLifetime) return;
  base_rtt_ = rtt;
  base_rtt_time_ = now;
}

HopTrailer HopLink::record_packet(bool has_media, bool requests_report, Duration interval,
                                  TimePoint now) {
  last_packet_time_ = now;
  if (has_media) {
    last_media_time_ = now;
    unanswered_time_ = std::min(unanswered_time_, now);
  }
  if (requests_report) {
    last_request_time_ = now;
    first_request_time_ = std::min(first_request_time_, now);
  }
  trailer_count_ = (trailer_count_ + 1) % kTrailerCountModulus;
  return {{requests_report, interval, make_hop_time(now)}, trailer_count_};
}

bool HopLink::has_unanswered_former_address(TimePoint now) const {
  return now < unanswered_move_time_ + kFormerAddressLifetime;
}

TimePoint HopLink::get_unanswered_time(LinkId link, const HandoverRecord& handover) const {
  if (answer_time_ >= handover.receive_time) return unanswered_time_;
  // The address was the device's at `answer_time_`, so no earlier media went to a new owner.
  const bool is_suspended = (handover.suspended_links & get_link_bit(link)) != 0;
  return std::min(unanswered_time_,
                  is_suspended ? answer_time_ : std::max(handover.unanswered_time, answer_time_));
}

void HopLink::share_unanswered_media(HandoverRecord& record) const {
  if (!has_unanswered_media()) return;
  record.unanswered_time = std::min(record.unanswered_time, unanswered_time_);
  record.receive_time = std::max(record.receive_time, last_media_time_ + kMaxDeliveryDelay);
}

bool HopLink::is_answer_due(TimePoint expiry_time, TimePoint time) const {
  return time + 2 * (base_rtt_ + kAnswerMargin) >= expiry_time;
}

bool HopLink::needs_report(bool is_due, LimitExtension extension, Duration interval,
                           TimePoint now) const {
  // Media counts as unanswered from one request until the answer to the next.
  const Duration rtt = lease_rtt_.get_rtt(extension, now);
  const bool needs_short_interval =
      rtt < kUnansweredTimeout && lease_rtt_.get_base_rtt() <= kMaxVoiceRtt;
  const Duration report_interval =
      needs_short_interval ? std::clamp(kUnansweredTimeout - rtt - kAnswerMargin - interval,
                                        kAnswerMargin, kReportInterval)
                           : kReportInterval;
  return (is_due || is_overdue_) && now - last_request_time_ >= report_interval;
}

bool HopLink::has_report_timed_out(TimePoint now) const {
  return now - latest_rtt_ - kAnswerMargin - get_queue_delay() >= first_request_time_;
}

bool HopLink::contradicts_queue(Duration queue_delay) const {
  return min_rtt_ <= latest_rtt_ && queue_delay > latest_rtt_ - min_rtt_ + kAnswerMargin;
}

bool HopLink::try_start_proof_request(TimePoint now) {
  if (now - proof_request_time_ <
      std::max(kProofRequestInterval, kProofIntervalPerQueueDelay * get_queue_delay()))
    return false;
  proof_request_time_ = now;
  return true;
}

void HopLink::set_rank(LinkRank rank, TimePoint now) {
  rank_ = rank;
  rank_time_ = now;
}

bool HopLink::is_better_than(const HopLink& other) const {
  return std::tie(rank_, other.rank_time_) < std::tie(other.rank_, rank_time_);
}

}  // namespace roamlink
