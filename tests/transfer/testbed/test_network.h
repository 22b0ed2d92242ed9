#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "base/time_util.h"
#include "crypto/random_sources.h"

namespace roamlink::test {

/// One direction of a link, with a drop-tail queue. Jitter does not reorder packets.
struct TestLink {
  double bits_per_second = 10e6;
  Duration delay = 10ms;
  Duration jitter{};
  Duration queue_limit = 300ms;
  double loss_ratio = 0;
  std::size_t mtu = 1500;  ///< Larger packets are dropped silently.
  bool is_down = false;
  /// Five times a second, on average, packets are held for up to this long and then released
  /// together, as by a radio's retransmissions or a busy processor.
  Duration max_stall{};

  /// If not 0, a token bucket of this rate drops the excess, before the queue.
  double policed_bits_per_second = 0;

  TimePoint token_time;  ///< When the policer's bucket is full again.
  TimePoint idle_time;
  TimePoint arrival_time;
  TimePoint stall_time;
  std::uint64_t file_byte_count = 0;  ///< File bytes offered to the link, without headers.
};

using TestRoute = std::vector<TestLink*>;

/// Virtual time and links.
class TestNetwork {
 public:
  explicit TestNetwork(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] SeededRandom& get_random() { return random_; }
  TestLink& add_link(const TestLink& link) { return links_.emplace_back(link); }

  void schedule(TimePoint time, std::function<void()> action);
  /// Calls `deliver` when the packet has crossed `route`, unless it is dropped.
  void send_packet(const TestRoute& route, std::size_t size, std::function<void()> deliver,
                   std::size_t hop_index = 0);
  /// Returns whether `condition` became true within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);

 private:
  double draw_uniform();

  SeededRandom random_;
  TimePoint now_{1h};
  std::multimap<TimePoint, std::function<void()>> actions_;
  std::deque<TestLink> links_;
};

/// A voice stream that records the queueing delay and the jitter that its frames meet.
class VoiceProbe {
 public:
  VoiceProbe(TestNetwork& network, TestRoute route);

  /// Returns the delay, above the route's propagation delay, that `fraction` of frames stay within.
  [[nodiscard]] Duration get_added_delay(double fraction) const;
  [[nodiscard]] double get_loss_ratio() const;
  void clear_samples() {
    added_delays_.clear();
    sent_count_ = 0;
  }

 private:
  void send_frame();

  TestNetwork& network_;
  TestRoute route_;
  std::vector<Duration> added_delays_;
  std::size_t sent_count_ = 0;
};

/// A voice stream that talks half of the time, as competing traffic.
class IntermittentVoice {
 public:
  IntermittentVoice(TestNetwork& network, TestRoute route);

 private:
  void send_frame();

  TestNetwork& network_;
  TestRoute route_;
  bool is_talking_;
};

/// A bulk sender with the window of RFC 9438, as competing traffic.
class CubicFlow {
 public:
  CubicFlow(TestNetwork& network, TestRoute route, Duration return_delay);

  void stop() { is_stopped_ = true; }

 private:
  void send_packets();
  void handle_acknowledgement(std::uint64_t number);

  TestNetwork& network_;
  TestRoute route_;
  Duration return_delay_;
  double window_ = 10;
  double max_window_ = 0;  ///< Zero in slow start.
  double reno_window_ = 0;
  TimePoint loss_time_;
  std::uint64_t next_number_ = 0;
  std::uint64_t expected_number_ = 0;
  std::uint64_t recovery_end_ = 0;
  bool is_stopped_ = false;
};

}  // namespace roamlink::test
