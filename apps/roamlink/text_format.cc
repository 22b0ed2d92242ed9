#include "text_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <array>

namespace roamlink {

std::string format_size(double byte_count) {
  constexpr double kUnitRatio = 1000;
  constexpr std::array kUnits{"B", "kB", "MB", "GB", "TB"};
  std::size_t unit_index = 0;
  for (; byte_count >= kUnitRatio && unit_index + 1 < kUnits.size(); ++unit_index) {
    byte_count /= kUnitRatio;
  }
  return fmt::format("{:.{}f} {}", byte_count, unit_index == 0 ? 0 : 1, kUnits.at(unit_index));
}

std::string format_cell(const Json& value) {  // NOLINT(misc-no-recursion): arrays do not nest.
  if (value.empty()) {
    return "-";
  }
  if (value.is_boolean()) {
    return value ? "yes" : "no";
  }
  if (value.is_array()) {
    std::vector<std::string> cells;
    for (const Json& element : value) {
      cells.push_back(format_cell(element));
    }
    return absl::StrJoin(cells, ", ");
  }
  return escape_text(value.is_string() ? value.get<std::string>() : format_json(value));
}

std::string format_table(const Json& rows, const std::vector<std::string>& columns) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& column : columns) {
    std::vector<std::string> cells{absl::AsciiStrToUpper(column)};
    std::size_t width = column.size();
    for (const Json& row : rows) {
      width = std::max(width, cells.emplace_back(format_cell(row.at(column))).size());
    }
    for (std::size_t index = 0; index < lines.size(); ++index) {
      lines[index] += fmt::format("  {:{}}", cells[index], width);
    }
  }
  for (std::string& line : lines) {
    absl::StripTrailingAsciiWhitespace(&line);
  }
  return absl::StrJoin(lines, "\n");
}

}  // namespace roamlink
