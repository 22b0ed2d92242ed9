#include "call_core/home_order.h"

#include <algorithm>

#include "base/time_util.h"

namespace roamlink {

HomeOrder rank_home_servers(const HomeServers& servers, const CandidateSet& candidates) {
  HomeOrder order{0, 1, 2};
  std::ranges::stable_sort(order, {}, [&](std::size_t index) {
    Duration delay = Duration::max();
    for (const LinkCandidates& link : candidates.links) {
      for (const RelayBinding& binding : link.bindings) {
        if (index < servers.size() && binding.server == servers[index])
          delay = std::min<Duration>(delay, binding.extra_delay);
      }
    }
    return delay;
  });
  return order;
}

}  // namespace roamlink
