// Calls bob as the device in $ROAMLINK_STATE_DIR, and sends frames until one comes back.
#include <iostream>
#include <roamlink/roamlink.hpp>

int main() {
  auto endpoint = roamlink::Endpoint::open({});
  auto call = endpoint.and_then([](roamlink::Endpoint& self) { return self.open_call("bob"); });
  if (!call) {
    std::cerr << call.error().message << '\n';
    return 1;
  }
  const roamlink::Bytes payload{'h', 'e', 'l', 'l', 'o'};  // Normally 20 ms of Opus.
  while (call->send_frame(payload)) {
    if (const auto frame = call->receive_frame(std::chrono::milliseconds(20))) {
      std::cout << "bob sent " << frame->payload.size() << " bytes\n";
      return 0;
    }
  }
  std::cerr << "the call ended before bob sent a frame\n";
  return 1;
}
