#include "fleet/fleet_directory.h"

#include "crypto/random_sources.h"
#include "platform/state/state_directory.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class FleetDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_THAT(FleetDirectory::create(path, make_server_specs(3), random), IsOk());
    ASSERT_THAT(enroll({{"alice"}}), IsOk());
  }

  Result<std::vector<std::string>> enroll(const std::vector<Enrollment>& enrollments,
                                          ExistingNamePolicy policy = ExistingNamePolicy::kFail) {
    return FleetDirectory::open(path).value().enroll_devices(enrollments, policy, random);
  }

  [[nodiscard]] DeviceIdentity load_device(std::string_view name) const {
    return load_device_identity(get_device_directory(path, name)).value();
  }

  [[nodiscard]] ServerIdentity load_server(std::string_view name) const {
    return load_server_identity(get_server_directory(path, name)).value();
  }

  SeededRandom random{1};
  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "parent" / "fleet";
};

TEST_F(FleetDirectoryTest, MembersShareAuthorityAndSecrets) {
  ASSERT_THAT(enroll({{"bob"}}), IsOk());
  const DeviceIdentity alice = load_device("alice");
  const DeviceIdentity bob = load_device("bob");
  const ServerIdentity server = load_server("server1");
  EXPECT_EQ(alice.device_id, compute_device_id("alice"));
  EXPECT_EQ(alice.beacon_key, bob.beacon_key);
  EXPECT_LT(alice.certificate.serial, bob.certificate.serial);
  EXPECT_TRUE(verify_certificate(alice.certificate, server.authority_key));
  EXPECT_EQ(server.server_id, ServerId{1});
  EXPECT_EQ(server.pool_secret, load_server("server2").pool_secret);
  EXPECT_NE(server.pool_secret, alice.beacon_key);
  EXPECT_NE(server.private_key, load_server("server2").private_key);
}

TEST_F(FleetDirectoryTest, RepeatedCommandsKeepKeys) {
  const DeviceIdentity alice = load_device("alice");
  EXPECT_THAT(FleetDirectory::create(path, make_server_specs(1), random),
              IsError(ErrorCode::kAlreadyExists, "already holds a fleet"));
  EXPECT_THAT(enroll({{"bob"}, {"alice"}}), IsError(ErrorCode::kAlreadyExists, "'alice'"));
  EXPECT_FALSE(fs::exists(get_device_directory(path, "bob")));
  EXPECT_THAT(enroll({{"bob"}, {"alice"}}, ExistingNamePolicy::kSkip).value(), ElementsAre("bob"));
  EXPECT_EQ(load_device("alice").private_key, alice.private_key);
  EXPECT_EQ(load_device("bob").authority_key, alice.authority_key);
}

TEST_F(FleetDirectoryTest, RefusesMoreThanOneMillionDevices) {
  EXPECT_THAT(enroll(std::vector<Enrollment>(1'000'000, {"bob"})),
              IsError(ErrorCode::kLimitExceeded, "at most 1000000 devices"));
}

TEST_F(FleetDirectoryTest, RemembersDeviceWhoseDirectoryWasMoved) {
  fs::remove_all(get_device_directory(path, "alice"));
  EXPECT_THAT(enroll({{"alice"}}), IsError(ErrorCode::kAlreadyExists, "'alice'"));
  EXPECT_THAT(FleetDirectory::open(path)->revoke_devices({{"alice"}}), IsOk());
}

TEST_F(FleetDirectoryTest, ReplacementRevokesOldCertificate) {
  const Certificate old_certificate = load_device("alice").certificate;
  ASSERT_THAT(enroll({{"alice"}}, ExistingNamePolicy::kReplace), IsOk());
  const DeviceIdentity alice = load_device("alice");
  for (const auto& pool_map : {alice.pool_map, load_server("server0").pool_map}) {
    EXPECT_TRUE(pool_map->is_revoked(old_certificate));
    EXPECT_FALSE(pool_map->is_revoked(alice.certificate));
  }
  EXPECT_THAT(enroll({{"bob"}}, ExistingNamePolicy::kReplace),
              IsError(ErrorCode::kNotFound, "'bob'"));
}

