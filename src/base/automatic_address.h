#pragma once

#include "roamlink/address.h"

namespace roamlink {

/// Returns whether `address` is an IPv6 link-local one, which an interface has on every network.
[[nodiscard]] inline bool is_automatic_address(const SocketAddress& address) {
  return address.get_family() == AddressFamily::kIpv6 &&
         address.get_scope() == AddressScope::kLinkLocal;
}

}  // namespace roamlink
