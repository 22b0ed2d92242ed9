#include "roster/roster.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "crypto/certificate.h"
#include "roster/csv_reader.h"

namespace roamlink {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr std::string_view kPublicKeyColumn = "publickey";
constexpr std::string_view kEmergencyColumn = "emergencypriority";
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
// Holds any title block and a header, and keeps the search cheap.
constexpr std::size_t kMaxHeaderSearchSize = std::size_t{1} << 20;
constexpr std::size_t kMaxListedErrorCount = 50;

struct Header {
  char delimiter = ',';
  CsvRow row;
  std::vector<std::size_t> name_indexes;
  std::vector<std::size_t> key_indexes;
  std::vector<std::size_t> emergency_indexes;
};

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

std::optional<Header> find_header(std::string_view text, std::string_view name_column) {
  const std::string label = normalize_label(name_column);
  std::optional<Header> header;
  for (const char delimiter : kDelimiters) {
    read_csv_rows(text.substr(0, kMaxHeaderSearchSize), delimiter, [&](const CsvRow& row) {
      if (header && header->row.number <= row.number) return;
      if (auto indexes = find_columns(row, label); !indexes.empty()) {
        header = {delimiter, row, std::move(indexes), find_columns(row, kPublicKeyColumn),
                  find_columns(row, kEmergencyColumn)};
      }
    });
  }
  return header;
}

tl::unexpected<Error> make_roster_error(std::string message) {
  return make_error(ErrorCode::kCorruptData, std::move(message));
}

// Fails if another delimiter fits the header's row as well, since it would select other names.
Result<void> check_delimiter_is_unique(std::string_view text, const Header& header,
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

bool is_summary_label(std::string_view cell) {
  std::string label = normalize_label(cell);
  if (label.ends_with(':')) label.pop_back();
  if (label.ends_with("totals")) label.pop_back();
  return label == "total" || label == "subtotal" || label == "grandtotal" || label == "sum";
}

bool is_number(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isdigit); }

bool has_digit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

std::size_t count_filled_cells(const CsvRow& row) {
  return row.cells.size() - std::ranges::count(row.cells, "");
}

// Where lists were concatenated, the header repeats, and so may the titles above it.
struct ListLayout {
  std::map<std::size_t, CsvRow> titles;  // Of the first list, by distance from its header.
  // The number of each repeated header, and that of the last non-empty row above it.
  std::map<std::size_t, std::size_t> repeated_headers;
  std::size_t min_written_cell_count = kMaxCsvColumnCount;  // Of the other rows below the header.
};

ListLayout find_list_layout(std::string_view text, const Header& header) {
  ListLayout layout;
  std::size_t previous_row_number = 0;
  read_csv_rows(text, header.delimiter, [&](const CsvRow& row) {
    if (row.number < header.row.number) {
      layout.titles.emplace(header.row.number - row.number, row);
    } else if (row.number > header.row.number && row.cells == header.row.cells &&
               layout.repeated_headers.size() < kMaxDeviceCount) {
      layout.repeated_headers.emplace(row.number, previous_row_number);
    } else if (row.number > header.row.number) {
      layout.min_written_cell_count =
          std::min(layout.min_written_cell_count, row.written_cell_count);
    }
    previous_row_number = row.number;
  });
  return layout;
}

std::string_view get_cell(const CsvRow& row, std::size_t index) {
  return index < row.cells.size() ? row.cells[index] : std::string_view();
}

// Returns whether `text` has lowercase letters, and whether it has uppercase ones.
std::pair<bool, bool> get_letter_cases(std::string_view text) {
  return {std::ranges::any_of(text, absl::ascii_islower),
          std::ranges::any_of(text, absl::ascii_isupper)};
}

// Tells whether a label, which is a cell with the text of the name column's header, is an ordinary
// value of another column. As the header of a later list, it would be followed by new and distinct
// names.
class LabelClassifier {
 public:
  LabelClassifier(std::string_view text, const Header& header)
      : header_cell_(header.row.cells[header.name_indexes[0]]) {
    const std::string label = normalize_label(header_cell_);
    read_csv_rows(text, header.delimiter, [&](const CsvRow& row) {
      for (const std::size_t index : find_columns(row, label)) columns_.try_emplace(index);
    });
    columns_.erase(header.name_indexes[0]);
    if (columns_.empty()) return;
    std::size_t row_index = 0;
    std::size_t list_index = 0;
    read_csv_rows(text, header.delimiter, [&](const CsvRow& row) {
      if (row.number <= header.row.number || row.cells == header.row.cells) {
        ++list_index;
        return;
      }
      for (std::size_t index = 0; index < row.cells.size(); ++index) {
        const std::string& cell = row.cells[index];
        if (const auto column = columns_.find(index); column != columns_.end() && !cell.empty()) {
          column->second.cells.push_back({cell, row.number, row_index, list_index,
                                          normalize_label(cell) == label,
                                          has_digit(get_cell(row, header.name_indexes[0]))});
        }
      }
      ++row_index;
    });
    for (auto& [index, column] : columns_) column.collect_evidence(row_index);
  }

