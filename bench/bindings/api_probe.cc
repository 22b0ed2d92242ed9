// One end of a call or a transfer through the C++ API or the C ABI, for overhead_bench.py.
// api_probe.py does the same through Python.

#include <cstring>
#include <thread>

#include "base/overloaded.h"
#include "common/output.h"
#include "common/program.h"
#include "roamlink/roamlink.h"
#include "roamlink/roamlink.hpp"

namespace roamlink {
namespace {

using std::chrono::steady_clock;

constexpr std::size_t kFrameSize = 80;

struct ProbeOptions {
  std::string api;
  std::string receive_directory;
  std::string send_path;
  int frame_count = 0;
  int frame_interval_ms = 0;
};

void print_event(std::string_view name) { print_line(format_json({{"event", name}})); }

/// Submits frames that start with their submit time.
void send_frames(const ProbeOptions& options, const std::function<void(ByteView)>& send_frame) {
  Bytes payload(kFrameSize);
  for (int index = 0; index < options.frame_count; ++index) {
    std::this_thread::sleep_for(std::chrono::milliseconds(options.frame_interval_ms));
    const Duration::rep time = steady_clock::now().time_since_epoch().count();
    std::memcpy(payload.data(), &time, sizeof(time));
    send_frame(payload);
  }
}

/// `receive_frame` returns the start of the next frame, or null once the call has ended.
void measure_delays(const std::function<const std::uint8_t*()>& receive_frame) {
  std::vector<Duration::rep> delays_ns;
  while (const std::uint8_t* payload = receive_frame()) {
    Duration::rep time = 0;
    std::memcpy(&time, payload, sizeof(time));
    delays_ns.push_back(steady_clock::now().time_since_epoch().count() - time);
  }
  print_line(format_json({{"event", "delays"}, {"delays_ns", delays_ns}}));
}

Result<void> run_cpp_probe(const ProbeOptions& options) {
  Result<Endpoint> endpoint =
      Endpoint::open({.transfer = {.receive_directory = options.receive_directory}});
  if (!endpoint) {
    return tl::unexpected(endpoint.error());
  }
  if (options.frame_count > 0) {
    (void)endpoint->open_call("bob");
  } else if (!options.send_path.empty()) {
    (void)endpoint->send_file("bob", options.send_path);
  }
  const Overloaded handle_transfer_event{
      [](const TransferStartedEvent& /*event*/) { print_event("transfer_started"); },
      [&](const TransferCompletedEvent& event) {
        print_event("transfer_completed");
        (void)endpoint->get_transfer(event.transfer).confirm();
        endpoint->close();
      },
      [](const auto& /*other*/) {}};
  const Overloaded handle_event{
      [](const RegisteredEvent& /*event*/) { print_event("registered"); },
      [&](const CallConnectedEvent& event) {
        const Call call = endpoint->get_call(event.call);
        send_frames(options, [&](ByteView payload) { (void)call.send_frame(payload); });
        endpoint->close();
      },
      [&](const IncomingCallEvent& event) {
        std::optional<Frame> frame;
        measure_delays([&] {
          frame = endpoint->get_call(event.call).receive_frame(Duration::max());
          return frame ? frame->payload.data() : nullptr;
        });
      },
      [&](const TransferEvent& event) { std::visit(handle_transfer_event, event); },
      [](const auto& /*other*/) {}};
  while (const std::optional<Event> event = endpoint->wait_event(Duration::max())) {
    std::visit(handle_event, *event);
  }
  return {};
}

void handle_c_event(roamlink_endpoint* endpoint, const roamlink_event& event,
                    const ProbeOptions& options) {
  if (event.type == ROAMLINK_EVENT_REGISTERED) {
    print_event("registered");
  } else if (event.type == ROAMLINK_EVENT_CALL_CONNECTED) {
    send_frames(options, [&](ByteView payload) {
      roamlink_send_frame(endpoint, event.call, payload.data(), payload.size(), 0, false);
    });
    roamlink_close_endpoint(endpoint);
  } else if (event.type == ROAMLINK_EVENT_INCOMING_CALL) {
    roamlink_frame frame{.struct_size = sizeof(frame)};
    measure_delays([&] {
      return roamlink_receive_frame(endpoint, event.call, ROAMLINK_NO_TIMEOUT, &frame) ==
                     ROAMLINK_OK
                 ? std::data(frame.payload)
                 : nullptr;
    });
  } else if (event.type == ROAMLINK_EVENT_TRANSFER_STARTED) {
    print_event("transfer_started");
  } else if (event.type == ROAMLINK_EVENT_TRANSFER_COMPLETED) {
    print_event("transfer_completed");
    roamlink_confirm_transfer(endpoint, event.transfer);
    roamlink_close_endpoint(endpoint);
  }
}

Result<void> run_c_probe(const ProbeOptions& options) {
  const roamlink_endpoint_options endpoint_options{
      .struct_size = sizeof(endpoint_options),
      .receive_directory = options.receive_directory.c_str()};
  roamlink_endpoint* endpoint = nullptr;
  if (roamlink_open_endpoint(&endpoint_options, &endpoint) != ROAMLINK_OK) {
    return make_error(ErrorCode::kIo, roamlink_get_last_error());
  }
  std::uint64_t id = 0;
  if (options.frame_count > 0) {
    roamlink_open_call(endpoint, "bob", nullptr, 0, &id);
  } else if (!options.send_path.empty()) {
    roamlink_send_file(endpoint, "bob", options.send_path.c_str(), nullptr, &id);
  }
  const roamlink_event* event = nullptr;
  while (roamlink_wait_event(endpoint, ROAMLINK_NO_TIMEOUT, &event) == ROAMLINK_OK) {
    handle_c_event(endpoint, *event, options);
    roamlink_free_event(event);
  }
  roamlink_free_endpoint(endpoint);
  return {};
}

void configure_probe(CLI::App& app, ProbeOptions& options) {
  app.add_option("API", options.api)->required()->check(CLI::IsMember({"cpp", "c"}));
  app.add_option("--receive-dir", options.receive_directory, "Accept files");
  app.add_option("--send", options.send_path, "Send this file to bob");
  app.add_option("--frame-count", options.frame_count, "Send this many frames to bob");
  app.add_option("--frame-interval-ms", options.frame_interval_ms, "The pause before each frame");
  set_action(app,
             [&] { return options.api == "c" ? run_c_probe(options) : run_cpp_probe(options); });
}

}  // namespace
}  // namespace roamlink

int main(int argument_count, char** arguments) {
  roamlink::ProbeOptions options;
  return roamlink::run_program({"api_probe", "Runs the device in $ROAMLINK_STATE_DIR.",
                                "api_probe c --frame-count 100 --frame-interval-ms 20"},
                               argument_count, arguments,
                               [&](CLI::App& app) { roamlink::configure_probe(app, options); });
}
