#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/time_util.h"

namespace roamlink::load {

/// The command line of `roamlink-load run`, apart from what selects the scenario.
struct RunOptions {
  /// Of a pool that is already running. If empty, the run starts a pool of its own.
  std::string fleet_directory;
  /// Where to write the report, if not empty.
  std::string report_path;
  /// Where to write the delay traces of the control streams, if not empty.
  std::string delay_trace_directory;
  /// Names everything that selects the workload. It must be the same in all shards.
  std::string workload_description;
  std::size_t shard_index = 0;
  std::size_t shard_count = 1;
  std::size_t thread_count = 1;
  /// The Unix time at which the scenario begins, so that shards agree; 0 for as soon as possible.
  double start_unix_time = 0;
  /// The coordinator's TCP port and the lowest UDP port of the phones; 0 for any.
  std::uint16_t first_port = 0;
  bool ends_with_input = false;
  bool is_json = false;
};

/// Returns the reading of `read_clock()` at which the scenario begins.
[[nodiscard]] TimePoint select_start_time(const RunOptions& options);
void announce_start(const RunOptions& options);

}  // namespace roamlink::load
