#pragma once

#include <cerrno>
#include <cstdint>
#include <string>
#include <string_view>

#include "platform/control/json.h"

namespace roamlink {

/// Returns `text` with control characters, bidirectional overrides and invalid UTF-8 replaced by
/// `\xNN`, so that untrusted text cannot control a terminal or forge a line.
[[nodiscard]] std::string escape_text(std::string_view text);

/// Returns `value` on one line. Invalid UTF-8 becomes U+FFFD.
[[nodiscard]] std::string format_json(const Json& value);

/// The result of all calls of `print_line`.
struct OutputStatus {
  std::uint64_t written_size = 0;
  std::uint64_t failed_line_count = 0;
  int error_number = 0;  ///< Of the last line that failed.

  /// Returns true if a line failed for another cause than a reader that closed its pipe.
  [[nodiscard]] bool has_write_error() const { return error_number != 0 && error_number != EPIPE; }
};

/// Writes `text` and a newline to stdout, unbuffered. Does not escape. Thread-safe. A failure must
/// not end a call or a transfer, so only `get_output_status` reports it.
void print_line(std::string_view text);

[[nodiscard]] OutputStatus get_output_status();

/// Prints `object` if `is_json`, else the escaped `text`, as one line.
void print_record(bool is_json, const Json& object, std::string_view text);

/// Writes "`program_name`: error: `message`" to stderr, escaped.
void print_error(std::string_view program_name, std::string_view message);

}  // namespace roamlink