TEST_F(FleetDirectoryTest, ReplacementNamesItsPredecessors) {
  std::vector<std::uint32_t> serials;
  for (std::size_t count = 0; count <= kMaxReplacedSerialCount; ++count) {
    EXPECT_EQ(load_device("alice").certificate.replaced_serials, serials);
    serials.push_back(load_device("alice").certificate.serial);
    ASSERT_THAT(enroll({{"alice"}}, ExistingNamePolicy::kReplace), IsOk());
  }
  serials.erase(serials.begin());
  EXPECT_EQ(load_device("alice").certificate.replaced_serials, serials);
}

TEST_F(FleetDirectoryTest, UnknownRevokedNameReturnsOnlyByReplacement) {
  EXPECT_THAT(FleetDirectory::open(path)->revoke_devices({{"bob"}}),
              IsError(ErrorCode::kNotFound, "--unknown"));
  EXPECT_THAT(
      FleetDirectory::open(path)->revoke_devices({{"../bob"}}, /*allows_unknown_names=*/true),
      IsError(ErrorCode::kInvalidArgument, "invalid device name"));
  ASSERT_THAT(FleetDirectory::open(path)->revoke_devices({{"bob"}}, /*allows_unknown_names=*/true),
              IsOk());
  EXPECT_THAT(enroll({{"bob"}}), IsError(ErrorCode::kAlreadyExists, "'bob'"));
  EXPECT_THAT(enroll({{"bob"}}, ExistingNamePolicy::kSkip).value(), testing::IsEmpty());
  ASSERT_THAT(enroll({{"bob"}}, ExistingNamePolicy::kReplace), IsOk());
  EXPECT_FALSE(load_server("server0").pool_map->is_revoked(load_device("bob").certificate));
}

TEST_F(FleetDirectoryTest, RevocationCoversReplacementThatWasSignedWithClockAhead) {
  FleetAuthority other_copy = load_fleet_authority(path).value();
  constexpr std::uint64_t kYear2200Ms = 7'258'118'400'000;
  ASSERT_THAT(other_copy.add_revocations({.names = {{compute_device_id("alice"), kYear2200Ms}}}),
              IsOk());
  const Certificate replacement = other_copy.issue_device("alice", random).certificate;
  FleetDirectory fleet = FleetDirectory::open(path).value();
  ASSERT_THAT(fleet.import_certificates({&replacement, 1}), IsOk());
  ASSERT_THAT(fleet.revoke_devices({{"alice"}}), IsOk());
  EXPECT_TRUE(fleet.get_authority().get_pool_map()->get_revocations().has_name_of(replacement));
}

TEST_F(FleetDirectoryTest, ReportsDevicesWithOneSerialUntilBothAreReplaced) {
  FleetAuthority other_copy = load_fleet_authority(path).value();
  other_copy.set_next_serial(load_device("alice").certificate.serial);
  const Certificate bob = other_copy.issue_device("bob", random).certificate;
  ASSERT_THAT(FleetDirectory::open(path)->import_certificates({&bob, 1}), IsOk());
  const auto check_serials = [&](const std::vector<std::string>& revoked_names) {
    return FleetDirectory::open(path)->check_serials_are_distinct(revoked_names);
  };
  EXPECT_THAT(check_serials({}), IsError(ErrorCode::kAlreadyExists, "of alice, bob to"));
  EXPECT_THAT(check_serials({"carol"}), IsOk());
  ASSERT_THAT(enroll({{"alice"}}, ExistingNamePolicy::kReplace), IsOk());
  EXPECT_THAT(check_serials({"alice"}), IsError(ErrorCode::kAlreadyExists, "of bob to"));
  ASSERT_THAT(enroll({{"bob"}}, ExistingNamePolicy::kReplace), IsOk());
  EXPECT_THAT(check_serials({}), IsOk());
}

TEST_F(FleetDirectoryTest, RejectsKeyOfAnotherDevice) {
  EXPECT_THAT(enroll({{"bob", load_device("alice").certificate.public_key}}),
              IsError(ErrorCode::kAlreadyExists, "'alice'"));
}

