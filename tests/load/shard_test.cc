#include "sim/load/endpoints/datagram_label.h"
#include "sim/load/endpoints/shard_record.h"
#include "sim/test_scenario.h"
#include "sim/world/address_plan.h"

namespace roamlink::load {
namespace {

using testing::Each;
using testing::ElementsAre;

/// The peak's kinds of sessions and faults, among about 40 phones in several regions.
/// As in `roamlink-load`, their CPU time is not modelled.
sim::World build_small_peak() {
  return sim::build_shipped_world(
      "peak_tower_failure", {.overrides = {"populations.crew.region_size=10", "pool.server_count=3",
                                           "phone_cpu.enabled=false", "transfers.crew.size_mb=0.3",
                                           "transfers.dispatcher.size_mb=0.3"},
                             .scale = 0.001});
}

TEST(ShardRecordTest, MergedRecordsGiveTheSummaryOfTheWholeRun) {
  const sim::World world = build_small_peak();
  ShardRecord whole{sim::run_simulation(world, {}).record};
  std::ranges::fill(whole.run.servers, sim::ServerRecord{});  // No shard has modelled servers.
  whole.run.observers.back().violations.add({sim::Check::kStrayMedia, 1s, 0, 1, "planted"});
  const sim::Summary expected = sim::analyze_run(world, whole.run);
  ASSERT_GT(expected.counts.at("lookups_current"), 0U);
  ASSERT_GT(expected.counts.at("transfers_completed"), 0U);

  ShardRecord merged{sim::RunRecord(world)};
  for (const ShardAssignment& shard : assign_shards(world, 3)) {
    ASSERT_FALSE(shard.phones.empty());
    merge_shard_record(world, shard, encode_shard_record(world, shard, whole), merged);
    whole.run.observers.clear();
  }
  const sim::Summary summary = sim::analyze_run(world, merged.run);
  EXPECT_EQ(sim::format_summary_json(world, summary), sim::format_summary_json(world, expected));
  EXPECT_EQ(sim::list_violations(world, summary), sim::list_violations(world, expected));
}

TEST(WorkAssignmentTest, EachPhoneAndRegionHasOneThread) {
  const sim::World world = sim::build_shipped_world("peak_tower_failure", {.scale = 0.05});
  std::vector<int> network_counts(world.region_count);
  std::vector<int> endpoint_counts(world.phones.size());
  std::vector<int> socket_counts(world.phones.size());
  const auto count_phones = [](const auto& groups, std::vector<int>& counts) {
    for (const auto& group : groups) {
      for (const sim::Index phone : group) ++counts[phone];
    }
  };
  // More shards than regions, so that some are empty.
  for (const ShardAssignment& shard : assign_shards(world, world.region_count + 2)) {
    for (const ThreadAssignment& thread : assign_threads(world, shard, 5)) {
      for (const sim::Index region : thread.networks) ++network_counts[region];
      count_phones(thread.endpoint_groups, endpoint_counts);
      count_phones(thread.socket_groups, socket_counts);
    }
  }
  EXPECT_THAT(network_counts, Each(1));
  EXPECT_THAT(endpoint_counts, Each(1));
  EXPECT_THAT(socket_counts, Each(1));
}

/// Has every optional field and the longest addresses.
sim::Datagram make_labeled_datagram() {
  const auto make_address = [](sim::Index gateway) {
    return sim::make_public_address({sim::OwnerKind::kGateway, gateway}, AddressFamily::kIpv6, 9);
  };
  sim::Datagram datagram{
      .source = make_address(0),
      .destination = make_address(1),
      .origin = {.send_time = 1h,
                 .phone = 1,
                 .path_end = {LinkId{1}, sim::kNoIndex},
                 .family = AddressFamily::kIpv6,
                 .has_media = true,
                 .connection_id = ConnectionId{0xfedc'ba98},
                 .lease_key = 0x8877'6655'4433'2211,
                 .first_hop = sim::FirstHop{59min, 0, {LinkId{0}, 3}, sim::PathKind::kRelayed}},
      .target_phone = 0,
      .target_end = {LinkId{1}, 7},
      .payload = {1, 2, 3}};
  append_label(datagram, {HopKind::kLan, 1h + 5ms});
  return datagram;
}

TEST(DatagramLabelTest, LargestLabelFitsAndRestoresTheDatagram) {
  const sim::Datagram sent = make_labeled_datagram();
  EXPECT_LE(sent.payload.size() - 3, 1500U - kLinkMtu);
  sim::Datagram received{.payload = sent.payload};
  const Hop hop = remove_label(sim::build_pair_world({}), received).value();
  EXPECT_EQ(hop.due_time, 1h + 5ms);
  EXPECT_THAT(received.payload, ElementsAre(1, 2, 3));
  EXPECT_EQ(received.source, sent.source);
  EXPECT_EQ(received.destination, sent.destination);
  EXPECT_EQ(received.target_end, sent.target_end);
  EXPECT_EQ(received.origin.send_time, 1h);
  EXPECT_EQ(received.origin.path_end, sent.origin.path_end);
  EXPECT_TRUE(received.origin.has_media);
  EXPECT_EQ(received.origin.connection_id, sent.origin.connection_id);
  EXPECT_EQ(received.origin.lease_key, sent.origin.lease_key);
  EXPECT_EQ(received.origin.first_hop.value().path_kind, sim::PathKind::kRelayed);
}

TEST(DatagramLabelTest, RefusesTruncatedLabelAndUnknownPhone) {
  sim::World world = sim::build_pair_world({});
  sim::Datagram truncated{.payload = make_labeled_datagram().payload};
  truncated.payload.erase(truncated.payload.begin(), truncated.payload.begin() + 4);
  EXPECT_FALSE(remove_label(world, truncated));

  world.phones.pop_back();
  sim::Datagram foreign{.payload = make_labeled_datagram().payload};
  EXPECT_FALSE(remove_label(world, foreign));
}

}  // namespace
}  // namespace roamlink::load
