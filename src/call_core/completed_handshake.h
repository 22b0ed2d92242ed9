#pragma once

#include <cstdint>
#include <optional>

#include "base/time_util.h"
#include "crypto/certificate.h"
#include "crypto/packet_protector.h"
#include "crypto/route_key.h"
#include "roamlink/environment.h"
#include "wire/candidate_set.h"
#include "wire/peer_datagram.h"

namespace roamlink {

/// The candidate sets that the two messages of a handshake carried.
struct CandidateExchange {
  CandidateSet peer_candidates;
  std::uint32_t announced_version = 0;  ///< Of the candidate set that this device sent.
  TimePoint send_time;                  ///< Of this device's first handshake message.
};

/// The result of a handshake, at either end.
struct CompletedHandshake {
  Certificate peer_certificate;
  ConnectionId local_id{};
  PacketProtector protector;
  RouteSecret route_secret{};  ///< Of the route that `local_id` names.
  ResetToken peer_reset_token{};
  InstanceId peer_instance{};
  CandidateExchange paths;
  /// The route of the peer's handshake message, unless it came through a relay.
  std::optional<Route> direct_route;
  std::uint64_t features = 0;          ///< The bits that both ends have listed.
  std::optional<ServerId> live_relay;  ///< A home of the peer that answered during the handshake.
  bool is_responder = false;
  bool has_direct_response = false;  ///< The responder has sent a response without a relay.
};

}  // namespace roamlink
