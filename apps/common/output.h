#pragma once

#include <string>
#include <string_view>

#include "platform/control/json.h"

namespace roamlink {

/// Returns `text` with control characters, bidirectional overrides and invalid UTF-8 replaced by
/// `\xNN`, so that untrusted text cannot control a terminal or forge a line.
[[nodiscard]] std::string escape_text(std::string_view text);

/// Returns `value` on one line. Invalid UTF-8 becomes U+FFFD.
[[nodiscard]] std::string format_json(const Json& value);

/// Writes `text` and a newline to stdout and flushes. Does not escape. Thread-safe.
void print_line(std::string_view text);

/// Prints `object` if `is_json`, else the escaped `text`, as one line.
void print_record(bool is_json, const Json& object, std::string_view text);

/// Writes "`program_name`: error: `message`" to stderr, escaped.
void print_error(std::string_view program_name, std::string_view message);

}  // namespace roamlink
