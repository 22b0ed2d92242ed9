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
