#include "sim/load/endpoints/socket_network.h"

namespace roamlink::load {

void SocketNetwork::schedule_core_arrival(sim::DatagramPointer datagram, sim::AddressOwner owner,
                                          sim::RunTime time) {
  const sim::DatagramOrigin& origin = datagram->origin;
  const sim::Link& link =
      get_world().phones[origin.phone].links[to_underlying(origin.path_end.link)];
  const sim::LinkAddress& address =
      link.get_epoch(origin.send_time).get_address(origin.family).value();
  const SocketHandle& source = socket_context_.public_sockets.at({address.gateway, address.slot});
  if (owner.kind == sim::OwnerKind::kGateway) {
    send_to_socket(source, socket_context_.gateway_sockets[owner.index], std::move(datagram),
                   {HopKind::kCore, time});
    return;
  }
  // A server cannot hold a datagram until its due time, so the sender does.
  datagram->origin.server = owner.index;
  post_event(*source.partition, sim::EventKind::kCoreArrival, source.index, time,
             std::move(datagram));
}

void SocketNetwork::schedule_delivery(sim::DatagramPointer datagram, sim::RunTime time) {
  const sim::DatagramOrigin& origin = datagram->origin;
  if (origin.path_kind != sim::PathKind::kLocal) {
    NetworkPartition::schedule_delivery(std::move(datagram), time);
    return;
  }
  const SocketContext::Sockets& sockets = socket_context_.lan_sockets;
  const SocketHandle& source = sockets.at({origin.phone, to_underlying(origin.path_end.link)});
  const SocketHandle& target =
      sockets.at({datagram->target_phone, to_underlying(datagram->target_end.link)});
  observe_delivery(*datagram, time);
  send_to_socket(source, target.address, std::move(datagram), {HopKind::kLan, time});
}

void SocketNetwork::send_to_socket(const SocketHandle& source, const SocketAddress& target,
                                   sim::DatagramPointer datagram, const Hop& hop) {
  if (hop.due_time >= get_world().scenario.duration) return;
  append_label(*datagram, hop);
  datagram->destination = target;
  const sim::RunTime send_time = datagram->origin.send_time;
  post_event(*source.partition, sim::EventKind::kSend, source.index, send_time,
             std::move(datagram));
}

}  // namespace roamlink::load
