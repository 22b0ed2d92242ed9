#pragma once

#include <optional>

#include "path/path.h"

namespace roamlink {

/// How a packet arrived.
struct Arrival {
  LinkId link{};
  LinkId sender_link{};
  /// The reverse of the packet's path, unless it came through a relay.
  std::optional<PathId> direct_path;

  [[nodiscard]] bool has_links_of(const Path& path) const {
    return path.local->get_id() == link && path.remote->link == sender_link;
  }

  friend bool operator==(const Arrival&, const Arrival&) = default;
};

}  // namespace roamlink
