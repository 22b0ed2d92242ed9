#pragma once

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace roamlink {

enum class ErrorCode {
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kLimitExceeded,
  kUnavailable,
  kPermissionDenied,
  kCorruptData,
  kUnsupportedVersion,
  kIo,
  kClosed,
};

struct Error {
  ErrorCode code;
  std::string message;  ///< Names the cause, the offending value and, if known, the remedy.
};

template <typename Value>
using Result = tl::expected<Value, Error>;

[[nodiscard]] inline tl::unexpected<Error> make_error(ErrorCode code, std::string message) {
  return tl::unexpected(Error{code, std::move(message)});
}

}  // namespace roamlink
