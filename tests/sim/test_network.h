#pragma once

#include <set>

#include "sim/network/region_network.h"
#include "sim/test_scenario.h"

namespace roamlink::sim {

inline SocketAddress get_server_address(Index server, std::uint16_t port = kServerBasePort) {
  return make_public_address({OwnerKind::kServer, server}, AddressFamily::kIpv4, port);
}

/// Sends single datagrams through the network of `kPairScenario`, on the phones' Wi-Fi.
class TestNetwork final : private NetworkListener {
 public:
  struct Outcome {
    DatagramPointer datagram;  ///< Null if it was dropped.
    RunTime time{};
    std::optional<DropCause> drop_cause;
  };
  /// A datagram that crossed the link of `phone`.
  struct Arrival {
    Index phone = 0;
    std::size_t ip_size = 0;
    RunTime send_time{};
    RunTime time{};
  };

  explicit TestNetwork(const Overrides& overrides) : world_(build_pair_world(overrides)) {}

  /// Returns the outcome, unless a fair queue holds the datagram.
  Outcome send(Index phone, const SocketAddress& destination, RunTime now, std::size_t size = 97) {
    run_until(now);
    network_.send_from_phone(make_phone_datagram(world_, phone, {LinkId{0}, destination},
                                                 TrafficClass::kCheck, Bytes(size), now),
                             now);
    return std::exchange(outcome_, {});
  }

  Outcome receive(const SocketAddress& source, const SocketAddress& destination, RunTime now,
                  std::size_t size = 97) {
    run_until(now);
    auto datagram = std::make_unique<Datagram>();
    datagram->source = source;
    datagram->destination = destination;
    datagram->payload.resize(size);
    datagram->origin = {.send_time = now, .server = find_address_owner(world_, source)->index};
    network_.receive_from_core(std::move(datagram), find_address_owner(world_, destination)->index,
                               now);
    return std::exchange(outcome_, {});
  }

  void run_until(RunTime end) {
    while (!timers_.empty() && timers_.begin()->first <= end) {
      const auto [time, timer] = timers_.extract(timers_.begin()).value();
      network_.handle_timer(timer, time);
    }
    outcome_ = {};
  }

  [[nodiscard]] const World& get_world() const { return world_; }
  [[nodiscard]] const std::vector<Arrival>& get_arrivals() const { return arrivals_; }
  [[nodiscard]] SocketAddress get_local_address(Index phone) const {
    return world_.phones[phone].links[0].epochs[0].addresses[0]->local;
  }

 private:
  void schedule_core_arrival(DatagramPointer datagram, AddressOwner /*owner*/,
                             RunTime time) override {
    add_arrival(std::move(datagram), time);
  }
  void schedule_delivery(DatagramPointer datagram, RunTime time) override {
    add_arrival(std::move(datagram), time);
  }
  void schedule_timer(Index timer, RunTime time) override { timers_.emplace(time, timer); }
  void handle_drop(const Datagram& /*datagram*/, DropCause cause, DropSide /*side*/,
                   RunTime now) override {
    outcome_ = {nullptr, now, cause};
  }
  void add_arrival(DatagramPointer datagram, RunTime time) {
    const DatagramOrigin& origin = datagram->origin;
    arrivals_.push_back({origin.phone == kNoIndex ? datagram->target_phone : origin.phone,
                         datagram->get_ip_size(), origin.send_time, time});
    outcome_ = {std::move(datagram), time};
  }

  World world_;
  RegionNetwork network_{world_, 0, *this};
  std::set<std::pair<RunTime, Index>> timers_;
  Outcome outcome_;
  std::vector<Arrival> arrivals_;
};

}  // namespace roamlink::sim
