#include "c_api/boundary.h"

#include <algorithm>
#include <array>
#include <cstring>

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

void set_last_error(std::string_view message) {
  auto& buffer = get_error_buffer();
  const std::size_t size = std::min(message.size(), buffer.size() - 1);
  std::memmove(buffer.data(), message.data(), size);  // `message` may be the last error.
  buffer.at(size) = '\0';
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
