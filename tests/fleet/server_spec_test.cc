#include "fleet/server_spec.h"

#include "support/result_matchers.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;

TEST(ServerSpecTest, ParsesLiteralsAndHostNames) {
  const ServerSpec spec = resolve_server_spec("a=[::1]:7400,tls_port=443,zone=east").value();
  EXPECT_EQ(spec.tls_port, 443);
  EXPECT_EQ(spec.name, "a");
  EXPECT_EQ(spec.zone, "east");
  EXPECT_EQ(spec.host, "::1");
  EXPECT_THAT(spec.addresses, ElementsAre(parse_address("[::1]:7400")));
  EXPECT_EQ(resolve_server_spec("a=[::1]:7400,zone=east,tls_port=443").value().zone, "east");
  EXPECT_THAT(resolve_server_spec("a=127.0.0.2:1").value().addresses,
              ElementsAre(parse_address("127.0.0.2:1")));
  EXPECT_EQ(resolve_server_spec("a=localhost:7400").value().addresses.front(),
            parse_address("127.0.0.1:7400"));
}

TEST(ServerSpecTest, RejectsMalformedText) {
  for (const char* text :
       {"", "a", "a=127.0.0.1", "=127.0.0.1:1", "../a=127.0.0.1:1", "a=::1:7400", "a=127.0.0.1:0",
        "a=127.0.0.1:65536", "a=127.0.0.1:-1", "a=127.1:7400", "a=127.0.0.256:7400",
        "a=0.0.0.0:7400", "a=[::]:7400", "a=224.0.0.1:7400",
        "a=127.0.0.1:1,zone=", "a=127.0.0.1:1,region=east"}) {
    EXPECT_THAT(resolve_server_spec(text), IsError(ErrorCode::kInvalidArgument, "")) << text;
  }
  EXPECT_THAT(resolve_server_spec(std::string(1'000'000, 'a')),
              IsError(ErrorCode::kInvalidArgument, "expected"));
}

}  // namespace
}  // namespace roamlink::test
