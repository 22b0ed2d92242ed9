#include "transfer/failover_guard.h"

#include <gtest/gtest.h>

#include "crypto/random_sources.h"

namespace roamlink::test {
namespace {

/// Starts with a crowded connection that has had two paths for 10 s.
class FailoverGuardTest : public testing::Test {
 protected:
  FailoverGuardTest() { observe_for(10s); }

  void observe_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      guard_.handle_observation(observation_, random_, now_);
    }
  }

  void remove_path() { observation_.paths = std::span(paths_).first(1); }
  [[nodiscard]] bool is_throttling() const { return guard_.is_throttling(now_); }

  std::array<FilePath, 2> paths_{{{.local_link = LinkId{0}}, {.local_link = LinkId{1}}}};
  FailoverGuard::Observation observation_{.paths = paths_, .is_in_group = true, .remote_rate = 5e4};
  SeededRandom random_{1};
  TimePoint now_;
  FailoverGuard guard_{now_};
};

TEST_F(FailoverGuardTest, ThrottlesFor8To12SecondsAfterLinkFailure) {
  remove_path();
  observe_for(8s);
  EXPECT_TRUE(is_throttling());
  observe_for(5s);
  EXPECT_FALSE(is_throttling());
}

TEST_F(FailoverGuardTest, ThrottlesAtOnceWhenNewPathReplacesUnresponsivePath) {
  observation_.has_unresponsive_path = observation_.has_new_path = true;
  observe_for(100ms);
  EXPECT_TRUE(is_throttling());
}

TEST_F(FailoverGuardTest, ResumesWhenPreviousPathRecovers) {
  remove_path();
  observe_for(1s);
  EXPECT_TRUE(is_throttling());
  observation_.paths = paths_;
  observe_for(100ms);
  EXPECT_FALSE(is_throttling());
}

TEST_F(FailoverGuardTest, KeepsThrottlingWhenLinkRecoversWithAnotherPath) {
  remove_path();
  observe_for(1s);
  observation_.paths = paths_;
  observation_.has_unused_path = true;
  observe_for(100ms);
  observation_.has_unused_path = false;
  observe_for(1s);
  EXPECT_TRUE(is_throttling());
}

TEST_F(FailoverGuardTest, IgnoresShortOutageAndAdditionalPath) {
  remove_path();
  observe_for(400ms);
  observation_.paths = paths_;
  observe_for(1s);
  observation_.has_new_path = true;
  observe_for(100ms);
  EXPECT_FALSE(is_throttling());
}

TEST_F(FailoverGuardTest, IgnoresFailureOutsideGroup) {
  observation_.is_in_group = false;
  remove_path();
  observe_for(1s);
  EXPECT_FALSE(is_throttling());
}

TEST_F(FailoverGuardTest, IgnoresFailureOnFastLinks) {
  observation_.remote_rate = 1e6;
  remove_path();
  observe_for(1s);
  EXPECT_FALSE(is_throttling());
}

}  // namespace
}  // namespace roamlink::test
