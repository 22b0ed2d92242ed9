// Passes datagrams and the passing of time to the receiving half of --rtp-bridge.

#include <array>
#include <cmath>

#include "rtp/rtp_receiver.h"
#include "support/fuzz_input.h"

namespace roamlink::fuzz {
namespace {

void check_parser(ByteView datagram) {
  if (const std::optional<RtpPacket> packet = parse_rtp_packet(datagram)) {
    const Bytes encoded = encode_rtp_packet(*packet);
    const std::optional<RtpPacket> copy = parse_rtp_packet(encoded);
    check_invariant(encoded.size() <= datagram.size() && copy && copy->header == packet->header &&
                        std::ranges::equal(copy->payload, packet->payload),
                    "a parsed packet survives its encoding");
  }
}

void run_receiver(ByteReader& input) {
  constexpr int kMaxStepCount = 256;
  RtpReceiver receiver(111);
  RtpHeader header{.payload_type = 111};
  std::array<float, kFrameSampleCount> samples{};
  TimePoint now;
  TimePoint last_end_time = now - kFrameDuration;
  for (int step = 0; step < kMaxStepCount && input.get_remaining_size() > 0; ++step) {
    const auto selector = input.read<std::uint8_t>();
    Bytes datagram = read_chunk(input);
    if (selector % 4 != 0) {  // The next packet of a valid stream, or one that is nearly so.
      header.sequence += selector % 4 == 1 ? input.read<std::int8_t>() : 1;
      datagram = encode_rtp_packet({header, datagram});
      header.timestamp += 120U * input.read<std::uint8_t>();
      if (selector % 4 == 2) apply_edit(input, datagram);
    }
    check_parser(datagram);
    receiver.add_datagram(datagram, now);
    now += std::chrono::milliseconds(selector / 4);
    while (const auto frame = receiver.take_frame(samples, now)) {
      check_invariant(frame->end_time <= now && frame->end_time >= last_end_time + kFrameDuration,
                      "frames are not faster than real time");
      check_invariant(std::ranges::all_of(samples, [](float each) { return std::isfinite(each); }),
                      "samples are finite");
      last_end_time = frame->end_time;
    }
    check_invariant(receiver.get_next_timeout(now) > now, "the timeout is in the future");
  }
}

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  roamlink::fuzz::check_parser({data, size});
  roamlink::ByteReader input({data, size});
  roamlink::fuzz::run_receiver(input);
  return 0;
}
