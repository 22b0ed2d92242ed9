#pragma once

#include <absl/container/inlined_vector.h>

#include "call_core/local_links.h"
#include "directory/directory_client.h"
#include "roamlink/gateway_settings.h"

namespace roamlink {

/// The services of the device that owns a CrewGateway. They may send datagrams.
class GatewayHost {
 public:
  virtual ~GatewayHost() = default;
  /// Adds a virtual link or replaces its configuration.
  virtual void add_link(LinkId id, const LinkConfig& config, TimePoint now) = 0;
  virtual void remove_link(LinkId id, TimePoint now) = 0;
  /// Returns whether a session with `peer` is connecting or held, or needs a path over the mesh.
  [[nodiscard]] virtual bool needs_path(DeviceId peer, TimePoint now) const = 0;
  /// Reports a verified certificate, and the route to its device if there is one.
  virtual void handle_certificate(const Certificate& certificate, const std::optional<Route>& route,
                                  TimePoint now) = 0;
};

/// What the parts of a CrewGateway share. Every reference must outlive them.
struct GatewayContext {
  const DeviceIdentity& identity;
  GatewaySettings settings;
  /// Takes the device's own datagrams on physical links. Those of tunnels and neighbors go to
  /// `LocalLinks::send_gateway_datagram`, so they never enter another tunnel.
  DatagramSink& sink;
  RandomSource& random;
  DropCounters& drops;
  DirectoryClient& directory;
  LocalLinks& links;
  GatewayHost& host;
};

/// With the mesh and the peer's access link, a slower uplink misses the default deadline.
inline constexpr Duration kMaxVoiceUplinkRtt = 100ms;
/// A client leaves a slow uplink only for one that is faster by this much.
inline constexpr Duration kMinUplinkRttGain = 40ms;

/// A physical link that has a route to the pool, as far as the device knows.
struct Uplink {
  LinkId id{};
  UplinkOffer offer;
  /// A server has answered on it. Until then, a new link is presumed to work.
  bool is_confirmed = false;
  /// It runs over another link.
  bool is_dependent = false;
  Duration server_rtt{};  ///< With any lasting queue. 0 until it is confirmed.
};
using Uplinks = absl::InlinedVector<Uplink, 4>;

[[nodiscard]] Uplinks list_uplinks(const GatewayContext& context);

/// One of the two ports of a server that devices use.
struct ServerPortId {
  ServerId server{};
  bool is_registry = false;
};

[[nodiscard]] std::optional<ServerPortId> find_server_port(const DirectoryClient& directory,
                                                           const SocketAddress& address);
[[nodiscard]] std::optional<Route> find_server_route(const DirectoryClient& directory, LinkId link,
                                                     ServerPortId port);

/// Returns the rate limit in bytes per second.
[[nodiscard]] inline double get_forwarding_rate(const GatewaySettings& settings) {
  return settings.rate_limit_bits_per_s / 8.0;
}

}  // namespace roamlink
