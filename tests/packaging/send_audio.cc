// Sends a minute of silence to bob, as the device in $ROAMLINK_STATE_DIR.
#include <roamlink/audio.h>

#include <roamlink/roamlink.hpp>

int main() {
  auto endpoint = roamlink::Endpoint::open({});
  auto session = roamlink::AudioSession::create({.sample_rate = 16'000});
  const auto call =
      endpoint.and_then([](roamlink::Endpoint& self) { return self.open_call("bob"); });
  if (!call || !session || !session->add_call(*call)) {
    return 1;
  }
  session->write_samples(std::vector<std::int16_t>(std::size_t{60} * 16'000));
  session->end_talkspurt();
}
