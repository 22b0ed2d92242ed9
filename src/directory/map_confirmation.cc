#include "directory/map_confirmation.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace roamlink {
namespace {

/// The connections of a device share the requests of this interval.
constexpr Duration kMinRequestInterval = 400ms;
/// Covers an RTT of 12 s.
constexpr std::size_t kMaxPendingRequestCount = 32 * kHomeServerCount;

}  // namespace

void MapConfirmation::send_requests(TimePoint now) {
  if (!channel_.keys || now < next_request_time_) return;
  next_request_time_ = now + kMinRequestInterval;
  for (const ServerInfo* server : channel_.get_home_servers(channel_.identity.device_id)) {
    RetryState retry{.datagram_count = servers_[server->id].unanswered_count++};
    channel_.send_request(retry, {server},
                          {.kind = RegistryRequestKind::kReadPoolMap, .range = {.max_size = 1}},
                          /*is_urgent=*/false, now);
    for (const RequestAttempt& attempt : retry.attempts) {
      if (requests_.size() == kMaxPendingRequestCount) requests_.erase(requests_.begin());
      requests_.push_back({attempt.request_id, server->id, now});
    }
  }
}

bool MapConfirmation::handle_reply(std::uint64_t request_id, bool is_map_known) {
  const auto request = std::ranges::find(requests_, request_id, &Request::request_id);
  if (request == requests_.end()) return false;
  ServerState& server = servers_[request->server];
  server.unanswered_count = 0;
  server.has_unknown_map = !is_map_known;
  if (is_map_known)
    server.confirmation_time = std::max(server.confirmation_time, request->send_time);
  requests_.erase(request);
  return true;
}

bool MapConfirmation::has_conflicting_majority() const {
  const RegistryChannel::Servers homes = channel_.get_home_servers(channel_.identity.device_id);
  const auto conflict_count = std::ranges::count_if(homes, [&](const ServerInfo* home) {
    const auto server = servers_.find(home->id);
    return server != servers_.end() && server->second.has_unknown_map;
  });
  return 2 * conflict_count > std::ssize(homes);
}

void MapConfirmation::reset() {
  requests_.clear();
  servers_.clear();
  next_request_time_ = kDistantPast;
}

TimePoint MapConfirmation::get_confirmation_time() const {
  if (servers_.empty()) return kDistantPast;
  std::vector<TimePoint> times;
  for (const ServerInfo* home : channel_.get_home_servers(channel_.identity.device_id)) {
    const auto server = servers_.find(home->id);
    times.push_back(server != servers_.end() ? server->second.confirmation_time : kDistantPast);
  }
  std::ranges::sort(times, std::greater());
  return times.empty() ? kDistantPast : times[times.size() / 2];
}

}  // namespace roamlink
