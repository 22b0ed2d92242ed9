#pragma once

#include <optional>

#include "path/link_budget.h"

namespace roamlink::test {

/// Feeds one packet per 20 ms to an estimator and its budgets. The clocks differ by an hour.
struct SimulatedPath {
  static constexpr Duration kBaseDelay = 40ms;

  /// Adds a packet that waited `queue_delay` on its way out. Its answer meets no queue.
  void add_packet(Duration queue_delay) {
    send_time += 20ms;
    const Duration delay = kBaseDelay + queue_delay;
    const Duration rtt = delay + kBaseDelay;
    now = std::max(now, send_time + rtt);
    estimate.add_loss_sample(false);
    estimate.add_sample({send_time, delay + clock_offset, delay, rtt}, now);
    update_budgets({budget, local_budget}, estimate, peer, delay_limit, now);
  }

  /// Adds packets for `duration`. Their queue delay starts at `queue_delay` and grows by `step`.
  void add_packets(Duration duration, Duration queue_delay = {}, Duration step = {}) {
    for (; duration > Duration{}; duration -= 20ms, queue_delay += step) add_packet(queue_delay);
  }

  [[nodiscard]] float get_share() { return PathBudgets{budget, local_budget}.get_share(now); }

  DeviceId peer{1};
  LocalBudget* local_budget = nullptr;
  Duration delay_limit = 94ms;
  DelayEstimator estimate;
  LinkBudget budget;
  Duration clock_offset = 1h;
  TimePoint send_time{1000s};
  TimePoint now;
};

}  // namespace roamlink::test
