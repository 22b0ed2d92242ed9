#include "crypto/pool_key.h"
#include "crypto/sealed_datagram.h"
#include "pool_fixture.h"

namespace roamlink::test {
namespace {

/// Sends requests that a RegistryClient would pace or refuse.
class LimitsTest : public ThreeServerTest {
 protected:
  void send_request(std::uint32_t serial, const RegistryRequest& request) {
    SealedDatagramWriter datagram;
    encode_request_header({false, static_cast<ServerId>(first), serial, writer.get_id()},
                          datagram.get_writer());
    datagram.begin_plaintext(nonces_.generate_nonce());
    encode_registry_request(request, datagram.get_writer());
    const ByteView sealed = datagram.seal_datagram(
        derive_registry_key(pool.get_server(first).identity->pool_secret, serial, writer.get_id()));
    pool.deliver_packet({writer.node, first, {}, Bytes(sealed.begin(), sealed.end())});
  }

  void send_lookups(std::uint32_t serial, int count) {
    for (int index = 0; index < count; ++index) {
      send_request(serial, {.kind = RegistryRequestKind::kLookup, .peer = reader.get_id()});
    }
  }

  RegistryCounters get_counters() { return pool.get_status(first).counters; }

 private:
  NonceSequence nonces_{pool.random};
};

TEST_F(LimitsTest, DeviceGetsBurstOf8000LookupsAndThen2000PerSecond) {
  send_lookups(1, 8001);
  EXPECT_EQ(get_counters().dropped_datagrams.rate_limited_count, 1);
  pool.run_for(500ms);
  send_lookups(1, 1001);
  EXPECT_EQ(get_counters().dropped_datagrams.rate_limited_count, 2);
}

TEST_F(LimitsTest, ServerHolds32768RequestsThatWaitForQuorum) {
  for (std::uint32_t serial = 1; serial <= 8; ++serial) send_lookups(serial, 4096);
  EXPECT_EQ(get_counters().shed_count, 0);
  send_lookups(1, 1);
  EXPECT_EQ(get_counters().shed_count, 1);
}

TEST_F(LimitsTest, RecordContentHasAtMost640Bytes) {
  const Bytes certificate = encode_certificate(writer.identity->certificate);
  const auto send_update = [&](std::size_t size) {
    const Bytes content(size);
    send_request(writer.identity->certificate.serial,
                 {RegistryRequestKind::kUpdate, 1, certificate, content});
    return pool.get_status(first).record_count;
  };
  EXPECT_EQ(send_update(641), 0);
  EXPECT_EQ(get_counters().dropped_datagrams.malformed_count, 1);
  EXPECT_EQ(send_update(640), 1);
}

TEST(HandshakeFloodTest, AddressThatEchoesItsCookieLeavesBudgetForOtherDevices) {
  constexpr Node kFloodNode = 200;  // Its IP address differs from that of the devices.
  TestPool pool(1);
  pool.should_hold = [](const Packet& packet) { return packet.destination == kFloodNode; };
  const Bytes noise_message(200, 1);
  std::uint64_t cookie = 0;
  std::vector<TestDevice*> devices;
  for (int step = 0; step < 700; ++step) {
    for (int index = 0; index < 10; ++index) {
      Bytes request = encode_unsealed_datagram({.type = RegistryDatagramType::kHandshakeRequest,
                                                .cookie = cookie,
                                                .noise_message = noise_message});
      pool.get_server(0).process->handle_client_datagram(
          {.remote = parse_address("192.0.2.201:7400")}, request, {}, pool.now);
    }
    for (const Packet& packet : std::exchange(pool.held_packets, {})) {
      cookie = std::max(cookie, decode_unsealed_datagram(packet.payload).value().cookie);
    }
    while (step == 500 && devices.size() < 30) {
      devices.push_back(&pool.add_device(/*needs_handshake=*/true));
    }
    pool.run_for(1ms);
  }
  ASSERT_NE(cookie, 0);
  for (const TestDevice* device : devices) EXPECT_NE(device->client->get_pool_keys(), nullptr);
}

}  // namespace
}  // namespace roamlink::test
