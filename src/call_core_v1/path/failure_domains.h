#pragma once

#include <cstdint>
#include <optional>

#include "path/path.h"

namespace roamlink {

/// The links, kinds of network and relay whose failure would take a path down.
class FailureDomains {
 public:
  explicit FailureDomains(const Path& path)
      : local_generation_(path.local->generation),
        remote_link_(path.remote->link),
        kind_mask_(get_kind_bit(path.local->config.kind) | get_kind_bit(path.remote->link_kind)),
        relay_(path.is_relayed() ? std::optional(path.remote->binding.server) : std::nullopt) {}

  /// Returns the domains that are also in `other`.
  [[nodiscard]] FailureDomains intersect(const FailureDomains& other) const {
    FailureDomains common = *this;
    if (local_generation_ != other.local_generation_) common.local_generation_.reset();
    if (remote_link_ != other.remote_link_) common.remote_link_.reset();
    if (relay_ != other.relay_) common.relay_.reset();
    common.kind_mask_ &= other.kind_mask_;
    return common;
  }

  /// Returns 0 for independent paths, and more the likelier they are to fail together. One tower
  /// often serves both ends, so the cellular network weighs most.
  [[nodiscard]] int get_overlap(const FailureDomains& other) const {
    const FailureDomains common = intersect(other);
    return (common.local_generation_ ? 2 : 0) + (common.remote_link_ ? 2 : 0) +
           (common.relay_ ? 1 : 0) + (common.has_kind(LinkKind::kCellular) ? 3 : 0) +
           (common.has_kind(LinkKind::kWifi) ? 2 : 0) + (common.has_kind(LinkKind::kMesh) ? 2 : 0);
  }

 private:
  static unsigned get_kind_bit(LinkKind kind) { return 1U << to_underlying(kind); }
  [[nodiscard]] bool has_kind(LinkKind kind) const {
    return (kind_mask_ & get_kind_bit(kind)) != 0;
  }

  std::optional<std::uint32_t> local_generation_;
  std::optional<LinkId> remote_link_;
  unsigned kind_mask_;
  std::optional<ServerId> relay_;
};

}  // namespace roamlink
