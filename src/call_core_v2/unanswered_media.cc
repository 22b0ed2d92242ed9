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

void UnansweredMedia::record_media(bool allows_long_timeout, TimePoint now) {
  first_time_ = std::min(first_time_, now);
  last_time_ = now;
  if (!allows_long_timeout) strict_time_ = now;
}

void UnansweredMedia::record_answer(TimePoint send_time) {
  first_time_ = send_time >= last_time_ ? kNever : std::max(first_time_, send_time);
}

TimePoint MediaLedger::Record::get_first_time() const {
  return std::min(all_media.get_first_time(), public_media.get_first_time());
}

bool MediaLedger::Record::has_other_media(ServerId relay, TimePoint time) const {
  const TimePoint last_time = last_relay == relay ? other_time : all_media.get_last_time();
  return last_time > time && last_time >= get_first_time();
}

void MediaLedger::record_media(Destination destination, std::optional<ServerId> relay,
                               bool allows_long_timeout, TimePoint now) {
  auto record = std::ranges::find(records_, destination.link, &Record::link);
  if (record == records_.end()) record = records_.insert(record, {.link = destination.link});
  if (record->last_relay != relay) record->other_time = record->all_media.get_last_time();
  record->last_relay = relay;
  record->all_media.record_media(allows_long_timeout, now);
  if (destination.is_public) record->public_media.record_media(allows_long_timeout, now);
}

void MediaLedger::record_answer(Destination destination, TimePoint send_time) {
  const auto record = std::ranges::find(records_, destination.link, &Record::link);
  if (record == records_.end()) return;
  record->all_media.record_answer(send_time);
  if (destination.is_public) record->public_media.record_answer(send_time);
  remove_empty_records();
}

void MediaLedger::record_report(ServerId relay, const Handover& unanswered, TimePoint send_time,
                                TimePoint handover_time) {
  // The echoed packet itself may be the oldest unanswered one, with an age of 0.
  const TimePoint answer_time = send_time - unanswered.unanswered_age - Duration{1};
  for (Record& record : records_) {
    if ((unanswered.suspended_links & get_link_bit(record.link)) != 0 ||
        record.has_other_media(relay, handover_time)) {
      continue;
    }
    record.all_media.record_answer(answer_time);
    record.public_media.record_answer(answer_time);
  }
  remove_empty_records();
}

void MediaLedger::remove_empty_records() {
  std::erase_if(records_, [](const Record& record) { return record.get_first_time() == kNever; });
}

void MediaLedger::suspend_link(LinkId link, TimePoint now) {
  for (const TimePoint time : {now - kUnansweredMediaLimit, now})
    record_media({link, /*is_public=*/true}, std::nullopt, /*allows_long_timeout=*/false, time);
}

std::optional<Handover> MediaLedger::make_handover(ServerId relay, TimePoint handover_time,
                                                   Duration transit_time, TimePoint now) const {
  const auto is_news = [&](const Record& record) {
    return record.has_other_media(relay, handover_time);
  };
  if (std::ranges::none_of(records_, is_news)) return std::nullopt;
  // A handover replaces the flow's previous one, so it repeats the older media too.
  Handover handover;
  for (const Record& record : records_) {
    if (!record.has_other_media(relay, kDistantPast)) continue;
    const Duration age = now + transit_time - record.get_first_time();
    if (age >= kUnansweredMediaLimit) {
      handover.suspended_links |= get_link_bit(record.link);
    } else {
      handover.unanswered_age = std::max(handover.unanswered_age, age);
    }
  }
  return handover;
}

}  // namespace roamlink::v2
