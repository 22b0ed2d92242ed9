#include "server/relay_service/binding_journal.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/time_util.h"
#include "support/temporary_directory.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

BoundAddress make_address(std::uint64_t device, std::string_view remote) {
  return {.device = DeviceId{device},
          .serial = 7,
          .link = LinkId{1},
          .flow = {parse_address(remote), parse_address("[2001:db8::1]:7401"), 3}};
}

class BindingJournalTest : public ::testing::Test {
 protected:
  void run_journal(const std::vector<BoundAddress>& addresses) {
    BindingJournal journal(path_);
    for (const BoundAddress& address : addresses) journal.add_address(address);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "relay-bindings";
  BoundAddress first_ = make_address(1, "[2001:db8::2]:5000");
  BoundAddress second_ = make_address(2, "198.51.100.2:5000");
};

TEST_F(BindingJournalTest, KeepsTheLastAddressOfEachLinkAcrossTwoStarts) {
  run_journal({make_address(1, "198.51.100.1:5000"), second_});
  run_journal({first_});
  EXPECT_THAT(BindingJournal::load_addresses(path_), ElementsAre(first_, second_));
}

TEST_F(BindingJournalTest, StopsAtADamagedEntry) {
  run_journal({first_, second_});
  std::fstream(path_, std::ios::in | std::ios::out).seekp(-35, std::ios::end).put('x');
  EXPECT_THAT(BindingJournal::load_addresses(path_), ElementsAre(first_));
}

TEST_F(BindingJournalTest, IgnoresAFileOfALaterVersion) {
  run_journal({first_});
  std::fstream(path_, std::ios::in | std::ios::out).seekp(4).put(3);
  EXPECT_THAT(BindingJournal::load_addresses(path_), IsEmpty());
}

TEST_F(BindingJournalTest, IgnoresAnOldOrMissingFile) {
  EXPECT_THAT(BindingJournal::load_addresses(path_), IsEmpty());
  run_journal({first_});
  std::filesystem::last_write_time(path_, std::chrono::file_clock::now() - 1h);
  EXPECT_THAT(BindingJournal::load_addresses(path_), IsEmpty());
}

}  // namespace
}  // namespace roamlink::test
