#pragma once

#include <span>

#include "common/output.h"
#include "roamlink/endpoint.h"

// The JSON forms that docs/cli.md describes.

namespace roamlink {

/// Keeps one decimal.
[[nodiscard]] double round_to_milliseconds(Duration duration);

/// Takes time linear in the number of paths and transfers.
[[nodiscard]] Json describe_endpoint(const Endpoint& endpoint);
[[nodiscard]] Json describe_peer_record(std::string_view peer, const PeerRecord& record);
/// Returns the names of those `links` that `ids` lists.
[[nodiscard]] Json list_link_names(std::span<const LinkId> ids, std::span<const LinkStatus> links);

}  // namespace roamlink
