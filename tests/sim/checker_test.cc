#include "base/random.h"
#include "crypto/relay_authentication.h"
#include "roamlink/transfer_manager.h"
#include "sim/record/lease_checker.h"
#include "sim/record/phone_random.h"
#include "sim/test_scenario.h"
#include "sim/workload/fleet.h"
#include "sim/workload/frame_checker.h"
#include "sim/workload/frame_payload.h"
#include "sim/workload/phone_driver.h"

// Every checker must fire on a planted defect. A defect is planted with a switch of the product, a
// fault beyond what the promises cover, or a change to the record or the world of a correct run.

namespace roamlink::sim {
namespace {

const Overrides kTransfer = {"transfers.a={from='phone', pairing='in_order', size_mb=1, start_s=2}",
                             "calls.pair.enabled=false"};

std::uint64_t count_violations(const World& world, const RunRecord& record, Check check) {
  return analyze_run(world, record).violations.get_count(check);
}

/// The TransferWorkload of one phone of `kTransfer`, without a network. A test supplies its events.
struct TransferPhone final : DatagramSink, StateCache {
  explicit TransferPhone(Index phone)
      : endpoint(create_fleet(world).devices[phone], {*this, random, *this, storage},
                 Application::get_endpoint_settings(world), {}),
        context{{record, violations, trace}, world, phone, &endpoint} {}

  void send_datagram(const Route& /*route*/, TrafficClass /*traffic_class*/,
                     ByteView /*payload*/) override {}
  std::optional<Bytes> load_value(std::string_view /*key*/) override { return std::nullopt; }
  void store_value(std::string_view /*key*/, ByteView /*value*/) override {}

  /// Stores `content` durably at `path` and reports it as received.
  void receive_file(const std::string& path, const SparseContent& content) {
    storage.get_file_system().put_file(path, content);
    workload.handle_event(FileReceivedEvent{.path = path}, {});
  }

