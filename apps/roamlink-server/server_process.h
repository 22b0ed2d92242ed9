#pragma once

#include <string>
#include <vector>

#include "roamlink/error.h"

namespace roamlink {

struct ServerOptions {
  std::string state_directory;
  std::vector<std::string> bind_ips;
  bool skips_shedding = false;
  bool is_json = false;
};

/// Runs the registry and the relay until SIGINT, SIGTERM or SIGHUP. Prints one line to stdout when
/// both accept datagrams.
[[nodiscard]] Result<void> run_server(const ServerOptions& options);

}  // namespace roamlink
