#pragma once

#include <algorithm>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string>

#include "roamlink/error.h"
#include "roamlink/roamlink.h"

// Checks of arguments and reports of failures in C functions. They use only the C ABI, so a library
// that extends it can include this file.

namespace roamlink::c_api {

[[nodiscard]] inline roamlink_status to_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return ROAMLINK_INVALID_ARGUMENT;
    case ErrorCode::kNotFound:
      return ROAMLINK_NOT_FOUND;
    case ErrorCode::kAlreadyExists:
      return ROAMLINK_ALREADY_EXISTS;
    case ErrorCode::kLimitExceeded:
      return ROAMLINK_LIMIT_EXCEEDED;
    case ErrorCode::kUnavailable:
      return ROAMLINK_UNAVAILABLE;
    case ErrorCode::kPermissionDenied:
      return ROAMLINK_PERMISSION_DENIED;
    case ErrorCode::kCorruptData:
      return ROAMLINK_CORRUPT_DATA;
    case ErrorCode::kUnsupportedVersion:
      return ROAMLINK_UNSUPPORTED_VERSION;
    case ErrorCode::kIo:
      return ROAMLINK_IO_ERROR;
    case ErrorCode::kClosed:
      return ROAMLINK_CLOSED;
  }
  return ROAMLINK_INTERNAL_ERROR;
}

/// Sets the calling thread's last error and returns `status`.
inline roamlink_status record_failure(roamlink_status status, const char* message) noexcept {
  roamlink_set_last_error(message);
  return status;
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
                : record_failure(to_status(result.error().code), result.error().message.c_str());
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

}  // namespace roamlink::c_api
