#include "platform/network/network_interface.h"

#include <algorithm>

namespace roamlink {

bool InterfaceAddress::has_in_subnet(const SocketAddress& other) const {
  if (other.get_family() != address.get_family()) return false;
  const ByteView own_ip = address.get_ip();
  for (std::size_t index = 0; index < own_ip.size(); ++index) {
    const int bit_count = std::clamp(prefix_length - 8 * static_cast<int>(index), 0, 8);
    if (((own_ip[index] ^ other.get_ip()[index]) >> (8 - bit_count)) != 0) return false;
  }
  return true;
}

}  // namespace roamlink
