#include "relay/route_table.h"

namespace roamlink {

std::optional<std::uint32_t> RouteTable::find_proven_revision(const BindRequest& request) const {
  for (std::uint32_t age = 0; age < keys_.size(); ++age) {
    if (compute_route_proof(keys_[age], request) == request.route_proof) return revision_ - age;
  }
  return std::nullopt;
}

std::optional<OpenedRouteUpdate> RouteTable::open_update(const BindRequest& request) const {
  if (request.route_update.empty()) return std::nullopt;
  std::optional<OpenedRouteUpdate> opened = open_route_update(keys_.front(), request.route_update);
  const bool is_proven =
      opened && compute_route_proof(opened->next_key, request) == request.route_proof;
  return is_proven ? opened : std::nullopt;
}

std::optional<std::uint32_t> RouteTable::apply_update(const OpenedRouteUpdate& opened) {
  const RouteUpdate& update = opened.update;
  if (revisions_.size() + update.added.size() > kMaxRouteCount ||
      total_route_count_ + update.added.size() > kMaxTotalRouteCount) {
    return std::nullopt;
  }
  ++revision_;
  total_route_count_ -= revisions_.size();
  for (const ConnectionId connection : update.removed) revisions_.erase(connection);
  for (const AddedRoute& route : update.added) revisions_[route.connection] = revision_;
  total_route_count_ += revisions_.size();
  if (keys_.size() == kMaxKeyCount) keys_.pop_back();
  keys_.insert(keys_.begin(), opened.next_key);
  return revision_;
}

}  // namespace roamlink
