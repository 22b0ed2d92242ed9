#include "registry/request_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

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

/// Returns the replies per second of an idle link that delays each direction by up to `jitter`
/// more, without reordering.
double measure_reply_rate(Duration jitter, unsigned seed) {
  constexpr Duration kDuration = 20s;
  std::mt19937 random(seed);
  const auto draw_delay = [&] { return 25ms + Duration(random() % jitter.count()); };
  RequestWindow window(192);
  std::deque<std::pair<TimePoint, TimePoint>> in_flight;  // The times of request and reply.
  TimePoint request_arrival_time;
  TimePoint reply_time;
  Duration min_rtt = Duration::max();
  int reply_count = 0;
  for (TimePoint now; now < TimePoint(kDuration); in_flight.pop_front(), ++reply_count) {
    while (in_flight.size() < window.get_size()) {
      request_arrival_time = std::max(request_arrival_time, now + draw_delay());
      reply_time = std::max(reply_time + 100us, request_arrival_time + draw_delay());
      in_flight.emplace_back(now, reply_time);
    }
    now = in_flight.front().second;
    min_rtt = std::min(min_rtt, now - in_flight.front().first);
    window.handle_reply(now - in_flight.front().first, min_rtt, now);
  }
  return reply_count / to_seconds(kDuration);
}

TEST(RequestWindowTest, JitterLeavesSeveralRequestsInFlight) {
  for (const Duration jitter : {10ms, 20ms, 40ms, 80ms}) {
    for (unsigned seed = 0; seed < 20; ++seed)
      EXPECT_GT(measure_reply_rate(jitter, seed), 100) << jitter / 1ms << " ms, seed " << seed;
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
