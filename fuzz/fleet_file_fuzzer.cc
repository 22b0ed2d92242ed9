// Edits the files of fleet and state directories under valid checksums, and parses rosters and the
// relay's journal.

#include <fstream>

#include "crypto/random_sources.h"
#include "fleet/fleet_files.h"
#include "platform/state/file_io.h"
#include "platform/state/state_directory.h"
#include "roster/roster.h"
#include "server/relay_service/binding_journal.h"
#include "support/fuzz_input.h"
#include "support/temporary_directory.h"
#include "support/test_fleet.h"

namespace roamlink::fuzz {
namespace {

class FleetFiles {
 public:
  FleetFiles() {
    SeededRandom random(1);
    FleetAuthority fleet = test::create_test_fleet(random);
    const DeviceIdentity device = fleet.issue_device("alice", random);
    const std::filesystem::path& root = directory_.get_path();
    check_success(create_state_directory(root / "device", device));
    check_success(create_state_directory(root / "server", fleet.get_server_identity({})));
    check_success(store_root_secret(root, fleet.get_root_secret()));
    check_success(store_certificates(root, {.newest = {{"alice", device.certificate}}}));
    for (const auto& entry : std::filesystem::recursive_directory_iterator(root)) {
      if (entry.is_regular_file()) files_[entry] = read_file(entry, kMaxPoolMapSize).value();
    }
  }

  void load_edited_file(ByteReader& input) const {
    const auto& [path, original] =
        *std::next(files_.begin(), input.read<std::uint8_t>() % files_.size());
    Bytes contents = original;
    apply_edits(input, contents);
    if (path.filename() != kPoolMapFileName && contents.size() >= sizeof(Digest)) {
      const ByteView body = ByteView(contents).first(contents.size() - sizeof(Digest));
      std::ranges::copy(compute_hash({body}), contents.begin() + body.size());
    }
    std::ofstream(path) << as_string_view(contents);
    const std::filesystem::path directory = path.parent_path();
    if (const auto identity = load_device_identity(directory)) {
      std::ignore = identity->pool_map->get_home_servers(identity->device_id);
    }
    std::ignore = load_server_identity(directory);
    std::ignore = load_root_secret(directory);
    std::ignore = load_certificates(directory);
    std::ofstream(path) << as_string_view(original);
  }

 private:
  test::TemporaryDirectory directory_;
  std::map<std::filesystem::path, Bytes> files_;
};

void parse_input(ByteReader input) {
  static const FleetFiles files;
  if (input.read<std::uint8_t>() % 2 == 0) {
    files.load_edited_file(input);
    return;
  }
  const std::string text(as_string_view(input.read_remaining()));
  std::ignore = parse_roster(text, {"n"});
  std::ignore = parse_roster("n,public key\n" + text, {"n"});
  std::ignore = SocketAddress::parse(text);

  static const test::TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "journal") << text;
  std::ignore = BindingJournal::load_addresses(directory.get_path() / "journal");
}

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  roamlink::fuzz::parse_input(roamlink::ByteReader({data, size}));
  return 0;
}
