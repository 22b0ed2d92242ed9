// Compares the product's bytes with those of test_wire_vectors.py, an independent implementation.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <map>

#include "call/frame_packet.h"
#include "crypto/hop_authentication.h"
#include "support/test_fleet.h"

namespace roamlink {
namespace {

SymmetricKey make_key(std::uint8_t byte) {
  SymmetricKey key{};
  key.fill(byte);
  return key;
}

TEST(WireVectorsTest, SealedMessagesEqualTheVectors) {
  constexpr DeviceId kListener{0xa1a2a3a4a5a6a7a8};
  constexpr CallNumber kCall{13};
  constexpr TimePoint kNow{0x12345678 * kTimestampTick};
  constexpr HopFields kFields{.requests_report = true, .interval = 40ms};
  constexpr DownlinkStatus kStatus{0.5F, 12ms, 34ms, /*is_congested=*/true};
  const SymmetricKey forwarding_key = make_key(2);
  const SymmetricKey hop_key = derive_hop_key(make_key(3));
  PacketProtector protector({.send_key = make_key(1)}, ConnectionId{0xc1c2c3c4});
  std::map<std::string, std::string> vectors;
  const auto add_vector = [&](const std::string& name, ByteView bytes) {
    vectors[name] = fmt::format("{:02x}", fmt::join(bytes, ""));
  };

  DatagramBuffer frame_buffer{};
  const ByteView packet =
      seal_frame_packet({.timestamp = 0xabcde,
                         .frames = {{kCall, 0x0102, false, false, 20ms, as_byte_view("abcd")},
                                    {kCall, 0x0103, true, false, 0ms, as_byte_view("efgh")}}},
                        protector, frame_buffer);
  add_vector("regular_frame_packet", packet);
  DatagramBuffer buffer{};
  add_vector("irregular_frame_packet",
             seal_frame_packet({.timestamp = 0xabcde,
                                .frames = {{kCall, 0x0102, false, true, 20ms, as_byte_view("abcd")},
                                           {kCall, 0x0103, false, false, 0ms, as_byte_view("ef")}}},
                               protector, buffer));
  add_vector("long_flow_packet", seal_long_flow_packet({.listener = kListener,
                                                        .sender_serial = 77,
                                                        .hop = HopId{0x0a0b},
                                                        .fields = kFields,
                                                        .sender_link = LinkId{3},
                                                        .options = {.is_emergency = true},
                                                        .handover = Handover{0x0005, 101ms, 79ms},
                                                        .packet = packet},
                                                       forwarding_key, buffer, kNow));
  add_vector("short_flow_packet", seal_short_flow_packet(kListener, FlowId{0x0f10}, kFields, packet,
                                                         forwarding_key, buffer, kNow));
  add_vector("flow_report", seal_flow_report({.hop = HopId{0x0a0b},
                                              .arrival = HopTime{0x9abc},
                                              .transit_differences = {-1500us, std::nullopt},
                                              .packet_count = 200,
                                              .listener = kStatus,
                                              .unanswered = {0x0100, 8ms},
                                              .flow = FlowId{0x0f10}},
                                             make_wide_hop_time(kNow), forwarding_key, buffer));
  ByteWriter writer(buffer);
  writer.write_bytes(packet);
  add_vector("packet_with_trailer",
             append_hop_trailer({{false, 20ms, HopTime{0x9abc}}, 9}, &hop_key, LinkId{3}, writer));
  add_vector("link_report", seal_link_report({.binding = make_binding_id(kListener, LinkId{3}),
                                              .echo = HopTime{0x9abc},
                                              .echo_age = 7ms,
                                              .status = kStatus,
                                              .preferred_link = LinkId{3},
                                              .standby_link = LinkId{4},
                                              .is_overdue = true,
                                              .bind_sequence = 1000},
                                             hop_key, buffer));
  add_vector("bind_response",
             seal_relay_message(BindResponse{.link = LinkId{3},
                                             .sequence = 1000,
                                             .cookie = AddressCookie{0x636f6f6b696521},
                                             .observed_address = test::parse_address("10.0.0.1:9"),
                                             .features = kHopFeature | kFramePacketFeature},
                                forwarding_key, buffer));

  const std::map<std::string, std::string> expected_vectors{
#include "wire_vectors.inc"
  };
  EXPECT_EQ(vectors, expected_vectors);
}

}  // namespace
}  // namespace roamlink
