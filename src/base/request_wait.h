#pragma once

#include "base/time_util.h"

namespace roamlink {

/// No server or phone answers a request that has waited longer in its socket. The sender has
/// repeated it or given up, and the answers to the backlog of a pause would all leave at once.
inline constexpr Duration kMaxRequestWait = 300ms;

}  // namespace roamlink
