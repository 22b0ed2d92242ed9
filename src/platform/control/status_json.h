#pragma once

#include <functional>
#include <span>

#include "platform/control/json.h"
#include "roamlink/call_types.h"
#include "roamlink/events.h"
#include "roamlink/status.h"
#include "roamlink/transfer_types.h"

// The JSON forms that docs/cli.md describes.

namespace roamlink {

/// Keeps one decimal.
[[nodiscard]] double round_to_milliseconds(Duration duration);

using CallStatsGetter = std::function<CallStats(CallId call)>;

/// Takes time linear in the number of paths and transfers.
[[nodiscard]] Json describe_endpoint(const EndpointStatus& status,
                                     std::span<const TransferStatus> transfers,
                                     const CallStatsGetter& get_call_stats);
[[nodiscard]] Json describe_peer_record(std::string_view peer, const PeerRecord& record);
/// Returns the names of those `links` that `ids` lists.
[[nodiscard]] Json list_link_names(std::span<const LinkId> ids, std::span<const LinkStatus> links);

}  // namespace roamlink
