// Wire versions and fields of later releases.

#include "crypto/noise.h"
#include "crypto/pool_key.h"
#include "crypto/sealed_datagram.h"
#include "pool_fixture.h"
#include "wire/extension_fields.h"

namespace roamlink::test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr VersionRange kLaterVersions{7, 8};

class VersionTest : public ThreeServerTest {
 protected:
  SymmetricKey get_registry_key(const TestDevice& device) {
    return derive_registry_key(pool.get_server(first).identity->pool_secret,
                               device.identity->certificate.serial, device.get_id());
  }

  /// Sends `plaintext` as a request of the writer, and returns the status of the reply.
  RegistryReplyStatus exchange_request(ByteView plaintext) {
    SealedDatagramWriter datagram;
    encode_request_header(
        {false, static_cast<ServerId>(first), writer.identity->certificate.serial, writer.get_id()},
        datagram.get_writer());
    datagram.begin_plaintext(NonceSequence(pool.random).generate_nonce());
    datagram.get_writer().write_bytes(plaintext);
    const ByteView sealed = datagram.seal_datagram(get_registry_key(writer));
    isolate_server(writer.node);
    pool.deliver_packet({writer.node, first, {}, Bytes(sealed.begin(), sealed.end())});
    pool.run_for(50ms);
    Bytes reply = std::exchange(pool.held_packets, {}).at(0).payload;
    const auto opened =
        open_sealed_datagram(get_registry_key(writer), reply, kRegistryReplyHeaderSize);
    return decode_registry_reply(opened.value()).value().status;
  }

  static Bytes encode_request(VersionRange versions) {
    Bytes encoded(64);
    ByteWriter output(encoded);
    encode_registry_request({.kind = RegistryRequestKind::kReadVersion, .versions = versions},
                            output);
    write_extension_field(output, 1000, Bytes(5));
    encoded.resize(output.get_size());
    return encoded;
  }
};

TEST_F(VersionTest, ServerCountsDevicesAndNamesOneWithoutCommonVersion) {
  pool.run_update(writer);
  EXPECT_THAT(pool.get_status(first).device_counts, ElementsAre(Pair(kWireVersion, 1)));

  EXPECT_EQ(exchange_request(encode_request({kWireVersion, 5})), RegistryReplyStatus::kVersion);
  EXPECT_THAT(pool.get_status(first).device_counts, ElementsAre(Pair(5, 1)));
  EXPECT_EQ(exchange_request(encode_request(kLaterVersions)),
            RegistryReplyStatus::kUnsupportedVersion);
  // A version 1 request begins with its kind.
  EXPECT_EQ(exchange_request(Bytes{2}), RegistryReplyStatus::kUnsupportedVersion);

  const RegistryStatus status = pool.get_status(first);
  EXPECT_EQ(status.counters.unsupported_version_count, 2);
  EXPECT_THAT(status.version_mismatch,
              AllOf(HasSubstr(writer.identity->certificate.name), HasSubstr("1 to 1"),
                    HasSubstr("upgrade that device")));
  EXPECT_THAT(decode_registry_status(encode_registry_status(status)).value().device_counts,
              ElementsAre(Pair(1, 1)));
}

TEST_F(VersionTest, HandshakeWithoutCommonVersionGetsServersRangeAndNoKeys) {
  const ServerInfo& server = pool.fleet.get_pool_map()->get_servers()[first];
  const auto initiator = NoiseInitiator::start_handshake(
      writer.identity->get_key_pair(), server.public_key, as_byte_view(kPoolHandshakePrologue),
      encode_pool_key_request({writer.identity->certificate, kLaterVersions}), pool.random);
  isolate_server(writer.node);
  pool.deliver_packet({writer.node,
                       first,
                       {},
                       encode_unsealed_datagram({.type = RegistryDatagramType::kHandshakeRequest,
                                                 .noise_message = initiator->get_initiation()})});

  const auto reply = decode_unsealed_datagram(pool.held_packets.at(0).payload).value();
  const PoolKeyResponse response =
      decode_pool_key_response(initiator->read_response(reply.noise_message).value().payload)
          .value();
  EXPECT_EQ(response.versions, kSupportedVersions);
  EXPECT_FALSE(response.keys);
  EXPECT_THAT(pool.get_status(first).version_mismatch,
              HasSubstr(writer.identity->certificate.name));
}

