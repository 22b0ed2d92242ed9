#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "roamlink/error.h"
#include "roamlink/gateway_settings.h"
#include "roamlink/link.h"
#include "roamlink/transfer_types.h"
#include "roamlink/tuning.h"

namespace roamlink {

enum class LogLevel : std::uint8_t { kInfo, kWarning };

/// Receives diagnostics, one at a time, on a background thread that carries no media.
using LogFunction = std::function<void(LogLevel level, std::string_view message)>;

/// Ties `socket`, which it must not close, to the network of a link. Returns false if it cannot.
using BindSocketFunction = std::function<bool(std::string_view link_name, int socket)>;

struct NetworkOptions {
  /// Follows the system's interfaces through netlink. If false, or in a build without
  /// ROAMLINK_LINK_DISCOVERY, the only links are those of Endpoint::add_link, and the Endpoint uses
  /// neither netlink nor device binding.
  bool discovers_links = true;
  /// Overrides the kind of an interface by its name, and makes it a link even if it is a bridge.
  std::map<std::string, LinkKind> link_kinds;
  /// Shell patterns, such as "lte*", of the interfaces that file data avoids.
  std::vector<std::string> metered_links;
  /// Shell patterns of the interfaces that are neither advertised nor used.
  std::vector<std::string> excluded_links;
  /// The UDP port of every discovered link. With 0, the kernel selects free ports.
  std::uint16_t port = 0;
  /// Reaches the servers over TCP or TLS on a link where UDP is not answered.
  bool uses_tcp_fallback = true;
  /// Asks the router of a Wi-Fi or wired link behind a NAT to forward a port (NAT-PMP or UPnP).
  bool uses_port_mapping = true;
  /// Receives each UDP or TCP socket that the library creates for a link of Endpoint::add_link,
  /// before it is bound or connected. Calls come one at a time, within add_link or on a thread that
  /// may carry media, and never after Endpoint::close. It must not block, throw or use the
  /// Endpoint.
  BindSocketFunction bind_socket;
};

struct EndpointOptions {
  /// The directory from `roamlink fleet enroll`. If empty, `find_default_state_directory()`.
  std::filesystem::path state_directory;
  /// A relative `record_directory` is relative to the state directory.
  TransferSettings transfer;
  GatewaySettings gateway;
  NetworkOptions network;
  Tuning tuning;
  LogFunction log;
  /// Lets the same user run `roamlink status`, `lookup` and `doctor` on this Endpoint, through a
  /// Unix socket in the state directory.
  bool serves_inspection = true;
  /// For a tool that may run on a copy of the state directory while the device is online. It
  /// registers only if the pool has no record of the device, uses other relay bindings, and ignores
  /// peers that it has not contacted.
  bool keeps_existing_record = false;
  /// Selects the members of incoming group calls, besides the owner, with which this device
  /// exchanges frames; all if empty. A GroupMemberEvent reports any other as kLeft with kDeclined.
  /// It runs under the Endpoint's lock, so it must not block or use the Endpoint.
  std::function<bool(const std::string& name)> is_allowed_member;
  /// For a tool that runs in place of the device's application. Declining a group call or closing
  /// this Endpoint does not leave the group, so the owner invites the device's next Endpoint.
  bool keeps_invitations = false;
};

/// Returns $ROAMLINK_STATE_DIR, else $XDG_STATE_HOME/roamlink, else $HOME/.local/state/roamlink.
[[nodiscard]] Result<std::filesystem::path> find_default_state_directory();

}  // namespace roamlink
