#pragma once

#include <chrono>

#include "common/output.h"
#include "roamlink/error.h"

namespace roamlink {

/// Every request carries it. The serving end refuses any other version.
inline constexpr int kControlProtocolVersion = 1;
/// The limit of a duration in a request.
inline constexpr std::chrono::seconds kMaxCallDuration = std::chrono::days(365);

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
