#pragma once

#include <cstdint>

namespace roamlink {

/// The number of times that any Endpoint has advanced a connection on this thread. An advance that
/// sends nothing is invisible from outside, so the simulator reads this count to charge a phone's
/// CPU. Protocol code only increments it.
constinit inline thread_local std::uint64_t connection_advance_count = 0;

}  // namespace roamlink
