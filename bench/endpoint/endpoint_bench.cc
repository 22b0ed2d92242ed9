// The protocol cost of one frame, sent plus received, with its feedback and checks and without
// system calls, beside the cost of the cipher alone.

#include <benchmark/benchmark.h>

#include <array>
#include <deque>
#include <memory>
#include <set>
#include <stdexcept>
#include <vector>

#include "base/time_util.h"
#include "crypto/random_sources.h"
#include "roamlink/endpoint_core.h"
#include "support/memory_state_cache.h"
#include "support/test_fleet.h"
#include "virtual_storage/virtual_transfer_storage.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::size_t kFrameSize = 80;
constexpr Duration kFrameInterval = 20ms;
constexpr std::array kLinkKinds{LinkKind::kWifi, LinkKind::kMesh};

SocketAddress get_address(std::size_t phone_index, LinkId link) {
  return {std::array<std::uint8_t, 4>{10, to_underlying(link), 0, 1},
          static_cast<std::uint16_t>(phone_index + 1)};
}

void require_success(const Result<void>& result) {
  if (!result) throw std::runtime_error(result.error().message);
}

struct Transit {
  TimePoint arrival_time;
  std::size_t receiver_index = 0;
  Route route;
  std::size_t size = 0;
  std::array<std::uint8_t, 480> payload;
};

/// Phone 0 has a call with each other phone, over two links with the same one-way delay.
class Star {
 public:
  Star(std::size_t peer_count, Duration delay) : delay_(delay), transits_(1 << 16) {
    for (std::size_t index = 0; index <= peer_count; ++index) add_phone(index);
    for (std::size_t index = 1; index <= peer_count; ++index) {
      calls_.push_back(phones_[0].core->open_call(fmt::format("phone{}", index), {}, now_).value());
      advance_phone(0);
      run_for(2ms);
    }
    run_for(10s);
  }

  /// Submits one frame on each of the first `call_count` calls and runs for one frame interval.
  void send_frames(std::size_t call_count) {
    const std::array<std::uint8_t, kFrameSize> frame{};
    for (std::size_t index = 0; index < call_count; ++index) {
      benchmark::DoNotOptimize(phones_[0].core->send_frame(calls_[index], frame, {}, now_));
    }
    advance_phone(0);
    run_for(kFrameInterval);
  }

  std::int64_t delivered_count = 0;
  std::int64_t packet_count = 0;

 private:
  struct Phone final : DatagramSink {
    Phone(Star& owner, std::size_t phone_index) : star(owner), index(phone_index) {}
    void send_datagram(const Route& route, TrafficClass /*traffic_class*/,
                       ByteView payload) override {
      star.route_datagram(index, route, payload);
    }

    Star& star;
    std::size_t index;
    TimePoint timeout = kNever;
    test::MemoryStateCache cache;
    VirtualTransferStorage storage;
    std::unique_ptr<EndpointCore> core;
  };

  void add_phone(std::size_t index) {
    Phone& phone = phones_.emplace_back(*this, index);
    const auto identity = std::make_shared<DeviceIdentity>(
        fleet_.issue_device(fmt::format("phone{}", index), random_));
    phone.core = std::make_unique<EndpointCore>(
        identity, EndpointEnvironment{phone, random_, phone.cache, phone.storage},
        EndpointSettings{}, now_);
    for (std::size_t link_index = 0; link_index < kLinkKinds.size(); ++link_index) {
      const auto link = static_cast<LinkId>(link_index);
      require_success(phone.core->add_link(
          link, {"link", kLinkKinds.at(link_index), {get_address(index, link)}}, now_));
    }
    advance_phone(index);
    // Stands in for the peer's beacon, which would reach every phone on the link.
    if (index == 0) return;
    phones_[0].cache.store_value(fmt::format("peer-{:016x}", to_underlying(identity->device_id)),
                                 encode_certificate(identity->certificate));
    require_success(phones_[0].core->add_peer_candidate(identity->certificate.name,
                                                        get_address(index, LinkId{0}), now_));
  }