TEST_F(VersionTest, DeviceReportsServerWithoutCommonVersionUntilOneMatches) {
  const std::uint64_t version = pool.run_update(writer);
  isolate_server(reader.node);
  pool.start_lookup(reader, writer.get_id());
  const Packet request = pool.held_packets.at(0);
  SealedDatagramWriter datagram;
  encode_reply_header(read_sealed_nonce(request.payload, kRegistryRequestHeaderSize)->counter,
                      datagram.get_writer());
  datagram.begin_plaintext({});
  encode_registry_reply(
      {.status = RegistryReplyStatus::kUnsupportedVersion, .versions = kLaterVersions},
      datagram.get_writer());
  write_extension_field(datagram.get_writer(), 1000, Bytes(5));
  const ByteView sealed = datagram.seal_datagram(get_registry_key(reader));
  pool.deliver_packet({request.destination, reader.node, {}, Bytes(sealed.begin(), sealed.end())});
  pool.run_for(5s);

  const std::string expected = fmt::format("'server{}' supports wire versions 7 to 8", first);
  EXPECT_THAT(reader.last_lookup.value(), IsError(ErrorCode::kUnsupportedVersion, expected));
  EXPECT_THAT(std::string(reader.client->get_pool_error()), HasSubstr(expected));
  pool.should_hold = nullptr;
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
  EXPECT_EQ(reader.client->get_pool_error(), "");
}

TEST_F(VersionTest, MapWithUnknownFieldsStillRevokes) {
  pool.run_update(writer);
  PoolMapContents contents = pool.fleet.get_pool_map()->get_contents();
  contents.revocations.serials = {writer.identity->certificate.serial};
  contents.extension_fields = {9, 2, 0xaa, 0xbb};
  pool.publish_map(contents, first);
  reader.client->handle_pool_epoch(2, pool.now);
  pool.run_for(200ms);
  EXPECT_TRUE(reader.client->get_pool_map().is_revoked(writer.identity->certificate));
  EXPECT_EQ(reader.client->get_pool_map().get_contents().extension_fields,
            contents.extension_fields);
}

TEST_F(VersionTest, DeviceReportsMapOfUnknownFormat) {
  const ByteView current = pool.fleet.get_pool_map()->get_encoded();
  Bytes encoded(current.begin(), current.end() - sizeof(Signature));
  encoded.front() = 3;
  const SigningKey key(derive_key(pool.fleet.get_root_secret(), "roamlink authority key"));
  const Signature signature =
      key.sign_message(compute_hash({as_byte_view("roamlink pool map"), encoded}));
  encoded.insert(encoded.end(), signature.begin(), signature.end());

  EXPECT_FALSE(reader.client->adopt_pool_map(encoded, pool.now));
  EXPECT_THAT(std::string(reader.client->get_pool_error()), HasSubstr("format version 3"));
}

TEST(ReplicationVersionTest, SkipsUnknownMessagesAndFields) {
  const Bytes plaintext{200, 0, 2, 0xaa, 0xbb,  // An unknown type.
                        10,  0, 6, 5,    100,
                        0,   9, 1, 0xcc};  // A map request with an unknown field.
  std::vector<ReplicationMessage> messages;
  ASSERT_TRUE(decode_replication_messages(plaintext, messages));
  ASSERT_EQ(messages.size(), 1);
  EXPECT_EQ(std::get<replication::MapRequest>(messages[0]).range.offset, 5);
}

TEST_F(VersionTest, UpgradedDeviceIsNotCountedUnderItsEarlierVersion) {
  const auto send_earlier_request = [&] {
    EXPECT_EQ(exchange_request(Bytes{2}), RegistryReplyStatus::kUnsupportedVersion);
    EXPECT_THAT(pool.get_status(first).device_counts, ElementsAre(Pair(1, 1)));
  };
  send_earlier_request();
  pool.should_hold = [&](const Packet& packet) {
    return packet.source == writer.node && packet.destination == first;
  };
  ASSERT_NE(pool.run_update(writer), 0);
  pool.run_for(2s);
  EXPECT_THAT(pool.get_status(first).device_counts, ElementsAre(Pair(kWireVersion, 1)));
  pool.held_packets.clear();
  send_earlier_request();  // A rollback.
}

}  // namespace
}  // namespace roamlink::test
