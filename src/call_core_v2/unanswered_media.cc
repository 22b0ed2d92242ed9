#include "call_core_v2/unanswered_media.h"

#include <algorithm>

namespace roamlink::v2 {
namespace {

LinkMask get_link_bit(LinkId link) { return static_cast<LinkMask>(1U << to_underlying(link)); }

}  // namespace

TimePoint UnansweredMedia::get_end_time(Duration base_rtt) const {
  if (is_empty()) return kNever;
  const bool is_extended = base_rtt > kMaxVoiceRtt && strict_time_ < first_time_;
  return first_time_ + kUnansweredMediaLimit + (is_extended ? 2 * base_rtt : Duration{});
}

void UnansweredMedia::record_media(TimePoint now, bool allows_long_timeout) {
  first_time_ = std::min(first_time_, now);
  last_time_ = now;
  if (!allows_long_timeout) strict_time_ = now;
}

void UnansweredMedia::record_answer(TimePoint send_time) {
  first_time_ = send_time >= last_time_ ? kNever : std::max(first_time_, send_time);
}

bool MediaLedger::Record::has_other_relay(ServerId relay, TimePoint time) const {
  const TimePoint last_time =
      last_relay == relay ? other_relay_time : relayed_media.get_last_time();
  return last_time > time && last_time >= relayed_media.get_first_time();
}

TimePoint MediaLedger::Record::get_other_time(ServerId relay, TimePoint time) const {
  TimePoint first_time = has_other_relay(relay, time) ? relayed_media.get_first_time() : kNever;
  for (const UnansweredMedia* media : {&host_media, &public_media}) {
    if (media->get_last_time() > time) first_time = std::min(first_time, media->get_first_time());
  }
  return first_time;
}

MediaLedger::Record& MediaLedger::ensure_record(LinkId link) {
  const auto record = std::ranges::find(records_, link, &Record::link);
  return record != records_.end() ? *record : records_.emplace_back(Record{.link = link});
}

void MediaLedger::record_direct_media(Destination destination, TimePoint now) {
  Record& record = ensure_record(destination.link);
  (destination.is_public ? record.public_media : record.host_media).record_media(now);
}

void MediaLedger::record_relayed_media(LinkId link, ServerId relay, TimePoint now) {
  Record& record = ensure_record(link);
  if (record.last_relay != relay) record.other_relay_time = record.relayed_media.get_last_time();
  record.last_relay = relay;
  record.relayed_media.record_media(now);
}

void MediaLedger::suspend_link(LinkId link, TimePoint now) {
  Record& record = ensure_record(link);
  record.last_relay.reset();
  record.relayed_media.record_media(now - kUnansweredMediaLimit);
  record.relayed_media.record_media(now);
}

void MediaLedger::record_answer(Destination destination, TimePoint send_time) {
  Record& record = ensure_record(destination.link);
  record.host_media.record_answer(send_time);
  if (destination.is_public) record.public_media.record_answer(send_time);
  remove_empty_records();
}

void MediaLedger::record_report(ServerId relay, const Handover& unanswered, TimePoint send_time,
                                TimePoint handover_time) {
  // The echoed packet itself may be the oldest unanswered one, with an age of 0.
  const TimePoint answer_time = send_time - unanswered.unanswered_age - Duration{1};
  for (Record& record : records_) {
    if ((unanswered.suspended_links & get_link_bit(record.link)) != 0) continue;
    const TimePoint known_time = std::min(answer_time, handover_time);
    record.host_media.record_answer(known_time);
    record.public_media.record_answer(known_time);
    record.relayed_media.record_answer(record.has_other_relay(relay, handover_time) ? known_time
                                                                                    : answer_time);
  }
  remove_empty_records();
}

void MediaLedger::remove_empty_records() {
  std::erase_if(records_, [](const Record& record) {
    return record.host_media.is_empty() && record.public_media.is_empty() &&
           record.relayed_media.is_empty();
  });
}

std::optional<Handover> MediaLedger::make_handover(ServerId relay, TimePoint handover_time,
                                                   Duration transit_time, TimePoint now) const {
  const auto is_known = [&](const Record& record) {
    return record.get_other_time(relay, handover_time) == kNever;
  };
  if (std::ranges::all_of(records_, is_known)) return std::nullopt;
  // A handover replaces the flow's previous one, so it repeats the older media too.
  Handover handover;
  for (const Record& record : records_) {
    const TimePoint first_time = record.get_other_time(relay, kDistantPast);
    if (first_time == kNever) continue;
    const Duration age = now + transit_time - first_time;
    if (age >= kUnansweredMediaLimit) {
      handover.suspended_links |= get_link_bit(record.link);
    } else {
      handover.unanswered_age = std::max(handover.unanswered_age, age);
    }
  }
  return handover;
}

}  // namespace roamlink::v2
