// Usage: send_frames STATE_DIRECTORY PEER
// Sends the frame "hello" to PEER every 20 ms until the call ends.

#include <iostream>
#include <roamlink/roamlink.hpp>
#include <thread>

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  auto endpoint = roamlink::Endpoint::open({.state_directory = arguments[1]});
  if (!endpoint) {
    std::cerr << endpoint.error().message << '\n';
    return 1;
  }
  const roamlink::Call call = endpoint->open_call(arguments[2]).value();
  while (call.send_frame(roamlink::Bytes{'h', 'e', 'l', 'l', 'o'})) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}
