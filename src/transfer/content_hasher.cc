#include "transfer/content_hasher.h"

#include <bit>

namespace roamlink {
namespace {

ContentHash to_content_hash(XXH128_hash_t hash) {
  XXH128_canonical_t canonical{};
  XXH128_canonicalFromHash(&canonical, hash);
  return std::bit_cast<ContentHash>(canonical);
}

}  // namespace

ContentHasher::ContentHasher() : state_(XXH3_createState(), XXH3_freeState) {
  XXH3_128bits_reset(state_.get());
}

void ContentHasher::append(ByteView data) {
  XXH3_128bits_update(state_.get(), data.data(), data.size());
  size_ += data.size();
}

PrefixDigest ContentHasher::get_digest() const {
  return {size_, to_content_hash(XXH3_128bits_digest(state_.get()))};
}

ContentHash compute_content_hash(ByteView data) {
  return to_content_hash(XXH3_128bits(data.data(), data.size()));
}

}  // namespace roamlink
