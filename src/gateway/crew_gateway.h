#pragma once

#include "gateway/member_client.h"
#include "gateway/member_forwarder.h"
#include "gateway/uplink_client.h"
#include "gateway/uplink_forwarder.h"

namespace roamlink {

/// Both sides of crew gateways (docs/gateway.md): uses neighbors as virtual links, and forwards for
/// them. Performs no I/O and reads no clock.
///
/// It sits between a device and its driver. The device sends every datagram through it, and passes
/// every received one to `handle_datagram` first.
class CrewGateway final : public DatagramSink {
 public:
  /// A datagram for the device's own protocols.
  struct Delivery {
    Route route;
    MutableByteView datagram;
  };

  /// Does not use the references of `context`, so their objects may be constructed later.
  CrewGateway(const GatewayContext& context, TimePoint now) : context_(context), now_(now) {}
  CrewGateway(const CrewGateway&) = delete;
  CrewGateway& operator=(const CrewGateway&) = delete;
  ~CrewGateway() override = default;

  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;
  /// Returns `datagram` itself, or what a tunnel carried in it, or nothing if it was consumed.
  [[nodiscard]] std::optional<Delivery> handle_datagram(const Route& route,
                                                        MutableByteView datagram, TimePoint now);
  void handle_beacon(const directory_event::CertificateFound& beacon, TimePoint now);
  /// Reports a change of a link, its reachability or the pool map.
  void request_review() { needs_review_ = true; }
  /// Takes effect in the next `advance`, which `get_next_timeout` then asks for.
  void set_demand(const RouteDemand& demand);
  /// Tells the clients to find another gateway, and accepts no new ones.
  void stop_forwarding(TimePoint now);
  /// See MemberClient.
  void seek_member(DeviceId peer, bool was_neighbor, TimePoint now) {
    member_client_.seek_member(peer, was_neighbor, now);
  }

  /// Takes constant time if nothing is due.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  [[nodiscard]] std::optional<Delivery> handle_message(const Tunnel& tunnel,
                                                       const TunnelMessage& message,
                                                       MutableByteView datagram);

  GatewayContext context_;
  TimePoint now_;  ///< Of the last input, for the datagrams that it causes.
  TunnelTable tunnels_{context_};
  UplinkClient uplink_client_{context_, tunnels_};
  MemberClient member_client_{context_, tunnels_};
  UplinkForwarder uplink_forwarder_{context_, tunnels_};
  MemberForwarder member_forwarder_{context_, tunnels_};
  RouteDemand demand_;
  bool needs_review_ = false;
};

}  // namespace roamlink
