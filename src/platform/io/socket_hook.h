#pragma once

#include <functional>

namespace roamlink {

/// Receives a new socket before it is bound or connected. If it returns false, the socket is
/// closed.
using SocketHook = std::function<bool(int descriptor)>;

}  // namespace roamlink
