// Calls bob as the device in $ROAMLINK_STATE_DIR, and sends "hello" every 20 ms until the call
// ends.

#include <iostream>
#include <roamlink/roamlink.hpp>
#include <thread>

int main() {
  auto endpoint = roamlink::Endpoint::open({});
  if (!endpoint) {
    std::cerr << endpoint.error().message << '\n';
    return 1;
  }
  const roamlink::Call call = endpoint->open_call("bob").value();
  while (call.send_frame(roamlink::Bytes{'h', 'e', 'l', 'l', 'o'})) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}
