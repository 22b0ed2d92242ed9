// The link emulator, and process 1 of a lab's PID namespace. It answers one JSON request per line
// of stdin (see sandbox.py) and exits at end of file, at which point the kernel kills the lab.

#include <unistd.h>

#include <array>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

#include "lab/native/packet_switch.h"

namespace roamlink::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkConditions, delay_ms, jitter_ms, loss_ratio, loss_burst_ms,
                                   rate_mbit_s, queue_ms, mtu, is_failed, is_udp_blocked,
                                   delivery_trace, delay_trace, trace_start_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Route, address, prefix_length)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PortConfig, device, segment, routes, is_isolated, has_multicast,
                                   uplink, downlink, capture_path)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PortCounters, sent_packets, sent_bytes, received_packets,
                                   received_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PortLoss, start_time, end_time, device, is_uplink)

namespace {

/// Bounds the time for which a flood keeps due packets and requests waiting.
constexpr int kMaxBatchSize = 64;

class Emulator {
 public:
  explicit Emulator(std::uint64_t seed) : switch_(socket_, seed) {}

  void run() {
    std::array descriptors{pollfd{STDIN_FILENO, POLLIN}, pollfd{socket_.get_descriptor(), POLLIN}};
    while (true) {
      poll_until(descriptors, switch_.get_next_timeout());
      forward_packets();
      if (descriptors[0].revents != 0) {
        // The client waits for each reply, so no second request stays in the stream's buffer.
        std::string request;
        if (!std::getline(std::cin, request)) {
          return;
        }
        std::cout << handle_request(nlohmann::json::parse(request)) << '\n' << std::flush;
      }
    }
  }

 private:
  void forward_packets() {
    for (int index = 0; index < kMaxBatchSize; ++index) {
      auto received = socket_.receive_packet();
      if (!received) {
        break;
      }
      switch_.handle_packet(std::move(*received));
    }
    const TimePoint now = Clock::now();
    max_lag_ = std::max(max_lag_, now - switch_.get_next_timeout().value_or(now));
    switch_.handle_timeout(now);
  }

  nlohmann::json handle_request(const nlohmann::json& request) {
    for (const auto& config : request.at("ports")) {
      switch_.configure_port(config.get<PortConfig>());
    }
    nlohmann::json reply{{"time", to_seconds(Clock::now())}};
    if (request.at("include_statistics").get<bool>()) {
      switch_.flush_captures();
      overflow_count_ += socket_.take_overflow_count();
      reply["counters"] = switch_.get_counters();
      reply["losses"] = switch_.take_losses();
      reply["overflow_count"] = overflow_count_;
      reply["max_lag_ms"] = std::chrono::duration<double, std::milli>(max_lag_).count();
      max_lag_ = {};
    }
    return reply;
  }

  PacketSocket socket_;
  PacketSwitch switch_;
  std::uint64_t overflow_count_ = 0;
  Duration max_lag_{};
};

}  // namespace
}  // namespace roamlink::lab

int main(int argc, char** argv) try {
  // Outside a lab it would attach to the machine's own interfaces.
  if (argc != 2 || getpid() != 1) {
    std::cerr << "roamlink-lab-emulator SEED runs only as process 1 of a lab; see docs/lab.md\n";
    return 2;
  }
  static_cast<void>(std::signal(SIGCHLD, SIG_IGN));  // Reaps orphaned processes.
  roamlink::lab::request_accurate_timers();
  roamlink::lab::Emulator(std::stoull(argv[1])).run();
  return 0;
} catch (const std::exception& error) {
  std::cerr << "roamlink-lab-emulator: " << error.what() << '\n';
  return 1;
}
