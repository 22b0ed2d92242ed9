#include "call_core/internal/relay_flow.h"

#include <algorithm>
#include <limits>

namespace roamlink::call_core {
namespace {

// Half of the relay's memory of a flow, so that no short packet meets an unknown id.
constexpr Duration kShortFormDuration = RelayFlow::kLifetime / 2;
// Covers two satellite hops, and is far below the period of a hop time.
constexpr Duration kMaxReportDelay = 3s;

}  // namespace

void RelayFlow::record_packet(const Packet& packet, TimePoint now) {
  if (!packets_.empty() && now - packets_.front().send_time > 2 * kMaxReportDelay) {
    std::erase_if(packets_,
                  [now](const LoggedPacket& old) { return now - old.send_time > kMaxReportDelay; });
  }
  packets_.push_back({now, packet, ++packet_count_});
  if (packet.requests_report) unanswered_time_ = std::min(unanswered_time_, now);
  // The relay applies the options of every long packet, whether or not a report follows.
  if (packet.has_media && packet.options != answered_options_) id_.reset();
}

std::optional<RelayFlow::Answer> RelayFlow::handle_report(const FlowReport& report, TimePoint now) {
  const auto has_echo = [&](const LoggedPacket& logged) {
    return make_hop_time(logged.send_time) == report.echo;
  };
  const auto first = std::ranges::find_if(packets_, has_echo);
  if (first == packets_.end()) return std::nullopt;
  // Of the packets that share a hop time, the report most likely answers a request.
  const auto end = std::find_if_not(first, packets_.end(), has_echo);
  const auto request =
      std::find_if(first, end, [](const auto& logged) { return logged.packet.requests_report; });
  const auto echoed = request == end ? first : request;

  Answer answer{.send_time = echoed->send_time,
                .fan_out_relay = echoed->packet.fan_out_relay,
                .has_media = echoed->packet.has_media};
  if (now - report_time_ < kLifetime) {  // Otherwise the relay may have restarted its count.
    answer.sent_count = echoed->number - answered_number_;
    const auto lost_count =
        static_cast<std::uint8_t>(answer.sent_count - report.packet_count + reported_count_);
    // Reordering makes the difference negative.
    const bool is_loss =
        lost_count <= std::numeric_limits<std::int8_t>::max() && lost_count <= answer.sent_count;
    answer.received_count = answer.sent_count - (is_loss ? lost_count : 0);
  } else {
    id_.reset();
  }
  answered_number_ = echoed->number;
  reported_count_ = report.packet_count;
  report_time_ = now;
  echo_time_ = echoed->send_time;
  if (echoed->packet.is_complete) handover_time_ = echoed->send_time;
  if (report.flow) {
    id_ = report.flow;
    answered_options_ = echoed->packet.options;
  }

  packets_.erase(packets_.begin(), std::next(echoed));
  unanswered_time_ = kNever;
  for (const LoggedPacket& logged : packets_) {
    if (logged.packet.requests_report)
      unanswered_time_ = std::min(unanswered_time_, logged.send_time);
    if (logged.packet.has_media && logged.packet.options != answered_options_) id_.reset();
  }
  return answer;
}

std::optional<ServerId> RelayFlow::find_unanswered_fan_out_relay() const {
  const auto request = std::ranges::find_if(
      packets_, [](const LoggedPacket& logged) { return logged.packet.requests_report; });
  return request == packets_.end() ? std::nullopt : request->packet.fan_out_relay;
}

bool RelayFlow::may_be_forgotten(TimePoint now) const {
  return now - echo_time_ >= kShortFormDuration;
}

std::optional<FlowId> RelayFlow::find_id(const FlowOptions& options, TimePoint now) const {
  const bool is_current = now - report_time_ < kShortFormDuration && options == answered_options_;
  return is_current ? id_ : std::nullopt;
}

}  // namespace roamlink::call_core
