// The dispatcher of dispatcher_load_bench.py: one Endpoint, which accepts every call.

#include <fmt/format.h>

#include <mutex>
#include <thread>

#include "base/ids.h"
#include "call_statistics.h"
#include "common/program.h"
#include "platform/io/clock.h"
#include "roamlink/roamlink.hpp"

namespace roamlink {
namespace {

class Dispatcher {
 public:
  explicit Dispatcher(Endpoint& endpoint) : endpoint_(endpoint) {}

  /// Gives the link `index` the address 127.2.`index`.`host_number`.
  Result<void> set_link(std::uint8_t index, std::uint8_t host_number) {
    const SocketAddress address(Bytes{127, 2, index, host_number}, 0);
    return endpoint_
        .add_link({.name = fmt::format("link{}", index),
                   .kind = LinkKind::kCellular,
                   .addresses = {address}})
        .map([](LinkId /*id*/) {});
  }

  /// Runs the commands `move` and `report` from stdin until it ends.
  Result<void> run_commands() {
    const std::jthread receiver([this](const std::stop_token& token) {
      while (!token.stop_requested()) {
        if (const auto event = endpoint_.wait_event(100ms)) handle_event(*event);
      }
    });
    const std::jthread sender([this](const std::stop_token& token) {
      while (!token.stop_requested()) send_frames();
    });
    std::uint8_t host_number = 1;
    for (std::string command; std::cin >> command;) {
      if (command == "move") {
        if (Result<void> result = set_link(0, ++host_number); !result) return result;
      } else {
        const std::scoped_lock lock(mutex_);
        statistics_.print_report(read_clock());
      }
    }
    return {};
  }

 private:
  void handle_event(const Event& event) {
    if (const auto* ready = std::get_if<FrameReadyEvent>(&event)) {
      while (endpoint_.get_call(ready->call).receive_frame()) {
        const std::scoped_lock lock(mutex_);
        statistics_.record_frame(to_underlying(ready->call), read_clock());
      }
      return;
    }
    const std::scoped_lock lock(mutex_);
    statistics_.record_event(event);
    const auto* incoming = std::get_if<IncomingCallEvent>(&event);
    if (incoming != nullptr && incoming->options.label == kTalkingLabel)
      talking_calls_.push_back(incoming->call);
  }

  /// Sends one frame on each talking call, and waits for the rest of the frame interval.
  void send_frames() {
    const TimePoint end_time = read_clock() + kBenchFrameInterval;
    std::unique_lock lock(mutex_);
    const std::vector<CallId> calls = talking_calls_;
    lock.unlock();
    // A call that has closed is counted by its event.
    for (const CallId call : calls) std::ignore = endpoint_.get_call(call).send_frame(kBenchFrame);
    std::this_thread::sleep_for(end_time - read_clock());
  }

  Endpoint& endpoint_;
  std::mutex mutex_;  ///< Guards the members below.
  CallStatistics statistics_;
  std::vector<CallId> talking_calls_;
};

Result<void> run_dispatcher(const std::string& state_directory, std::uint8_t link_count) {
  EndpointOptions options{.state_directory = state_directory};
  options.network = {
      .discovers_links = false, .uses_tcp_fallback = false, .uses_port_mapping = false};
  Result<Endpoint> endpoint = Endpoint::open(options);
  if (!endpoint) return tl::unexpected(endpoint.error());
  Dispatcher dispatcher(*endpoint);
  for (std::uint8_t index = 0; index < link_count; ++index) {
    if (Result<void> result = dispatcher.set_link(index, 1); !result) return result;
  }
  return dispatcher.run_commands();
}

}  // namespace
}  // namespace roamlink

int main(int argument_count, char** arguments) {
  std::string state_directory;
  int link_count = 2;
  return roamlink::run_program(
      {"dispatcher_endpoint", "Accepts calls, and runs `move` and `report` from stdin.",
       "dispatcher_endpoint --state-dir fleet/devices/dispatcher"},
      argument_count, arguments, [&](CLI::App& app) {
        app.add_option("--state-dir", state_directory, "The dispatcher's identity")->required();
        app.add_option("--link-count", link_count, "Links on loopback")->check(CLI::Range(1, 4));
        roamlink::set_action(app,
                             [&] { return roamlink::run_dispatcher(state_directory, link_count); });
      });
}
