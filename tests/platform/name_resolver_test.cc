#include "platform/traversal/name_resolver.h"

#include <gtest/gtest.h>

#include "crypto/random_sources.h"
#include "support/memory_state_cache.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

SocketAddress make_address(int host_number) {
  return parse_address(fmt::format("192.0.2.{}:7400", host_number));
}

/// Returns the translator for servers at the hosts 1 to 3, with the cached moves between hosts.
/// The loop does not run, so nothing is resolved or sent.
AddressTranslator load_translator(const std::map<int, int>& moves) {
  Bytes encoded(256);
  ByteWriter writer(encoded);
  writer.write(std::uint8_t{1});
  for (const auto& [signed_host, current_host] : moves) {
    writer.write_address(make_address(signed_host));
    writer.write_address(make_address(current_host));
  }
  MemoryStateCache cache;
  cache.store_value("moved-servers", writer.get_written());

  std::vector<ServerSpec> specs = make_server_specs(3);
  for (ServerSpec& spec : specs) spec.host = spec.name + ".test";
  SeededRandom random(1);
  const FleetAuthority fleet = FleetAuthority::create(specs, random).value();
  EventLoop loop;
  AddressTranslator result;
  NameResolver resolver(loop, cache, DeviceIdentity{},
                        [&](AddressTranslator translator) { result = std::move(translator); });
  resolver.set_servers(std::make_shared<const ServerIndex>(*fleet.get_pool_map(), DeviceId{}));
  return result;
}

TEST(NameResolverTest, FollowsAServerToAnAddressThatAnotherHasLeft) {
  const AddressTranslator translator = load_translator({{1, 2}, {2, 9}});
  EXPECT_EQ(translator.from_wire_address(make_address(2), false), make_address(1));
  EXPECT_EQ(translator.from_wire_address(make_address(9), false), make_address(2));
}

TEST(NameResolverTest, IgnoresAMoveToTheAddressOfAnotherServer) {
  EXPECT_EQ(load_translator({{2, 3}}), AddressTranslator());
  EXPECT_EQ(load_translator({{1, 2}, {2, 3}}), AddressTranslator());
}

}  // namespace
}  // namespace roamlink::test
