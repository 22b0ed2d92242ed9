#include "common/output.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <mutex>
#include <vector>

namespace roamlink {
namespace {

struct OutputState {
  std::mutex mutex;
  OutputStatus status;
  bool has_partial_line = false;
};

OutputState& get_output_state() {
  static OutputState state;
  return state;
}

/// Returns the size of the printable UTF-8 character at the start of `text`, or 0 if there is none.
std::size_t get_printable_size(std::string_view text) {
  const auto lead_byte = static_cast<unsigned char>(text.front());
  if (lead_byte < 0x80) {
    return lead_byte >= 0x20 && lead_byte != 0x7f ? 1 : 0;
  }
  const auto size = static_cast<std::size_t>(std::countl_one(lead_byte));
  if (size < 2 || size > 4 || size > text.size()) {
    return 0;
  }
  char32_t code_point = lead_byte & (0x7fU >> size);
  for (const char byte : text.substr(1, size - 1)) {
    if ((static_cast<unsigned char>(byte) & 0xc0U) != 0x80) {
      return 0;
    }
    code_point = (code_point << 6U) | (static_cast<unsigned char>(byte) & 0x3fU);
  }
  // Indexed by size. Excludes overlong encodings and the C1 controls.
  constexpr std::array<char32_t, 5> kMinCodePoints{0, 0, 0xa0, 0x800, 0x10000};
  const bool is_valid = code_point >= kMinCodePoints.at(size) && code_point <= 0x10ffff &&
                        (code_point < 0xd800 || code_point > 0xdfff);
  const bool changes_layout = (code_point >= 0x2028 && code_point <= 0x202e) ||
                              (code_point >= 0x2066 && code_point <= 0x2069);
  return is_valid && !changes_layout ? size : 0;
}

}  // namespace

std::string escape_text(std::string_view text) {
  std::string escaped;
  while (!text.empty()) {
    const std::size_t size = get_printable_size(text);
    if (size == 0) {
      escaped += fmt::format("\\x{:02x}", static_cast<unsigned char>(text.front()));
    }
    escaped += text.substr(0, size);
    text.remove_prefix(std::max<std::size_t>(size, 1));
  }
  return escaped;
}

std::string format_json(const Json& value) {
  // The encoder escapes only the controls below U+0020.
  static const auto kEscapes = [] {
    std::vector<std::pair<std::string, std::string>> escapes{{"\x7f", "\\u007f"}};
    for (int code_point = 0x80; code_point < 0xa0; ++code_point) {
      escapes.emplace_back(std::string{'\xc2', static_cast<char>(code_point)},
                           fmt::format("\\u{:04x}", code_point));
    }
    return escapes;
  }();
  const std::string text =
      value.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
  return text.find_first_of("\x7f\xc2") == std::string::npos ? text
                                                             : absl::StrReplaceAll(text, kEscapes);
}

void print_line(std::string_view text) {
  OutputState& state = get_output_state();
  const std::scoped_lock lock(state.mutex);
  (void)std::fflush(stdout);
  const std::string line = fmt::format("{}{}\n", state.has_partial_line ? "\n" : "", text);
  for (std::string_view unwritten = line; !unwritten.empty();) {
    const ssize_t size = write(STDOUT_FILENO, unwritten.data(), unwritten.size());
    if (size > 0) {
      const auto written_size = static_cast<std::size_t>(size);
      state.status.written_size += written_size;
      state.has_partial_line = unwritten[written_size - 1] != '\n';
      unwritten.remove_prefix(written_size);
    } else if (errno == EAGAIN || errno == EINTR) {
      pollfd request{.fd = STDOUT_FILENO, .events = POLLOUT};
      poll(&request, 1, -1);
    } else {
      state.status.error_number = errno;
      ++state.status.failed_line_count;
      return;
    }
  }
}

OutputStatus get_output_status() {
  OutputState& state = get_output_state();
  const std::scoped_lock lock(state.mutex);
  return state.status;
}

void print_record(bool is_json, const Json& object, std::string_view text) {
  print_line(is_json ? format_json(object) : escape_text(text));
}

void print_error(std::string_view program_name, std::string_view message) {
  (void)std::fputs(fmt::format("{}: error: {}\n", program_name, escape_text(message)).c_str(),
                   stderr);
}

}  // namespace roamlink
