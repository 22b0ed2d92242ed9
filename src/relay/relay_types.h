#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "roamlink/environment.h"
#include "wire/ethernet_frame.h"

namespace roamlink {

/// The two ends of a datagram on the relay port.
struct UdpFlow {
  SocketAddress remote;
  /// The server's own address, from which datagrams to `remote` must leave. Opaque to the relay.
  SocketAddress local;
  /// Names a device behind the crew gateway at `remote`, or is 0. Drivers leave it 0 and ignore it.
  std::uint16_t channel = 0;
  /// The router that delivered a datagram to an AF_XDP socket. Opaque to the relay.
  std::optional<MacAddress> next_hop;

  friend bool operator==(const UdpFlow&, const UdpFlow&) = default;
};

/// What a relay needs to ask the device of a binding for a proof.
struct BoundAddress {
  DeviceId device{};
  std::uint32_t serial = 0;
  LinkId link{};
  UdpFlow flow;

  friend bool operator==(const BoundAddress&, const BoundAddress&) = default;
};

struct RelayOutput {
  UdpFlow flow;
  TrafficClass traffic_class{};
  ByteView payload;
};

struct RelayStats {
  std::uint64_t device_count = 0;
  std::uint64_t binding_count = 0;
  std::uint64_t route_count = 0;
  std::uint64_t flow_count = 0;
  std::uint64_t downlink_count = 0;

  // Totals since the start.
  std::uint64_t received_count = 0;
  std::uint64_t sent_count = 0;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t proof_count = 0;
  std::uint64_t stun_response_count = 0;
  std::uint64_t flow_packet_count = 0;  ///< Accepted, including probes.
  std::uint64_t flow_report_count = 0;
  std::uint64_t link_report_count = 0;     ///< Accepted.
  std::uint64_t overdue_report_count = 0;  ///< Those of them that say that a packet is overdue.
  std::uint64_t retransmitted_count = 0;   ///< Voice packets that a failover sent again.
  std::uint64_t duplicate_count = 0;       ///< Voice packets that had arrived before.

  // Dropped datagrams since the start, by cause.
  std::uint64_t malformed_count = 0;
  std::uint64_t unauthenticated_count = 0;  ///< A bad tag or a revoked sender.
  std::uint64_t replayed_count = 0;
  std::uint64_t stale_report_count = 0;   ///< A link report that another has overtaken.
  std::uint64_t undeliverable_count = 0;  ///< The destination is unknown or its proof is too old.
  std::uint64_t expired_count = 0;        ///< Too long in the relay.
  std::uint64_t overflow_count = 0;       ///< A queue or a table was full.
};

}  // namespace roamlink
