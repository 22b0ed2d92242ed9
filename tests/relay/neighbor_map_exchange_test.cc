#include "directory/neighbor_map_exchange.h"

#include <fmt/format.h>

#include <numeric>

#include "crypto/random_sources.h"
#include "support/memory_state_cache.h"
#include "support/recording_sink.h"
#include "support/result_matchers.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

Route make_route(int index) {
  return {LinkId{1}, parse_address(fmt::format("10.0.0.2:{}", 4000 + index))};
}

class NeighborMapExchangeTest : public testing::TestWithParam<int> {};

// The parameter is the number of neighbors that announce a map and deliver it too slowly to finish.
TEST_P(NeighborMapExchangeTest, StallingSourcesDoNotBlockDownloadFromAnother) {
  SeededRandom random(1);
  FleetAuthority fleet = create_test_fleet(random);
  const auto identity = std::make_shared<DeviceIdentity>(fleet.issue_device("alice", random));
  std::vector<std::uint32_t> serials(2000);
  std::iota(serials.begin(), serials.end(), 100'000);
  ASSERT_THAT(fleet.revoke_serials(serials), IsOk());
  RecordingSink sink;
  DropCounters drops;
  MemoryStateCache cache;
  DirectoryContext context(identity, sink, random, cache, drops,
                           [&]() -> const PoolMap& { return *identity->pool_map; });
  NeighborMapExchange exchange(context);

  const Route complete_source = make_route(0);
  const Bytes one_byte(1);
  std::optional<Bytes> downloaded;
  const TimePoint start_time(1h);
  for (TimePoint now = start_time; now < start_time + 20s && !downloaded; now += 50ms) {
    if (now == start_time + 10s) exchange.handle_neighbor_epoch(complete_source, 2, now);
    for (int index = 1; index <= GetParam(); ++index) {
      exchange.handle_neighbor_epoch(make_route(index), 99, now);
    }
    exchange.advance(now);
    for (const RecordedDatagram& datagram : sink.take_datagrams()) {
      const auto request = std::get<PoolMapRequest>(decode_local_message(datagram.payload).value());
      const PoolMapResponse response =
          datagram.route == complete_source
              ? PoolMapResponse{2, get_pool_map_chunk(*fleet.get_pool_map(), request.range)}
              : PoolMapResponse{99, {kMaxPoolMapSize, request.range.offset, one_byte}};
      if (auto encoded = exchange.handle_response(datagram.route, response, now)) {
        downloaded = std::move(encoded);
      }
    }
  }
  EXPECT_THAT(downloaded,
              testing::Optional(testing::ElementsAreArray(fleet.get_pool_map()->get_encoded())));
}

INSTANTIATE_TEST_SUITE_P(SourceCounts, NeighborMapExchangeTest, testing::Values(1, 8));

}  // namespace
}  // namespace roamlink::test
