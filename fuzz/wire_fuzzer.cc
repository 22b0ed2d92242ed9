// Passes the input to one decoder, which the first byte selects.

#include "crypto/certificate.h"
#include "crypto/hop_authentication.h"
#include "crypto/pool_key.h"
#include "crypto/pool_map_codec.h"
#include "crypto/random_sources.h"
#include "directory/device_pool_map.h"
#include "registry/registry_status.h"
#include "support/fuzz_input.h"
#include "support/memory_state_cache.h"
#include "support/test_fleet.h"
#include "wire/beacon.h"
#include "wire/call_list.h"
#include "wire/ethernet_frame.h"
#include "wire/fan_out_flows.h"
#include "wire/frame_payload.h"
#include "wire/hop_messages.h"
#include "wire/packet_header.h"
#include "wire/peer_datagram.h"
#include "wire/realtime_payload.h"
#include "wire/registry_messages.h"
#include "wire/relay_messages.h"
#include "wire/replication_messages.h"
#include "wire/stream_frame.h"
#include "wire/stun.h"
#include "wire/transfer_messages.h"
#include "wire/tunnel_messages.h"

namespace roamlink::fuzz {
namespace {

template <auto Decode>
void run_decoder(ByteView input) {
  std::ignore = Decode(input);
}

template <auto Encode>
Bytes encode_to_bytes(const auto& message) {
  if constexpr (requires { Encode(message); }) {
    return Encode(message);
  } else {
    Bytes encoded(2 * kMaxDatagramSize);
    ByteWriter writer(encoded);
    Encode(message, writer);
    encoded.resize(writer.get_size());
    return encoded;
  }
}

/// `TagSize` is the size of the tag that `Decode` expects and `Encode` does not write.
template <auto Decode, auto Encode, std::size_t TagSize = 0>
void check_round_trip(ByteView input) {
  const auto message = Decode(input);
  if (!message) return;
  const Bytes encoded = encode_to_bytes<Encode>(*message);
  Bytes tagged = encoded;
  tagged.resize(encoded.size() + TagSize);
  const auto decoded = Decode(tagged);
  check_invariant(decoded && encode_to_bytes<Encode>(*decoded) == encoded,
                  "a decoded message has a stable encoding");
}

void check_hop_request(ByteView input) {
  const std::optional<HopRequest> request = decode_hop_request(input);
  if (request && std::holds_alternative<ShortFlowPacket>(*request)) {
    std::ignore = verify_short_flow_tag(input, {}, {});
    check_round_trip<decode_hop_request, encode_hop_request, kShortFlowTagSize>(input);
  } else {
    check_round_trip<decode_hop_request, encode_hop_request, kRelayTagSize>(input);
  }
}

void check_frame_payload(ByteView input) {
  const std::optional<RealtimePayload> payload = decode_frame_payload(input, CallNumber{});
  if (!payload) return;
  check_invariant(fits_frame_packet(*payload), "decoded frames fit a frame packet");
  check_invariant(
      decode_frame_payload(encode_to_bytes<encode_frame_payload>(*payload), {}).has_value() &&
          decode_realtime_payload(encode_to_bytes<encode_realtime_payload>(*payload)).has_value(),
      "decoded frames have a valid encoding in both kinds of packet");
}

void decode_stream(ByteView input) {
  Bytes buffer(input.begin(), input.end());
  MutableByteView remaining(buffer);
  while (const auto frame = decode_stream_frame(remaining)) {
    check_invariant(!frame->payload.empty() && frame->payload.size() <= kMaxDatagramSize,
                    "a stream frame has 1 to kMaxDatagramSize bytes");
  }
}

/// The input is the transaction id and the attributes of a Binding request.
void answer_stun_request(ByteView input) {
  constexpr std::size_t kTransactionIdSize = 12;
  Bytes request(8 + input.size());
  ByteWriter request_writer(request);
  request_writer.write(0x0001, 2);
  request_writer.write(input.size() - kTransactionIdSize, 2);
  request_writer.write(0x2112a442, 4);
  request_writer.write_bytes(input);
  std::ignore = decode_stun_response(input);
  std::array<std::uint8_t, kMaxStunResponseSize> response{};
  ByteWriter writer(response);
  std::ignore = write_stun_response(request, SocketAddress(Bytes(16), 1), writer);
  check_invariant(writer.is_valid(), "a STUN response fits kMaxStunResponseSize");
}

/// The input is the value of `kPoolMapCacheKey`.
void load_stored_pool_map(ByteView input) {
  static const DeviceIdentity kIdentity = [] {
    SeededRandom random(1);
    return test::create_test_fleet(random).issue_device("alice", random);
  }();
  test::MemoryStateCache cache;
  cache.store_value(kPoolMapCacheKey, input);
  const std::shared_ptr<const PoolMap> map = load_device_pool_map(kIdentity, cache);
  test::MemoryStateCache durable_cache;
  durable_cache.store_value(kPoolMapCacheKey, cache.load_value(kPoolMapCacheKey).value());
  check_invariant(
      load_device_pool_map(kIdentity, durable_cache)->get_revocations() == map->get_revocations(),
      "the value of kPoolMapCacheKey has all revocations");
}

constexpr auto kDecoders = std::to_array<void (*)(ByteView)>(
    {check_round_trip<decode_call_list, encode_call_list>,
     check_round_trip<decode_candidate_set, encode_candidate_set>,
     check_round_trip<decode_gateway_envelope, encode_gateway_envelope>,
     check_round_trip<decode_handshake_payload, encode_handshake_payload>,
     check_round_trip<decode_local_message, encode_local_message, kBeaconTagSize>,
     check_round_trip<decode_peer_datagram, encode_peer_datagram>,
     check_round_trip<decode_pool_map_contents, encode_pool_map_contents>,
     check_round_trip<decode_realtime_payload, encode_realtime_payload>,
     check_round_trip<decode_registry_reply, encode_registry_reply>,
     check_round_trip<decode_registry_request, encode_registry_request>,
     check_round_trip<decode_relay_message, encode_relay_message, kRelayTagSize>,
     check_round_trip<decode_route_update, encode_route_update>,
     check_round_trip<decode_transfer_message, encode_transfer_message>,
     check_round_trip<decode_tunnel_datagram, encode_tunnel_datagram, kRelayTagSize>,
     check_round_trip<decode_unsealed_datagram, encode_unsealed_datagram>,
     run_decoder<decode_ethernet_frame>,
     run_decoder<decode_file_segment>,
     run_decoder<decode_packet_header>,
     run_decoder<decode_pool_keys>,
     run_decoder<decode_registry_status>,
     run_decoder<decode_replication_header>,
     run_decoder<decode_reply_header>,
     run_decoder<decode_request_header>,
     answer_stun_request,
     decode_stream,
     load_stored_pool_map,
     [](ByteView input) { std::ignore = decode_certificate(input); },
     [](ByteView input) {
       std::vector<ReplicationMessage> messages;
       std::ignore = decode_replication_messages(input, messages);
     },
     check_frame_payload,
     check_hop_request,
     check_round_trip<decode_flow_report, encode_flow_report, kRelayTagSize>,
     [](ByteView input) { std::ignore = open_flow_report(input, {}, TimePoint{}); },
     [](ByteView input) { std::ignore = open_hop_trailer(input, {}, LinkId{}); },
     [](ByteView input) { std::ignore = decode_fan_out_flows({.entries = input}); }});

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using roamlink::fuzz::kDecoders;
  if (size == 0 || size - 1 > roamlink::kMaxDatagramSize) return -1;
  kDecoders[data[0] % kDecoders.size()]({data + 1, size - 1});
  return 0;
}
