#pragma once

#include <fmt/format.h>

#include <chrono>
#include <limits>
#include <stdexcept>

#include "platform/control/json.h"
#include "roamlink/error.h"

namespace roamlink {

/// Every request carries it. The serving end refuses any other version.
inline constexpr int kControlProtocolVersion = 3;
/// The limit of a duration in a request.
inline constexpr std::chrono::seconds kMaxCallDuration = std::chrono::days(365);

/// Throws std::out_of_range unless the member `key` is an integer from 0 to `max_value`.
template <typename Integer>
Integer get_integer(const Json& request, const char* key,
                    Integer max_value = std::numeric_limits<Integer>::max()) {
  const Json& value = request.at(key);
  if (!value.is_number_unsigned() || value.get<std::uint64_t>() > max_value) {
    throw std::out_of_range(fmt::format("{} is not an integer from 0 to {}", key, max_value));
  }
  return value.get<Integer>();
}

[[nodiscard]] inline tl::unexpected<Error> make_version_error() {
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the running Endpoint is another version of roamlink; restart its process");
}

[[nodiscard]] inline Json make_error_event(const Error& error) {
  return {{"event", "error"}, {"code", error.code}, {"message", error.message}};
}

/// Returns the error of an "error" event, and any other event unchanged.
[[nodiscard]] inline Result<Json> parse_error_event(const Json& event) {
  if (event.at("event") == "error") {
    return make_error(event.at("code").get<ErrorCode>(), event.at("message"));
  }
  return Result<Json>(tl::in_place, event);
}

}  // namespace roamlink
