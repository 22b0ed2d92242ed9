#include "wire/ethernet_frame.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "support/test_fleet.h"

namespace roamlink {
namespace {

// Made by the Python package dpkt.
constexpr std::string_view kIpv4Frame =
    "0200000000010200000000020800450000210000400040114e90c0000201c63364071ce9c350000dee8a766f69636"
    "5";
constexpr std::string_view kIpv6Frame =
    "02000000000102000000000286dd60000000000d114020010db800000000000000000000000120010db80000000000"
    "000000000000071ce9c350000d7f4d766f696365";

std::string encode_example(std::string_view source, std::string_view destination) {
  std::array<std::uint8_t, 100> buffer{};
  ByteWriter writer(buffer);
  encode_ethernet_frame({.destination_mac = {2, 0, 0, 0, 0, 1},
                         .source_mac = {2, 0, 0, 0, 0, 2},
                         .destination = test::parse_address(destination),
                         .source = test::parse_address(source),
                         .payload = as_byte_view("voice")},
                        writer);
  return absl::BytesToHexString(std::string(as_string_view(writer.get_written())));
}

TEST(EthernetFrameTest, MatchesAnotherImplementation) {
  EXPECT_EQ(encode_example("192.0.2.1:7401", "198.51.100.7:50000"), kIpv4Frame);
  EXPECT_EQ(encode_example("[2001:db8::1]:7401", "[2001:db8::7]:50000"), kIpv6Frame);
}

TEST(EthernetFrameTest, IgnoresPaddingAndRejectsTruncation) {
  for (const std::string_view hex : {kIpv4Frame, kIpv6Frame}) {
    const std::string encoded = absl::HexStringToBytes(std::string(hex));
    const std::string padded = encoded + std::string(13, '\0');
    const EthernetFrame frame = decode_ethernet_frame(as_byte_view(padded)).value();
    EXPECT_EQ(as_string_view(frame.payload), "voice");
    EXPECT_EQ(frame.source_mac, (MacAddress{2, 0, 0, 0, 0, 2}));
    EXPECT_EQ(encode_example(frame.source.to_string(), frame.destination.to_string()), hex);
    for (std::size_t size = 0; size < encoded.size(); ++size) {
      EXPECT_FALSE(decode_ethernet_frame(as_byte_view(encoded).first(size))) << size;
    }
  }
}

TEST(EthernetFrameTest, RejectsOptionsFragmentsAndOtherProtocols) {
  // EtherType, header length, "more fragments", fragment offset, protocol and UDP length.
  for (const auto& [offset, value] :
       {std::pair{13, 0x06}, {14, 0x46}, {20, 0x20}, {21, 1}, {23, 6}, {39, 7}}) {
    std::string encoded = absl::HexStringToBytes(std::string(kIpv4Frame));
    encoded[offset] = static_cast<char>(value);
    EXPECT_FALSE(decode_ethernet_frame(as_byte_view(encoded))) << offset;
  }
}

}  // namespace
}  // namespace roamlink
