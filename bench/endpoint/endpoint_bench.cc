// The protocol cost of one frame, sent plus received, with its feedback and checks and without
// system calls, beside the cost of the cipher alone.
//
// The inputs of all phones are recorded first, and then replayed to one phone at a time. Each phone
// so has the processor's caches to itself, as on its own device, and no network model is timed.

#include <benchmark/benchmark.h>
#include <sodium.h>

#include <deque>
#include <set>

#include "base/time_util.h"
#include "bench_phone.h"
#include "support/test_fleet.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr Duration kFrameInterval = 20ms;
constexpr std::size_t kMeasuredFrameCount = 50'000;
// Covers two renewals of each silent call.
constexpr Duration kMinMeasuredDuration = 9s;

/// Records the inputs of a dispatcher, phone 0, and of its peers. It has one call with each peer,
/// over two links with the same one-way delay.
class Recording {
 public:
  Recording(std::size_t peer_count, Duration delay) : delay_(delay), logs_(peer_count + 1) {
    SeededRandom random(1);
    FleetAuthority fleet = test::create_test_fleet(random);
    for (std::size_t index = 0; index <= peer_count; ++index) {
      identities_.push_back(std::make_shared<DeviceIdentity>(
          fleet.issue_device(fmt::format("phone{}", index), random)));
      phones_.emplace_back(identities_, index,
                           std::bind_front(&Recording::route_datagram, this, index));
      apply_input(index, {now_});
    }
    for (std::uint32_t index = 1; index <= peer_count; ++index) {
      apply_input(0, {now_, PhoneInput::Kind::kOpenCall, index});
      run_for(2ms);
    }
    run_for(10s);
    run_talk(peer_count);
  }

  [[nodiscard]] std::size_t get_phone_count() const { return phones_.size(); }
  [[nodiscard]] std::int64_t get_submitted_count() const { return submitted_count_; }
  [[nodiscard]] std::int64_t get_packet_count() const { return packet_count_; }

  /// Replays the inputs of one phone. Returns the time that those during the talk took.
  Duration replay_phone(std::size_t index, std::int64_t& delivered_count) const {
    BenchPhone phone(identities_, index, [](const Route& /*route*/, ByteView /*datagram*/) {});
    const std::vector<PhoneInput>& inputs = logs_[index].inputs;
    const auto talk = std::ranges::lower_bound(inputs, talk_time_, {}, &PhoneInput::time);
    for (const PhoneInput& input : std::span(inputs.begin(), talk)) phone.handle_input(input);
    const Duration duration = measure_inputs(phone, {talk, inputs.end()});
    delivered_count += phone.get_delivered_count();
    return duration;
  }

 private:
  struct Log {
    std::vector<PhoneInput> inputs;
    TimePoint timeout = kNever;
  };

