#include "call_core/internal/relay_stream.h"

#include <algorithm>

namespace roamlink::call_core {
namespace {

// The relay stops media that is unanswered for 300 ms, and asks for a report if this is too late.
constexpr Duration kMaxReportDelay = 200ms;
constexpr Duration kMinChangeReportInterval = 60ms;
// Together these outlast a burst of loss.
constexpr std::uint8_t kOverdueReportCount = 3;
constexpr Duration kOverdueReportInterval = 20ms;
constexpr unsigned kTrailerCountModulus = 16;

}  // namespace

RelayStream::Arrival RelayStream::handle_trailer(const HopTrailer& trailer, Content content,
                                                 const LinkLimit& limit, TimePoint now) {
  const Arrival arrival{baseline_.add_sample(trailer.fields.time, make_hop_time(now), limit, now),
                        count_sent_packets(trailer, now)};
  echo_ = trailer.fields.time;
  arrival_time_ = now;
  if (content != Content::kControl) {
    media_time_ = now;
    report_time_ = std::min(report_time_, now + kMaxReportDelay);
  }
  // The relay sends on two links until it hears that the stream is no longer overdue.
  const bool was_overdue = std::exchange(overdue_report_count_, std::nullopt).has_value();
  if (trailer.fields.requests_report || was_overdue) report_time_ = now;
  return arrival;
}

std::size_t RelayStream::count_sent_packets(const HopTrailer& trailer, TimePoint now) {
  // After a pause, the count may have wrapped or restarted.
  const bool is_continuous = now - arrival_time_ < kIdleTimeout;
  const Duration interval = subtract_hop_times(trailer.fields.time, count_time_);
  const unsigned difference = (unsigned{trailer.count} - count_) % kTrailerCountModulus;
  // The relay's queue reorders packets after numbering them. Within one hop time, a gap cannot be
  // told from that, so the next later trailer counts it.
  if (is_continuous && (interval < Duration{} || (interval == Duration{} && difference != 1)))
    return 0;
  count_ = trailer.count;
  count_time_ = trailer.fields.time;
  return is_continuous ? difference : 1;
}

bool RelayStream::poll_overdue(TimePoint now) {
  if (now < overdue_time_) return false;
  overdue_time_ = kNever;
  overdue_report_count_ = 0;
  report_time_ = now;
  return true;
}

void RelayStream::request_report(TimePoint now) {
  if (!is_active(now) || overdue_report_count_) return;
  report_time_ =
      std::min(report_time_, std::max(now, last_report_time_ + kMinChangeReportInterval));
}

std::optional<DueReport> RelayStream::poll_report(bool has_standby, TimePoint now) {
  if (now < report_time_) return std::nullopt;
  report_time_ = kNever;
  last_report_time_ = now;
  DueReport report{.relay = relay_, .echo = echo_, .echo_age = now - arrival_time_};
  if (!overdue_report_count_) return report;
  // The report over the link itself shows the relay a new NAT mapping.
  report.uses_own_link = *overdue_report_count_ == 0;
  report.is_overdue = report.uses_other_link = true;
  if (!has_standby) {
    overdue_report_count_.reset();
  } else if (++*overdue_report_count_ < kOverdueReportCount) {
    report_time_ = now + kOverdueReportInterval;
  }
  return report;
}

}  // namespace roamlink::call_core
