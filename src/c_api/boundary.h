#pragma once

#include <algorithm>
#include <atomic>
#include <cstring>
#include <stdexcept>
#include <string_view>

#include "roamlink/endpoint.h"
#include "roamlink/roamlink.h"

// Conversions at the boundary between the C ABI and the C++ library.

struct roamlink_endpoint {  // NOLINT(readability-identifier-naming): the name of the C ABI.
  roamlink::Endpoint endpoint;
  std::atomic<bool> is_closed = false;
};

namespace roamlink::c_api {

[[nodiscard]] roamlink_status to_status(ErrorCode code);
/// Sets the calling thread's last error and returns `status`.
roamlink_status record_failure(roamlink_status status, std::string_view message) noexcept;
[[nodiscard]] const char* get_last_error();

/// Saturates, and maps a negative value to `Duration::max()`.
[[nodiscard]] Duration to_timeout(std::int64_t microseconds);
/// Saturates at about 100 years in either direction.
[[nodiscard]] Duration to_duration(std::int64_t microseconds);
[[nodiscard]] std::int64_t to_microseconds(Duration duration);
[[nodiscard]] inline std::string to_string_or_empty(const char* text) {
  return text != nullptr ? text : "";
}

/// Returns `pointer`. Throws std::invalid_argument, which names `parameter`, if it is null.
template <typename Value>
Value* require_pointer(Value* pointer, const char* parameter) {
  if (pointer == nullptr) {
    throw std::invalid_argument(std::string(parameter) + " is null");
  }
  return pointer;
}

/// Returns a view of an array that may be null only if it is empty.
template <typename Element>
std::span<const Element> require_array(const void* data, std::size_t size, const char* parameter) {
  return {static_cast<const Element*>(size == 0 ? data : require_pointer(data, parameter)), size};
}

/// Returns a struct that the caller allocated with at least `min_size` bytes.
template <typename Struct>
Struct& require_struct(Struct* pointer, const char* parameter,
                       std::size_t min_size = sizeof(Struct)) {
  if (require_pointer(pointer, parameter)->struct_size < min_size) {
    throw std::invalid_argument(std::string(parameter) + "->struct_size is not set to its size");
  }
  return *pointer;
}

/// Copies a struct that has grown since its first version of `min_size` bytes. The members that
/// the caller's version lacks are zero.
template <typename Struct>
Struct read_grown_struct(const Struct* pointer, const char* parameter, std::size_t min_size) {
  const std::size_t size = require_struct(pointer, parameter, min_size).struct_size;
  Struct copy{};
  std::memcpy(&copy, pointer, std::min(size, sizeof(Struct)));
  return copy;
}

inline roamlink_status to_status(roamlink_status status) { return status; }
inline roamlink_status to_status(const Result<void>& result) {
  return result ? ROAMLINK_OK
                : record_failure(to_status(result.error().code), result.error().message);
}

/// Runs `function`, which returns nothing, a status or a Result. No exception passes.
template <typename Function>
roamlink_status run_guarded(const Function& function) noexcept {
  try {
    if constexpr (std::is_void_v<decltype(function())>) {
      function();
      return ROAMLINK_OK;
    } else {
      return to_status(function());
    }
  } catch (const std::invalid_argument& error) {
    return record_failure(ROAMLINK_INVALID_ARGUMENT, error.what());
  } catch (const std::exception& error) {
    return record_failure(ROAMLINK_INTERNAL_ERROR, error.what());
  }
}

/// Fails after `close` and in a child of fork(), where a listing or a wait returns nothing.
[[nodiscard]] roamlink_status check_is_open(const roamlink_endpoint& handle);

/// Like `run_guarded`, passing the Endpoint of `handle`.
template <typename Function>
roamlink_status use_endpoint(roamlink_endpoint* handle, const Function& function) noexcept {
  return run_guarded([&] { return function(require_pointer(handle, "endpoint")->endpoint); });
}

}  // namespace roamlink::c_api