  // Such a label needs more evidence. A second header usually has the spelling of the first, and
  // the word "name" is rarely a value.
  [[nodiscard]] bool has_header_spelling(std::string_view label) const {
    return label == header_cell_ || normalize_label(label).ends_with("name");
  }

  // Returns whether the next row has a digit only below the label, and none in the name column.
  [[nodiscard]] bool precedes_numbered_cell(const CsvRow& row, std::size_t index) const {
    const auto entry = columns_.find(index);
    if (entry == columns_.end()) return false;
    const std::vector<Cell>& cells = entry->second.cells;
    const auto next = std::ranges::upper_bound(cells, row.number, {}, &Cell::row_number);
    return next != cells.end() && has_digit(next->text) && !next->has_numbered_name;
  }

  [[nodiscard]] bool is_value(const CsvRow& row, std::size_t index) const {
    const auto entry = columns_.find(index);
    if (entry == columns_.end()) return false;
    const Column& column = entry->second;
    return has_header_spelling(row.cells[index])
               ? column.has_repeated_cell && column.value_row_numbers.contains(row.number)
               : column.value_spellings.contains(row.cells[index]) &&
                     !column.header_row_numbers.contains(row.number);
  }

 private:
  struct Cell {
    std::string text;
    std::size_t row_number = 0;
    std::size_t row_index = 0;   // Without empty rows and repeated headers.
    std::size_t list_index = 0;  // Each repeated header increments it.
    bool is_label = false;
    bool has_numbered_name = false;  // The name cell of its row has a digit.
  };

  struct Column {
    [[nodiscard]] bool find_repeated_cell() const {
      absl::flat_hash_set<std::string> texts_since_label;
      std::size_t list_index = 0;
      for (const Cell& cell : cells) {
        if (std::exchange(list_index, cell.list_index) != cell.list_index)
          texts_since_label.clear();
        if (!texts_since_label.empty() && !texts_since_label.insert(cell.text).second) return true;
        if (cell.is_label) texts_since_label = {cell.text};
      }
      return false;
    }

    void collect_evidence(std::size_t row_count) {
      has_repeated_cell = find_repeated_cell();
      absl::flat_hash_map<std::string, std::size_t> counts;
      for (const Cell& cell : cells) ++counts[cell.text];
      const auto may_be_name = [&](std::size_t index) {
        return index < cells.size() && cells[index].row_index == cells[index - 1].row_index + 1 &&
               counts[cells[index].text] == 1;
      };
      absl::flat_hash_set<std::string> earlier_texts;
      std::set<std::pair<bool, bool>> earlier_letter_cases;
      for (std::size_t index = 0; index < cells.size(); ++index) {
        const Cell& cell = cells[index];
        earlier_texts.insert(cell.text);
        const bool has_new_letter_case =
            earlier_letter_cases.insert(get_letter_cases(cell.text)).second;
        if (!cell.is_label) continue;
        const bool is_last = index + 1 == cells.size();
        const bool precedes_empty_cell =
            cell.row_index + 1 < (is_last ? row_count : cells[index + 1].row_index);
        if (precedes_empty_cell ||
            (is_last ? !has_new_letter_case
                     : has_repeated_cell && earlier_texts.contains(cells[index + 1].text))) {
          value_spellings.insert(cell.text);
          value_row_numbers.insert(cell.row_number);
        } else if (may_be_name(index + 1) && may_be_name(index + 2)) {
          header_row_numbers.insert(cell.row_number);
        }
      }
    }

