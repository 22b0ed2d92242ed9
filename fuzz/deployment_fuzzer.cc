// Edits the plaintext of datagrams while phones register, call, relay and send a file.

#include "support/deployment.h"
#include "support/fuzz_input.h"
#include "wire/datagram_type.h"
#include "wire/packet_header.h"

namespace roamlink::fuzz {
namespace {

/// One per DatagramProtocol, and one for transfer control packets.
constexpr unsigned kCategoryCount = static_cast<unsigned>(DatagramProtocol::kConnection) + 2;

unsigned get_category(ByteView payload) {
  const std::optional<PacketHeader> header = decode_packet_header(payload);
  if (header && header->space == PacketSpace::kTransferControl) return kCategoryCount - 1;
  return static_cast<unsigned>(classify_datagram(payload.front()));
}

/// The input is a category, then any number of: a count of datagrams to skip and an edit. One run
/// edits one category, so that frequent datagrams do not hide rare ones.
void run_deployment(ByteReader input) {
  Deployment deployment;
  const unsigned category = input.read<std::uint8_t>() % kCategoryCount;
  const auto read_skip_count = [&] { return input.read<std::uint8_t>() % 32; };
  int skip_count = input.read<std::uint8_t>();
  deployment.on_datagram = [&](Datagram& datagram) {
    if (get_category(datagram.payload) != category) return;
    for (; skip_count == 0 && input.get_remaining_size() > 0; skip_count = read_skip_count()) {
      apply_edit(input, datagram.payload);
    }
    --skip_count;
  };
  deployment.run_for(200ms);
  deployment.start_workload();
  deployment.run_for(800ms, /*is_talking=*/true);
  // Runs the timers that depend on the edited values.
  for (const Duration pause : {1s, 10s, 200s}) {
    deployment.now += pause;
    deployment.run_for(50ms, /*is_talking=*/true);
  }
  for (Phone& phone : deployment.phones) std::ignore = phone.core->get_status(deployment.now);
}

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  roamlink::fuzz::run_deployment(roamlink::ByteReader({data, size}));
  return 0;
}
