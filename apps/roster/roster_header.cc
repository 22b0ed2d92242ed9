#include "roster/roster_header.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace roamlink {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr std::string_view kPublicKeyColumn = "publickey";
constexpr std::string_view kEmergencyColumn = "emergencypriority";
// Holds any title block and a header, and keeps the search cheap.
constexpr std::size_t kMaxHeaderSearchSize = std::size_t{1} << 20;

// Fails if another delimiter fits the header's row as well, since it would select other names.
Result<void> check_delimiter_is_unique(std::string_view text, const RosterHeader& header,
                                       std::string_view name_column) {
  for (const char delimiter : kDelimiters) {
    if (delimiter == header.delimiter) continue;
    std::size_t column_count = 0;
    bool has_name_column = false;
    // Commas are common in the text of cells, and the other delimiters are not.
    bool splits_every_row = delimiter != ',';
    read_csv_rows(text.substr(0, kMaxHeaderSearchSize), delimiter, [&](const CsvRow& row) {
      if (row.number == header.row.number && row.cells != header.row.cells) {
        column_count = row.cells.size();
        has_name_column = !find_columns(row, normalize_label(name_column)).empty();
      }
      if (row.number >= header.row.number && row.cells.size() < 2) splits_every_row = false;
    });
    if (column_count > 1 && (has_name_column || splits_every_row)) {
      return make_roster_error(fmt::format(
          "the header in row {} can be split at both {:?} and {:?}; remove one of them from the "
          "column names",
          header.row.number, header.delimiter, delimiter));
    }
  }
  return {};
}

}  // namespace

Result<RosterHeader> find_roster_header(std::string_view text, std::string_view name_column) {
  const std::string label = normalize_label(name_column);
  std::optional<RosterHeader> header;
  for (const char delimiter : kDelimiters) {
    read_csv_rows(text.substr(0, kMaxHeaderSearchSize), delimiter, [&](const CsvRow& row) {
      if (header && header->row.number <= row.number) return;
      if (!find_columns(row, label).empty()) header = {delimiter, row};
    });
  }
  if (!header) {
    return make_roster_error(fmt::format(
        "no header has the column '{}'; add a header row, or select the column with --name-column",
        name_column));
  }
  const std::vector<std::size_t> name_indexes = find_columns(header->row, label);
  const std::vector<std::size_t> key_indexes = find_columns(header->row, kPublicKeyColumn);
  const std::vector<std::size_t> emergency_indexes = find_columns(header->row, kEmergencyColumn);
  if (name_indexes.size() > 1 || key_indexes.size() > 1 || emergency_indexes.size() > 1) {
    return make_roster_error(fmt::format(
        "the header in row {} has two name, public key or emergency priority columns; rename one",
        header->row.number));
  }
  header->name_index = name_indexes.front();
  if (!key_indexes.empty()) header->key_index = key_indexes.front();
  if (!emergency_indexes.empty()) header->emergency_index = emergency_indexes.front();
  return check_delimiter_is_unique(text, *header, name_column).map([&] { return *header; });
}

std::string normalize_label(std::string_view text) {
  std::string label = remove_spaces(text);
  absl::AsciiStrToLower(&label);
  std::erase_if(label, [](char byte) { return byte == '_' || byte == '-'; });
  return label;
}

std::vector<std::size_t> find_columns(const CsvRow& row, std::string_view normalized_label) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < row.cells.size(); ++index) {
    if (normalize_label(row.cells[index]) == normalized_label) indexes.push_back(index);
  }
  return indexes;
}

std::string_view get_cell(const CsvRow& row, std::size_t index) {
  return index < row.cells.size() ? row.cells[index] : std::string_view();
}

tl::unexpected<Error> make_roster_error(std::string message) {
  return make_error(ErrorCode::kCorruptData, std::move(message));
}

}  // namespace roamlink
