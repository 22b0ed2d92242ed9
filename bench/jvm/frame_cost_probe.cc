// Usage: frame_cost_probe SENDER_STATE_DIRECTORY RECEIVER_STATE_DIRECTORY FRAME_COUNT INTERVAL_US
// Prints, for each frame, the nanoseconds in the C API to take its event, receive it and send one.
#include <array>
#include <chrono>
#include <iostream>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "roamlink/roamlink.h"

namespace {

void check_status(roamlink_status status) {
  if (status != ROAMLINK_OK) throw std::runtime_error(roamlink_get_last_error());
}

roamlink_endpoint* open_endpoint(const char* state_directory) {
  const roamlink_endpoint_options options{.struct_size = sizeof(options),
                                          .state_directory = state_directory};
  roamlink_endpoint* endpoint = nullptr;
  check_status(roamlink_open_endpoint(&options, &endpoint));
  return endpoint;
}

/// Returns the `call` of the next event of `type`.
std::uint64_t wait_for_event(roamlink_endpoint* endpoint, roamlink_event_type type) {
  while (true) {
    const roamlink_event* event = nullptr;
    check_status(roamlink_wait_event(endpoint, ROAMLINK_NO_TIMEOUT, &event));
    const roamlink_event copy = *event;
    roamlink_free_event(event);
    if (copy.type == type) return copy.call;
  }
}

/// Spins for less than 1 ms, which keeps the caches warm.
void wait_for_interval(std::chrono::microseconds interval) {
  const auto end_time = std::chrono::steady_clock::now() + interval;
  std::this_thread::sleep_for(std::chrono::floor<std::chrono::milliseconds>(interval));
  while (std::chrono::steady_clock::now() < end_time) {
  }
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  roamlink_endpoint* sender = open_endpoint(arguments[1]);
  roamlink_endpoint* receiver = open_endpoint(arguments[2]);
  wait_for_event(receiver, ROAMLINK_EVENT_REGISTERED);
  const char* peer = nullptr;
  check_status(roamlink_get_device_name(receiver, &peer));
  std::uint64_t outgoing = 0;
  check_status(roamlink_open_call(sender, peer, "", 0, &outgoing));
  const std::uint64_t incoming = wait_for_event(receiver, ROAMLINK_EVENT_INCOMING_CALL);

  const std::array<std::uint8_t, 80> payload{};
  roamlink_frame frame{.struct_size = sizeof(frame)};
  std::vector<std::chrono::nanoseconds> costs;
  while (costs.size() < std::stoul(arguments[3])) {
    wait_for_interval(std::chrono::microseconds(std::stoi(arguments[4])));
    const auto start_time = std::chrono::steady_clock::now();
    const roamlink_event* event = nullptr;
    const bool has_frame = roamlink_wait_event(receiver, 0, &event) == ROAMLINK_OK &&
                           roamlink_receive_frame(receiver, incoming, 0, &frame) == ROAMLINK_OK;
    roamlink_free_event(event);
    check_status(roamlink_send_frame(sender, outgoing, payload.data(), payload.size(), 0, false));
    if (has_frame) costs.push_back(std::chrono::steady_clock::now() - start_time);
  }
  for (const auto cost : costs) std::cout << cost.count() << '\n';
  roamlink_free_endpoint(sender);
  roamlink_free_endpoint(receiver);
}
