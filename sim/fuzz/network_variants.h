#pragma once

#include <cstddef>
#include <string>

namespace roamlink::sim {

inline constexpr std::size_t kNetworkVariantCount = 5;

/// Returns the tables that add the population `guest`: a crew of four on a restrictive network, of
/// which the first calls, and sends a file to, the population `phone`. The network has a fault for
/// `duration_s` from `start_s`. The scenario must have the link profiles `lte`, `wifi` and `mesh`.
/// Precondition: `index` < `kNetworkVariantCount`.
[[nodiscard]] std::string format_network_variant(std::size_t index, double start_s,
                                                 double duration_s);

}  // namespace roamlink::sim
