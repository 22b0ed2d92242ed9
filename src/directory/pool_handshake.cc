#include "directory/pool_handshake.h"

#include <algorithm>

namespace roamlink {
namespace {

constexpr std::string_view kPoolKeysCacheKey = "pool-keys-1";

/// Wrong keys would never be replaced, because servers do not answer what they cannot open.
Digest compute_checksum(const Certificate& certificate, ByteView encoded_keys) {
  return compute_hash({certificate.signature, encoded_keys});
}

}  // namespace

std::optional<PoolKeys> load_pool_keys(StateCache& cache, const Certificate& certificate) {
  const Bytes value = cache.load_value(kPoolKeysCacheKey).value_or(Bytes());
  ByteReader reader(value);
  const ByteView encoded_keys = reader.read_bytes(sizeof(PoolKeys));
  if (!std::ranges::equal(reader.read_remaining(), compute_checksum(certificate, encoded_keys))) {
    return std::nullopt;
  }
  return decode_pool_keys(encoded_keys);
}

void store_pool_keys(StateCache& cache, const Certificate& certificate, const PoolKeys& keys) {
  Bytes value = encode_pool_keys(keys);
  const Digest checksum = compute_checksum(certificate, value);
  value.insert(value.end(), checksum.begin(), checksum.end());
  cache.store_value(kPoolKeysCacheKey, value);
}

void PoolHandshake::advance(TimePoint now) {
  if (now < retry_.timeout) return;
  for (RequestAttempt& attempt :
       channel_.scheduler.start_attempts(retry_, channel_.get_all_servers(), now)) {
    attempt.request_id = channel_.nonces.generate_nonce().counter;
    send_request(attempt);
  }
}

bool PoolHandshake::handle_cookie(const UnsealedRegistryDatagram& datagram) {
  const RequestAttempt* attempt = retry_.find_attempt(datagram.request_id);
  if (attempt == nullptr) return false;
  if (std::exchange(handshakes_[attempt->server->id].cookie, datagram.cookie) != datagram.cookie) {
    send_request(*attempt);
  }
  return true;
}

std::optional<PoolHandshake::Completion> PoolHandshake::handle_reply(
    const UnsealedRegistryDatagram& datagram, TimePoint now) {
  const RequestAttempt* attempt = retry_.find_attempt(datagram.request_id);
  if (attempt == nullptr) return std::nullopt;
  const std::optional<NoiseInitiator>& initiator = handshakes_[attempt->server->id].initiator;
  const auto completion =
      initiator ? initiator->read_response(datagram.noise_message) : std::nullopt;
  const auto response = completion ? decode_pool_key_response(completion->payload) : std::nullopt;
  if (!response) return std::nullopt;
  if (response->keys) channel_.scheduler.record_success(retry_, *attempt, now);
  return Completion{attempt->server, *response};
}

void PoolHandshake::send_request(const RequestAttempt& attempt) {
  ServerHandshake& handshake = handshakes_[attempt.server->id];
  if (!handshake.initiator) {
    handshake.initiator = NoiseInitiator::start_handshake(
        channel_.identity.get_key_pair(), attempt.server->public_key,
        as_byte_view(kPoolHandshakePrologue),
        encode_pool_key_request({channel_.identity.certificate}), random_);
    if (!handshake.initiator) return;
  }
  channel_.sink.send_datagram(
      attempt.route, TrafficClass::kRegistration,
      encode_unsealed_datagram({.type = RegistryDatagramType::kHandshakeRequest,
                                .request_id = attempt.request_id,
                                .cookie = handshake.cookie,
                                .noise_message = handshake.initiator->get_initiation()}));
}

}  // namespace roamlink
