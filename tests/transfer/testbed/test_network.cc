#include "transfer/testbed/test_network.h"

#include <algorithm>
#include <cmath>
#include <random>

namespace roamlink::test {
namespace {

constexpr std::size_t kVoicePacketSize = 136;
constexpr Duration kFrameInterval = 20ms;
constexpr Duration kMeanTalkspurtDuration = 3s;
constexpr Duration kMaxStallInterval = 400ms;
constexpr std::size_t kTcpPacketSize = 1500;
constexpr double kCubicScale = 0.4;
constexpr double kCubicBeta = 0.7;

constexpr Duration kPolicerDepth = 50ms;

Duration get_transmission_time(std::size_t size, double bits_per_second) {
  return std::chrono::ceil<Duration>(
      std::chrono::duration<double>(8.0 * static_cast<double>(size) / bits_per_second));
}

bool pass_policer(TestLink& link, std::size_t size, TimePoint now) {
  if (link.policed_bits_per_second == 0) return true;
  const TimePoint token_time =
      std::max(link.token_time, now) + get_transmission_time(size, link.policed_bits_per_second);
  if (token_time - now > kPolicerDepth) return false;
  link.token_time = token_time;
  return true;
}

}  // namespace

void TestNetwork::schedule(TimePoint time, std::function<void()> action) {
  actions_.emplace(std::max(time, now_), std::move(action));
}

double TestNetwork::draw_uniform() { return std::uniform_real_distribution<>()(random_); }

void TestNetwork::send_packet(const TestRoute& route, std::size_t size,
                              std::function<void()> deliver, std::size_t hop_index) {
  if (hop_index == route.size()) return deliver();
  TestLink& link = *route[hop_index];
  if (link.is_down || size > link.mtu) return;
  if (!pass_policer(link, size, now_)) return;
  const Duration transmission_time = get_transmission_time(size, link.bits_per_second);
  if (link.idle_time - now_ + transmission_time > link.queue_limit) return;
  link.idle_time = std::max(link.idle_time, now_) + transmission_time;
  if (draw_uniform() < link.loss_ratio) return;
  const auto jitter = std::chrono::ceil<Duration>(link.jitter * draw_uniform());
  link.arrival_time = std::max(link.arrival_time, link.idle_time + link.delay + jitter);
  if (link.max_stall > Duration::zero() && now_ >= link.stall_time) {
    link.arrival_time += std::chrono::ceil<Duration>(link.max_stall * draw_uniform());
    link.stall_time = now_ + std::chrono::ceil<Duration>(kMaxStallInterval * draw_uniform());
  }
  schedule(link.arrival_time,
           [this, route, size, deliver = std::move(deliver), hop_index]() mutable {
             send_packet(route, size, std::move(deliver), hop_index + 1);
           });
}

bool TestNetwork::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (actions_.empty() || actions_.begin()->first > deadline) {
      now_ = deadline;
      return false;
    }
    const auto action = actions_.extract(actions_.begin());
    now_ = action.key();
    action.mapped()();
  }
  return true;
}

void TestNetwork::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

VoiceProbe::VoiceProbe(TestNetwork& network, TestRoute route)
    : network_(network), route_(std::move(route)) {
  send_frame();
}

void VoiceProbe::send_frame() {
  ++sent_count_;
  TimePoint earliest_time = network_.get_time();
  for (const TestLink* link : route_) earliest_time += link->delay;
  network_.send_packet(route_, kVoicePacketSize, [this, earliest_time] {
    added_delays_.push_back(network_.get_time() - earliest_time);
  });
  network_.schedule(network_.get_time() + kFrameInterval, [this] { send_frame(); });
}

Duration VoiceProbe::get_added_delay(double fraction) const {
  std::vector<Duration> delays = added_delays_;
  std::ranges::sort(delays);
  return delays.at(static_cast<std::size_t>(fraction * static_cast<double>(delays.size() - 1)));
}

double VoiceProbe::get_loss_ratio() const {
  return 1 - static_cast<double>(added_delays_.size()) / static_cast<double>(sent_count_);
}

IntermittentVoice::IntermittentVoice(TestNetwork& network, TestRoute route)
    : network_(network), route_(std::move(route)), is_talking_(network.get_random()() % 2 == 0) {
  send_frame();
}

void IntermittentVoice::send_frame() {
  if (network_.get_random()() % (kMeanTalkspurtDuration / kFrameInterval) == 0)
    is_talking_ = !is_talking_;
  if (is_talking_) network_.send_packet(route_, kVoicePacketSize, [] {});
  network_.schedule(network_.get_time() + kFrameInterval, [this] { send_frame(); });
}

CubicFlow::CubicFlow(TestNetwork& network, TestRoute route, Duration return_delay)
    : network_(network), route_(std::move(route)), return_delay_(return_delay) {
  send_packets();
}

void CubicFlow::send_packets() {
  while (!is_stopped_ && static_cast<double>(next_number_ - expected_number_) < window_) {
    network_.send_packet(route_, kTcpPacketSize, [this, number = next_number_++] {
      network_.schedule(network_.get_time() + return_delay_,
                        [this, number] { handle_acknowledgement(number); });
    });
  }
}

void CubicFlow::handle_acknowledgement(std::uint64_t number) {
  if (number > expected_number_ && expected_number_ >= recovery_end_) {
    max_window_ = window_;
    reno_window_ = window_ = std::max(window_ * kCubicBeta, 4.0);
    loss_time_ = network_.get_time();
    recovery_end_ = next_number_;
  } else if (max_window_ == 0) {
    ++window_;
  } else {
    const double plateau_time = std::cbrt(max_window_ * (1 - kCubicBeta) / kCubicScale);
    const double time = to_seconds(network_.get_time() - loss_time_) - plateau_time;
    reno_window_ += 3 * (1 - kCubicBeta) / (1 + kCubicBeta) / window_;
    const double target = std::max(kCubicScale * time * time * time + max_window_, reno_window_);
    window_ += std::clamp((target - window_) / window_, 0.0, 0.5);
  }
  expected_number_ = number + 1;
  send_packets();
}

}  // namespace roamlink::test
