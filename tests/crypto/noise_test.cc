#include "crypto/noise.h"

#include <gmock/gmock.h>

#include "crypto/random_sources.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

// Calls `check` with every truncation of `message` and every change of one of its bytes.
template <typename Check>
void for_each_corruption(ByteView message, Check check) {
  for (std::size_t index = 0; index < message.size(); ++index) {
    check(message.first(index));
    Bytes changed(message.begin(), message.end());
    changed[index] ^= 0x80;
    check(changed);
  }
}

class NoiseTest : public testing::Test {
 protected:
  SeededRandom random{1};
  KeyPair initiator_keys = generate_key_pair(random);
  KeyPair responder_keys = generate_key_pair(random);
  NoiseInitiator initiator = *NoiseInitiator::start_handshake(
      initiator_keys, responder_keys.public_key, {}, as_byte_view("hello"), random);
  NoiseResponder responder =
      *NoiseResponder::read_initiation(responder_keys, {}, initiator.get_initiation());
};

TEST_F(NoiseTest, CompletesAfterCorruptResponses) {
  EXPECT_EQ(initiator.get_initiation().size(), kNoiseInitiationOverhead + 5);
  EXPECT_EQ(responder.get_remote_static_key(), initiator_keys.public_key);
  EXPECT_EQ(as_string_view(responder.get_payload()), "hello");
  const auto [keys, response] = responder.write_response(as_byte_view("reply"), random);
  EXPECT_EQ(response.size(), kNoiseResponseOverhead + 5);

  for_each_corruption(response,
                      [&](ByteView bytes) { EXPECT_FALSE(initiator.read_response(bytes)); });

  const auto completion = initiator.read_response(response);
  ASSERT_TRUE(completion);
  EXPECT_EQ(as_string_view(completion->payload), "reply");
  EXPECT_EQ(completion->keys.send_key, keys.receive_key);
  EXPECT_EQ(completion->keys.receive_key, keys.send_key);
  EXPECT_NE(keys.send_key, keys.receive_key);
}

TEST_F(NoiseTest, RejectsCorruptInitiation) {
  for_each_corruption(initiator.get_initiation(), [&](ByteView bytes) {
    EXPECT_FALSE(NoiseResponder::read_initiation(responder_keys, {}, bytes));
  });
}

TEST_F(NoiseTest, RejectsInitiationForAnotherResponder) {
  EXPECT_FALSE(
      NoiseResponder::read_initiation(generate_key_pair(random), {}, initiator.get_initiation()));
}

TEST_F(NoiseTest, RejectsInitiatorWithoutPrivateKey) {
  const KeyPair mismatched_keys{generate_key_pair(random).private_key, initiator_keys.public_key};
  const auto handshake =
      NoiseInitiator::start_handshake(mismatched_keys, responder_keys.public_key, {}, {}, random);
  EXPECT_FALSE(NoiseResponder::read_initiation(responder_keys, {}, handshake->get_initiation()));
}

TEST_F(NoiseTest, ReplayedInitiationGivesNewKeys) {
  EXPECT_NE(responder.write_response({}, random).keys.send_key,
            responder.write_response({}, random).keys.send_key);
}

TEST_F(NoiseTest, RejectsLowOrderKey) {
  EXPECT_FALSE(NoiseInitiator::start_handshake(initiator_keys, PublicKey{}, {}, {}, random));
}

}  // namespace
}  // namespace roamlink
