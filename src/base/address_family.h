#pragma once

#include "roamlink/address.h"

namespace roamlink {

[[nodiscard]] constexpr AddressFamily get_other_family(AddressFamily family) {
  return family == AddressFamily::kIpv4 ? AddressFamily::kIpv6 : AddressFamily::kIpv4;
}

}  // namespace roamlink
