#pragma once

#include "device_session.h"

namespace roamlink {

/// Returns `links`, the array of that name in a status, each with "loss_ratio": the share of round
/// trips to a relay that fail, or null without a relay. Takes about 3 s. Loss is
/// measured a second time, and the lower ratio counts.
[[nodiscard]] Result<Json> add_loss_ratios(DeviceSession& session, const Json& links);

/// Sends 2 s of frames on the probe call. Returns the later status of `peer`, an element of a
/// status's "peers", with "loss_ratio": the share of lost packets. Returns null if it disconnected.
[[nodiscard]] Result<Json> add_peer_loss_ratio(DeviceSession& session, const Json& peer);

/// Returns the element of the status's "peers" that has `name`, or null.
[[nodiscard]] Json find_peer_status(const Json& status, const std::string& name);

}  // namespace roamlink
