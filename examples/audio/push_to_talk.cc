// Push-to-talk between pipes of 48 kHz samples. Usage, with PulseAudio or PipeWire:
//   parec --channels=1 --rate=48000 --latency-msec=20 | push_to_talk [MEMBER...] | pacat (the same)
// SIGUSR1 presses the button, and SIGUSR2 releases it.
#include <roamlink/audio.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <roamlink/roamlink.hpp>

int main(int argc, char** argv) {
  static std::atomic<bool> is_pressed = false;
  for (const int number : {SIGUSR1, SIGUSR2})
    (void)std::signal(number, [](int received) { is_pressed = received == SIGUSR1; });
  auto endpoint = roamlink::Endpoint::open({});
  auto session = endpoint.and_then([](auto&) { return roamlink::AudioSession::create(); });
  const auto status = session.and_then([&](auto& audio) -> roamlink::Result<void> {
    const std::vector<std::string> members(argv + 1, argv + argc);
    if (members.empty()) return {};
    return endpoint->open_group_call(members, roamlink::make_audio_call_options())
        .and_then([&](const auto& channel) { return audio.add_call(channel); });
  });
  if (!status) std::cerr << status.error().message << '\n';
  std::array<std::int16_t, 480> samples{};  // 10 ms.
  while (status && std::fread(samples.data(), sizeof(samples), 1, stdin) == 1) {
    is_pressed ? session->write_samples(samples) : session->end_talkspurt();
    session->read_samples(samples);
    if (std::fwrite(samples.data(), sizeof(samples), 1, stdout) != 1 || std::fflush(stdout) != 0)
      return 1;
    const std::optional<roamlink::Event> event = endpoint->poll_event();
    if (const auto* call = event ? std::get_if<roamlink::IncomingCallEvent>(&*event) : nullptr)
      session->add_call(endpoint->get_call(call->call));
  }
  return status ? 0 : 1;
}
