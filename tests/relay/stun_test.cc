#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "support/test_fleet.h"
#include "wire/stun_responder.h"

namespace roamlink::test {
namespace {

// The magic cookie and the transaction id of the examples in RFC 5769.
constexpr std::string_view kIdentifier = "2112a442b7e7a701bc34d686fa87dfae";

class StunTest : public ::testing::Test {
 protected:
  /// All values are hexadecimal.
  std::string answer_request(std::string_view header, std::string_view attributes,
                             std::string_view source = "192.0.2.1:32853") {
    const std::string request =
        absl::HexStringToBytes(fmt::format("{}{}{}", header, kIdentifier, attributes));
    return absl::BytesToHexString(std::string(as_string_view(
        responder_.answer_request(as_byte_view(request), parse_address(source), TimePoint(1s)))));
  }

  StunResponder responder_;
};

TEST_F(StunTest, EncodesTheAddressesOfRfc5769) {
  EXPECT_EQ(answer_request("00010000", ""),
            fmt::format("0101000c{}002000080001a147e112a643", kIdentifier));
  EXPECT_THAT(answer_request("00010008", "8022000161000000",
                             "[2001:db8:1234:5678:11:2233:4455:6677]:32853"),
              ::testing::EndsWith("002000140002a1470113a9faa5d3f179bc25f4b5bed2b9d9"));
}

TEST_F(StunTest, ReportsAnUnknownAttributeAndIgnoresMalformedRequests) {
  EXPECT_EQ(answer_request("00010008", "0003000400000006"),
            fmt::format("01110010{}0009000400000414000a000200030000", kIdentifier));
  EXPECT_EQ(answer_request("00010004", ""), "");
  EXPECT_EQ(answer_request("00010004", "80220008"), "");
  EXPECT_EQ(answer_request("01010000", ""), "");
}

TEST_F(StunTest, IgnoresKnownAttributesAndListsEachUnknownOne) {
  const std::string success = answer_request("00010000", "");
  EXPECT_EQ(answer_request("00010008", "00060003626f6200"), success);  // USERNAME.
  EXPECT_EQ(answer_request("00010008", "0008000000030000"), success);  // After MESSAGE-INTEGRITY.
  EXPECT_EQ(answer_request("00010014", "0003000000060000007000000003000000710000"),
            fmt::format("01110014{}0009000400000414000a00060003007000710000", kIdentifier));
}

TEST_F(StunTest, AnswersAtMostItsRate) {
  int response_count = 0;
  for (int count = 0; count < 2000; ++count)
    response_count += answer_request("00010000", "").empty() ? 0 : 1;
  EXPECT_EQ(response_count, 1000);
}

}  // namespace
}  // namespace roamlink::test
