#include "audio/rtp_packet.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "daemon/rtp_bridge.h"

namespace roamlink {
namespace {

using testing::ElementsAre;

Bytes make_datagram(std::uint8_t flags, const Bytes& rest) {
  Bytes datagram{flags, 0xef, 0x12, 0x34, 0, 0, 3, 0xc0, 0, 0, 0, 7};
  std::ranges::copy(rest, std::back_inserter(datagram));
  return datagram;
}

TEST(RtpPacketTest, EncodesTheFixedHeader) {
  EXPECT_EQ(encode_rtp_packet({{true, 111, 0x1234, 960, 7}, Bytes{5}}), make_datagram(0x80, {5}));
}

TEST(RtpPacketTest, RemovesSourcesExtensionAndPadding) {
  const Bytes datagram =
      make_datagram(0xb2, {1, 1, 1, 1, 2, 2, 2, 2, 0xbe, 0xde, 0, 1, 3, 3, 3, 3, 5, 6, 0, 0, 3});
  const RtpPacket packet = parse_rtp_packet(datagram).value_or(RtpPacket{});
  EXPECT_EQ(packet.header, (RtpHeader{true, 111, 0x1234, 960, 7}));
  EXPECT_THAT(Bytes(packet.payload.begin(), packet.payload.end()), ElementsAre(5, 6));
}

TEST(RtpPacketTest, RefusesALayoutThatExceedsTheDatagram) {
  for (const Bytes& datagram :
       {Bytes(11, 0x80), make_datagram(0x40, {5}), make_datagram(0x81, {1, 1, 1}),
        make_datagram(0x90, {0xbe, 0xde, 0, 1, 3}), make_datagram(0xa0, {5, 3}),
        make_datagram(0xa0, {5, 0}), make_datagram(0xa0, {})}) {
    EXPECT_FALSE(parse_rtp_packet(datagram)) << testing::PrintToString(datagram);
  }
}

std::vector<std::pair<int, int>> list_ports(std::string_view bridge, int count) {
  std::vector<std::pair<int, int>> ports;
  const auto streams =
      list_rtp_addresses(parse_bridge_addresses(kRtpBridgeOption, bridge).value(), count);
  for (const BridgeAddresses& stream : streams.value_or(std::vector<BridgeAddresses>())) {
    ports.emplace_back(stream.listen.get_port(), stream.forward.get_port());
  }
  return ports;
}

TEST(RtpAddressTest, NoStreamUsesAPortOfAnother) {
  using Ports = std::pair<int, int>;
  EXPECT_THAT(list_ports("127.0.0.1:5004=127.0.0.1:6000", 2),
              ElementsAre(Ports(5004, 6000), Ports(5006, 6002)));
  EXPECT_THAT(list_ports("127.0.0.1:5004=127.0.0.1:5006", 2),
              ElementsAre(Ports(5004, 5006), Ports(5008, 5010)));
  EXPECT_THAT(list_ports("[::1]:5008=[::1]:5004", 3),
              ElementsAre(Ports(5008, 5004), Ports(5010, 5006), Ports(5016, 5012)));
  EXPECT_THAT(list_ports("127.0.0.1:5004=127.0.0.1:65534", 2), testing::IsEmpty());
}

}  // namespace
}  // namespace roamlink
