#include "crypto/pool_map.h"

#include <map>
#include <numeric>
#include <set>

#include "base/random.h"
#include "crypto/random_sources.h"
#include "support/result_matchers.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

using testing::Contains;

class PoolMapTest : public testing::Test {
 protected:
  FleetAuthority create_fleet(std::size_t server_count, std::size_t zone_count) {
    return FleetAuthority::create(make_server_specs(server_count, zone_count), random).value();
  }

  SeededRandom random{1};
};

TEST_F(PoolMapTest, DecodesOnlyAuthenticEncoding) {
  FleetAuthority authority = create_fleet(3, 3);
  ASSERT_THAT(authority.revoke_serials(std::array{70'000U, 69'000U}), IsOk());
  const ByteView encoded = authority.get_pool_map()->get_encoded();
  const AuthorityKey& key = authority.get_authority_key();
  EXPECT_EQ(PoolMap::decode(encoded, key).value()->get_contents(),
            authority.get_pool_map()->get_contents());

  EXPECT_FALSE(PoolMap::decode(encoded, create_fleet(3, 3).get_authority_key()));
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    EXPECT_FALSE(PoolMap::decode(encoded.first(index), key));
    Bytes changed(encoded.begin(), encoded.end());
    changed[index] ^= 1;
    EXPECT_FALSE(PoolMap::decode(changed, key));
  }
}

TEST_F(PoolMapTest, RejectsConflictingServers) {
  std::vector<ServerSpec> specs = make_server_specs(2);
  specs[1].addresses = {specs[0].addresses[0].with_port(7403)};
  EXPECT_THAT(FleetAuthority::create(specs, random),
              IsError(ErrorCode::kInvalidArgument, "both use 192.0.2.1:7403"));
  specs[1].addresses = {specs[0].addresses[0].with_port(65533)};
  EXPECT_THAT(FleetAuthority::create(specs, random), IsError(ErrorCode::kInvalidArgument, "65532"));
  specs[1].addresses = {specs[0].addresses[0].with_port(7404)};
  EXPECT_THAT(FleetAuthority::create(specs, random), IsOk());
  specs[1].name = specs[0].name;
  EXPECT_THAT(FleetAuthority::create(specs, random), IsError(ErrorCode::kInvalidArgument, "twice"));
}

TEST_F(PoolMapTest, HoldsAtMost1024Servers) {
  std::vector<ServerSpec> specs(1025, make_server_specs(1).front());
  for (std::size_t index = 0; index < specs.size(); ++index) {
    specs[index].name = fmt::format("server{}", index);
    specs[index].addresses = {specs[index].addresses.front().with_port(1000 + 4 * index)};
  }
  EXPECT_THAT(FleetAuthority::create(specs, random), IsError(ErrorCode::kInvalidArgument, "1024"));
  specs.pop_back();
  EXPECT_THAT(FleetAuthority::create(specs, random), IsOk());
}

TEST_F(PoolMapTest, HoldsAtMost100000Revocations) {
  FleetAuthority authority = create_fleet(3, 3);
  std::vector<std::uint32_t> serials(100'000);
  std::iota(serials.begin(), serials.end(), 1000);
  EXPECT_THAT(authority.revoke_serials(serials), IsOk());
  EXPECT_THAT(authority.revoke_serials(std::array{999U}),
              IsError(ErrorCode::kLimitExceeded, "100000"));
}

TEST_F(PoolMapTest, HomeServersAreDistinctAndSpanZones) {
  for (std::size_t server_count = 1; server_count <= 7; ++server_count) {
    for (std::size_t zone_count = 1; zone_count <= server_count; ++zone_count) {
      const auto map = create_fleet(server_count, zone_count).get_pool_map();
      for (int count = 0; count < 100; ++count) {
        const HomeServers servers = map->get_home_servers(generate_random<DeviceId>(random));
        std::set<std::string> zones;
        for (const ServerId id : servers) zones.insert(map->find_server(id)->zone);
        ASSERT_EQ(std::set(servers.begin(), servers.end()).size(), servers.size());
        ASSERT_EQ(servers.size(), std::min(server_count, kHomeServerCount));
        ASSERT_EQ(zones.size(), std::min(zone_count, kHomeServerCount));
      }
    }
  }
}

TEST_F(PoolMapTest, BalancesDevicesOverServers) {
  const auto map = create_fleet(30, 3).get_pool_map();
  std::map<ServerId, int> device_counts;
  for (int index = 0; index < 40'000; ++index) {
    const DeviceId device = compute_device_id(fmt::format("phone{}", index));
    for (const ServerId id : map->get_home_servers(device)) ++device_counts[id];
  }
  ASSERT_EQ(device_counts.size(), 30U);
  // Four standard deviations of the binomial distribution.
  for (const auto& [id, device_count] : device_counts) EXPECT_NEAR(device_count, 4000, 240);
}

TEST_F(PoolMapTest, JoiningServerReplacesAtMostOneHomeServer) {
  FleetAuthority authority = create_fleet(9, 3);
  const auto old_map = authority.get_pool_map();
  PoolMapContents contents = old_map->get_contents();
  authority.append_server(contents, make_server_specs(10).back(), ServerState::kJoining);
  ASSERT_THAT(authority.publish_pool_map(contents), IsOk());

  int moved_count = 0;
  for (int count = 0; count < 1000; ++count) {
    const auto device = generate_random<DeviceId>(random);
    const HomeServers old_servers = old_map->get_home_servers(device);
    ASSERT_EQ(authority.get_pool_map()->get_home_servers(device), old_servers);
    for (const ServerId id : authority.get_pool_map()->get_next_home_servers(device)) {
      if (id == ServerId{9}) {
        ++moved_count;
      } else {
        ASSERT_THAT(old_servers, Contains(id));
      }
    }
  }
  EXPECT_NEAR(moved_count, 250, 55);
}

TEST_F(PoolMapTest, LeavingAndLostServersAreOnlyInOldPlacement) {
  FleetAuthority authority = create_fleet(3, 3);
  PoolMapContents contents = authority.get_pool_map()->get_contents();
  contents.servers[0].state = ServerState::kLeaving;
  contents.servers[1].state = ServerState::kLost;
  ASSERT_THAT(authority.publish_pool_map(contents), IsOk());
  EXPECT_EQ(authority.get_pool_map()->get_home_servers(DeviceId{1}).size(), 3U);
  EXPECT_EQ(authority.get_pool_map()->get_next_home_servers(DeviceId{1}), HomeServers{ServerId{2}});

  contents.servers[2].state = ServerState::kLost;
  EXPECT_FALSE(authority.publish_pool_map(contents));
}

}  // namespace
}  // namespace roamlink::test
