#include "platform/io/event_loop.h"

#include <gmock/gmock.h>

#include <csignal>
#include <future>
#include <optional>

#include "base/time_util.h"
#include "platform/io/clock.h"
#include "platform/io/loop_thread.h"
#include "platform/socket_helpers.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;

TEST(EventLoopTest, RunsPostedTasksInOrderBeforeStopping) {
  EventLoop loop;
  std::vector<int> order;
  {
    const LoopThread thread(loop, "test");
    for (int index = 0; index < 3; ++index) loop.post([&order, index] { order.push_back(index); });
  }
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
}

TEST(TimerTest, ExpiresAtLatestSetDeadlineAndNeverEarly) {
  EventLoop loop;
  std::vector<TimePoint> expiry_times;
  Timer timer(loop, [&] {
    expiry_times.push_back(read_clock());
    loop.stop();
  });
  Timer cancelled_timer(loop, [] { ADD_FAILURE() << "a cancelled timer expired"; });
  cancelled_timer.set_deadline(kDistantPast);
  cancelled_timer.set_deadline(kNever);
  const TimePoint deadline = read_clock() + 5ms;
  timer.set_deadline(kDistantPast);
  timer.set_deadline(deadline);
  loop.run();
  timer.set_deadline(deadline);  // The same, now past, deadline expires again.
  loop.run();
  EXPECT_THAT(expiry_times, ElementsAre(testing::Ge(deadline), testing::Ge(deadline)));
}

TEST(TimerTest, AcceptsDeadlineFromAnotherThread) {
  EventLoop loop;
  std::promise<void> expiry;
  Timer timer(loop, [&] { expiry.set_value(); });
  const LoopThread thread(loop, "test");
  timer.set_deadline(read_clock() + 1ms);
  EXPECT_EQ(expiry.get_future().wait_for(kWaitTimeout), std::future_status::ready);
}

TEST(DescriptorWatcherTest, IsLevelTriggeredAndMayDestroyItself) {
  EventLoop loop;
  Notification notification;
  notification.set();
  int call_count = 0;
  std::optional<DescriptorWatcher> watcher;
  watcher.emplace(loop, notification.get_descriptor(), [&] {
    if (++call_count < 3) return;
    watcher.reset();
    loop.stop();
  });
  loop.run();
  EXPECT_EQ(call_count, 3);
}

TEST(SignalWatcherTest, RunsCallbackOnLoop) {
  EventLoop loop;
  bool has_signal = false;
  const SignalWatcher watcher(loop, SIGUSR1, [&] {
    has_signal = true;
    loop.stop();
  });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  EXPECT_FALSE(has_signal);
  loop.run();
  EXPECT_TRUE(has_signal);
}

}  // namespace
}  // namespace roamlink::test
