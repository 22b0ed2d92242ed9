#include "sim/load/common/run_options.h"

#include "common/output.h"
#include "platform/io/clock.h"
#include "sim/world/sampler.h"

namespace roamlink::load {
namespace {

/// Lets every worker thread start before the first event.
constexpr Duration kStartDelay = 50ms;

}  // namespace

TimePoint select_start_time(const RunOptions& options) {
  const double delay_s =
      options.start_unix_time - to_seconds(std::chrono::system_clock::now().time_since_epoch());
  return read_clock() + std::max(kStartDelay, sim::scale_duration(1s, delay_s));
}

void announce_start(const RunOptions& options) {
  print_record(options.is_json, {{"event", "started"}},
               options.fleet_directory.empty()
                   ? "Started the pool and the phones."
                   : "Started the phones. Server faults of the scenario are not applied.");
}

}  // namespace roamlink::load