  void route_datagram(std::size_t sender_index, const Route& route, ByteView payload) {
    if (route.remote.get_ip()[0] != 10) return;
    ++packet_count;
    Transit& transit = transits_[transit_end_++ % transits_.size()];
    transit.arrival_time = now_ + delay_;
    transit.receiver_index = route.remote.get_port() - 1U;
    transit.route = {route.link, get_address(sender_index, route.link)};
    transit.size = payload.size();
    std::ranges::copy(payload, transit.payload.begin());
  }

  void advance_phone(std::size_t index) {
    Phone& phone = phones_[index];
    phone.core->advance(now_);
    while (const std::optional<Event> event = phone.core->poll_event()) {
      const auto* ready = std::get_if<FrameReadyEvent>(&*event);
      while (ready != nullptr && phone.core->receive_frame(ready->call, now_)) ++delivered_count;
    }
    // As in a real driver, a timer is moved only to an earlier time.
    if (const TimePoint timeout = phone.core->get_next_timeout(); timeout < phone.timeout) {
      timers_.erase({phone.timeout, index});
      timers_.emplace(phone.timeout = timeout, index);
    }
  }

  void run_for(Duration duration) {
    const TimePoint end_time = now_ + duration;
    while (true) {
      Transit& transit = transits_[transit_begin_ % transits_.size()];
      const TimePoint arrival_time = transit_begin_ == transit_end_ ? kNever : transit.arrival_time;
      const auto [timeout, timer_index] = *timers_.begin();
      now_ = std::max(now_, std::min({arrival_time, timeout, end_time}));
      if (arrival_time <= now_) {
        ++transit_begin_;
        phones_[transit.receiver_index].core->handle_datagram(
            transit.route, MutableByteView(transit.payload).first(transit.size), now_);
        advance_phone(transit.receiver_index);
      } else if (timeout <= now_) {
        timers_.erase(timers_.begin());
        phones_[timer_index].timeout = kNever;
        advance_phone(timer_index);
      } else {
        return;
      }
    }
  }

  Duration delay_;
  TimePoint now_{1000s};
  SeededRandom random_{1};
  FleetAuthority fleet_ = test::create_test_fleet(random_);
  std::deque<Phone> phones_;
  std::vector<CallId> calls_;
  std::vector<Transit> transits_;
  std::size_t transit_begin_ = 0;
  std::size_t transit_end_ = 0;
  std::set<std::pair<TimePoint, std::size_t>> timers_{{kNever, 0}};
};

benchmark::Counter make_frame_cost(std::int64_t frame_count) {
  return {static_cast<double>(frame_count),
          benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

/// One call in ten talks. The arguments are the number of calls and the one-way delay in ms.
void measure_protocol(benchmark::State& state) {
  const auto call_count = static_cast<std::size_t>(state.range(0));
  const std::size_t talking_count = (call_count + 9) / 10;
  Star star(call_count, state.range(1) * 1ms);
  star.packet_count = 0;
  for ([[maybe_unused]] const auto iteration : state) star.send_frames(talking_count);
  if (star.delivered_count < (state.iterations() - 5) * static_cast<std::int64_t>(talking_count)) {
    state.SkipWithError("frames were lost");
  }
  state.counters["per_frame"] = make_frame_cost(star.delivered_count);
  state.counters["packets_per_frame"] =
      static_cast<double>(star.packet_count) / static_cast<double>(star.delivered_count);
}
BENCHMARK(measure_protocol)->ArgsProduct({{1, 10, 200, 2000}, {10, 55}});

/// Seals and opens a packet with `state.range(0)` bytes of plaintext.
void measure_cipher(benchmark::State& state) {
  const SymmetricKey key{};
  const std::array<std::uint8_t, 7> header{};
  Bytes buffer(static_cast<std::size_t>(state.range(0)) + kAeadTagSize);
  for ([[maybe_unused]] const auto iteration : state) {
    seal_in_place(key, {}, header, buffer);
    benchmark::DoNotOptimize(open_in_place(key, {}, header, buffer));
  }
  state.counters["per_frame"] = make_frame_cost(state.iterations());
}
BENCHMARK(measure_cipher)->Arg(kFrameSize + 7);

}  // namespace
}  // namespace roamlink
