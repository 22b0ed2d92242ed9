#include "crypto/pool_key.h"
#include "crypto/sealed_datagram.h"
#include "pool_fixture.h"

namespace roamlink::test {
namespace {

using namespace replication;  // NOLINT(google-build-using-namespace)

Bytes encode_message(const ReplicationMessage& message) {
  Bytes encoded(kMaxDatagramSize);
  ByteWriter writer(encoded);
  encode_replication_message(message, writer);
  encoded.resize(writer.get_size());
  return encoded;
}

/// Returns one message of each type, with the largest values and sizes.
std::vector<Bytes> encode_largest_messages() {
  constexpr std::uint64_t kMax = UINT64_MAX;
  constexpr Duration kAge = 300'000h;
  const Bytes filler(kMaxEncodedStatusSize, 7);
  const ByteView bytes = filler;
  const RecordView record{DeviceId{kMax},
                          UINT32_MAX,
                          kMax,
                          kAge,
                          bytes.first(kMaxRecordCertificateSize),
                          bytes.first(kMaxRecordContentSize)};
  const std::vector entries(kMaxListEntryCount, ListEntry{DeviceId{kMax}, kMax, kAge});
  const std::vector<ReplicationMessage> messages = {
      Forward{kMax, record},
      Confirmation{kMax, kMax},
      Read{kMax, DeviceId{kMax}, kMax},
      ReadReply{kMax, true, record},
      ListRequest{kMax, kMax, kMax},
      ListPage{kMax, kMax, kMax, kMax, PageEnd::kBurst, true, entries, kMax},
      FetchRequest{kMax, std::vector(kMaxFetchDeviceCount, DeviceId{kMax})},
      RecordCopy{record},
      FetchEnd{kMax, kMax},
      EpochNotice{kMax, kMax},
      MapRequest{{kMax, kMax, kMax}},
      MapReply{{kMax, kMax, bytes.first(kMaxPoolMapChunkSize)}, kMax},
      StatusRequest{kMax},
      StatusReply{kMax, bytes},
      CertificatePageRequest{kMax, kMax, kMax},
      CertificatePage{kMax, kMax, kMax, kMax, PageEnd::kLog,
                      std::vector(kMaxPageCertificateCount, record.certificate)}};
  std::vector<Bytes> encoded(messages.size());
  std::ranges::transform(messages, encoded.begin(), encode_message);
  return encoded;
}

TEST(ReplicationMessageTest, LargestMessagesFitRoundTripAndRejectTruncation) {
  const std::vector<Bytes> encodings = encode_largest_messages();
  ASSERT_EQ(encodings.size(), std::variant_size_v<ReplicationMessage>);
  std::vector<ReplicationMessage> decoded;
  for (const Bytes& encoded : encodings) {
    EXPECT_LE(kReplicationHeaderSize + kSealedOverhead + encoded.size(), 1280 - 48);
    ASSERT_TRUE(decode_replication_messages(encoded, decoded));
    EXPECT_EQ(encode_message(decoded.at(0)), encoded);
    for (std::size_t size = 1; size < encoded.size(); ++size) {
      EXPECT_FALSE(decode_replication_messages(ByteView(encoded).first(size), decoded));
    }
  }
}

using AuthenticGarbageTest = ThreeServerTest;

TEST_F(AuthenticGarbageTest, FirstUpdateWithSerialZeroAndNoCertificateIsNotStored) {
  const SymmetricKey& pool_secret = pool.get_server(first).identity->pool_secret;
  SealedDatagramWriter datagram;
  encode_request_header({.server = static_cast<ServerId>(first), .device = writer.get_id()},
                        datagram.get_writer());
  datagram.begin_plaintext({});
  encode_registry_request({.kind = RegistryRequestKind::kUpdate, .version = 1},
                          datagram.get_writer());
  const ByteView sealed =
      datagram.seal_datagram(derive_registry_key(pool_secret, 0, writer.get_id()));
  pool.deliver_packet({writer.node, first, {}, Bytes(sealed.begin(), sealed.end())});
  EXPECT_EQ(pool.get_status(first).record_count, 0);
}

TEST_F(AuthenticGarbageTest, ServerKeepsServingAfterMutatedMessages) {
  const std::uint64_t version = pool.run_update(writer);
  const SymmetricKey key = derive_key(pool.get_server(first).identity->pool_secret, "replication");
  NonceSequence nonces(pool.random);
  const std::vector<Bytes> encodings = encode_largest_messages();
  for (int round = 0; round < 5000; ++round) {
    Bytes plaintext = encodings[pool.random() % encodings.size()];
    plaintext[pool.random() % std::min<std::size_t>(plaintext.size(), 60)] = pool.random();
    SealedDatagramWriter datagram;
    encode_replication_header(
        {static_cast<ServerId>(pool.random() % 4), static_cast<ServerId>(first), pool.random() % 3},
        datagram.get_writer());
    datagram.begin_plaintext(nonces.generate_nonce());
    datagram.get_writer().write_bytes(plaintext);
    const ByteView sealed = datagram.seal_datagram(key);
    pool.deliver_packet({second, first, {}, Bytes(sealed.begin(), sealed.end())});
    pool.run_for(100us);
  }
  pool.stop_server(third);
  EXPECT_THAT(look_up_writer(), IsCurrentVersion(version));
}

}  // namespace
}  // namespace roamlink::test
