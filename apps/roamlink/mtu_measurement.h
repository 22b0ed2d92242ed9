#pragma once

#include "device_session.h"

namespace roamlink {

/// Returns the largest IP packet, up to 1,500 bytes, that passes from `link` to a relay, or null if
/// no probe returns. `link` is an element of the result of `add_loss_ratios`.
[[nodiscard]] Result<Json> measure_path_mtu(DeviceSession& session, const Json& link);

}  // namespace roamlink
