#pragma once

#include <poll.h>

#include <algorithm>
#include <span>
#include <vector>

#include "platform/io/clock.h"

namespace roamlink {

/// Blocks until one of `descriptors` is readable, a signal arrives, or `deadline` passes.
inline void wait_for_input(std::span<const int> descriptors, TimePoint deadline) {
  std::vector<pollfd> entries;
  entries.reserve(descriptors.size());
  for (const int descriptor : descriptors) entries.push_back({.fd = descriptor, .events = POLLIN});
  const TimePoint now = read_clock();
  const timespec timeout = to_timespec(std::max(deadline, now) - now);
  ppoll(entries.data(), entries.size(), &timeout, nullptr);
}

}  // namespace roamlink