TEST_F(FleetDirectoryTest, OpenInstallsOnlyCommittedStagedDirectories) {
  // The state after a crash: alice is committed, bob is only staged, and carol is half written.
  fs::create_directories(path / "staging" / "carol");
  fs::rename(get_device_directory(path, "alice"), path / "staging" / "alice");
  ASSERT_THAT(create_state_directory(path / "staging" / "bob",
                                     load_fleet_authority(path)->issue_device("bob", random)),
              IsOk());

  ASSERT_THAT(FleetDirectory::open(path), IsOk());
  EXPECT_EQ(load_device("alice").certificate.name, "alice");
  EXPECT_FALSE(fs::exists(path / "staging"));
  EXPECT_THAT(enroll({{"bob"}, {"carol"}}), IsOk());
}

TEST_F(FleetDirectoryTest, FailedReplacementRevokesNothing) {
  const Certificate certificate = load_device("alice").certificate;
  for (const std::string_view blocked_name : {"certificates", "staging"}) {
    FleetDirectory fleet = FleetDirectory::open(path).value();
    // A file cannot replace a directory, and a directory cannot be created over a file.
    const fs::path blocked_path = path / blocked_name;
    const bool is_file = fs::exists(blocked_path);
    if (is_file) fs::rename(blocked_path, path / "saved");
    is_file ? void(fs::create_directory(blocked_path)) : fs::create_symlink("absent", blocked_path);
    EXPECT_FALSE(fleet.enroll_devices({{{"alice"}}}, ExistingNamePolicy::kReplace, random));
    fs::remove(blocked_path);
    if (is_file) fs::rename(path / "saved", blocked_path);
  }
  const FleetDirectory fleet = FleetDirectory::open(path).value();
  EXPECT_FALSE(fleet.get_authority().get_pool_map()->is_revoked(certificate));
  EXPECT_THAT(load_unverified_revocations(path, load_certificates(path).value(),
                                          *fleet.get_authority().get_pool_map())
                  .value(),
              testing::IsEmpty());
  EXPECT_EQ(load_device("alice").certificate, certificate);
}

TEST_F(FleetDirectoryTest, OpenCompletesCommittedReplacement) {
  const Certificate certificate = load_device("alice").certificate;
  {
    FleetDirectory fleet = FleetDirectory::open(path).value();
    fs::rename(path / "pool-map", path / "saved");
    fs::create_directory(path / "pool-map");
    EXPECT_THAT(fleet.enroll_devices({{{"alice"}}}, ExistingNamePolicy::kReplace, random),
                IsError(ErrorCode::kIo, "the enrollment is committed"));
    fs::remove(path / "pool-map");
    fs::rename(path / "saved", path / "pool-map");
  }
  const FleetDirectory fleet = FleetDirectory::open(path).value();
  EXPECT_TRUE(fleet.get_authority().get_pool_map()->is_revoked(certificate));
  EXPECT_THAT(load_unverified_revocations(path, load_certificates(path).value(),
                                          *fleet.get_authority().get_pool_map())
                  .value(),
              ElementsAre(testing::Key("alice")));
  EXPECT_GT(load_device("alice").certificate.serial, certificate.serial);
}

TEST_F(FleetDirectoryTest, PublishesMapWithNewServer) {
  FleetDirectory fleet = FleetDirectory::open(path).value();
  PoolMapContents contents = fleet.get_authority().get_pool_map()->get_contents();
  fleet.get_authority().append_server(contents, make_server_specs(4).back(), ServerState::kJoining);
  ASSERT_THAT(fleet.publish_pool_map(contents), IsOk());
  EXPECT_EQ(load_server("server3").pool_map->get_epoch(), 2U);
  EXPECT_EQ(load_server("server0").pool_map->get_epoch(), 2U);
}

