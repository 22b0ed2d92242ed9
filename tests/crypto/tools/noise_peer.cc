// Usage: noise_peer initiator|responder
// Performs one handshake and exchanges one transport message, with each byte string as a line of
// hexadecimal on stdin or stdout. The order of the lines is that of the calls below.

#include <absl/strings/escaping.h>

#include <iostream>
#include <string>

#include "crypto/noise.h"
#include "crypto/random_sources.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

// Differs from 0 in two bytes, so that the byte order of the nonce matters.
constexpr AeadNonce kTransportNonce{.counter = 0x0102};

Bytes read_line() {
  std::string line;
  std::getline(std::cin, line);
  const std::string bytes = absl::HexStringToBytes(line);
  return {bytes.begin(), bytes.end()};
}

void write_line(ByteView bytes) {
  std::cout << absl::BytesToHexString(std::string(as_string_view(bytes))) << '\n' << std::flush;
}

TransportKeys run_initiator(const KeyPair& keys, ByteView prologue, ByteView payload,
                            RandomSource& random) {
  const PublicKey remote_key = ByteReader(read_line()).read_array<sizeof(PublicKey)>();
  const auto initiator =
      NoiseInitiator::start_handshake(keys, remote_key, prologue, payload, random).value();
  write_line(initiator.get_initiation());
  const auto completion = initiator.read_response(read_line()).value();
  write_line(completion.payload);
  return completion.keys;
}

TransportKeys run_responder(const KeyPair& keys, ByteView prologue, ByteView payload,
                            RandomSource& random) {
  const auto responder = NoiseResponder::read_initiation(keys, prologue, read_line()).value();
  write_line(responder.get_remote_static_key());
  write_line(responder.get_payload());
  const auto completion = responder.write_response(payload, random);
  write_line(completion.response);
  return completion.keys;
}

void run_peer(std::string_view role) {
  SystemRandom random;
  const KeyPair keys = generate_key_pair(random);
  write_line(keys.public_key);
  const Bytes prologue = read_line();
  const Bytes payload = read_line();
  const TransportKeys transport_keys =
      (role == "initiator" ? run_initiator : run_responder)(keys, prologue, payload, random);

  Bytes message = read_line();
  write_line(open_in_place(transport_keys.receive_key, kTransportNonce, {}, message).value());
  seal_in_place(transport_keys.send_key, kTransportNonce, {}, message);
  write_line(message);
}

}  // namespace
}  // namespace roamlink

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  roamlink::run_peer(arguments[1]);
}
