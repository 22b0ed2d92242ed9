#include "crypto/certificate.h"

#include "crypto/random_sources.h"
#include "support/result_matchers.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

class CertificateTest : public testing::Test {
 protected:
  bool is_trusted(const Certificate& certificate, CertificateRole role) const {
    return is_trusted_certificate(certificate, role, authority.get_authority_key(),
                                  *authority.get_pool_map());
  }

  SeededRandom random{1};
  FleetAuthority authority = create_test_fleet(random);
  Certificate alice = authority.issue_device("alice", random).certificate;
};

TEST_F(CertificateTest, RejectsEveryCorruption) {
  const Bytes encoded = encode_certificate(alice);
  EXPECT_EQ(decode_certificate(encoded), alice);
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    EXPECT_FALSE(decode_certificate(ByteView(encoded).first(index)));
    Bytes changed = encoded;
    changed[index] ^= 3;
    const auto decoded = decode_certificate(changed);
    EXPECT_FALSE(decoded && verify_certificate(*decoded, authority.get_authority_key())) << index;
  }
}

TEST_F(CertificateTest, TrustRequiresRoleFleetAndNoRevocation) {
  EXPECT_TRUE(is_trusted(alice, CertificateRole::kDevice));
  EXPECT_FALSE(is_trusted(alice, CertificateRole::kServer));
  EXPECT_FALSE(is_trusted(create_test_fleet(random).issue_device("alice", random).certificate,
                          CertificateRole::kDevice));

  ASSERT_THAT(authority.revoke_serials(std::array{alice.serial}), IsOk());
  EXPECT_EQ(authority.get_pool_map()->get_epoch(), 2U);
  EXPECT_FALSE(is_trusted(alice, CertificateRole::kDevice));
  EXPECT_TRUE(
      is_trusted(authority.issue_device("alice", random).certificate, CertificateRole::kDevice));
}

TEST_F(CertificateTest, SignatureCoversEmergencyAttribute) {
  const Certificate medic =
      authority.issue_device("medic", random, {.allows_emergency = true}).certificate;
  Certificate decoded = decode_certificate(encode_certificate(medic)).value();
  EXPECT_TRUE(decoded.allows_emergency);
  EXPECT_TRUE(is_trusted(decoded, CertificateRole::kDevice));

  EXPECT_FALSE(alice.allows_emergency);
  EXPECT_EQ(encode_certificate(alice).size(), kCertificateOverhead + alice.name.size());
  alice.allows_emergency = true;
  EXPECT_FALSE(is_trusted(alice, CertificateRole::kDevice));
}

TEST_F(CertificateTest, SkipsUnknownAttributesAndRejectsMalformedOnes) {
  const SigningKey key(SymmetricKey{1});
  alice.allows_emergency = true;
  alice.unknown_attributes = {7, 2, 0xaa, 0xbb, 9, 0};
  alice.signature = sign_certificate(alice, key);
  const Certificate decoded = decode_certificate(encode_certificate(alice)).value();
  EXPECT_EQ(decoded, alice);
  EXPECT_TRUE(verify_certificate(decoded, key.get_public_key()));

  for (const Bytes& attributes : {Bytes{7, 3, 0}, Bytes{9, 0, 7, 0}, Bytes{1, 0}}) {
    alice.unknown_attributes = attributes;
    EXPECT_FALSE(decode_certificate(encode_certificate(alice)));
  }
}

TEST_F(CertificateTest, HoldsReplacedSerialsBesideEmergencyPermission) {
  alice.allows_emergency = true;
  alice.replaced_serials.assign(kMaxReplacedSerialCount, 0x0102'0304);
  alice.last_revocation_time_ms = 0x0102'0304'0506;
  EXPECT_EQ(decode_certificate(encode_certificate(alice)), alice);

  alice.replaced_serials.clear();
  alice.last_revocation_time_ms = 0;
  for (const Bytes& attributes :
       {Bytes{2, 0}, Bytes{2, 3, 0, 0, 1}, Bytes{3, 1, 1}, Bytes{3, 6, 0, 0, 0, 0, 0, 0}}) {
    alice.unknown_attributes = attributes;
    EXPECT_FALSE(decode_certificate(encode_certificate(alice)));
  }
}

TEST(DeviceNameTest, AcceptsOnlyNamesThatAreSafeInPaths) {
  for (const std::string& name : {std::string("a"), {"7"}, {"Crew-4_b.2"}, std::string(63, 'a')}) {
    EXPECT_THAT(validate_device_name(name), IsOk());
  }
  for (const std::string& name : {std::string(64, 'a'),
                                  {""},
                                  {".."},
                                  {"a/b"},
                                  {"-a"},
                                  {"a b"},
                                  {"a\n"},
                                  {"Jos\xc3\xa9"},
                                  {"\xff"},
                                  std::string("a\0b", 3)}) {
    EXPECT_THAT(validate_device_name(name),
                IsError(ErrorCode::kInvalidArgument, "invalid device name"));
  }
}

}  // namespace
}  // namespace roamlink::test
