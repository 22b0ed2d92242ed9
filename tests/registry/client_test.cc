#include "pool_fixture.h"

namespace roamlink::test {
namespace {

using ClientTest = ThreeServerTest;

TEST_F(ClientTest, RegistersInFourRoundTripsAndInThreeWithCachedKeys) {
  pool.get_delay = [](const Packet& packet) { return packet.is_replication() ? 1ms : 40ms; };
  TestDevice& device = pool.add_device(/*needs_handshake=*/true);
  EXPECT_EQ(device.client->get_pool_keys(), nullptr);
  EXPECT_NE(pool.run_update(device, 4 * 80ms + 20ms), 0);
  pool.start_device(device);
  EXPECT_NE(device.client->get_pool_keys(), nullptr);
  EXPECT_NE(pool.run_update(device, 3 * 80ms + 20ms), 0);
}

TEST_F(ClientTest, RecoveringServerWithoutQuorumGivesPoolKeys) {
  pool.stop_server(first);
  pool.stop_server(second);
  pool.restart_with_empty_disk(third);
  const TestDevice& device = pool.add_device(/*needs_handshake=*/true);
  EXPECT_TRUE(pool.run_until([&] { return device.client->get_pool_keys() != nullptr; }, 200ms));
}

TEST_F(ClientTest, DamagedCacheCausesNewHandshake) {
  Bytes value = writer.cache.load_value("pool-keys-1").value();
  value[70] ^= 1;
  writer.cache.store_value("pool-keys-1", value);
  writer.cache.store_value("pool-map", value);
  pool.start_device(writer);
  EXPECT_NE(pool.run_update(writer), 0);
}

TEST_F(ClientTest, ReachesPoolWithAnyOneDeadLinkAndAnyOneDeadServer) {
  for (const Node dead_server : {first, second, third}) {
    for (const LinkId dead_link : {LinkId{0}, LinkId{1}}) {
      pool.should_hold = nullptr;
      pool.start_device(writer);
      writer.client->add_link(LinkId{1}, make_link_config(LinkKind::kCellular), pool.now);
      pool.run_update(writer);
      pool.should_hold = [&](const Packet& packet) {
        return packet.has_endpoint(dead_server) ||
               (!packet.is_replication() && packet.device_link == dead_link);
      };
      EXPECT_NE(pool.run_update(writer, 300ms), 0);
    }
  }
}

class LookupAfterOutageTest : public ClientTest {
 protected:
  /// Each trial has one dead link and one dead server, and loses the first `lost_reply_count`
  /// replies on the others.
  Duration measure_slowest_lookup(int lost_reply_count) {
    const std::uint64_t version = pool.run_update(writer);
    reader.client->add_link(LinkId{1}, make_link_config(LinkKind::kCellular), pool.now);
    Duration slowest{};
    for (int trial = 0; trial < 60; ++trial) {
      pool.should_hold = [&](const Packet& packet) { return packet.source == reader.node; };
      pool.start_update(reader);
      std::ignore = look_up_writer();
      int reply_count = 0;
      pool.should_hold = [&](const Packet& packet) {
        return packet.has_endpoint(trial % 3) ||
               (!packet.is_replication() && to_underlying(packet.device_link) == trial % 2) ||
               (packet.destination == reader.node && ++reply_count <= lost_reply_count);
      };
      const TimePoint start_time = pool.now;
      EXPECT_THAT(look_up_writer(), IsCurrentVersion(version)) << "trial " << trial;
      slowest = std::max(slowest, pool.now - start_time);
    }
    return slowest;
  }
};

TEST_F(LookupAfterOutageTest, TakesUnder500MsWithDeadLinkAndDeadServer) {
  EXPECT_LT(measure_slowest_lookup(/*lost_reply_count=*/0), 500ms);
}

TEST_F(LookupAfterOutageTest, TakesUnderOneSecondWithDeadLinkDeadServerAndLoss) {
  EXPECT_LT(measure_slowest_lookup(/*lost_reply_count=*/2), 1s);
}

TEST_F(ClientTest, ReplyOfPausedServerDoesNotDelayLaterRetries) {
  const std::uint64_t version = pool.run_update(writer);
  std::ignore = look_up_writer();
  reader.client->set_link_health(LinkId{0}, 3s, /*is_responsive=*/true, pool.now);
  pool.stop_server(first);
  const TimePoint start_time = pool.now;
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
  EXPECT_LT(pool.now - start_time, 400ms);
}

TEST_F(ClientTest, LookupNeedsOneRetryWithAnyDeadLinkAndAnyDeadServer) {
  const std::uint64_t version = pool.run_update(writer);
  for (int trial = 0; trial < 6; ++trial) {
    pool.start_device(reader);
    reader.client->add_link(LinkId{1}, make_link_config(LinkKind::kCellular), pool.now);
    pool.should_hold = [&](const Packet& packet) {
      return packet.has_endpoint(trial % 3) ||
             (!packet.is_replication() && to_underlying(packet.device_link) == trial % 2);
    };
    const TimePoint start_time = pool.now;
    EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
    EXPECT_LT(pool.now - start_time, 150ms) << "trial " << trial;
  }
}

TEST_F(ClientTest, FindsOnlyWorkingLinkAmongManyAtFirstRetry) {
  for (std::uint8_t working_link = 0; working_link < 15; ++working_link) {
    TestDevice& device = pool.add_device(/*needs_handshake=*/true);
    for (std::uint8_t link = 1; link < 15; ++link) {
      device.client->add_link(LinkId{link}, make_link_config(LinkKind::kWired), pool.now);
    }
    pool.should_hold = [&](const Packet& packet) {
      return !packet.is_replication() && packet.device_link != LinkId{working_link};
    };
    EXPECT_NE(pool.run_update(device, 350ms), 0);
  }
}

TEST_F(ClientTest, NewLinkCarriesPendingUpdateAtOnce) {
  pool.run_update(writer);
  pool.should_hold = [](const Packet& packet) {
    return !packet.is_replication() && packet.device_link == LinkId{0};
  };
  EXPECT_EQ(pool.run_update(writer, 20s), 0);
  writer.client->add_link(LinkId{1}, make_link_config(), pool.now);
  EXPECT_TRUE(pool.run_until([&] { return pool.is_acknowledged(writer); }, 30ms));
}

TEST_F(ClientTest, BacksOffWhilePoolIsDown) {
  pool.should_hold = [&](const Packet& packet) { return packet.source == writer.node; };
  pool.run_update(writer, 60s);
  EXPECT_LT(pool.held_packets.size(), 120);
  pool.should_hold = nullptr;
  EXPECT_TRUE(pool.run_until([&] { return pool.is_acknowledged(writer); }, 4s));
}

TEST_F(ClientTest, SupersededDeviceClaimsNewGeneration) {
  pool.run_update(writer);
  std::unique_ptr<RegistryClient> original = std::move(writer.client);
  pool.start_device(writer);
  EXPECT_EQ(pool.run_update(writer), 2'000'001);
  writer.client = std::move(original);
  EXPECT_EQ(pool.run_update(writer), 3'000'001);
}

TEST_F(ClientTest, EveryLookupOfBurstCompletes) {
  pool.run_update(writer);
  for (std::uint64_t index = 0; index < 2000; ++index) {
    pool.start_lookup(reader, index % 100 == 0 ? writer.get_id() : DeviceId{index});
  }
  pool.run_for(1s);
  EXPECT_EQ(pool.get_history(writer.get_id()).reads.size(), 20);
  for (const auto& [peer, start_times] : reader.lookup_start_times) {
    EXPECT_TRUE(start_times.empty());
    EXPECT_NE(pool.get_history(peer).reads.back().outcome, load::ReadOutcome::kRefused);
  }
}

TEST_F(ClientTest, LookupWithoutLinkFails) {
  reader.client->remove_link(LinkId{0});
  EXPECT_THAT(look_up_writer(), IsError(ErrorCode::kUnavailable, "answered"));
}

TEST_F(ClientTest, DamagedAndReplayedDatagramsAreCountedAndChangeNothing) {
  std::vector<Packet> packets;
  pool.should_hold = [&](const Packet& packet) {
    packets.push_back(packet);
    return false;
  };
  TestDevice& device = pool.add_device(/*needs_handshake=*/true);
  const std::uint64_t version = pool.run_update(device);
  std::ignore = pool.run_lookup(device, device.get_id());
  pool.should_hold = nullptr;
  const auto count_drops = [&] {
    std::uint64_t count = 0;
    for (const DropCounters& drops : {device.drops, pool.get_status(0).counters.dropped_datagrams,
                                      pool.get_status(1).counters.dropped_datagrams,
                                      pool.get_status(2).counters.dropped_datagrams}) {
      count += drops.malformed_count + drops.unauthenticated_count + drops.replayed_count;
    }
    return count;
  };

  for (const Packet& original : packets) {
    // A handshake request has unauthenticated fields and no effect on the server.
    const bool is_handshake = original.payload[0] == 0x50;
    for (std::size_t size = 0; size <= original.payload.size(); ++size) {
      Packet truncated = original;
      truncated.payload.resize(size);
      Packet flipped = original;
      flipped.payload[size % original.payload.size()] ^= 0x10;
      const std::uint64_t previous_count = count_drops();
      pool.deliver_packet(truncated);
      pool.deliver_packet(flipped);
      if (!is_handshake) {
        ASSERT_EQ(count_drops(), previous_count + 2) << "size " << size;
      }
    }
  }
  EXPECT_THAT(pool.run_lookup(reader, device.get_id()), IsCurrentVersion(version));
}

TEST_F(ClientTest, DeviceCannotWriteAnotherDevicesRecord) {
  const std::uint64_t version = pool.run_update(writer);
  DeviceIdentity impostor = *reader.identity;
  impostor.device_id = writer.get_id();
  RegistryClient client(std::make_shared<const DeviceIdentity>(impostor), reader.sink, pool.random,
                        reader.cache, reader.defects, reader.drops, pool.now);
  ASSERT_NE(client.get_pool_keys(), nullptr);
  client.add_link(LinkId{0}, make_link_config(), pool.now);
  client.publish_record(Bytes(10), /*has_path=*/true, pool.now);
  pool.run_for(100ms);

  EXPECT_EQ(pool.get_status(first).counters.dropped_datagrams.unauthenticated_count, 1);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(ClientTest, DeviceOfAnotherFleetGetsNoKeys) {
  FleetAuthority other_fleet = create_test_fleet(pool.random);
  DeviceIdentity foreign = other_fleet.issue_device("foreign", pool.random);
  foreign.pool_map = pool.fleet.get_pool_map();
  reader.identity = std::make_shared<const DeviceIdentity>(foreign);
  pool.start_device(reader);
  pool.run_for(1s);
  EXPECT_EQ(reader.client->get_pool_keys(), nullptr);
}

TEST_F(ClientTest, RevokedDeviceIsShutOutAndItsReplacementRegisters) {
  pool.run_update(writer);
  const std::array serials{writer.identity->certificate.serial};
  ASSERT_THAT(pool.fleet.revoke_serials(serials), IsOk());
  pool.get_server(third).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.run_for(20ms);

  EXPECT_EQ(pool.run_update(writer), 0);
  EXPECT_THAT(pool.run_lookup(writer, reader.get_id()),
              IsError(ErrorCode::kPermissionDenied, "revoked"));
  writer.cache = {};
  pool.start_device(writer);
  EXPECT_THAT(pool.run_lookup(writer, reader.get_id()),
              IsError(ErrorCode::kPermissionDenied, "revoked"));
  EXPECT_EQ(writer.client->get_pool_keys(), nullptr);
  EXPECT_THAT(look_up_writer(), IsError(ErrorCode::kNotFound, "revoked"));
  pool.get_history(writer.get_id()).reads.clear();

  writer.identity = std::make_shared<const DeviceIdentity>(
      pool.fleet.issue_device(writer.identity->certificate.name, pool.random));
  pool.start_device(writer);
  EXPECT_EQ(pool.run_update(writer), 2'000'001);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(2'000'001U));
}

TEST_F(ClientTest, DownloadsAndCachesMapOfManyChunks) {
  PoolMapContents contents = pool.fleet.get_pool_map()->get_contents();
  for (std::uint32_t serial = 1000; serial < 9000; ++serial) {
    contents.revocations.serials.push_back(serial);
  }
  pool.should_hold = [&](const Packet&) { return pool.random() % 20 == 0; };
  pool.publish_map(contents, third);
  reader.client->handle_pool_epoch(2, pool.now);
  ASSERT_TRUE(pool.run_until([&] { return reader.client->get_pool_map().get_epoch() == 2; }, 10s));
  pool.start_device(reader);
  EXPECT_TRUE(reader.client->get_pool_map().is_revoked(8999));
  EXPECT_FALSE(reader.client->adopt_pool_map(reader.identity->pool_map->get_encoded(), pool.now));
}

TEST_F(ClientTest, StandingQueueShedsAllButUrgentUpdates) {
  pool.run_update(writer);
  pool.run_update(reader);
  pool.queueing_delay = 30ms;
  for (int index = 0; index < 300; ++index) {
    pool.start_lookup(pool.add_device(), DeviceId(index));
    pool.run_for(1ms);
  }
  pool.start_update(reader, /*has_path=*/true);
  pool.start_update(writer, /*has_path=*/false);
  pool.run_for(50ms);
  EXPECT_FALSE(pool.is_acknowledged(reader));
  EXPECT_TRUE(pool.is_acknowledged(writer));
  EXPECT_GT(pool.get_status(first).counters.shed_count, 0);

  pool.queueing_delay = {};
  EXPECT_TRUE(pool.run_until([&] { return pool.is_acknowledged(reader); }, 1s));
}

TEST_F(ClientTest, HandshakeBurstIsSpreadOutWithCookies) {
  std::size_t cookie_count = 0;
  pool.should_hold = [&](const Packet& packet) {
    cookie_count += packet.payload[0] == to_underlying(RegistryDatagramType::kCookie) ? 1 : 0;
    return false;
  };
  std::vector<TestDevice*> devices;
  for (int index = 0; index < 600; ++index) devices.push_back(&pool.add_device(true));
  const auto count_keys = [&] {
    return std::ranges::count_if(devices, [](auto* each) { return each->client->get_pool_keys(); });
  };
  EXPECT_NE(pool.run_update(writer, 100ms), 0);
  EXPECT_GT(cookie_count, 300);
  EXPECT_LT(count_keys(), 500);
  pool.run_for(2s);
  EXPECT_EQ(count_keys(), 600);
}

TEST_F(ClientTest, DeviceThatFloodsUpdatesIsRateLimited) {
  pool.run_update(writer);
  for (int index = 0; index < 3000; ++index) pool.start_update(writer);
  EXPECT_TRUE(pool.run_until([&] { return pool.is_acknowledged(writer); }, 2s));
  EXPECT_GT(pool.get_status(first).counters.dropped_datagrams.rate_limited_count, 500);
}

TEST_F(ClientTest, ConcurrentLookupsOfOnePeerShareTwoRequests) {
  pool.run_update(writer);
  for (int index = 0; index < 1000; ++index) pool.start_lookup(reader, writer.get_id());
  pool.run_for(50ms);
  EXPECT_EQ(pool.get_history(writer.get_id()).reads.size(), 1000);
  EXPECT_EQ(pool.get_status(first).counters.lookup_count, 2);
}

TEST_F(ClientTest, LookupIgnoresReplyToRequestFromBeforeItsStart) {
  pool.run_update(writer);
  pool.should_hold = [&](const Packet& packet) { return packet.destination == reader.node; };
  pool.start_lookup(reader, writer.get_id());
  pool.run_for(25ms);
  const std::uint64_t version = pool.run_update(writer);
  pool.start_lookup(reader, writer.get_id());
  pool.should_hold = nullptr;
  deliver_held_packets();
  pool.run_for(200ms);
  EXPECT_THAT(reader.last_lookup.value(), IsCurrentVersion(version));
}

TEST_F(ClientTest, LookupDoesNotWaitForBackoffOfOlderLookup) {
  const std::uint64_t version = pool.run_update(writer);
  for (int trial = 0; trial < 20; ++trial) {
    isolate_server(reader.node);
    pool.start_lookup(reader, writer.get_id());
    pool.run_for(3s);
    pool.should_hold = nullptr;
    const TimePoint start_time = pool.now;
    EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
    EXPECT_LT(pool.now - start_time, 150ms);
  }
}

TEST_F(ClientTest, QueuedLookupsDoNotTimeOutWhilePoolAnswers) {
  pool.get_delay = [](const Packet& packet) { return packet.is_replication() ? 1ms : 100ms; };
  for (std::uint64_t index = 0; index < 4000; ++index) pool.start_lookup(reader, DeviceId{index});
  pool.run_for(10s);
  for (std::uint64_t index = 0; index < 4000; ++index) {
    ASSERT_NE(pool.get_history(DeviceId{index}).reads.at(0).outcome, load::ReadOutcome::kRefused);
  }
}

TEST_F(ClientTest, CopiesOfOneDeviceNeverShareAnAcknowledgedVersion) {
  pool.get_delay = [&](const Packet&) { return 1ms * (1 + pool.random() % 8); };
  TestDevice& copy = pool.add_device();
  copy.identity = writer.identity;
  copy.cache = writer.cache;
  for (int trial = 0; trial < 40; ++trial) {
    // Half of the trials give each copy a coordinator of its own.
    pool.should_hold = [&](const Packet& packet) {
      return trial % 2 == 0 && packet.source == copy.node && packet.destination == first;
    };
    for (TestDevice* device : {&writer, &copy}) {
      pool.start_device(*device);
      device->acknowledged_version = 0;
      pool.start_update(*device);
    }
    ASSERT_TRUE(pool.run_until(
        [&] { return writer.acknowledged_version != 0 && copy.acknowledged_version != 0; }, 20s));
    EXPECT_NE(writer.acknowledged_version, copy.acknowledged_version);
  }
  pool.get_history(writer.get_id()) = {};  // The history's checker assumes one writer.
}

TEST_F(ClientTest, RequestsOfSeveralStartsCannotBeReplayedInTurn) {
  std::vector<Packet> requests;
  pool.should_hold = [&](const Packet& packet) {
    if (packet.source == reader.node) requests.push_back(packet);
    return false;
  };
  for (int start = 0; start < 20; ++start) {
    pool.start_device(reader);
    std::ignore = look_up_writer();
  }
  isolate_server(reader.node);
  for (int round = 0; round < 3; ++round) {
    for (const Packet& request : requests) pool.deliver_packet(request);
  }
  pool.run_for(100ms);
  EXPECT_THAT(pool.held_packets, testing::IsEmpty());

  pool.should_hold = nullptr;
  EXPECT_THAT(look_up_writer(), IsError(ErrorCode::kNotFound, "never registered"));
}

TEST_F(ClientTest, IdleDevicesLearnOfRevocationAtOnce) {
  pool.run_update(writer);
  pool.run_update(reader);
  ASSERT_THAT(pool.fleet.revoke_serials(std::array{writer.identity->certificate.serial}), IsOk());
  pool.get_server(third).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.run_for(100ms);
  EXPECT_TRUE(writer.client->is_revoked());
  EXPECT_TRUE(reader.client->get_pool_map().is_revoked(writer.identity->certificate));
}

TEST_F(ClientTest, ClientThatKeepsExistingRecordWritesOnlyIfThereIsNone) {
  writer.client->keep_existing_record();
  const std::uint64_t version = pool.run_update(writer);
  EXPECT_NE(version, 0);
  pool.start_device(writer);
  writer.client->keep_existing_record();
  EXPECT_EQ(pool.run_update(writer), 0);
  EXPECT_EQ(writer.client->get_next_timeout(), kNever);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(ClientTest, ClientThatKeepsExistingRecordYieldsToALaterStartOfTheDevice) {
  writer.client->keep_existing_record();
  ASSERT_NE(pool.run_update(writer), 0);
  TestDevice& phone = pool.add_device(/*needs_handshake=*/true);
  phone.client.reset();
  phone.identity = writer.identity;
  pool.start_device(phone);
  const std::uint64_t version = pool.run_update(phone);
  ASSERT_NE(version, 0);
  EXPECT_EQ(pool.run_update(writer, 5s), 0);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(ClientTest, ReplacedDeviceDoesNotOverwriteItsReplacementBeforeItsRevocationArrives) {
  ASSERT_NE(pool.run_update(writer), 0);
  TestDevice& replacement = pool.add_device(/*needs_handshake=*/true);
  replacement.client.reset();
  replacement.identity = std::make_shared<const DeviceIdentity>(
      pool.fleet.issue_device(writer.identity->certificate.name, pool.random));
  pool.start_device(replacement);
  const std::uint64_t version = pool.run_update(replacement);
  ASSERT_NE(version, 0);
  EXPECT_EQ(pool.run_update(writer, 5s), 0);

  ASSERT_THAT(pool.fleet.revoke_serials(std::array{writer.identity->certificate.serial}), IsOk());
  pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
  pool.run_for(100ms);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

class ReplacementTest : public ClientTest {
 protected:
  void TearDown() override {}  // The history's checker assumes one writer.

  /// Revokes the writer without telling the pool, and registers its replacement.
  std::uint64_t register_replacement(bool names_predecessor) {
    const Certificate& replaced = writer.identity->certificate;
    const std::array serials{replaced.serial};
    EXPECT_THAT(pool.fleet.revoke_serials(serials), IsOk());
    replacement.client.reset();
    replacement.identity = std::make_shared<const DeviceIdentity>(
        names_predecessor ? pool.fleet.issue_device(replaced.name, pool.random, {}, serials)
                          : pool.fleet.issue_device(replaced.name, pool.random));
    pool.start_device(replacement);
    return pool.run_update(replacement);
  }

  void publish_revocation() {
    pool.get_server(first).process->adopt_pool_map(pool.fleet.get_pool_map(), pool.now);
    pool.run_for(1s);
  }

  // NOLINTNEXTLINE(readability-identifier-naming,*-non-private-member-variables-in-classes)
  TestDevice& replacement = pool.add_device(/*needs_handshake=*/true);
};

TEST_F(ReplacementTest, DeviceThatNeverRegisteredDoesNotOverwriteItsReplacement) {
  const std::uint64_t version = register_replacement(/*names_predecessor=*/true);
  replacement.client.reset();
  pool.restart_with_empty_disk(first);
  EXPECT_EQ(pool.run_update(writer, 5s), 0);
  publish_revocation();
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

TEST_F(ReplacementTest, OverwrittenReplacementRegistersAgainWhenPoolHasItsMap) {
  ASSERT_NE(register_replacement(/*names_predecessor=*/false), 0);
  ASSERT_NE(pool.run_update(writer), 0);
  publish_revocation();
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(3'000'001U));
}

TEST_F(ClientTest, NewIdentityWithLowerSerialRegisters) {
  ASSERT_NE(pool.run_update(writer), 0);
  TestDevice& device = pool.add_device(/*needs_handshake=*/true);
  device.client.reset();
  pool.fleet.set_next_serial(writer.identity->certificate.serial - 1);
  device.identity = std::make_shared<const DeviceIdentity>(
      pool.fleet.issue_device(writer.identity->certificate.name, pool.random));
  pool.start_device(device);
  EXPECT_NE(pool.run_update(device), 0);
}

}  // namespace
}  // namespace roamlink::test
