#pragma once

#include <string_view>
#include <vector>

#include "transfer/testbed/test_network.h"

namespace roamlink::test {

/// Senders that share the same links, beside a voice stream on the first link.
struct CongestionCase {
  std::string_view name;
  std::vector<TestLink> links;
  /// The receiver has links like the senders', and each pair of links is a path.
  bool has_mobile_receiver = false;
  int sender_count = 1;
  Duration start_delay{};
  Duration start_interval = 500ms;  ///< Between senders.
  int voice_count = 1;
  int intermittent_voice_count = 0;
  /// Further streams that start on the first link, spread over `surge_duration`, a quarter into the
  /// measurement.
  int surge_voice_count = 0;
  Duration surge_duration{};
  /// Runs before the measurement, unless it is zero. The measurement then includes the start.
  Duration warmup{};
  Duration duration = 20s;
  bool has_cubic_flow = false;    ///< From 5 s after the start.
  bool stops_cubic_flow = false;  ///< 5 s before the measurement.
  /// Applies to the first link 5 s after the start.
  std::function<void(TestLink&)> change_link;
};

struct CongestionResult {
  /// Acknowledged file bytes over the capacity that voice leaves.
  double utilization = 0;
  /// The smallest sender's goodput over the mean.
  double min_share = 0;
  Duration median_voice_delay{};
  Duration p99_voice_delay{};
  double voice_loss_ratio = 0;  ///< Includes the random loss of the link.
};

[[nodiscard]] std::vector<CongestionCase> list_congestion_cases();
[[nodiscard]] CongestionResult run_congestion_case(const CongestionCase& scenario,
                                                   std::uint64_t seed);

}  // namespace roamlink::test
