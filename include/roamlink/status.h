#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "roamlink/address.h"
#include "roamlink/link.h"
#include "roamlink/types.h"

namespace roamlink {

enum class CandidateKind : std::uint8_t { kHost, kReflexive, kRelay };
enum class PathRole : std::uint8_t { kActive, kStandby, kOther };
enum class ConnectionState : std::uint8_t { kConnecting, kConnected, kHeld };

[[nodiscard]] std::string_view to_string(CandidateKind kind);
[[nodiscard]] std::string_view to_string(PathRole role);
[[nodiscard]] std::string_view to_string(ConnectionState state);

struct CandidateStatus {
  CandidateKind kind{};
  SocketAddress address;  ///< For a relay candidate, the server's address.
  LinkKind link_kind{};
};

struct PathStatus {
  LinkId link{};
  std::string link_name;
  LinkId remote_link{};
  CandidateStatus remote;
  PathRole role{};
  bool has_lease = false;
  Duration rtt{};
  double loss_ratio = 0;  ///< Smoothed, and discounted while checks are answered.
  /// The sent packets with frames whose fate is known, and the lost ones among them.
  std::uint32_t packet_count = 0;
  std::uint32_t lost_packet_count = 0;
};

struct PeerStatus {
  std::string name;
  ConnectionState state{};
  /// Handshakes completed for this connection.
  std::uint32_t handshake_count = 0;
  std::vector<CallId> calls;
  std::vector<PathStatus> paths;
  /// Up to about 4 s in a silent call; it grows while the connection is held. Zero before the
  /// handshake completes.
  Duration time_since_answer{};
};

struct LinkStatus {
  LinkId id{};
  LinkConfig config;
  /// False while nothing sent on the link is answered.
  bool is_responsive = true;
  /// True if servers observe different addresses for the same socket.
  bool has_symmetric_nat = false;
  std::optional<Duration> server_rtt;
  /// The size of the last `send_mtu_probe` on this link, once that probe has returned.
  std::optional<std::uint16_t> returned_probe_size;
  std::vector<CandidateStatus> candidates;
  /// How many of this link's MTU probes have returned.
  std::uint64_t returned_probe_count = 0;
};

struct DropCounters {
  std::uint64_t malformed_count = 0;
  /// Datagrams with an unknown connection id, a bad tag or another fleet's certificate.
  std::uint64_t unauthenticated_count = 0;
  std::uint64_t replayed_count = 0;
  std::uint64_t rate_limited_count = 0;
};

struct EndpointStatus {
  std::string name;
  std::vector<LinkStatus> links;
  std::vector<PeerStatus> peers;
  DropCounters dropped_datagrams;
  /// Why the device cannot use the pool or its newest map until an operator acts: it is revoked, or
  /// needs an upgrade. Empty otherwise.
  std::string pool_error;
  /// Names the last peer, caller or callee, that has no wire version in common with this device.
  std::string peer_version_error;
  /// The current error bound of the time reference. Absent if there is none.
  std::optional<Duration> time_reference_error;
  /// How often round trips have contradicted this device's reference or that of a peer.
  std::uint64_t time_reference_conflict_count = 0;
};

}  // namespace roamlink
