#include "directory/route_registration.h"

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

#include "base/random.h"
#include "crypto/hop_authentication.h"

namespace roamlink {

void RouteRegistration::record_change(ConnectionId connection) {
  if (routes_->contains(connection)) {
    removals_.erase(connection);
    additions_.insert(connection);
  } else if (additions_.erase(connection) == 0) {
    removals_.insert(connection);
  }
}

void RouteRegistration::restart_table() {
  key_.reset();
  unacknowledged_update_ = {};
  ++revision_;
  additions_.clear();
  removals_.clear();
  for (const auto& [connection, secret] : *routes_) additions_.insert(connection);
}

bool RouteRegistration::start_update(const SymmetricKey& binding_key, RandomSource& random,
                                     const RouteUseTimes& use_times) {
  if (!unacknowledged_update_.empty() || (additions_.empty() && removals_.empty())) return false;
  constexpr std::size_t kMaxCount = RouteUpdate::kMaxRouteCount;
  std::vector<std::pair<TimePoint, ConnectionId>> additions;
  for (const ConnectionId connection : additions_) {
    const auto entry = use_times.find(connection);
    additions.emplace_back(entry == use_times.end() ? kDistantPast : entry->second, connection);
  }
  // Removals get half of an update, so that they keep up with any rate of additions.
  const std::size_t addition_count =
      std::min(additions.size(), kMaxCount - std::min(removals_.size(), kMaxCount / 2));
  const auto additions_end = additions.begin() + static_cast<std::ptrdiff_t>(addition_count);
  std::ranges::partial_sort(additions, additions_end, std::greater());

  RouteUpdate update;
  for (const auto& [use_time, connection] : std::span(additions).first(addition_count)) {
    update.added.push_back({connection, routes_->at(connection)});
    additions_.erase(connection);
  }
  while (!removals_.empty() && addition_count + update.removed.size() < kMaxCount)
    update.removed.push_back(removals_.extract(removals_.begin()).value());

  std::optional<RouteTableId> new_table;
  if (!key_) {
    new_table = generate_random<RouteTableId>(random);
    key_ = derive_route_table_key(binding_key, *new_table);
    hop_key_ = derive_hop_key(*key_);
  }
  SealedRouteUpdate sealed = seal_route_update(*key_, new_table, update);
  unacknowledged_update_ = std::move(sealed.sealed);
  key_ = sealed.next_key;
  ++revision_;
  return true;
}

void RouteRegistration::handle_answer(std::uint32_t revision, bool covers_routes) {
  if (revision != revision_ || !key_) return;
  if (!covers_routes) return restart_table();
  Bytes().swap(unacknowledged_update_);
}

void RouteRegistration::sign_request(BindRequest& request) const {
  if (!key_) return;
  request.route_proof = compute_route_proof(*key_, request);
  if (request.cookie != AddressCookie::kNone) request.route_update = unacknowledged_update_;
}

}  // namespace roamlink
