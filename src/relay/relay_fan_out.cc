// The part of RelayServer that copies one packet of a group call to each of its listeners.

#include "relay/relay_server.h"
#include "wire/fan_out_flows.h"

namespace roamlink {

void RelayServer::handle_request(const FanOutRequest& request, const Input& input) {
  const SymmetricKey* cached_key = authenticate_sender(request.sender_serial, input.datagram);
  if (cached_key == nullptr) return;
  const SymmetricKey key = *cached_key;
  if (request.has_flows) return copy_to_flows(request, key, input);
  const std::optional<FanOutEntries> entries = decode_fan_out_entries(request);
  if (!entries) {
    ++stats_.malformed_count;
    return;
  }
  if (!accept_fan_out(request)) return;
  // Each copy is a request in the sender's name, so it counts against the sender's share here and
  // at the listener's relay, which also checks the route.
  for (const FanOutEntry& entry : *entries) {
    DatagramBuffer buffer;
    ByteWriter writer(buffer);
    if (entry.is_probe) {
      writer.write_bytes(entry.packet.header);
      writer.write_bytes(entry.packet.trailer);
    } else {
      encode_shared_packet(entry.packet, writer);
    }
    pass_to_relay(entry.server,
                  {entry.is_probe ? TrafficClass::kCheck : TrafficClass::kVoice, entry.binding,
                   request.sender_serial, writer.get_written(), entry.needs_recent_proof},
                  key, input);
  }
}

bool RelayServer::accept_fan_out(const FanOutRequest& request) {
  if (request.relay == server_id_ && fan_out_filter_.accept_request(request)) return true;
  ++stats_.replayed_count;
  return false;
}

void RelayServer::copy_to_flows(const FanOutRequest& request, const SymmetricKey& key,
                                const Input& input) {
  const std::vector<FanOutFlow> entries = decode_fan_out_flows(request);
  if (entries.empty()) {
    ++stats_.malformed_count;
    return;
  }
  if (!accept_fan_out(request)) return;
  for (auto [server, flow, packet] : entries) {
    DatagramBuffer packet_buffer;
    ByteWriter packet_writer(packet_buffer);
    if (!request.body.empty()) encode_shared_packet(packet, packet_writer);
    flow.packet = packet_writer.get_written();
    // This relay's own report goes to the source of the request.
    if (server == server_id_) flow.report_binding.reset();
    DatagramBuffer buffer;
    ByteWriter writer(buffer);
    encode_hop_request(flow, writer);
    const ByteView datagram = append_relay_tag(key, writer);
    if (datagram.empty()) {
      ++stats_.malformed_count;
    } else if (server != server_id_) {
      send_to_relay(
          server, request.sender_serial, TrafficClass::kVoice, datagram,
          flow.options.allows_long_timeout ? LimitExtension::kCurrentRtt : LimitExtension::kNone,
          input);
    } else if (dispatch_datagram_) {
      dispatch_datagram_(input.flow, datagram, input.arrival_time);
    } else {
      handle_request(flow, {input.flow, datagram, input.arrival_time, input.now});
    }
  }
}

void RelayServer::pass_to_relay(ServerId server, const ForwardRequest& request,
                                const SymmetricKey& key, const Input& input) {
  if (server == server_id_ && !dispatch_datagram_) return accept_packet(request, input);
  DatagramBuffer buffer;
  const ByteView datagram = seal_relay_message(request, key, buffer);
  if (server == server_id_) return dispatch_datagram_(input.flow, datagram, input.arrival_time);
  send_to_relay(server, request.sender_serial, request.traffic_class, datagram,
                LimitExtension::kNone, input);
}

}  // namespace roamlink
