#pragma once

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <optional>

#include "wire/hop_messages.h"

namespace roamlink::call_core {

class FlowObserver {
 public:
  /// Passes `report` to the link's monitor too, and requests an advance.
  virtual void handle_flow_report(const FlowReport& report, TimePoint now) = 0;

 protected:
  ~FlowObserver() = default;
};

/// The open flows of the device, by the id that their reports carry.
class HopTable {
 public:
  /// Returns nothing if all ids are in use. An id is reused as late as possible.
  [[nodiscard]] std::optional<HopId> open_hop(LinkId link, ServerId relay, FlowObserver& observer) {
    if (hops_.size() > std::numeric_limits<std::uint16_t>::max()) return std::nullopt;
    while (!hops_.try_emplace(HopId{next_id_}, Hop{&observer, relay, link}).second) ++next_id_;
    return HopId{next_id_++};
  }

  void close_hop(HopId id) { hops_.erase(id); }

  /// Returns null unless the flow `id` is open, and leads from `link` to `relay`, if that is set.
  [[nodiscard]] FlowObserver* find_observer(HopId id, LinkId link,
                                            std::optional<ServerId> relay) const {
    const auto hop = hops_.find(id);
    const bool matches =
        hop != hops_.end() && hop->second.link == link && (!relay || hop->second.relay == relay);
    return matches ? hop->second.observer : nullptr;
  }

 private:
  struct Hop {
    FlowObserver* observer = nullptr;
    ServerId relay{};
    LinkId link{};
  };

  absl::flat_hash_map<HopId, Hop> hops_;
  std::uint16_t next_id_ = 0;
};

}  // namespace roamlink::call_core
