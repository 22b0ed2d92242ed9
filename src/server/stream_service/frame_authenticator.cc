#include "server/stream_service/frame_authenticator.h"

#include <absl/hash/hash.h>

#include <utility>

#include "base/overloaded.h"
#include "crypto/pool_key.h"
#include "crypto/relay_authentication.h"
#include "wire/packet_header.h"

namespace roamlink {
namespace {

constexpr std::size_t kTagHashCount = 1 << 16;

ByteView remove_envelope(ByteView datagram) {
  const std::optional<GatewayEnvelope> envelope = decode_gateway_envelope(datagram);
  return envelope ? envelope->datagram : datagram;
}

}  // namespace

FrameAuthenticator::FrameAuthenticator(const SymmetricKey& pool_secret)
    : pool_secret_(pool_secret), tag_hashes_(kTagHashCount) {}

bool FrameAuthenticator::authenticate_request(ByteView datagram) {
  datagram = remove_envelope(datagram);
  const std::optional<RelayMessage> message = decode_relay_message(datagram);
  const auto verify_tag =
      Overloaded{[&](const BindRequest& request) {
                   return verify_relay_tag(
                       datagram, derive_binding_key(pool_secret_, request.serial, request.device));
                 },
                 [&](const auto& request) {
                   if constexpr (requires { request.sender_serial; }) {
                     return verify_relay_tag(
                         datagram, derive_forwarding_key(pool_secret_, request.sender_serial));
                   }
                   return false;
                 }};
  if (!message || !std::visit(verify_tag, *message)) return false;
  const std::size_t hash =
      absl::HashOf(ByteReader(datagram.last(kRelayTagSize)).read<std::uint64_t>(kRelayTagSize));
  return std::exchange(tag_hashes_[hash % kTagHashCount], hash) != hash;
}

bool carries_media(ByteView datagram) {
  datagram = remove_envelope(datagram);
  const std::optional<RelayMessage> message = decode_relay_message(datagram);
  if (!message) return is_media_packet(datagram);
  const auto* const forward = std::get_if<ForwardRequest>(&*message);
  return forward != nullptr ? is_media_packet(forward->packet)
                            : std::holds_alternative<FanOutRequest>(*message);
}

}  // namespace roamlink
