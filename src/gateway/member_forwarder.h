#pragma once

#include <vector>

#include "gateway/forwarding_limiter.h"
#include "gateway/tunnel_table.h"

namespace roamlink {

/// Forwards datagrams between two neighbors that cannot hear each other. Both have proven their
/// key and their address to the gateway.
class MemberForwarder {
 public:
  MemberForwarder(const GatewayContext& context, TunnelTable& tunnels)
      : context_(context), tunnels_(tunnels), limiter_(get_forwarding_rate(context.settings)) {}

  /// Processes a beacon, which may solicit a member or come from a solicited one.
  void handle_beacon(const directory_event::CertificateFound& beacon, TimePoint now);
  /// Answers each solicitation whose two tunnels are established.
  void answer_solicitations(TimePoint now);
  void forward_datagram(const Tunnel& source, const tunnel::MemberDatagram& carried, TimePoint now);

  void advance(TimePoint now) { limiter_.advance(now); }
  [[nodiscard]] TimePoint get_next_timeout(TimePoint now) const {
    return limiter_.get_next_timeout(now);
  }

 private:
  struct Solicitation {
    Certificate sender;
    Route sender_route;
    DeviceId member{};
    TimePoint arrival_time;
    /// Both are set when the member has answered the gateway's query.
    std::optional<TunnelId> sender_tunnel;
    std::optional<TunnelId> member_tunnel;
  };

  const GatewayContext& context_;
  TunnelTable& tunnels_;
  ForwardingLimiter limiter_;
  std::vector<Solicitation> solicitations_;
};

}  // namespace roamlink
