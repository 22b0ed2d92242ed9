#include "c_api/boundary.h"

#include <algorithm>
#include <array>

#include "platform/driver/endpoint_driver.h"

namespace roamlink::c_api {
namespace {

constexpr std::chrono::microseconds kMaxDuration = std::chrono::years(100);

/// A fixed buffer, so that a lack of memory can be reported. Holds a message with two long paths.
std::array<char, 2 * kMaxSourcePathSize>& get_error_buffer() {
  thread_local std::array<char, 2 * kMaxSourcePathSize> buffer{};
  return buffer;
}

}  // namespace

roamlink_status to_status(ErrorCode code) {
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

roamlink_status record_failure(roamlink_status status, std::string_view message) noexcept {
  auto& buffer = get_error_buffer();
  *std::copy_n(message.begin(), std::min(message.size(), buffer.size() - 1), buffer.begin()) = '\0';
  return status;
}

const char* get_last_error() { return get_error_buffer().data(); }

Duration to_timeout(std::int64_t microseconds) {
  return microseconds < 0 ? Duration::max() : to_duration(microseconds);
}

Duration to_duration(std::int64_t microseconds) {
  return std::clamp(std::chrono::microseconds(microseconds), -kMaxDuration, kMaxDuration);
}

std::int64_t to_microseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::microseconds>(duration).count();
}

roamlink_status check_is_open(const roamlink_endpoint& handle) {
  const bool is_closed =
      handle.is_closed || EndpointDriver::get_driver(handle.endpoint).get_core().is_inherited();
  return is_closed ? record_failure(ROAMLINK_CLOSED, "the endpoint is closed") : ROAMLINK_OK;
}

}  // namespace roamlink::c_api
