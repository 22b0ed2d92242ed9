#include <benchmark/benchmark.h>

#include "base/random.h"
#include "crypto/packet_protector.h"
#include "crypto/random_sources.h"
#include "support/test_fleet.h"

namespace roamlink {
namespace {

// The lower bound for `measure_packet_protection`.
void measure_cipher(benchmark::State& state) {
  const SymmetricKey key{};
  const Bytes header(get_packet_header_size(PacketSpace::kRealtime));
  Bytes buffer(state.range(0) + kAeadTagSize);
  for ([[maybe_unused]] auto iteration : state) {
    seal_in_place(key, {}, header, buffer);
    benchmark::DoNotOptimize(open_in_place(key, {}, header, buffer).value());
  }
}
BENCHMARK(measure_cipher)->Arg(80)->Arg(1400);

void measure_packet_protection(benchmark::State& state) {
  PacketProtector sender({}, {});
  PacketProtector receiver({}, {});
  Bytes buffer(kMaxDatagramSize);
  for ([[maybe_unused]] auto iteration : state) {
    const MutableByteView packet =
        sender.seal_packet(PacketSpace::kRealtime, true, buffer, state.range(0), {});
    benchmark::DoNotOptimize(
        receiver.open_packet(*decode_packet_header(packet), packet, {}).value());
  }
}
BENCHMARK(measure_packet_protection)->Arg(80)->Arg(1400);

void measure_handshake(benchmark::State& state) {
  SeededRandom random(1);
  const KeyPair initiator_keys = generate_key_pair(random);
  const KeyPair responder_keys = generate_key_pair(random);
  for ([[maybe_unused]] auto iteration : state) {
    const auto initiator =
        NoiseInitiator::start_handshake(initiator_keys, responder_keys.public_key, {}, {}, random);
    const auto responder =
        NoiseResponder::read_initiation(responder_keys, {}, initiator->get_initiation());
    benchmark::DoNotOptimize(
        initiator->read_response(responder->write_response({}, random).response).value());
  }
}
BENCHMARK(measure_handshake);

void measure_home_server_selection(benchmark::State& state) {
  SeededRandom random(1);
  const auto pool_map = test::create_test_fleet(random, state.range(0)).get_pool_map();
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(pool_map->get_home_servers(DeviceId{random()}));
  }
}
BENCHMARK(measure_home_server_selection)->Arg(3)->Arg(30);

}  // namespace
}  // namespace roamlink
