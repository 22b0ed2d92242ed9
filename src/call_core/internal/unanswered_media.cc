#include "call_core/internal/unanswered_media.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "call_core/internal/hop_baseline.h"

namespace roamlink::call_core {
namespace {

LinkMask get_link_bit(LinkId link) { return static_cast<LinkMask>(1U << to_underlying(link)); }

// A relay drops media that has waited for longer.
constexpr Duration kMaxHoldDuration = 80ms;

}  // namespace

TimePoint UnansweredMedia::get_end_time(const LeaseRtt& rtt) const {
  if (is_empty()) return kNever;
  LimitExtension extension = LimitExtension::kBaseRtt;
  if (voice_time_ >= first_time_) extension = LimitExtension::kCurrentRtt;
  if (strict_time_ >= first_time_) extension = LimitExtension::kNone;
  return first_time_ + rtt.get_limit(extension, first_time_);
}

void UnansweredMedia::record_media(TimePoint now, LimitExtension extension) {
  first_time_ = std::min(first_time_, now);
  last_time_ = now;
  if (extension == LimitExtension::kNone) strict_time_ = now;
  if (extension == LimitExtension::kCurrentRtt) voice_time_ = now;
}

void UnansweredMedia::record_answer(TimePoint send_time) {
  first_time_ = send_time >= last_time_ ? kNever : std::max(first_time_, send_time);
}

MediaLedger::Record& MediaLedger::ensure_record(LinkId link, const FarEnd& far_end) {
  const auto record = std::ranges::find_if(
      records_, [&](const Record& each) { return each.link == link && each.far_end == far_end; });
  return record != records_.end() ? *record : records_.emplace_back(Record{link, far_end});
}

void MediaLedger::record_media(LinkId link, const FarEnd& far_end, TimePoint now,
                               Duration relay_delay, Duration limit) {
  Record& record = ensure_record(link, far_end);
  record.limit = limit;
  record.media.record_media(now);
  record.relay_delay = std::min(record.relay_delay, relay_delay);
}

void MediaLedger::record_answer(const SocketAddress& address, TimePoint send_time) {
  for (Record& record : records_) {
    if (record.far_end == FarEnd(address)) record.media.record_answer(send_time);
  }
}

Duration MediaLedger::Record::compare_transit(TimePoint send_time, HopTime arrival) {
  const Duration arrival_interval = subtract_hop_times(arrival, slowest_arrival);
  const Duration excess = send_time - slowest_send_time - arrival_interval;
  if (excess > Duration{} && excess < kLeaseDuration && arrival_interval <= kUnansweredMediaLimit)
    return excess;
  slowest_send_time = send_time;
  slowest_arrival = arrival;
  return {};
}

void MediaLedger::record_report(ServerId relay, const FlowReport& report, TimePoint send_time) {
  const Handover& unanswered = report.unanswered;
  // A relay can have a binding for a link that the peer's candidate set lacks.
  const auto known = std::ranges::find_if(records_, [&](const Record& record) {
    return record.far_end == FarEnd(relay) && !record.media.is_empty();
  });
  if (known == records_.end()) return;
  const UnansweredMedia media = known->media;
  for (LinkMask links = unanswered.suspended_links; links != 0; links &= links - 1) {
    Record& record = ensure_record(static_cast<LinkId>(std::countr_zero(links)), relay);
    if (!record.media.is_empty()) continue;
    record.media = media;
    record.relay_delay = {};
  }
  for (Record& record : records_) {
    if (record.far_end != FarEnd(relay)) continue;
    record.is_suspended = (unanswered.suspended_links & get_link_bit(record.link)) != 0;
    // The relay counts the age from an arrival, and that packet may have waited in a longer queue.
    // The echoed packet itself may be the oldest unanswered one, with an age of 0.
    const TimePoint answer_time = send_time - record.compare_transit(send_time, report.arrival) -
                                  unanswered.unanswered_age - Duration{1};
    // A relay that has restarted names no suspended link, although none has answered.
    const bool may_be_forgotten =
        report.is_undeliverable &&
        send_time - record.media.get_first_time() >= kUnansweredMediaLimit;
    if (record.is_suspended || may_be_forgotten) continue;
    // The relay may have sent the last media later than it arrived, after waiting for a proof.
    const TimePoint last_time = record.media.get_last_time();
    record.media.record_answer(answer_time >= last_time + kMaxHoldDuration
                                   ? answer_time
                                   : std::min(answer_time, last_time - Duration{1}));
  }
}

void MediaLedger::remove_expired_records(TimePoint now) {
  std::erase_if(records_, [now](const Record& record) {
    return record.media.is_empty() || now - record.media.get_last_time() > kLeaseDuration;
  });
  if (records_.empty()) records_.shrink_to_fit();
  if (suspension_ && now - suspension_->start_time > kLeaseDuration) suspension_.reset();
}

std::optional<Handover> MediaLedger::make_handover(ServerId relay, TimePoint handover_time,
                                                   TimePoint arrival_time,
                                                   const SocketAddress* excluded_address,
                                                   Duration relay_delay) const {
  Handover handover;
  bool is_needed = false;
  TimePoint last_time = kDistantPast;
  // A handover replaces the flow's previous one, so it repeats the older media too.
  for (const Record& record : records_) {
    const FarEnd& far_end = record.far_end;
    const UnansweredMedia& media = record.media;
    if (media.is_empty() || far_end == FarEnd(relay)) continue;
    if (excluded_address != nullptr && far_end == FarEnd(*excluded_address)) continue;
    last_time = std::max(last_time, media.get_last_time());
    is_needed |= media.get_last_time() > handover_time;
    // The media left the other relay one hop after it was sent, as this packet will.
    const Duration age =
        arrival_time - media.get_first_time() - std::min(record.relay_delay, relay_delay);
    const bool is_expired = age >= (record.is_suspended ? kUnansweredMediaLimit : record.limit);
    if (is_expired) handover.suspended_links |= get_link_bit(record.link);
    // The age applies to all links, so it covers those that only the other relay knows.
    if (!is_expired || (!record.is_suspended && std::holds_alternative<ServerId>(far_end)))
      handover.unanswered_age = std::max(handover.unanswered_age, age);
  }
  TimePoint pause_time = last_time + kMaxDeliveryDelay;
  if (suspension_) {
    // A relay can have a binding for a link that the peer's candidate set lacks.
    handover.suspended_links = std::numeric_limits<LinkMask>::max();
    is_needed |= suspension_->start_time > handover_time;
    pause_time = std::max(pause_time, suspension_->min_answer_time);
  }
  if (!is_needed) return std::nullopt;
  handover.pause = std::max(arrival_time - pause_time, Duration{});
  return handover;
}

}  // namespace roamlink::call_core
