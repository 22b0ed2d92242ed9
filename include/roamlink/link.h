#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "roamlink/address.h"

namespace roamlink {

inline constexpr std::size_t kMaxLinkCount = 16;
/// The IP packet sizes that `send_mtu_probe` accepts.
inline constexpr std::uint16_t kMinMtuProbeSize = 96;
inline constexpr std::uint16_t kMaxMtuProbeSize = 1500;

/// Identifies a link within one device. Less than `kMaxLinkCount`.
enum class LinkId : std::uint8_t {};

/// How many neighbors a device uses at once to reach the pool.
inline constexpr std::size_t kGatewayLinkCount = 2;
/// Drivers use the ids below this. The Endpoint creates the other links itself.
inline constexpr std::size_t kMaxPhysicalLinkCount = kMaxLinkCount - kGatewayLinkCount - 1;
/// Reaches peers on a mesh through a neighbor.
inline constexpr LinkId kCrewLinkId{kMaxPhysicalLinkCount};
/// This link and those after it each reach the pool through a neighbor.
inline constexpr LinkId kFirstGatewayLinkId{kMaxPhysicalLinkCount + 1};

[[nodiscard]] constexpr bool is_virtual_link(LinkId id) { return id >= kCrewLinkId; }
[[nodiscard]] constexpr bool is_gateway_link(LinkId id) { return id >= kFirstGatewayLinkId; }

enum class LinkKind : std::uint8_t { kWifi, kCellular, kMesh, kWired };

/// Returns "wifi", "cellular", "mesh" or "wired".
[[nodiscard]] std::string_view to_string(LinkKind kind);
[[nodiscard]] std::optional<LinkKind> parse_link_kind(std::string_view text);

/// A local network interface with one UDP socket per address family.
struct LinkConfig {
  std::string name;
  LinkKind kind = LinkKind::kWired;
  /// The local address and port of each socket; at most one per address family. A wildcard IP
  /// address stands for a socket that can send to its family but has no host candidate.
  std::vector<SocketAddress> addresses;
  /// File data avoids a metered link, at either end, while another link works.
  bool is_metered = false;
  /// The interface's MTU, an upper bound for path MTU probing.
  std::uint16_t mtu = 1500;
  /// The link runs over another link, as a VPN does, so it is never an independent standby.
  bool is_tunnel = false;
  /// The link reaches only the pool's servers, over TCP or through a neighbor, so it has only relay
  /// candidates and paths.
  bool is_relay_only = false;
  /// A public address that the link's NAT forwards to the socket, from any sender. It replaces the
  /// reflexive candidate of its family, also behind a symmetric NAT.
  std::optional<SocketAddress> mapped_address;

  friend bool operator==(const LinkConfig&, const LinkConfig&) = default;
};

}  // namespace roamlink
