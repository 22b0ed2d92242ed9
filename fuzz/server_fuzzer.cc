// Sends generated datagrams and edited copies of real ones to the ports of a pool.

#include "support/deployment.h"
#include "support/fuzz_input.h"

namespace roamlink::fuzz {
namespace {

/// Returns the datagrams that servers receive in a run, at most two of each type and size.
std::vector<Datagram> record_server_datagrams() {
  std::vector<Datagram> datagrams;
  std::map<std::pair<std::uint8_t, std::size_t>, int> counts;
  Deployment deployment;
  deployment.on_datagram = [&](const Datagram& datagram) {
    if (datagram.destination.has_same_ip(deployment.servers[0].address) &&
        ++counts[{datagram.payload.front(), datagram.payload.size()}] <= 2) {
      datagrams.push_back(datagram);
    }
  };
  deployment.run_for(200ms);
  deployment.start_workload();
  deployment.run_for(1s, /*is_talking=*/true);
  return datagrams;
}

void run_pool(ByteReader input) {
  static const std::vector<Datagram> templates = record_server_datagrams();
  Deployment deployment;
  for (Phone& phone : deployment.phones) phone.core.reset();
  deployment.run_for(50ms);
  while (input.get_remaining_size() > 0) {
    Datagram datagram = templates[input.read<std::uint8_t>() % templates.size()];
    const auto flags = input.read<std::uint8_t>();
    if ((flags & 0x80) != 0) {
      const Bytes chunk = read_chunk(input);
      const std::size_t offset = input.read<std::uint8_t>() % datagram.payload.size();
      datagram.payload.resize(offset);
      datagram.payload.insert(datagram.payload.end(), chunk.begin(), chunk.end());
    }
    for (int count = flags % 4; count > 0; --count) apply_edit(input, datagram.payload);
    deployment.deliver_datagram(datagram);
    if ((flags & 0x40) != 0) deployment.run_for(10ms);
  }
  deployment.run_for(30ms);
  deployment.start_server(deployment.servers[0]);
  deployment.now += 10s;
  deployment.run_for(50ms);
}

}  // namespace
}  // namespace roamlink::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  roamlink::fuzz::run_pool(roamlink::ByteReader({data, size}));
  return 0;
}
