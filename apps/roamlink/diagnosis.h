#pragma once

#include <vector>

#include "common/output.h"

// Turns the output of `status` and `lookup` into the findings of `doctor`. Each finding has
// "event", "severity" ("ok", "warning" or "fault"), "message" and, unless it is "ok", "remedy".

namespace roamlink {

/// Returns one "link" finding per link, and a "device" finding about the links as a whole. Each
/// link also has "loss_ratio" and "path_mtu".
[[nodiscard]] std::vector<Json> diagnose_links(const Json& links);
/// `record` is the result of a lookup, or {"error": MESSAGE, "is_unknown": BOOLEAN}.
[[nodiscard]] Json diagnose_registry(const Json& record);
/// `peer_status` is null if there is no connection. `version_error` is the status's
/// "peer_version_error", which may name another peer.
[[nodiscard]] Json diagnose_peer(const std::string& name, const Json& record,
                                 const Json& peer_status, const Json& version_error = Json());

}  // namespace roamlink
