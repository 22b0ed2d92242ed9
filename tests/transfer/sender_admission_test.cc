#include "transfer/sender_admission.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "transfer/transfer_fixture.h"

namespace roamlink {
namespace {

using State = SenderAdmission::State;

constexpr LinkLoad kIdleLink{.has_calls = true};
constexpr LinkLoad kFullLink{.has_calls = true, .backlog = 100ms};
constexpr std::uint64_t kLargeSize = 5'000'000;

class SenderAdmissionTest : public testing::Test {
 protected:
  void add_senders(std::size_t count, std::uint64_t remaining_size = kLargeSize) {
    for (std::size_t index = 0; index < count; ++index)
      admission_.record_bytes(senders_.emplace_back(DeviceId{senders_.size()}), remaining_size,
                              now_);
  }

  /// The admitted senders keep sending. Returns how many there are at the end.
  std::size_t run_for(Duration duration, const LinkLoad& load) {
    std::size_t admitted_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 50ms) {
      admission_.advance(load, now_);
      admitted_count = 0;
      for (const DeviceId sender : senders_) {
        if (admission_.get_state(sender) != State::kAdmitted) continue;
        admission_.record_bytes(sender, kLargeSize, now_);
        served_senders_.insert(sender);
        ++admitted_count;
      }
    }
    return admitted_count;
  }

  absl::btree_set<DeviceId> ready_peers_;
  SenderAdmission admission_{ready_peers_};
  std::vector<DeviceId> senders_;
  std::set<DeviceId> served_senders_;
  TimePoint now_{100s};
};

TEST_F(SenderAdmissionTest, LimitsOnlyADeviceWithCalls) {
  add_senders(300);
  EXPECT_EQ(run_for(1s, {.backlog = 100ms}), 300);
  EXPECT_EQ(run_for(300ms, kFullLink), 4);
}

TEST_F(SenderAdmissionTest, AdmitsEverySenderOnALinkWithoutAQueue) {
  add_senders(300);
  EXPECT_EQ(run_for(6s, kIdleLink), 300);
}

TEST_F(SenderAdmissionTest, GrowsSlowlyNearTheCountThatBuiltAQueue) {
  add_senders(100);
  run_for(6s, kIdleLink);
  run_for(1s, kFullLink);
  EXPECT_THAT(run_for(5s, kIdleLink), testing::AllOf(testing::Ge(50), testing::Le(75)));
  EXPECT_EQ(run_for(10s, kIdleLink), 100);
}

TEST_F(SenderAdmissionTest, EverySenderGetsATurn) {
  add_senders(40);
  EXPECT_EQ(run_for(55s, kFullLink), 4);
  EXPECT_EQ(served_senders_.size(), 40);
}

TEST_F(SenderAdmissionTest, SmallTransferGoesBeforeLargeOnes) {
  add_senders(40);
  run_for(1s, kFullLink);
  add_senders(1, /*remaining_size=*/10'000);
  run_for(5s, kFullLink);
  EXPECT_TRUE(served_senders_.contains(senders_.back()));
}

TEST_F(SenderAdmissionTest, IdleSendersLoseTheirSlots) {
  add_senders(5);
  run_for(100ms, kFullLink);
  ASSERT_EQ(admission_.get_state(senders_.back()), State::kWaiting);
  ready_peers_.clear();

  admission_.advance(kFullLink, now_ + 2s);
  EXPECT_EQ(admission_.get_state(senders_.front()), State::kIdle);
  EXPECT_EQ(admission_.get_state(senders_.back()), State::kAdmitted);
  EXPECT_TRUE(ready_peers_.contains(senders_.back()));
}

TEST(SenderPauseTest, PausedSendersCompleteTheirFilesAtTheRateOfTheLink) {
  constexpr std::size_t kSenderCount = 12;
  constexpr std::uint64_t kFileSize = 3'000'000;
  test::TransferWorld world;
  world.bob.set_link_load(kFullLink);
  std::deque<test::TestDevice> senders;
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    test::TestDevice& sender = senders.emplace_back(world.network, fmt::format("sender{}", index));
    sender.add_path(world.bob, {{&world.lte}, {&world.lte_reverse}});
    sender.start();
    sender.get_disk().put_file("/photo", SparseContent(kFileSize, kFileSize));
    ASSERT_TRUE(sender.get_manager().send_file("bob", "/photo", {}, world.get_time()));
  }

  world.network.run_for(3s);
  EXPECT_EQ(std::ranges::count_if(senders,
                                  [](const test::TestDevice& sender) {
                                    const auto events = sender.get_events<TransferProgressEvent>();
                                    return !events.empty() &&
                                           events.back().acknowledged_bytes > 10'000;
                                  }),
            4);
  EXPECT_TRUE(world.wait_for_events<FileReceivedEvent>(world.bob, kSenderCount, 60s));
}

}  // namespace
}  // namespace roamlink
