#pragma once

#include <atomic>
#include <string_view>

#include "c_api/guards.h"
#include "roamlink/endpoint.h"
#include "roamlink/roamlink.h"

// Conversions at the boundary between the C ABI and the C++ library.

struct roamlink_endpoint {  // NOLINT(readability-identifier-naming): the name of the C ABI.
  roamlink::Endpoint endpoint;
  std::atomic<bool> is_closed = false;
};

namespace roamlink::c_api {

void set_last_error(std::string_view message);
[[nodiscard]] const char* get_last_error();

/// Saturates, and maps a negative value to `Duration::max()`.
[[nodiscard]] Duration to_timeout(std::int64_t microseconds);
/// Saturates at about 100 years in either direction.
[[nodiscard]] Duration to_duration(std::int64_t microseconds);
[[nodiscard]] std::int64_t to_microseconds(Duration duration);
[[nodiscard]] inline std::string to_string_or_empty(const char* text) {
  return text != nullptr ? text : "";
}

/// Fails after `close` and in a child of fork(), where a listing or a wait returns nothing.
[[nodiscard]] roamlink_status check_is_open(const roamlink_endpoint& handle);

/// Like `run_guarded`, passing the Endpoint of `handle`.
template <typename Function>
roamlink_status use_endpoint(roamlink_endpoint* handle, const Function& function) noexcept {
  return run_guarded([&] { return function(require_pointer(handle, "endpoint")->endpoint); });
}

}  // namespace roamlink::c_api
