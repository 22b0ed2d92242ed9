#pragma once

#include <absl/container/flat_hash_map.h>

#include <tl/expected.hpp>

#include "sim/network/datagram.h"
#include "sim/world/link_conditions.h"
#include "sim/world/sampler.h"

namespace roamlink::sim {

/// The resolution of every byte count over time.
inline constexpr Duration kBucketLength = 100ms;

using ClassBytes = std::array<std::uint64_t, kTrafficClassNames.size()>;
/// IP bytes by TrafficClass. Element N covers the time from N * kBucketLength.
using TrafficSeries = std::vector<ClassBytes>;

void add_traffic(TrafficSeries& series, const Datagram& datagram, RunTime now);

/// One crossing of a phone's link.
struct Crossing {
  Index phone = 0;
  LinkId link{};
  Direction direction{};
  const LinkEpoch& epoch;
  Duration base_delay{};
  bool is_local = false;  ///< On a LAN, so not over the shared link.
};

/// The policers, FIFO queues, loss, jitter and radio state of the links of one region.
///
/// Loss bursts, like LinkConditions, are functions of the seed and the time, so they are the same
/// for every version of the product.
class LinkModel {
 public:
  /// The bytes offered to each shared link, by Direction.
  using SharedTraffic = absl::flat_hash_map<Index, std::array<TrafficSeries, 2>>;

  LinkModel(const World& world, Sampler& sampler) : world_(world), sampler_(sampler) {}

  /// Returns when `datagram` reaches the far end of the link.
  [[nodiscard]] tl::expected<RunTime, DropCause> transmit(const Crossing& crossing,
                                                          const Datagram& datagram, RunTime now);
  /// Returns when `shared_link` has sent everything that it was given.
  [[nodiscard]] RunTime get_drain_time(Index shared_link, Direction direction) const;
  /// Counts a datagram as offered to `shared_link`. `transmit` does so itself.
  void add_shared_traffic(Index shared_link, Direction direction, const Datagram& datagram,
                          RunTime now);
  [[nodiscard]] const SharedTraffic& get_shared_traffic() const { return shared_traffic_; }
  [[nodiscard]] const SharedTraffic& get_shared_copy_traffic() const {
    return shared_copy_traffic_;
  }

 private:
  struct LinkState {
    std::array<RunTime, 2> queue_drain_times{};
    std::array<RunTime, 2> policer_refill_times{};  ///< When each token bucket is full again.
    std::array<TraceQueue, 2> trace_queues;
    Index trace_profile = kNoIndex;  ///< Whose traces serve `trace_queues`.
    /// By Direction, for the core and for the LAN. Jitter does not reorder.
    std::array<std::array<RunTime, 2>, 2> last_arrival_times{};
    RunTime last_activity_time{};
    RunTime awake_time{};
  };

  [[nodiscard]] RunTime wake_radio(const LinkProfile& profile, LinkState& state, RunTime now);
  [[nodiscard]] std::optional<RunTime> enqueue(const Crossing& crossing,
                                               const LinkConditions& conditions, LinkState& state,
                                               const Datagram& datagram, RunTime now);
  [[nodiscard]] std::optional<RunTime> enqueue_shared(const Crossing& crossing,
                                                      const Datagram& datagram, RunTime now);
  [[nodiscard]] bool is_lost(const LinkProfile& profile, std::uint64_t link_key, RunTime time);

  const World& world_;
  Sampler& sampler_;
  absl::flat_hash_map<std::uint64_t, LinkState> links_;
  absl::flat_hash_map<Index, std::array<RunTime, 2>> shared_drain_times_;
  SharedTraffic shared_traffic_;
  SharedTraffic shared_copy_traffic_;
};

}  // namespace roamlink::sim
