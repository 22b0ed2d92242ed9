#pragma once

#include <gmock/gmock.h>

#include <string>

#include "roamlink/error.h"

namespace roamlink::test {

/// Matches a `Result` that holds a value.
MATCHER(IsOk, "holds a value") {
  if (!arg) *result_listener << "error: " << arg.error().message;
  return arg.has_value();
}

/// Matches a `Result` that holds an error with `code` whose message contains `substring`.
MATCHER_P2(IsError, code, substring, "") {
  if (arg) return false;
  *result_listener << "error " << static_cast<int>(arg.error().code) << ": " << arg.error().message;
  return arg.error().code == code && arg.error().message.find(substring) != std::string::npos;
}

}  // namespace roamlink::test
