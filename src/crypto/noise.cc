#include "crypto/noise.h"

#include "wire/byte_io.h"

// The IK pattern:
//   <- s
//   ...
//   -> e, es, s, ss
//   <- e, ee, se

namespace roamlink {
namespace {

// Processes the token "e" of a message that is being written.
PrivateKey write_ephemeral_key(NoiseState& state, Bytes& message, RandomSource& random) {
  const KeyPair keys = generate_key_pair(random);
  message.assign(keys.public_key.begin(), keys.public_key.end());
  state.mix_hash(keys.public_key);
  return keys.private_key;
}

// Processes the token "e" of a message that is being read.
PublicKey read_ephemeral_key(NoiseState& state, ByteReader& reader) {
  const PublicKey key = reader.read_array<sizeof(PublicKey)>();
  state.mix_hash(key);
  return key;
}

}  // namespace

std::optional<NoiseInitiator> NoiseInitiator::start_handshake(const KeyPair& local_static_keys,
                                                              const PublicKey& remote_static_key,
                                                              ByteView prologue, ByteView payload,
                                                              RandomSource& random) {
  NoiseInitiator initiator(NoiseState(prologue, remote_static_key));
  NoiseState& state = initiator.state_;
  initiator.static_key_ = local_static_keys.private_key;
  initiator.ephemeral_key_ = write_ephemeral_key(state, initiator.initiation_, random);
  if (!state.mix_shared_secret(initiator.ephemeral_key_, remote_static_key)) return std::nullopt;
  state.encrypt_and_hash(local_static_keys.public_key, initiator.initiation_);
  state.mix_shared_secret(initiator.static_key_, remote_static_key);
  state.encrypt_and_hash(payload, initiator.initiation_);
  return initiator;
}

std::optional<NoiseInitiator::Completion> NoiseInitiator::read_response(ByteView response) const {
  if (response.size() < kNoiseResponseOverhead) return std::nullopt;
  NoiseState state = state_;
  ByteReader reader(response);
  const PublicKey remote_ephemeral_key = read_ephemeral_key(state, reader);
  if (!state.mix_shared_secret(ephemeral_key_, remote_ephemeral_key)) return std::nullopt;
  state.mix_shared_secret(static_key_, remote_ephemeral_key);
  std::optional<Bytes> payload = state.decrypt_and_hash(reader.read_remaining());
  if (!payload) return std::nullopt;
  const auto [initiator_key, responder_key] = state.split_keys();
  return Completion{{.send_key = initiator_key, .receive_key = responder_key}, *std::move(payload)};
}

std::optional<NoiseResponder> NoiseResponder::read_initiation(const KeyPair& local_static_keys,
                                                              ByteView prologue,
                                                              ByteView initiation) {
  if (initiation.size() < kNoiseInitiationOverhead) return std::nullopt;
  NoiseResponder responder(NoiseState(prologue, local_static_keys.public_key));
  NoiseState& state = responder.state_;
  const PrivateKey& static_key = local_static_keys.private_key;
  ByteReader reader(initiation);

  responder.remote_ephemeral_key_ = read_ephemeral_key(state, reader);
  if (!state.mix_shared_secret(static_key, responder.remote_ephemeral_key_)) return std::nullopt;
  const auto remote_static_key =
      state.decrypt_and_hash(reader.read_bytes(sizeof(PublicKey) + kAeadTagSize));
  if (!remote_static_key) return std::nullopt;
  responder.remote_static_key_ = ByteReader(*remote_static_key).read_array<sizeof(PublicKey)>();
  if (!state.mix_shared_secret(static_key, responder.remote_static_key_)) return std::nullopt;
  std::optional<Bytes> payload = state.decrypt_and_hash(reader.read_remaining());
  if (!payload) return std::nullopt;
  responder.payload_ = *std::move(payload);
  return responder;
}

NoiseResponder::Completion NoiseResponder::write_response(ByteView payload,
                                                          RandomSource& random) const {
  NoiseState state = state_;
  Bytes response;
  const PrivateKey ephemeral_key = write_ephemeral_key(state, response, random);
  // `read_initiation` has rejected remote keys of low order.
  state.mix_shared_secret(ephemeral_key, remote_ephemeral_key_);
  state.mix_shared_secret(ephemeral_key, remote_static_key_);
  state.encrypt_and_hash(payload, response);
  const auto [initiator_key, responder_key] = state.split_keys();
  return {{.send_key = responder_key, .receive_key = initiator_key}, std::move(response)};
}

}  // namespace roamlink