    std::vector<Cell> cells;         // Without the empty ones.
    bool has_repeated_cell = false;  // From a label to the next one, or to the end of its list.
    // Of the labels that no list of names follows.
    absl::flat_hash_set<std::string> value_spellings;
    absl::flat_hash_set<std::size_t> value_row_numbers;
    absl::flat_hash_set<std::size_t> header_row_numbers;  // Of those that two unique cells follow.
  };

  std::string header_cell_;
  absl::flat_hash_map<std::size_t, Column> columns_;
};

Result<bool> parse_emergency_cell(std::string_view cell) {
  const std::string text = absl::AsciiStrToLower(std::string(cell));
  if (text == "yes" || text == "true" || text == "1") return true;
  if (text == "no" || text == "false" || text == "0" || text.empty()) return false;
  return make_roster_error("the emergency priority must be 'yes', 'no' or empty");
}

// Collects the enrollments and the errors of the rows below the header.
class RosterBuilder {
 public:
  RosterBuilder(std::string_view text, const Header& header)
      : header_(header),
        layout_(find_list_layout(text, header)),
        label_(normalize_label(header.row.cells[header.name_indexes[0]])),
        label_classifier_(text, header) {}

  void add_row(const CsvRow& row) {
    last_row_number_ = row.number;
    const auto has_line_break = [](const std::string& cell) {
      return cell.find_first_of("\r\n") != std::string::npos;
    };
    if (row.has_merged_cells &&
        (row.number >= header_.row.number || std::ranges::any_of(row.cells, has_line_break))) {
      return add_error(row.number,
                       "a quotation mark opens a cell and is not closed at that cell's end; "
                       "remove it, or quote the whole cell and double the marks within");
    }
    if (row.number <= header_.row.number || row.cells == header_.row.cells) {
      last_list_row_number_ = row.number;
      return;
    }
    const Result<void> result = check_is_title(row).and_then([&](bool is_title) -> Result<void> {
      if (is_title) return {};
      const bool follows_empty_row =
          row.number > std::exchange(last_list_row_number_, row.number) + 1;
      const bool is_numbered = has_digit(get_cell(row, header_.name_indexes[0]));
      const bool is_lone_cell = count_filled_cells(row) == 1;
      const bool follows_numbered_device =
          std::exchange(follows_numbered_device_, is_numbered && !is_lone_cell);
      const bool is_first_without_delimiter = row.written_cell_count == 1 &&
                                              !std::exchange(has_row_without_delimiter_, true) &&
                                              !enrollments_.empty();
      if ((follows_numbered_device || is_first_without_delimiter) && follows_empty_row &&
          is_lone_cell && !is_numbered) {
        return make_roster_error(
            "it may be a title, a footer or a device; delete it, or the empty rows above it if it "
            "is a device");
      }
      return add_enrollment(row);
    });
    if (!result) add_error(row.number, result.error().message);
  }

  void add_open_quote_error() {
    add_error(last_row_number_ + 1, "a quotation mark here or below is never closed");
  }

  Result<std::vector<Enrollment>> take_enrollments() {
    if (error_count_ > 0) {
      return make_roster_error(fmt::format(
          "{} invalid {}, so nothing was enrolled{}{}", error_count_,
          error_count_ == 1 ? "row" : "rows",
          error_count_ > kMaxListedErrorCount ? " (only the first are listed)" : "", errors_));
    }
    if (enrollments_.empty()) {
      return make_roster_error(
          fmt::format("no device follows the header in row {}", header_.row.number));
    }
    return std::move(enrollments_);
  }

 private:
  void add_error(std::size_t row_number, std::string_view message) {
    if (++error_count_ <= kMaxListedErrorCount) {
      errors_ += fmt::format("\nrow {}: {}", row_number, message);
    }
  }