  /// Not inlined, so that a profiler can be limited to it.
  [[gnu::noinline]] static Duration measure_inputs(BenchPhone& phone,
                                                   std::span<const PhoneInput> inputs) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    for (const PhoneInput& input : inputs) {
      // A driver's input is in the cache, since the kernel has just written it.
      for (const std::size_t offset : {0, 64, 128}) {
        __builtin_prefetch(reinterpret_cast<const char*>(&input + 1) + offset);
      }
      phone.handle_input(input);
    }
    return std::chrono::steady_clock::now() - start_time;
  }

  /// One call in ten talks, in alternating directions, with evenly spread frames.
  void run_talk(std::size_t call_count) {
    const std::size_t talking_count = (call_count + 9) / 10;
    const Duration spacing = kFrameInterval / talking_count;
    const Duration duration =
        std::max<Duration>(kMinMeasuredDuration, spacing * kMeasuredFrameCount);
    talk_time_ = now_;
    packet_count_ = 0;
    for (; now_ < talk_time_ + duration; run_for(spacing)) {
      const auto call = static_cast<std::uint32_t>(submitted_count_++ % talking_count);
      const bool is_from_peer = call % 2 == 1;
      apply_input(is_from_peer ? call + 1 : 0,
                  {now_, PhoneInput::Kind::kFrame, is_from_peer ? 0 : call});
    }
    run_for(2 * delay_);
  }

  void route_datagram(std::size_t sender_index, const Route& route, ByteView datagram) {
    ++packet_count_;
    PhoneInput input{.time = now_ + delay_,
                     .kind = PhoneInput::Kind::kDatagram,
                     .route = {route.link, get_phone_address(sender_index, route.link)},
                     .datagram_size = static_cast<std::uint32_t>(datagram.size())};
    ByteWriter(input.datagram).write_bytes(datagram);
    transits_.emplace_back(route.remote.get_port() - 1U, input);
  }

  void apply_input(std::size_t index, const PhoneInput& input) {
    Log& log = logs_[index];
    timers_.erase({log.timeout, index});
    log.timeout = phones_[index].handle_input(log.inputs.emplace_back(input));
    timers_.emplace(log.timeout, index);
  }

  void run_for(Duration duration) {
    const TimePoint end_time = now_ + duration;
    while (true) {
      const TimePoint arrival_time = transits_.empty() ? kNever : transits_.front().second.time;
      const auto [timeout, timer_index] = *timers_.begin();
      now_ = std::max(now_, std::min({arrival_time, timeout, end_time}));
      if (arrival_time <= now_) {
        apply_input(transits_.front().first, transits_.front().second);
        transits_.pop_front();
      } else if (timeout <= now_) {
        apply_input(timer_index, {now_});
      } else {
        return;
      }
    }
  }

  Duration delay_;
  TimePoint now_ = kStartTime;
  TimePoint talk_time_;
  Identities identities_;
  std::deque<BenchPhone> phones_;
  std::vector<Log> logs_;
  std::deque<std::pair<std::size_t, PhoneInput>> transits_;  ///< With the receiver's index.
  std::set<std::pair<TimePoint, std::size_t>> timers_;
  std::int64_t submitted_count_ = 0;
  std::int64_t packet_count_ = 0;
};

/// Returns the time in which libsodium's ChaCha20-Poly1305 seals and opens one packet with a frame.
Duration measure_cipher() {
  constexpr int kPacketCount = 20'000;
  constexpr std::size_t kTextSize = kFrameSize + 7;
  const SymmetricKey key{};
  const std::array<std::uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> nonce{};
  const std::array<std::uint8_t, 7> header{};
  std::array<std::uint8_t, kTextSize + kAeadTagSize> packet{};
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (int count = 0; count < kPacketCount; ++count) {
    crypto_aead_chacha20poly1305_ietf_encrypt(packet.data(), nullptr, packet.data(), kTextSize,
                                              header.data(), header.size(), nullptr, nonce.data(),
                                              key.data());
    benchmark::DoNotOptimize(crypto_aead_chacha20poly1305_ietf_decrypt(
        packet.data(), nullptr, nullptr, packet.data(), packet.size(), header.data(), header.size(),
        nonce.data(), key.data()));
  }
  return (std::chrono::steady_clock::now() - start_time) / kPacketCount;
}

/// The arguments are the number of calls and the one-way delay in ms.
void measure_protocol(benchmark::State& state) {
  const Recording recording(state.range(0), state.range(1) * 1ms);
  Duration dispatcher_time{};
  Duration peer_time{};
  Duration cipher_time{};
  std::int64_t delivered_count = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    cipher_time += measure_cipher();
    dispatcher_time += recording.replay_phone(0, delivered_count);
    for (std::size_t index = 1; index < recording.get_phone_count(); ++index) {
      peer_time += recording.replay_phone(index, delivered_count);
    }
  }
  if (delivered_count != recording.get_submitted_count() * state.iterations()) {
    state.SkipWithError("frames were lost");
  }
  const double frame_ns = 1e9 / static_cast<double>(delivered_count);
  const double cipher_ns = 1e9 * to_seconds(cipher_time / state.iterations());
  state.counters["dispatcher_ns"] = to_seconds(dispatcher_time) * frame_ns;
  state.counters["peers_ns"] = to_seconds(peer_time) * frame_ns;
  state.counters["cipher_ns"] = cipher_ns;
  state.counters["over_cipher"] = to_seconds(dispatcher_time + peer_time) * frame_ns / cipher_ns;
  state.counters["packets_per_frame"] = static_cast<double>(recording.get_packet_count()) /
                                        static_cast<double>(recording.get_submitted_count());
}
BENCHMARK(measure_protocol)->ArgsProduct({{1, 20, 200, 2000}, {10, 55}})->Iterations(3);

}  // namespace
}  // namespace roamlink
