#pragma once

#include "call_core_v2/check_situation.h"

namespace roamlink::v2 {

/// Returns when the relayed `path` needs a probe, or `kNever`.
[[nodiscard]] TimePoint get_probe_time(const Path& path, const CheckSituation& situation);

}  // namespace roamlink::v2
