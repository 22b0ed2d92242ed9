#include "directory/directory_context.h"

#include <algorithm>

#include "crypto/relay_authentication.h"

namespace roamlink {

DirectoryContext::DirectoryContext(std::shared_ptr<const DeviceIdentity> identity,
                                   DatagramSink& sink, RandomSource& random, StateCache& cache,
                                   DropCounters& drop_counters,
                                   std::function<const PoolMap&()> get_pool_map)
    : identity_(std::move(identity)),
      encoded_certificate_(encode_certificate(identity_->certificate)),
      sink_(sink),
      random_(random),
      cache_(cache),
      drop_counters_(drop_counters),
      get_pool_map_(std::move(get_pool_map)) {}

std::optional<Certificate> DirectoryContext::verify_device_certificate(ByteView encoded) {
  std::optional<Certificate> certificate = decode_certificate(encoded);
  if (!certificate) {
    ++drop_counters_.malformed_count;
    return std::nullopt;
  }
  const Digest digest = compute_hash({encoded});
  if (std::ranges::find(verified_digests_, digest) != verified_digests_.end() &&
      !get_pool_map().is_revoked(*certificate)) {
    return certificate;
  }
  if (!is_trusted_certificate(*certificate, CertificateRole::kDevice, identity_->authority_key,
                              get_pool_map())) {
    ++drop_counters_.unauthenticated_count;
    return std::nullopt;
  }
  if (verified_digests_.size() == kVerifiedDigestCount) {
    verified_digests_.erase(verified_digests_.begin());
  }
  verified_digests_.push_back(digest);
  return certificate;
}

void DirectoryContext::send_local_message(const Route& route, const LocalMessage& message) {
  DatagramBuffer buffer;
  ByteWriter writer(buffer);
  encode_local_message(message, writer);
  const Digest mac = compute_mac(identity_->beacon_key, {writer.get_written()});
  writer.write_bytes(ByteView(mac).first(kBeaconTagSize));
  sink_.send_datagram(
      route,
      std::holds_alternative<Beacon>(message) ? TrafficClass::kCheck : TrafficClass::kRegistration,
      writer.get_written());
}

std::optional<LocalMessage> DirectoryContext::open_local_message(ByteView datagram) {
  std::optional<LocalMessage> message = decode_local_message(datagram);
  if (!message) {
    ++drop_counters_.malformed_count;
    return std::nullopt;
  }
  const Digest mac =
      compute_mac(identity_->beacon_key, {datagram.first(datagram.size() - kBeaconTagSize)});
  if (!is_equal_in_constant_time(ByteView(mac).first(kBeaconTagSize),
                                 datagram.last(kBeaconTagSize))) {
    ++drop_counters_.unauthenticated_count;
    return std::nullopt;
  }
  return message;
}

void DirectoryContext::raise_event(DirectoryEvent event) { events_.push_back(std::move(event)); }

std::optional<DirectoryEvent> DirectoryContext::poll_event() {
  if (events_.empty()) return std::nullopt;
  DirectoryEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

}  // namespace roamlink
