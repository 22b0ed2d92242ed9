#pragma once

#include "device_session.h"

namespace roamlink {

/// Returns `links`, the array of that name in a status, each with "loss_ratio": the share of round
/// trips to a relay that fail, or null without a relay. Takes about 2 s.
[[nodiscard]] Result<Json> add_loss_ratios(DeviceSession& session, Json links);

/// Sends 2 s of frames on the probe call, from which the Endpoint estimates each path's loss.
[[nodiscard]] Result<void> send_probe_frames(DeviceSession& session);

}  // namespace roamlink
