#pragma once

#include <string>
#include <vector>

#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Returns the load that was offered to each shared link in every half second from the steady
/// state on, by direction and TrafficClass, in percent of the link's capacity.
[[nodiscard]] std::vector<std::string> format_link_loads(const World& world,
                                                         const RunRecord& record);

}  // namespace roamlink::sim
