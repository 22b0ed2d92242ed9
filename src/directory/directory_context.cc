#include "directory/directory_context.h"

#include <algorithm>

namespace roamlink {

DirectoryContext::DirectoryContext(std::shared_ptr<const DeviceIdentity> identity,
                                   DatagramSink& sink, RandomSource& random,
                                   DropCounters& drop_counters,
                                   std::function<const PoolMap&()> get_pool_map)
    : identity_(std::move(identity)),
      encoded_certificate_(encode_certificate(identity_->certificate)),
      sink_(sink),
      random_(random),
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

void DirectoryContext::raise_event(DirectoryEvent event) { events_.push_back(std::move(event)); }

std::optional<DirectoryEvent> DirectoryContext::poll_event() {
  if (events_.empty()) return std::nullopt;
  DirectoryEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

}  // namespace roamlink