  World world = build_pair_world(kTransfer);
  RunRecord record{world};
  ViolationLog violations;
  TraceLog trace{world, {}};
  PhoneRandom random{1, 1};
  VirtualTransferStorage storage;
  EndpointCore endpoint;
  ApplicationContext context;
  TransferWorkload workload{context, storage.get_file_system()};
};

SparseContent read_source_content() {
  TransferPhone sender(0);
  return sender.storage.get_file_system().take_snapshot().at("/out/0").content;
}

TEST(CheckerTest, P1FiresIfTheProductSkipsLeases) {
  const TestRun run({"tuning.skips_leases=true", "links.lte.nat={port_restricted=0, symmetric=1}",
                     make_fault("a", "link_failure", "links=['wifi'], start_s=10")});
  EXPECT_GT(run.summary.violations.get_count(Check::kMediaWithoutLease), 0U);
}

/// Returns the violations of `check` when the listeners of two relayed calls exchange their
/// addresses, and one of them cannot tell its relays for 3 s.
std::uint64_t count_takeover_violations(Check check, const Overrides& defects = {}) {
  Overrides overrides = {
      "populations.phone={count=4, crew_size=4, links=['lte']}", "links.lte.ipv6_share=0",
      "links.lte.nat={port_restricted=0, symmetric=1}",
      make_fault("a", "nat_rebind", "indexes=[1, 2], start_s=10, reassigns_addresses=true"),
      make_fault("b", "link_failure", "indexes=[1], start_s=10, duration_s=3")};
  overrides.insert(overrides.end(), defects.begin(), defects.end());
  return TestRun(overrides).summary.violations.get_count(check);
}

TEST(CheckerTest, P1FiresIfARelayForwardsWithoutAProof) {
  EXPECT_EQ(count_takeover_violations(Check::kMediaWithoutLease), 0U);
  EXPECT_GT(
      count_takeover_violations(Check::kMediaWithoutLease, {"pool.forwards_without_proof=true"}),
      0U);
}

TEST(CheckerTest, P1FiresIfARelayForwardsForTheOneRoundTripBeforeAProof) {
  // A new address is challenged. After a NAT rebind, the first bind request is a proof already.
  for (const bool is_planted : {false, true}) {
    const TestRun run(
        {std::string("pool.forwards_without_proof=") + (is_planted ? "true" : "false"),
         "populations.phone.links=['lte']", "links.lte.nat={port_restricted=0, symmetric=1}",
         make_fault(
             "a", "link_failure",
             "indexes=[1], start_s=10, duration_s=0.1, signal_delay_s=0, has_new_address=true")});
    EXPECT_EQ(run.summary.violations.get_count(Check::kMediaWithoutLease) > 0, is_planted);
  }
}

TEST(CheckerTest, P1FiresIfARelayIgnoresUnansweredMediaOrHandovers) {
  EXPECT_EQ(count_takeover_violations(Check::kStrayMedia), 0U);
  EXPECT_GT(count_takeover_violations(Check::kStrayMedia, {"pool.ignores_handovers=true"}), 0U);
  // A speaker leaves a silent relay before its limit, if the pool has another.
  const std::string single_server = "pool.server_count=1";
  const std::string defect = "pool.ignores_unanswered_media=true";
  EXPECT_EQ(count_takeover_violations(Check::kStrayMedia, {single_server}), 0U);
  EXPECT_GT(count_takeover_violations(Check::kStrayMedia, {single_server, defect}), 0U);
  EXPECT_GT(
      count_takeover_violations(Check::kStrayMedia, {"pool.forwards_without_proof=true", defect}),
      0U);
}

TEST(CheckerTest, P1CountsTheProofThatReachesTheRelayFirst) {
  const World world = build_pair_world({});
  RunRecord record(world);
  ObserverRecord observer;
  LeaseChecker checker(world, record, observer);
  const auto encode_message = [](const RelayMessage& message) {
    DatagramBuffer buffer;
    const ByteView sealed = seal_relay_message(message, {}, buffer);
    return decltype(Datagram::payload)(sealed.begin(), sealed.end());
  };
  const AddressCookie cookie{7};
  Datagram request;
  request.origin.server = 0;
  request.payload = encode_message(ProofRequest{.cookie = cookie});
  checker.observe_hop(request, 1s);
  // LTE has a delay of 25 ms, and Wi-Fi of 5 ms.
  for (const auto& [link, time] : {std::pair(LinkId{1}, 1010ms), std::pair(LinkId{0}, 1020ms)}) {
    Datagram proof;
    proof.origin.phone = 1;
    proof.origin.path_end.link = link;
    proof.payload = encode_message(BindRequest{.cookie = cookie, .route_proof = 1});
    checker.observe_send(proof, time);
  }
  PhoneRandom random(1, 1);
  Datagram media;
  media.origin = {
      .phone = 0, .has_media = true, .connection_id = generate_random<ConnectionId>(random)};
  media.origin.server = 0;
  checker.observe_hop(media, 1024ms);
  EXPECT_EQ(observer.violations.get_count(Check::kMediaWithoutLease), 1U);
  checker.observe_hop(media, 1026ms);
  EXPECT_EQ(observer.violations.get_count(Check::kMediaWithoutLease), 1U);
}

TEST(CheckerTest, P1LimitsMediaToAnAddressThatChangedOwner) {
  const World world = build_pair_world({"populations.phone.count=3"});
  RunRecord record(world);
  ObserverRecord observer;
  LeaseChecker checker(world, record, observer);
  PhoneRandom random(1, 1);
  const auto connection_id = generate_random<ConnectionId>(random);
  const auto deliver = [&](Index phone, bool has_media, RunTime time) {
    checker.observe_arrival({.origin = {.send_time = time,
                                        .phone = 0,
                                        .has_media = has_media,
                                        .connection_id = connection_id},
                             .target_phone = phone},
                            time + 10ms);
  };
  deliver(2, false, 0s);
  deliver(1, true, 1s);
  EXPECT_EQ(observer.violations.get_count(Check::kMediaWithoutLease), 1U)
      << "only a third phone was challenged";
  deliver(1, true, 2s);
  deliver(2, true, 3s);
  deliver(2, true, 3300ms);
  EXPECT_EQ(observer.violations.get_total_count(), 1U);
  deliver(2, true, 3320ms);
  EXPECT_EQ(observer.violations.get_count(Check::kStrayMedia), 1U);
  deliver(1, true, 7100ms);
  EXPECT_EQ(observer.violations.get_count(Check::kMediaWithoutLease), 2U)
      << "the lease had expired";
}

TEST(CheckerTest, P1AddsTwoRoundTripsOnlyOnAPathTooSlowForVoice) {
  const World world = build_pair_world({"populations.phone.count=3"});
  const auto count_strays = [&](Duration delay, TrafficClass traffic_class, Duration stray_time) {
    RunRecord record(world);
    ObserverRecord observer;
    LeaseChecker checker(world, record, observer);
    PhoneRandom random(1, 1);
    Datagram datagram{.origin = {.phone = 0,
                                 .traffic_class = traffic_class,
                                 .connection_id = generate_random<ConnectionId>(random)},
                      .target_phone = 1};
    checker.observe_arrival(datagram, delay);
    datagram.origin.has_media = true;
    datagram.target_phone = 2;
    for (const RunTime time : {RunTime(1s), 1s + stray_time}) {
      datagram.origin.send_time = time;
      checker.observe_arrival(datagram, time + delay);
    }
    return observer.violations.get_count(Check::kStrayMedia);
  };
  EXPECT_EQ(count_strays(300ms, TrafficClass::kFile, 1500ms), 0U);
  EXPECT_EQ(count_strays(300ms, TrafficClass::kFile, 1520ms), 1U);
  EXPECT_EQ(count_strays(300ms, TrafficClass::kVoice, 320ms), 1U);
  EXPECT_EQ(count_strays(100ms, TrafficClass::kFile, 320ms), 1U);
}

TEST(CheckerTest, P1CountsFromStrayMediaThatALaterPacketOvertook) {
  const World world = build_pair_world({"populations.phone.count=3"});
  RunRecord record(world);
  ObserverRecord observer;
  LeaseChecker checker(world, record, observer);
  PhoneRandom random(1, 1);
  const auto connection_id = generate_random<ConnectionId>(random);
  const auto deliver = [&](Index phone, RunTime send_time, Duration delay) {
    checker.observe_arrival({.origin = {.send_time = send_time,
                                        .phone = 0,
                                        .has_media = true,
                                        .connection_id = connection_id},
                             .target_phone = phone},
                            send_time + delay);
  };
  deliver(1, 3010ms, 10ms);
  deliver(2, 3000ms, 50ms);
  deliver(2, 3305ms, 10ms);
  EXPECT_EQ(observer.violations.get_count(Check::kStrayMedia), 1U);
}

TEST(CheckerTest, P1AndP2RejectForeignRepeatedReorderedAndCorruptFrames) {
  const World world = build_pair_world({});
  RunRecord record(world);
  ViolationLog violations;
  TraceLog trace(world, {});
  const ApplicationContext context{{record, violations, trace}, world, 1};
  const auto deliver = [&](Index stream, std::uint32_t index, std::uint8_t corruption = 0) {
    Bytes payload(world.scenario.voice.frame_size);
    write_frame_payload({stream, index, 1s}, payload);
    payload.back() ^= corruption;
    record_frame(context, 0, {.payload = payload}, nullptr, 1010ms);
  };
  deliver(0, 5);
  EXPECT_EQ(violations.get_total_count(), 0U);
  deliver(0, 5);
  deliver(0, 4);
  deliver(1, 6);
  deliver(0, 6, 1);
  EXPECT_EQ(violations.get_count(Check::kDuplicateOrReorderedFrame), 2U);
  EXPECT_EQ(violations.get_count(Check::kWrongReceiver), 1U);
  EXPECT_EQ(violations.get_count(Check::kCorruptFrame), 1U);
  EXPECT_EQ(record.call_ends[1].deliveries.size(), 1U);
}

TEST(CheckerTest, P2FiresIfTheProductUsesALongerDeadline) {
  TestRun run(
      {"voice.deadline_ms=300", make_fault("a", "reader_stall", "start_s=10, duration_s=0.25")});
  EXPECT_EQ(run.summary.violations.get_total_count(), 0U);
  run.world.scenario.voice.deadline = kDefaultFrameDeadline;
  EXPECT_GT(count_violations(run.world, run.record, Check::kLateFrame), 0U);
}

TEST(CheckerTest, P2DeadlineIsExactDespiteJitterAnd25MsOfAsymmetry) {
  TestRun run({"links.lte.uplink_extra_delay_ms=25", "links.lte.jitter_ms=10"});
  run.record.call_ends[1].deliveries.back().delay = 110200us;
  EXPECT_EQ(count_violations(run.world, run.record, Check::kLateFrame), 1U);
}

TEST(CheckerTest, P2CountsTransmissionTimeAsAsymmetry) {
  // A check takes 44 ms longer from phone 0, over its uplink of 20 kbit/s, than back.
  TestRun run(Overrides{});
  const World world = build_pair_world(
      {"links.thin={like='lte', uplink_rate_mbit_s=0.02, uplink_extra_delay_ms=7.7}",
       make_fault("a", "link_change", "indexes=[0], links=['lte'], profile='thin', start_s=5")});
  for (const auto& [delay, expected_count] : {std::pair{116800us, 0U}, std::pair{117200us, 1U}}) {
    run.record.call_ends[1].deliveries.back().delay = delay;
    EXPECT_EQ(count_violations(world, run.record, Check::kLateFrame), expected_count);
    EXPECT_EQ(analyze_run(world, run.record).counts["late_frames_on_asymmetric_paths"],
              1 - expected_count);
  }
}

TEST(CheckerTest, P2ExemptsALaterFrameOnlyWhileAnEqualRiseOfTheDelayMasksAHiddenStep) {
  TestRun run(Overrides{});
  auto& deliveries = run.record.call_ends[1].deliveries;
  const auto count_late_frames = [&](const std::string& rise_times,
                                     std::chrono::milliseconds delay) {
    const World world = build_pair_world(
        {make_fault("b", "clock_step", "start_s=6, duration_s=0.1, is_hidden=true"),
         "links.slow={like='lte', delay_ms=150}",
         make_fault("c", "link_change", "profile='slow', " + rise_times)});
    deliveries.back().delay = delay;
    return count_violations(world, run.record, Check::kLateFrame);
  };
  EXPECT_EQ(count_late_frames("start_s=6", 150ms), 0U);
  EXPECT_EQ(count_late_frames("start_s=6", 211ms), 1U) << "the step explains only 100 ms";
  EXPECT_EQ(count_late_frames("start_s=8", 150ms), 1U) << "the delay rose later";
  EXPECT_EQ(count_late_frames("start_s=6, duration_s=5", 150ms), 1U) << "the delay fell again";

  // Slow frames show a queue.
  auto& submit_times = run.record.call_ends[0].submit_times;
  for (DeliveredFrame& frame : deliveries) {
    if (submit_times[frame.index] >= 6s) frame.delay = 200ms;
  }
  EXPECT_EQ(count_late_frames("start_s=30", 150ms), 0U);
  // Frames that do not arrive show none, and neither does a silence.
  deliveries.erase(deliveries.begin() + 100, deliveries.end() - 1);
  EXPECT_EQ(count_late_frames("start_s=30", 150ms), 1U);
  submit_times.erase(submit_times.begin() + 100, submit_times.begin() + deliveries.back().index);
  deliveries.back().index = 100;
  EXPECT_EQ(count_late_frames("start_s=30", 150ms), 1U);
}

/// Returns the count of violations, and that of the exempt frames that P2's text does not cover.
std::pair<std::uint64_t, std::uint64_t> classify_late_frames(const World& world,
                                                             const RunRecord& record) {
  Summary summary = analyze_run(world, record);
  return {summary.violations.get_count(Check::kLateFrame), summary.counts["late_frames_beyond_p2"]};
}

TEST(CheckerTest, P2MeasuresTheRiseOfTheDelayAlsoOnInfeasiblePaths) {
  TestRun run(Overrides{});
  // The lowest base delay is 10 ms before the change, and twice `link_delay_ms` after it.
  const auto classify = [&](int link_delay_ms, std::chrono::milliseconds frame_delay) {
    run.record.call_ends[1].deliveries.back().delay = frame_delay;
    return classify_late_frames(
        build_pair_world(
            {make_fault("b", "clock_step", "start_s=6, duration_s=0.15, is_hidden=true"),
             "links.slow={like='lte', delay_ms=" + std::to_string(link_delay_ms) + "}",
             make_fault("c", "link_change", "profile='slow', start_s=6")}),
        run.record);
  };
  EXPECT_THAT(classify(81, 150ms), testing::Pair(0, 0));
  EXPECT_THAT(classify(71, 150ms), testing::Pair(0, 1)) << "the rise is 18 ms below the step";
  EXPECT_THAT(classify(71, 250ms), testing::Pair(1, 0)) << "the lateness exceeds the rise";
  EXPECT_THAT(classify(69, 150ms), testing::Pair(1, 0)) << "the rise is 22 ms below the step";
  EXPECT_THAT(classify(45, 150ms), testing::Pair(1, 0));
}

TEST(CheckerTest, P2TakesNoOutageForARiseOfTheDelay) {
  TestRun run(Overrides{});
  run.record.call_ends[1].deliveries.back().delay = 150ms;
  const World world =
      build_pair_world({make_fault("b", "clock_step", "start_s=6, duration_s=0.1, is_hidden=true"),
                        make_fault("c", "link_failure", "start_s=6.4, duration_s=30")});
  EXPECT_EQ(count_violations(world, run.record, Check::kLateFrame), 1U);
}

TEST(CheckerTest, P2CountsAStepWithinAnEarlierQueueApart) {
  TestRun run(Overrides{});
  const World world = build_pair_world(
      {make_fault("b", "clock_step", "start_s=6, duration_s=0.05, is_hidden=true")});
  auto& deliveries = run.record.call_ends[1].deliveries;
  const auto classify = [&](std::chrono::milliseconds earlier_delay) {
    for (DeliveredFrame& frame : deliveries)
      frame.delay = run.record.call_ends[0].submit_times[frame.index] < 6s ? earlier_delay : 100ms;
    deliveries.back().delay = 150ms;
    return classify_late_frames(world, run.record);
  };
  EXPECT_THAT(classify(50ms), testing::Pair(0, 0));
  EXPECT_THAT(classify(51ms), testing::Pair(0, 1)) << "the rise is below the step";
  EXPECT_THAT(classify(100ms), testing::Pair(0, 1)) << "the queue preceded the step";
}

TEST(CheckerTest, P2ExemptsOnlyTheFirstSecondOfContactAfterAClockStep) {
  TestRun run(Overrides{});
  run.record.call_ends[1].deliveries.back().delay = 111ms;
  for (const auto& [outage_s, expected_count] : {std::pair{"13.8", 1U}, std::pair{"14.2", 0U}}) {
    const World world = build_pair_world(
        {make_fault("a", "link_failure", std::string("start_s=5, duration_s=") + outage_s),
         make_fault("b", "clock_step", "start_s=6, duration_s=1, is_hidden=true")});
    EXPECT_EQ(count_violations(world, run.record, Check::kLateFrame), expected_count);
    EXPECT_EQ(analyze_run(world, run.record).counts["late_frames_after_hidden_clock_steps"],
              1 - expected_count);
  }
  const World world =
      build_pair_world({make_fault("a", "clock_step", "start_s=19.5, duration_s=1")});
  EXPECT_EQ(count_violations(world, run.record, Check::kLateFrame), 1U);
}

TEST(CheckerTest, P2FiresIfTheProductIgnoresTheRemainingPath) {
  const TestRun run({make_fault("a", "link_failure", "start_s=10, duration_s=1")});
  EXPECT_EQ(run.summary.violations.get_total_count(), 0U);
  const World world_with_lte =
      build_pair_world({make_fault("a", "link_failure", "links=['wifi'], start_s=10")});
  EXPECT_EQ(count_violations(world_with_lte, run.record, Check::kSlowResume), 2U);
}

TEST(CheckerTest, P2CountsOnAPathOnceItHasSettled) {
  const std::string lte_outage =
      make_fault("b", "link_failure", "links=['lte'], start_s=6, duration_s=2");
  const TestRun run({lte_outage, make_fault("a", "link_failure", "start_s=10, duration_s=1")});
  // The remaining path has an RTT of 100 ms, and a lease takes three round trips.
  for (const auto& [duration_s, expected_count] : {std::pair{"3.65", 2U}, std::pair{"3.75", 0U}}) {
    const World world =
        build_pair_world({lte_outage, make_fault("a", "link_failure", "links=['wifi'], start_s=10"),
                          std::string("faults.b.duration_s=") + duration_s});
    EXPECT_EQ(count_violations(world, run.record, Check::kSlowResume), expected_count);
  }
}

TEST(CheckerTest, P5FiresIfTheProductIgnoresAPathThatReturned) {
  const std::string limit = "measurement.max_recovery_s=2";
  const TestRun run({limit, make_fault("a", "link_failure", "start_s=10, duration_s=5")});
  EXPECT_EQ(run.summary.violations.get_total_count(), 0U);
  const World world =
      build_pair_world({limit, make_fault("a", "link_failure", "start_s=10, duration_s=1")});
  EXPECT_EQ(count_violations(world, run.record, Check::kSlowRecovery), 2U);
}

TEST(CheckerTest, P2FiresOnANewConnectionIdWithinACall) {
  TestRun run(Overrides{});
  run.record.phones[1].sightings.push_back({.time = 12s, .sender = 0, .has_media = true});
  EXPECT_EQ(count_violations(run.world, run.record, Check::kNewHandshake), 1U);
}

TEST(CheckerTest, P3FiresIfAcknowledgementsPrecedeTheSyncOrBytesVanish) {
  const TestRun run(kTransfer);
  ASSERT_EQ(run.summary.counts.at("transfers_completed"), 1U);
  EXPECT_EQ(run.summary.violations.get_total_count(), 0U);

  RunRecord late_sync = run.record;
  for (ByteCountSample& sample : late_sync.transfers[0].durable) sample.time += 100ms;
  EXPECT_EQ(count_violations(run.world, late_sync, Check::kAcknowledgedBytesMissing), 1U);
  RunRecord lost_byte = run.record;
  lost_byte.transfers[0].durable.push_back({15s, 999'999});
  EXPECT_EQ(count_violations(run.world, lost_byte, Check::kAcknowledgedBytesMissing), 1U);
}

TEST(CheckerTest, P3FiresOnACorruptTruncatedOrUnknownFile) {
  const auto count_wrong_files = [](const std::string& path, const SparseContent& content) {
    TransferPhone receiver(1);
    receiver.receive_file(path, content);
    return receiver.violations.get_count(Check::kWrongFile);
  };
  const SparseContent content = read_source_content();
  EXPECT_EQ(count_wrong_files("/in/0", content), 0U);
  EXPECT_EQ(count_wrong_files("/in/1", content), 1U) << "transfer 1 does not exist";

  SparseContent truncated = content;
  truncated.resize(content.get_size() - 1);
  EXPECT_EQ(count_wrong_files("/in/0", truncated), 1U);

  Bytes last_byte(1);
  ASSERT_EQ(content.read(truncated.get_size(), last_byte), 1U);
  last_byte[0] ^= 1U;
  SparseContent corrupt = truncated;
  corrupt.write(truncated.get_size(), last_byte);
  EXPECT_EQ(count_wrong_files("/in/0", corrupt), 1U);
}

TEST(CheckerTest, P3FiresOnASecondDeliveryExceptOfTheSamePathAfterARestart) {
  const SparseContent content = read_source_content();
  TransferPhone receiver(1);
  receiver.receive_file("/in/0", content);
  receiver.workload.start();
  receiver.receive_file("/in/0", content);
  EXPECT_EQ(receiver.violations.get_total_count(), 0U);
  receiver.receive_file("/in/0", content);
  EXPECT_EQ(receiver.violations.get_count(Check::kDuplicateFile), 1U);
  receiver.workload.start();
  receiver.receive_file("/in/0.copy", content);
  EXPECT_EQ(receiver.violations.get_count(Check::kDuplicateFile), 2U);
}

TEST(CheckerTest, P3FiresIfATransferStartsBelowItsAcknowledgedOffset) {
  TransferPhone sender(0);
  sender.workload.send_file(0, {});
  const std::vector<TransferStatus> transfers = sender.endpoint.get_transfers().list_transfers({});
  ASSERT_EQ(transfers.size(), 1U);
  const TransferId id = transfers[0].id;
  sender.workload.handle_event(TransferProgressEvent{.transfer = id, .acknowledged_bytes = 1000},
                               {});
  sender.workload.handle_event(TransferStartedEvent{.transfer = id, .offset_bytes = 1000}, {});
  EXPECT_EQ(sender.violations.get_total_count(), 0U);
  sender.workload.handle_event(TransferStartedEvent{.transfer = id, .offset_bytes = 999}, {});
  EXPECT_EQ(sender.violations.get_count(Check::kTransferRestarted), 1U);
}

TEST(CheckerTest, P4FiresIfAllReplicasLoseTheirDisks) {
  Overrides overrides = {"lookups.a={from='phone', pairing='in_order', start_s=15}",
                         make_fault("a", "power_off", "indexes=[1], start_s=5"),
                         "faults.b={type='server_crash', count=3, start_s=6, duration_s=1}"};
  const TestRun kept(overrides);
  EXPECT_EQ(kept.summary.counts.at("lookups_current"), 1U);
  EXPECT_EQ(kept.summary.violations.get_total_count(), 0U);
  overrides.emplace_back("faults.b.disk=empty");
  EXPECT_EQ(TestRun(overrides).summary.violations.get_count(Check::kUpdateNotVisible), 1U);
}

TEST(CheckerTest, P4FiresOnAnUnderstatedAgeAndAForeignAddress) {
  const World world = build_pair_world({"lookups.a={from='phone', pairing='in_order'}"});
  RunRecord record(world);
  record.phones[1].registrations = {{1s, 1}, {4s, 2}};
  record.lookups[0] = {9s, 10s, PeerRecord{.version = 1, .is_stale = true, .age = 5s}};
  EXPECT_EQ(analyze_run(world, record).violations.get_total_count(), 0U);
  record.lookups[0].result =
      PeerRecord{.version = 1, .is_stale = true, .age = 4s, .candidates = {{}}};
  EXPECT_EQ(count_violations(world, record, Check::kAgeUnderstated), 1U);
  EXPECT_EQ(count_violations(world, record, Check::kWrongRecord), 1U);
}

TEST(CheckerTest, P5FiresIfTheHoldIsTooShort) {
  // A clock that jumps by 15 s makes the product hold for only 24 s.
  const TestRun run({"duration_s=45", make_fault("a", "link_failure", "start_s=10, duration_s=29"),
                     make_fault("b", "clock_step", "start_s=15, duration_s=15")});
  EXPECT_EQ(run.summary.violations.get_count(Check::kEarlyClose), 2U);
}

TEST(CheckerTest, LivenessFiresIfNothingRecovers) {
  Overrides overrides = {"measurement.liveness_start_s=15", "lookups.a={from='phone', start_s=16}",
                         "transfers.a={from='phone', size_mb=50, start_s=9}"};
  const World healed_world = build_pair_world(overrides);
  overrides.push_back(make_fault("a", "link_failure", "start_s=10"));
  const Summary summary = analyze_run(healed_world, TestRun(overrides).record);
  EXPECT_EQ(summary.violations.get_count(Check::kCallStuck), 2U);
  EXPECT_EQ(summary.violations.get_count(Check::kTransferStuck), 1U);
  EXPECT_EQ(summary.violations.get_count(Check::kRegistryStuck), 1U);
}

TEST(CheckerTest, LivenessFiresIfATimeoutStaysInThePastFor1000Advances) {
  const auto count_busy_loops = [](double clock_drift, int advance_count) {
    World world = build_pair_world({});
    world.phones[0].clock.drift = clock_drift;
    RunRecord record(world);
    ViolationLog violations;
    TraceLog trace(world, {});
    PhoneDriver driver({record, violations, trace}, world, 0, create_fleet(world).devices[0],
                       [](DatagramPointer /*datagram*/) {});
    for (int index = 0; index < advance_count; ++index) driver.apply_world(0s);
    return violations.get_count(Check::kBusyLoop);
  };
  // A clock with the rate -1 maps every pending timeout of the Endpoint to a past RunTime.
  constexpr double kReversingDrift = -2;
  EXPECT_EQ(count_busy_loops(0, 1000), 0U);
  EXPECT_EQ(count_busy_loops(kReversingDrift, 999), 0U);
  EXPECT_EQ(count_busy_loops(kReversingDrift, 1000), 1U);
}

}  // namespace
}  // namespace roamlink::sim
