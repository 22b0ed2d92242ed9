#include "platform/traversal/udp_block_detector.h"

#include <algorithm>

namespace roamlink {

void UdpBlockDetector::record_registry_request(TimePoint now) {
  if (response_time_ == kDistantPast)
    unanswered_.first_time = std::min(unanswered_.first_time, now);
}

void UdpBlockDetector::record_bind_request(ServerId server, bool is_only_server, TimePoint now) {
  if (now < response_time_) return;  // The report of the request was overtaken by the response.
  if (unanswered_.first_server.value_or(server) != server && !unanswered_.has_enough_servers) {
    unanswered_.first_time = now;  // Until now only one server was silent, which may be down.
    unanswered_.has_enough_servers = true;
  }
  unanswered_.has_enough_servers |= is_only_server;
  unanswered_.first_time = std::min(unanswered_.first_time, now);
  unanswered_.first_server = server;
  ++unanswered_.bind_count;
}

void UdpBlockDetector::record_response(TimePoint now) {
  if (unanswered_.has_enough_servers) {
    const Duration timeout = 2 * (now - unanswered_.first_time);
    // A longer delay is an outage, and says nothing about the round trip.
    timeout_ = timeout > kMaxTimeout ? kMinTimeout : std::max(timeout, kMinTimeout);
  }
  unanswered_ = {};
  response_time_ = now;
}

TimePoint UdpBlockDetector::get_blocked_time() const {
  const bool has_evidence =
      response_time_ == kDistantPast
          ? unanswered_.first_time != kNever
          : unanswered_.has_enough_servers && unanswered_.bind_count >= kMinRequestCount;
  return has_evidence ? unanswered_.first_time + timeout_ : kNever;
}

}  // namespace roamlink
