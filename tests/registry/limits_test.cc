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

}  // namespace
}  // namespace roamlink::test
