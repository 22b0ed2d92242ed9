#pragma once

#include <cstdint>
#include <vector>

#include "sim/analysis/summary.h"
#include "sim/load/endpoints/control_streams.h"

namespace roamlink::load {

/// What a thread or a shard measured about the generator and the real network, so that their delays
/// and losses are not taken for the product's. docs/load.md defines the metrics.
struct GeneratorRecord {
  std::size_t shard_index = 0;

  // From the steady state on.
  std::vector<Duration> lags;  ///< One for each kFrameInterval.
  std::vector<Duration> direct_lags;
  std::vector<Duration> relay_transit_times;
  std::vector<Duration> clock_errors;

  ControlRecord control;

  std::uint64_t socket_count = 0;
  std::uint64_t sent_direct_count = 0;
  std::uint64_t received_direct_count = 0;
  std::uint64_t send_failure_count = 0;

  /// What the relays forwarded in the fault window, by TrafficClass, without labels.
  sim::ClassBytes relayed_packet_counts{};
  sim::ClassBytes relayed_byte_counts{};

  /// Adds the samples and counts to those of `summary`, and leaves its distributions unsorted.
  void add_to_summary(const sim::World& world, sim::Summary& summary) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(shard_index, lags, direct_lags, relay_transit_times, clock_errors, control,
            socket_count, sent_direct_count, received_direct_count, send_failure_count,
            relayed_packet_counts, relayed_byte_counts);
  }
};

}  // namespace roamlink::load
