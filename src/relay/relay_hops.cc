// The part of RelayServer that serves flows, link reports and downlinks.

#include "crypto/hop_authentication.h"
#include "relay/relay_server.h"

namespace roamlink {
namespace {

/// Realtime packets wait for any link of their listener, so they are held under one binding id.
BindingId get_hold_key(DeviceId listener, const Downlink::Packet& packet) {
  return make_binding_id(listener, packet.is_realtime() ? LinkId{} : packet.delivery.link);
}

}  // namespace

void RelayServer::handle_request(const LongFlowPacket& packet, const Input& input) {
  const SymmetricKey* key = authenticate_sender(packet.sender_serial, input.datagram);
  if (key == nullptr) return;
  const std::optional<PacketHeader> header = decode_packet_header(packet.packet);
  if (!header && !packet.packet.empty()) {
    ++stats_.malformed_count;
    return;
  }
  RelayFlow* flow = flows_.open_flow(packet, *key, input.now);
  if (flow == nullptr) {
    ++stats_.overflow_count;
    return;
  }
  sweep_time_ = std::min(sweep_time_, input.now + kSweepInterval);
  if (!accept_flow_packet(*flow, packet.get_wide_time(), input)) return;
  flow->apply_header(packet, header, input.now);
  // A short packet can follow only once the relay knows the connection.
  forward_flow_packet(
      *flow, packet.fields, packet.get_wide_time(),
      {packet.packet,
       header,
       packet.sender_serial,
       packet.traffic_class,
       {packet.fields.interval, packet.options, packet.file_link, flow->get_handover()},
       input.arrival_time},
      /*reports_flow_id=*/header && header->space == PacketSpace::kRealtime && !header->is_shared,
      packet.report_binding, input);
}

void RelayServer::handle_request(const ShortFlowPacket& packet, const Input& input) {
  RelayFlow* flow = flows_.find_flow(packet, input.now);
  const std::optional<ConnectionId> connection = flow ? flow->get_connection() : std::nullopt;
  if (!connection) {
    ++stats_.undeliverable_count;
    return;
  }
  const WideHopTime time = flow->widen_time(packet.fields.time);
  if (!verify_short_flow_tag(input.datagram, {flow->listener, *connection, time},
                             flow->forwarding_key)) {
    ++stats_.unauthenticated_count;
    return;
  }
  if (!accept_flow_packet(*flow, time, input)) return;
  DatagramBuffer buffer;
  ByteWriter writer(buffer);
  restore_frame_packet(packet, *connection, writer);
  const std::optional<PacketHeader> header = decode_packet_header(writer.get_written());
  if (!header || !writer.is_valid()) {
    ++stats_.malformed_count;
    return;
  }
  forward_flow_packet(*flow, packet.fields, time,
                      {writer.get_written(),
                       header,
                       flow->sender_serial,
                       TrafficClass::kVoice,
                       {packet.fields.interval, flow->get_options(), {}, flow->get_handover()},
                       input.arrival_time},
                      /*reports_flow_id=*/false, /*report_binding=*/std::nullopt, input);
}

bool RelayServer::accept_flow_packet(const RelayFlow& flow, WideHopTime time, const Input& input) {
  if (flow.is_replayed(time)) {
    ++stats_.replayed_count;
    return false;
  }
  // Without a kernel timestamp, a report would blame the speaker's uplink for the relay's delay.
  if (input.now - input.arrival_time > SendQueue::kMaxMediaAge) {
    ++stats_.expired_count;
    return false;
  }
  return true;
}

void RelayServer::forward_flow_packet(RelayFlow& flow, const HopFields& fields, WideHopTime time,
                                      const Downlink::Packet& packet, bool reports_flow_id,
                                      std::optional<BindingId> report_binding, const Input& input) {
  const TimePoint now = input.now;
  ++stats_.flow_packet_count;
  FlowReport report = flow.record_packet(time, input.receive_time);
  BindingTable::BindingList bindings = bindings_.list_bindings(flow.listener);
  const Downlink::Context context{bindings, *this, stats_, now};
  Downlink& downlink = open_downlink(flow.listener, context);
  if (packet.bytes.empty()) {
    downlink.handle_probe(packet, context);
  } else if (!downlink.forward_packet(packet, context)) {
    hold_packet(flow.listener, packet, now);
  }

  if (!fields.requests_report && !flow.needs_report(downlink.get_status(now), now)) return;
  downlink.describe_links(packet, context, report);
  if (reports_flow_id) report.flow = flow.id;
  // The packet of a fan-out comes from another relay.
  if (!report_binding) report.source = flow.poll_source_digest(input.flow.remote);
  flow.record_report(report, now);
  ++stats_.flow_report_count;
  ByteView reply = seal_flow_report(report, time, flow.forwarding_key, buffer_);
  DatagramBuffer buffer;
  if (report_binding) {
    reply = seal_relay_message(
        ForwardRequest{TrafficClass::kFeedback, *report_binding, flow.sender_serial, reply},
        flow.forwarding_key, buffer);
  }
  // It is smaller than the flow packet, so the source address needs no proof.
  enqueue_datagram(flow.sender_serial, {input.flow, TrafficClass::kFeedback, reply},
                   input.arrival_time, input.arrival_time + SendQueue::kMaxMediaAge);
}

void RelayServer::handle_request(const LinkReport& report, const Input& input) {
  const TimePoint now = input.now;
  const Binding* binding = bindings_.find_binding(report.binding);
  if (binding == nullptr || !binding->routes ||
      !verify_relay_tag(input.datagram, binding->routes->get_hop_key())) {
    ++stats_.unauthenticated_count;
    return;
  }
  if (now - input.arrival_time > kMaxRequestWait) {
    ++stats_.expired_count;
    return;
  }
  // Media needs a recent proof, so this refuses a recorded report before its echo is valid again.
  if (static_cast<std::int32_t>(report.bind_sequence - binding->sequence) < 0) {
    ++stats_.replayed_count;
    return;
  }
  // The NAT mapping has changed, or somebody has copied the report. The request is the smaller.
  if (!report.is_from_other_source && !binding->has_address(input.flow)) {
    send_proof_request({binding->device, binding->serial, binding->link, input.flow}, now,
                       /*requires_cookie=*/true);
  }
  if (!binding->hop->accept_report(report, now)) {
    ++stats_.stale_report_count;
    return;
  }
  ++stats_.link_report_count;
  BindingTable::BindingList bindings = bindings_.list_bindings(binding->device);
  const Downlink::Context context{bindings, *this, stats_, now};
  open_downlink(binding->device, context).handle_report(report, *binding, context);
  release_to_downlink(*binding, now);
}

Downlink& RelayServer::open_downlink(DeviceId listener, const Downlink::Context& context) {
  return context.bindings.empty() ? unbound_downlink_ : downlinks_[listener];
}

bool RelayServer::forward_to_downlink(DeviceId listener, const Downlink::Packet& packet,
                                      TimePoint now) {
  BindingTable::BindingList bindings = bindings_.list_bindings(listener);
  const Downlink::Context context{bindings, *this, stats_, now};
  return open_downlink(listener, context).forward_packet(packet, context);
}

void RelayServer::hold_packet(DeviceId listener, const Downlink::Packet& packet, TimePoint now) {
  const ForwardRequest request{packet.traffic_class, get_hold_key(listener, packet),
                               packet.sender_serial, packet.bytes};
  if (!hold_queue_.hold_packet(request, packet.delivery, packet.arrival_time, now))
    ++stats_.undeliverable_count;
}

void RelayServer::release_to_downlink(const Binding& binding, TimePoint now) {
  const auto try_forward = [&](const HeldPacket& held) {
    const Downlink::Packet packet{held.packet,        decode_packet_header(held.packet),
                                  held.sender_serial, held.traffic_class,
                                  held.delivery,      held.arrival_time};
    if (packet.header) return forward_to_downlink(binding.device, packet, now);
    if (held.delivery.link != binding.link) return false;
    send_to_binding(binding, held.sender_serial, held.traffic_class, held.packet, held.arrival_time,
                    now);
    return true;
  };
  hold_queue_.release_packets(make_binding_id(binding.device, LinkId{}), try_forward, now);
  if (binding.link != LinkId{})
    hold_queue_.release_packets(make_binding_id(binding.device, binding.link), try_forward, now);
}

void RelayServer::send_packet(const Binding& binding, const Downlink::Packet& packet,
                              const HopTrailer& trailer, TimePoint expiry_time) {
  ByteWriter writer(buffer_);
  writer.write_bytes(packet.bytes);
  const ByteView datagram = append_hop_trailer(
      trailer, binding.routes ? &binding.routes->get_hop_key() : nullptr, binding.link, writer);
  if (datagram.empty()) {
    ++stats_.malformed_count;
    return;
  }
  enqueue_datagram(packet.sender_serial, {binding.flow, packet.traffic_class, datagram},
                   packet.arrival_time, expiry_time);
}

void RelayServer::request_proof(const Binding& binding, TimePoint now) {
  send_proof_request(binding.get_address(), now, /*requires_cookie=*/true);
}

}  // namespace roamlink
