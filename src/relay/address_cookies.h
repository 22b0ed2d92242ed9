#pragma once

#include <optional>

#include "base/time_util.h"
#include "crypto/primitives.h"
#include "relay/relay_types.h"
#include "wire/relay_messages.h"

namespace roamlink {

/// Issues stateless challenges: a device that returns a cookie received it at the cookie's address.
/// Cookies of one instance are invalid in every other.
class AddressCookies {
 public:
  /// Outlasts one lost burst of an idle device.
  static constexpr Duration kLifetime = 60s;

  explicit AddressCookies(RandomSource& random);

  [[nodiscard]] AddressCookie issue_cookie(std::uint32_t serial, const UdpFlow& flow,
                                           TimePoint now) const;
  /// Returns the time of issue, or `std::nullopt` if the cookie is expired or not for these values.
  [[nodiscard]] std::optional<TimePoint> verify_cookie(AddressCookie cookie, std::uint32_t serial,
                                                       const UdpFlow& flow, TimePoint now) const;

 private:
  SymmetricKey key_;
};

}  // namespace roamlink