  // Returns whether `row` is a title of the next list. Fails if it could also be a device.
  [[nodiscard]] Result<bool> check_is_title(const CsvRow& row) const {
    const auto next_header = layout_.repeated_headers.upper_bound(row.number);
    if (next_header == layout_.repeated_headers.end()) return false;
    const bool follows_empty_row = row.number > last_list_row_number_ + 1;
    const auto title = layout_.titles.find(next_header->first - row.number);
    const bool resembles_title = title != layout_.titles.end() &&
                                 count_filled_cells(title->second) == count_filled_cells(row);
    const bool has_valid_name =
        validate_device_name(get_cell(row, header_.name_indexes[0])).has_value();
    if (resembles_title &&
        (title->second.cells == row.cells || (follows_empty_row && !has_valid_name))) {
      return true;
    }
    const bool is_lone_cell = row.number == next_header->second && count_filled_cells(row) == 1 &&
                              (follows_empty_row || count_filled_cells(header_.row) > 1);
    if (!resembles_title && !is_lone_cell) return false;
    return make_roster_error(fmt::format(
        "it may be a title or a device; delete it if it is a title, and otherwise the repeated "
        "header in row {}",
        next_header->first));
  }

  // An unquoted delimiter moves the later cells right, which may leave only extra empty cells.
  // Those are harmless if every row has them and the cells that would have moved hold no value of
  // theirs.
  [[nodiscard]] bool may_have_shifted_cells(const CsvRow& row) const {
    const std::size_t column_count = header_.row.written_cell_count;
    if (row.written_cell_count <= column_count) return false;
    const auto may_be_shifted = [&](const std::vector<std::size_t>& indexes, auto is_valid) {
      if (indexes.empty() || indexes[0] == 0) return false;
      const std::string_view moved =
          get_cell(row, indexes[0] + row.written_cell_count - column_count);
      return row.written_cell_count > layout_.min_written_cell_count ||
             (!moved.empty() && is_valid(moved).has_value());
    };
    return may_be_shifted(header_.name_indexes, validate_device_name) ||
           may_be_shifted(header_.key_indexes, parse_public_key) ||
           may_be_shifted(header_.emergency_indexes, parse_emergency_cell);
  }

  // A summary has its label in the name column, or its count.
  [[nodiscard]] bool is_summary(const CsvRow& row, std::string_view name) const {
    if (!is_number(name)) return is_summary_label(name);
    return std::ranges::any_of(row.cells, is_summary_label) ||
           (!has_numeric_name_ && !enrollments_.empty() &&
            name == std::to_string(enrollments_.size()));
  }

  [[nodiscard]] bool resembles_header(const CsvRow& row, std::string_view name) const {
    const std::vector<std::size_t> indexes = find_columns(row, label_);
    if (indexes.empty()) return false;
    const bool is_numbered = has_digit(name) && !has_name_without_digit_;
    const auto is_value = [&](std::size_t index) {
      return (is_numbered && !label_classifier_.has_header_spelling(row.cells[index]) &&
              !label_classifier_.precedes_numbered_cell(row, index)) ||
             label_classifier_.is_value(row, index);
    };
    const bool has_unusual_name =
        !enrollments_.empty() && !has_name_without_digit_ && !has_digit(name);
    return !std::ranges::all_of(indexes, is_value) || has_unusual_name ||
           !find_columns(header_.row, normalize_label(name)).empty();
  }

  Result<void> validate_name_cell(const CsvRow& row, std::string_view name) {
    if (resembles_header(row, name)) {
      return make_roster_error(fmt::format(
          "it looks like a header, because it has the cell {:?}, but differs from row {}; keep one "
          "header, or rename the name column if this row is a device",
          header_.row.cells[header_.name_indexes[0]], header_.row.number));
    }
    const bool is_shifted = may_have_shifted_cells(row);
    if (is_shifted || row.cells.size() > header_.row.cells.size()) {
      return make_roster_error(fmt::format(
          "it has {} cells but the header has {}; name every column, and quote cells with {:?}",
          is_shifted ? row.written_cell_count : row.cells.size(), header_.row.cells.size(),
          header_.delimiter));
    }
    if (name.empty()) return make_roster_error("the name is empty; fill it in or delete the row");
    if (auto result = validate_device_name(name); !result) return result;
    const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
    if (is_summary(row, name)) {
      return make_roster_error(fmt::format(
          "'{}' looks like a summary; delete the row, and enroll such a device by argument", name));
    }
    if (name_rows_.size() == kMaxDeviceCount) {
      return make_roster_error(fmt::format("a fleet has at most {} devices", kMaxDeviceCount));
    }
    if (const auto [entry, is_new] = name_rows_.emplace(lowercase_name, row.number); !is_new) {
      return make_roster_error(fmt::format("name '{}' duplicates row {}", name, entry->second));
    }
    return {};
  }

