#include "directory/route_registration.h"

#include "base/random.h"
#include "crypto/hop_authentication.h"

namespace roamlink {

void RouteRegistration::record_change(ConnectionId connection) {
  changed_connections_.insert(connection);
  has_pending_addition_ |= routes_->contains(connection);
  // Bounds the removals that wait for a dead relay.
  if (changed_connections_.size() > 2 * routes_->size() + RouteUpdate::kMaxRouteCount) {
    restart_table();
  }
}

void RouteRegistration::restart_table() {
  key_.reset();
  unacknowledged_update_ = {};
  ++revision_;
  changed_connections_.clear();
  for (const auto& [connection, secret] : *routes_) changed_connections_.insert(connection);
  has_pending_addition_ = !routes_->empty();
}

bool RouteRegistration::start_update(const SymmetricKey& binding_key, RandomSource& random) {
  if (!unacknowledged_update_.empty() || changed_connections_.empty()) return false;
  RouteUpdate update;
  auto connection = changed_connections_.begin();
  for (std::size_t count = 0;
       count < RouteUpdate::kMaxRouteCount && connection != changed_connections_.end();
       ++count, ++connection) {
    if (const auto route = routes_->find(*connection); route != routes_->end()) {
      update.added.push_back({route->first, route->second});
    } else {
      update.removed.push_back(*connection);
    }
  }
  changed_connections_.erase(changed_connections_.begin(), connection);
  has_pending_addition_ &= !changed_connections_.empty();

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
