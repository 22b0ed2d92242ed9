#include "fleet/enrollment.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

namespace roamlink {
namespace {

constexpr std::string_view kPublicKeyPrefix = "rl1-";
constexpr std::size_t kChecksumSize = 4;

}  // namespace

std::string format_public_key(const PublicKey& key) {
  const Digest checksum = compute_hash({key});
  return fmt::format("{}{:02x}{:02x}", kPublicKeyPrefix, fmt::join(key, ""),
                     fmt::join(ByteView(checksum).first(kChecksumSize), ""));
}

Result<PublicKey> parse_public_key(std::string_view text) {
  PublicKey key{};
  const std::string_view digits =
      text.substr(std::min(text.size(), kPublicKeyPrefix.size()), 2 * key.size());
  if (sodium_hex2bin(key.data(), key.size(), digits.data(), digits.size(), nullptr, nullptr,
                     nullptr) == 0 &&
      absl::EqualsIgnoreCase({text.data(), text.size()}, format_public_key(key))) {
    return key;
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid public key: copy all 76 characters that 'roamlink fleet keygen' prints");
}

}  // namespace roamlink