  Result<void> add_enrollment(const CsvRow& row) {
    Enrollment enrollment{std::string(get_cell(row, header_.name_indexes[0]))};
    if (auto result = validate_name_cell(row, enrollment.name); !result) return result;
    if (!header_.emergency_indexes.empty()) {
      const Result<bool> value = parse_emergency_cell(get_cell(row, header_.emergency_indexes[0]));
      if (!value) return tl::unexpected(value.error());
      enrollment.permissions.allows_emergency = *value;
    }
    // An empty key is an error too, because generating one would make a private key travel.
    if (!header_.key_indexes.empty()) {
      const Result<PublicKey> key = parse_public_key(get_cell(row, header_.key_indexes[0]));
      if (!key) return tl::unexpected(key.error());
      if (const auto [entry, is_new] = key_rows_.emplace(*key, row.number); !is_new) {
        return make_roster_error(fmt::format("the public key duplicates row {}", entry->second));
      }
      enrollment.public_key = *key;
    }
    has_numeric_name_ |= is_number(enrollment.name);
    has_name_without_digit_ |= !has_digit(enrollment.name);
    enrollments_.push_back(std::move(enrollment));
    return {};
  }

  const Header& header_;
  ListLayout layout_;
  std::string label_;  // Of the name column.
  LabelClassifier label_classifier_;
  std::vector<Enrollment> enrollments_;
  absl::flat_hash_map<std::string, std::size_t> name_rows_;
  absl::flat_hash_map<PublicKey, std::size_t> key_rows_;
  std::size_t last_row_number_ = 0;
  std::size_t last_list_row_number_ = 0;  // Of the last row that is no title of a later list.
  bool follows_numbered_device_ = false;  // The last name has a digit, and its row other cells.
  bool has_row_without_delimiter_ = false;
  bool has_numeric_name_ = false;
  bool has_name_without_digit_ = false;
  std::size_t error_count_ = 0;
  std::string errors_;
};

}  // namespace

Result<std::vector<Enrollment>> parse_roster(std::string_view text, std::string_view name_column) {
  if (text.find('\0') != std::string_view::npos) {
    return make_roster_error(
        "it has NUL bytes, like a workbook or UTF-16 text; save it as \"CSV UTF-8\"");
  }
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  // Each of several concatenated exports can begin with a mark.
  const std::string mark(kByteOrderMark);
  const std::string unmarked_text =
      absl::StrReplaceAll({text.data(), text.size()}, {{"\n" + mark, "\n"}, {"\r" + mark, "\r"}});
  text = unmarked_text;
  const std::optional<Header> header = find_header(text, name_column);
  if (!header) {
    return make_roster_error(fmt::format(
        "no header has the column '{}'; add a header row, or select the column with --name-column",
        name_column));
  }
  if (header->name_indexes.size() > 1 || header->key_indexes.size() > 1 ||
      header->emergency_indexes.size() > 1) {
    return make_roster_error(fmt::format(
        "the header in row {} has two name, public key or emergency priority columns; rename one",
        header->row.number));
  }
  if (auto result = check_delimiter_is_unique(text, *header, name_column); !result) {
    return tl::unexpected(result.error());
  }
  RosterBuilder builder(text, *header);
  if (!read_csv_rows(text, header->delimiter, [&](const CsvRow& row) { builder.add_row(row); })) {
    builder.add_open_quote_error();
  }
  return builder.take_enrollments();
}

}  // namespace roamlink
