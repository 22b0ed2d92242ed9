#pragma once

#include "call_core/internal/check_situation.h"

namespace roamlink::call_core {

/// Returns when the relayed `path` needs a probe, or `kNever`.
[[nodiscard]] TimePoint get_probe_time(const Path& path, const CheckSituation& situation);
[[nodiscard]] Priority select_probe_priority(const Path& path, const CheckSituation& situation);

}  // namespace roamlink::call_core
