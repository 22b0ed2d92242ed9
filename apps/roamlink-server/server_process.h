#pragma once

#include <string>
#include <vector>

#include "roamlink/error.h"

namespace roamlink {

struct ServerOptions {
  std::string state_directory;
  std::vector<std::string> bind_ips;
  std::size_t relay_thread_count = 1;
  std::string xdp_interface;
  /// IP:PORT, or empty for the fourth port of the server on loopback.
  std::string metrics_address;
  /// Serves every registry request however long it has waited, so none is dropped in a short
  /// burst. Off, because under overload every reply is then too late, and the retries sustain the
  /// overload. Turn it on only to reproduce that collapse; see journal/registry-overload.md.
  bool skips_shedding = false;
  bool is_json = false;
};

/// Runs the registry and the relay until SIGINT, SIGTERM or SIGHUP. Prints one line to stdout when
/// both accept datagrams.
[[nodiscard]] Result<void> run_server(const ServerOptions& options);

}  // namespace roamlink
