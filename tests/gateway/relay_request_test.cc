#include "gateway/relay_request.h"

#include <gtest/gtest.h>

#include "crypto/hop_authentication.h"
#include "wire/packet_header.h"

namespace roamlink {
namespace {

std::optional<RelayRequestKind> classify_flow_packet(std::optional<PacketSpace> space) {
  std::array<std::uint8_t, 32> packet{};
  ByteWriter writer(packet);
  if (space) encode_packet_header({.has_media = true, .space = *space}, writer);
  DatagramBuffer buffer;
  return classify_relay_request(seal_long_flow_packet(
      {.packet = space ? ByteView(packet) : ByteView{}}, SymmetricKey{}, buffer, TimePoint{1s}));
}

TEST(RelayRequestTest, ClassifiesAFlowPacketByItsContent) {
  EXPECT_EQ(classify_flow_packet(PacketSpace::kRealtime), RelayRequestKind::kVoice);
  EXPECT_EQ(classify_flow_packet(PacketSpace::kFirstFile), RelayRequestKind::kFile);
  EXPECT_EQ(classify_flow_packet(std::nullopt), RelayRequestKind::kOther);
}

TEST(RelayRequestTest, RefusesATruncatedFlowPacket) {
  EXPECT_EQ(classify_relay_request(Bytes{0x7f, 1, 2}), std::nullopt);
}

}  // namespace
}  // namespace roamlink
