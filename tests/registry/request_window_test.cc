#include "registry/request_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace roamlink::test {
namespace {

struct Measurement {
  Duration max_queueing_delay{};
  double utilization = 0;
};

/// Runs requests for 60 s over a link on which each reply takes `transmission_time`.
Measurement measure_link(Duration base_rtt, Duration transmission_time) {
  RequestWindow window(192);
  std::deque<std::pair<TimePoint, TimePoint>> in_flight;  // The times of request and reply.
  Measurement result;
  TimePoint idle_time;
  for (TimePoint now; now < TimePoint(60s); in_flight.pop_front()) {
    while (in_flight.size() < window.get_size()) {
      result.max_queueing_delay = std::max(result.max_queueing_delay, idle_time - now);
      idle_time = std::max(idle_time, now) + transmission_time;
      in_flight.emplace_back(now, idle_time + base_rtt);
    }
    now = in_flight.front().second;
    window.handle_reply(now - in_flight.front().first, base_rtt + transmission_time, now);
    result.utilization += to_seconds(transmission_time) / 60;
  }
  return result;
}

TEST(RequestWindowTest, UsesSlowLinkWithoutLongQueue) {
  for (const Duration base_rtt : {5ms, 60ms, 150ms}) {
    for (const Duration transmission_time : {1ms, 3ms, 10ms}) {
      const Measurement result = measure_link(base_rtt, transmission_time);
      EXPECT_LE(result.max_queueing_delay, 60ms)
          << base_rtt / 1ms << " " << transmission_time / 1ms;
      EXPECT_GT(result.utilization, 0.75) << base_rtt / 1ms << " " << transmission_time / 1ms;
    }
  }
}

TEST(RequestWindowTest, RandomLossLeavesSeveralRequestsInFlight) {
  RequestWindow window(192);
  TimePoint now;
  for (int count = 0; count < 10'000; ++count) {
    now += 5ms;
    count % 4 == 0 && count > 1000 ? window.handle_loss(60ms, now)
                                   : window.handle_reply(60ms, 60ms, now);
  }
  EXPECT_GE(window.get_size(), 16);
  EXPECT_LE(window.get_size(), 20);
}

}  // namespace
}  // namespace roamlink::test
