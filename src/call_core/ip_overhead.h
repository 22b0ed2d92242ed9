#pragma once

#include <cstddef>

namespace roamlink {

inline constexpr std::size_t kIpv4UdpHeaderSize = 28;
inline constexpr std::size_t kIpv6UdpHeaderSize = 48;

}  // namespace roamlink