TEST_F(FleetDirectoryTest, LoadErrorsNameTheCause) {
  const fs::path alice_path = get_device_directory(path, "alice");
  const fs::path server_path = get_server_directory(path, "server0");
  EXPECT_THAT(load_device_identity(path), IsError(ErrorCode::kNotFound, "roamlink fleet enroll"));
  EXPECT_THAT(load_device_identity(server_path), IsError(ErrorCode::kNotFound, "server 'server0'"));
  EXPECT_THAT(FleetDirectory::open(alice_path),
              IsError(ErrorCode::kNotFound, "roamlink fleet init"));

  ASSERT_THAT(store_pool_map(server_path, *create_test_fleet(random).get_pool_map()), IsOk());
  EXPECT_THAT(load_server_identity(server_path), IsError(ErrorCode::kCorruptData, "another fleet"));
}

TEST_F(FleetDirectoryTest, LoadsIdentityBesideKeyFromDevice) {
  const fs::path phone_path = directory.get_path() / "phone";
  const fs::path issued_path = get_device_directory(path, "bob");
  const KeyPair keys = load_or_create_key_pair(phone_path, random).value();
  ASSERT_THAT(enroll({{"bob", keys.public_key}}), IsOk());
  fs::copy(issued_path, phone_path);
  EXPECT_EQ(load_device_identity(phone_path).value().private_key, keys.private_key);

  EXPECT_THAT(load_device_identity(issued_path), IsError(ErrorCode::kNotFound, "private key"));
  ASSERT_THAT(load_or_create_key_pair(issued_path, random), IsOk());
  EXPECT_THAT(load_device_identity(issued_path), IsError(ErrorCode::kNotFound, "private key"));
}

TEST_F(FleetDirectoryTest, ReplacedKeyCannotBeEnrolledAgain) {
  constexpr auto kReplace = ExistingNamePolicy::kReplace;
  ASSERT_THAT(enroll({{"bob", PublicKey{1}}}), IsOk());
  ASSERT_THAT(enroll({{"bob", PublicKey{2}}}, kReplace), IsOk());
  fs::remove_all(path / "replaced");
  EXPECT_THAT(enroll({{"bob", PublicKey{1}}}, kReplace), IsError(ErrorCode::kAlreadyExists, "bob"));
  EXPECT_THAT(enroll({{"carol", PublicKey{1}}}), IsError(ErrorCode::kAlreadyExists, "bob"));
}

TEST_F(FleetDirectoryTest, ReplacementHasHigherSerial) {
  for (int round = 0; round < 10; ++round) {
    const std::uint32_t serial = load_device("alice").certificate.serial;
    ASSERT_THAT(enroll({{"alice"}}, ExistingNamePolicy::kReplace), IsOk());
    EXPECT_GT(load_device("alice").certificate.serial, serial);
  }
}

TEST_F(FleetDirectoryTest, ReplacementsInTwoCopiesGetDistinctSerials) {
  std::vector<Enrollment> enrollments(2000);
  for (std::size_t index = 0; index < enrollments.size(); ++index) {
    enrollments[index].name = std::to_string(index);
  }
  ASSERT_THAT(enroll(enrollments), IsOk());
  fs::remove_all(path / "devices");
  const fs::path backup_path = directory.get_path() / "backup";
  fs::copy(path, backup_path, fs::copy_options::recursive);
  std::set<std::uint32_t> serials;
  for (const fs::path& copy_path : {path, backup_path}) {
    FleetDirectory fleet = FleetDirectory::open(copy_path).value();
    ASSERT_THAT(fleet.enroll_devices(enrollments, ExistingNamePolicy::kReplace, random), IsOk());
    for (const Enrollment& enrollment : enrollments) {
      serials.insert(fleet.get_certificates().at(enrollment.name).serial);
    }
  }
  EXPECT_EQ(serials.size(), 2 * enrollments.size());
}

TEST_F(FleetDirectoryTest, NamesMustDifferInMoreThanLetterCase) {
  for (const auto policy : {ExistingNamePolicy::kFail, ExistingNamePolicy::kSkip}) {
    EXPECT_THAT(enroll({{"Alice"}}, policy), IsError(ErrorCode::kAlreadyExists, "letter case"));
  }
  EXPECT_THAT(enroll({{"bob"}, {"BOB"}}), IsError(ErrorCode::kAlreadyExists, "letter case"));
}

}  // namespace
}  // namespace roamlink::test
