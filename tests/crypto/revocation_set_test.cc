#include "crypto/revocation_set.h"

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "crypto/pool_map_download.h"
#include "crypto/random_sources.h"
#include "support/result_matchers.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

class RevocationSetTest : public testing::Test {
 protected:
  RevocationSet generate_revocations() {
    RevocationSet revocations;
    for (auto count = generator() % 3; count > 0; --count) {
      revocations.serials.push_back(100 + generator() % 12);
      revocations.names.push_back({DeviceId{generator() % 6}, 1 + generator() % 9});
    }
    return revocations;
  }

  std::mt19937 generator{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must repeat.
  SeededRandom random{1};
  FleetAuthority fleet = create_test_fleet(random);
};

TEST_F(RevocationSetTest, NameRevokesEarlierCertificatesOfAnyCopyAndNoLaterOne) {
  FleetAuthority other_copy = fleet;
  const DeviceId id = compute_device_id("alice");
  const Certificate first = other_copy.issue_device("alice", random).certificate;
  ASSERT_THAT(other_copy.add_revocations({.names = {{id, 10}}}), IsOk());
  const Certificate second = other_copy.issue_device("alice", random).certificate;
  EXPECT_TRUE(other_copy.get_pool_map()->is_revoked(first));
  EXPECT_FALSE(other_copy.get_pool_map()->is_revoked(second));

  ASSERT_THAT(fleet.add_revocations({.names = {{id, 11}}}), IsOk());
  const Certificate third = fleet.issue_device("alice", random).certificate;
  EXPECT_TRUE(fleet.get_pool_map()->is_revoked(first));
  EXPECT_TRUE(fleet.get_pool_map()->is_revoked(second));
  EXPECT_FALSE(fleet.get_pool_map()->is_revoked(third));
  EXPECT_FALSE(other_copy.get_pool_map()->is_revoked(third));
  EXPECT_FALSE(fleet.get_pool_map()->is_revoked(fleet.issue_device("bob", random).certificate));
}

TEST_F(RevocationSetTest, NameDoesNotRevokeServerOfThatName) {
  ASSERT_THAT(fleet.add_revocations({.names = {{compute_device_id("server0"), 1}}}), IsOk());
  EXPECT_FALSE(
      fleet.get_pool_map()->is_revoked(fleet.get_server_identity(ServerId{0}).certificate));
}

TEST_F(RevocationSetTest, MapsMergeToTheirUnionInAnyOrderAndTheSignedOnesCarryIt) {
  for (int trial = 0; trial < 50; ++trial) {
    std::vector<FleetAuthority> copies{fleet};
    std::set<std::uint32_t> serials;
    std::map<DeviceId, std::uint64_t> times_ms;
    while (copies.size() < 8) {
      FleetAuthority copy = copies[generator() % copies.size()];
      const RevocationSet added = generate_revocations();
      ASSERT_THAT(copy.add_revocations(added), IsOk());
      copies.push_back(copy);
      serials.insert(added.serials.begin(), added.serials.end());
      for (const auto& [device, time_ms] : added.names) {
        times_ms[device] = std::max(times_ms[device], time_ms);
      }
    }
    RevocationSet expected{.serials = {serials.begin(), serials.end()}};
    for (const auto& [device, time_ms] : times_ms) expected.names.push_back({device, time_ms});

    std::ranges::shuffle(copies, generator);
    std::shared_ptr<const PoolMap> map = fleet.get_pool_map();
    for (const FleetAuthority& copy : copies) {
      const std::shared_ptr<const PoolMap>& offered = copy.get_pool_map();
      map = generator() % 2 == 0 ? PoolMap::merge_revocations(map, *offered)
                                 : PoolMap::merge_revocations(offered, *map);
    }
    EXPECT_EQ(map->get_revocations(), expected);
    RevocationSet signed_revocations = map->get_contents().revocations;
    for (const auto& [fingerprint, other] : map->get_other_maps()) {
      signed_revocations.merge(other->get_contents().revocations);
    }
    EXPECT_EQ(signed_revocations, expected);
  }
}

TEST_F(RevocationSetTest, DeltaRestoresEveryMapAcrossBothFormatVersions) {
  PoolMapSource source;
  source.set_map(fleet.get_pool_map());
  for (int step = 0; step < 50; ++step) {
    const std::shared_ptr<const PoolMap> base = fleet.get_pool_map();
    PoolMapContents contents = base->get_contents();
    if (step == 20) contents.generation = contents.epoch + 1;
    ASSERT_THAT(step == 20 ? fleet.publish_pool_map(contents)
                           : fleet.add_revocations(generate_revocations()),
                IsOk());
    source.set_map(fleet.get_pool_map());
    PoolMapDownload download;
    const PoolMapChunk chunk =
        source.get_chunk(download.start_request({}, base.get()), /*splits_delta=*/true);
    EXPECT_LT(chunk.total_size, base->get_encoded().size());
    ASSERT_TRUE(download.add_chunk(fleet.get_pool_map()->get_epoch(), chunk));
    const auto map =
        PoolMap::decode(download.take_encoded_map(base.get()).value(), fleet.get_authority_key());
    ASSERT_THAT(map, IsOk());
    EXPECT_EQ((*map)->get_contents(), fleet.get_pool_map()->get_contents());
  }
}

TEST_F(RevocationSetTest, MapHoldsAtMost100000NamesBesideTheirSerials) {
  RevocationSet revocations;
  for (std::uint32_t index = 0; index < kMaxRevokedSerialCount; ++index) {
    revocations.serials.push_back(100'000 + index);
    revocations.names.push_back({DeviceId{1 + index}, 1});
  }
  ASSERT_THAT(fleet.add_revocations(revocations), IsOk());
  EXPECT_THAT(PoolMap::decode(fleet.get_pool_map()->get_encoded(), fleet.get_authority_key()),
              IsOk());
  EXPECT_THAT(fleet.add_revocations({.names = {{DeviceId{0}, 1}}}),
              IsError(ErrorCode::kLimitExceeded, "at most 100000"));
}

}  // namespace
}  // namespace roamlink::test
