#include "roster/roster.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "crypto/certificate.h"
#include "roster/row_classifier.h"

namespace roamlink {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::size_t kMaxListedErrorCount = 50;

bool is_summary_label(std::string_view cell) {
  std::string label = normalize_label(cell);
  if (label.ends_with(':')) label.pop_back();
  if (label.ends_with("totals")) label.pop_back();
  return label == "total" || label == "subtotal" || label == "grandtotal" || label == "sum";
}

bool is_number(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isdigit); }

Result<bool> parse_emergency_cell(std::string_view cell) {
  const std::string text = absl::AsciiStrToLower(std::string(cell));
  if (text == "yes" || text == "true" || text == "1") return true;
  if (text == "no" || text == "false" || text == "0" || text.empty()) return false;
  return make_roster_error("the emergency priority must be 'yes', 'no' or empty");
}

// Returns null for a kind that is not ambiguous.
const char* describe_ambiguity(RowKind kind) {
  switch (kind) {
    case RowKind::kDeviceOrHeader:
      return "it looks like a header, because it has a cell of the first one";
    case RowKind::kDeviceOrTitle:
      return "it may be a title, a footer or a device";
    case RowKind::kDeviceOrJoinedRows:
      return "its name ends with the file's first cell, as if two files were joined without a line "
             "break";
    default:
      return nullptr;
  }
}

// Collects the enrollments and the errors of the rows below the header.
class RosterBuilder {
 public:
  RosterBuilder(std::string_view text, const RosterHeader& header,
                std::optional<std::size_t> device_count)
      : header_(header), classifier_(text, header), device_count_(device_count) {}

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
    const RowKind kind = classifier_.classify_row(row, last_list_row_number_);
    if (kind == RowKind::kTitle) return;
    last_list_row_number_ = row.number;
    if (kind == RowKind::kHeader) return;
    const Result<void> result = add_enrollment(row);
    const char* ambiguity = describe_ambiguity(kind);
    if (ambiguity != nullptr && result && !device_count_) {
      add_error(
          row.number,
          fmt::format("{}; correct or delete the row, or give --device-count if it is a device",
                      ambiguity));
    } else if (!result) {
      add_error(row.number, kind == RowKind::kDeviceOrHeader
                                ? fmt::format("{}; keep one header", ambiguity)
                                : result.error().message);
    }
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
    if (device_count_ && *device_count_ != enrollments_.size()) {
      return make_roster_error(
          fmt::format("--device-count is {}, but {} rows have a name, so nothing was enrolled",
                      *device_count_, enrollments_.size()));
    }
    return std::move(enrollments_);
  }

 private:
  void add_error(std::size_t row_number, std::string_view message) {
    if (++error_count_ <= kMaxListedErrorCount) {
      errors_ += fmt::format("\nrow {}: {}", row_number, message);
    }
  }

  // An unquoted delimiter moves the later cells right, which may leave only extra empty cells.
  // Those are harmless if every row has them and the cells that would have moved hold no value of
  // theirs.
  [[nodiscard]] bool may_have_shifted_cells(const CsvRow& row) const {
    const std::size_t column_count = header_.row.written_cell_count;
    if (row.written_cell_count <= column_count) return false;
    const auto may_be_shifted = [&](std::optional<std::size_t> index, auto is_valid) {
      if (index.value_or(0) == 0) return false;
      const std::string_view moved = get_cell(row, *index + row.written_cell_count - column_count);
      return row.written_cell_count > classifier_.get_min_written_cell_count() ||
             (!moved.empty() && is_valid(moved).has_value());
    };
    return may_be_shifted(header_.name_index, validate_device_name) ||
           may_be_shifted(header_.key_index, parse_public_key) ||
           may_be_shifted(header_.emergency_index, parse_emergency_cell);
  }

  // A summary has its label in the name column, or its count.
  [[nodiscard]] bool is_summary(const CsvRow& row, std::string_view name) const {
    if (!is_number(name)) return is_summary_label(name);
    return std::ranges::any_of(row.cells, is_summary_label) ||
           (!has_numeric_name_ && !enrollments_.empty() &&
            name == std::to_string(enrollments_.size()));
  }

  Result<void> validate_name_cell(const CsvRow& row, std::string_view name) {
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
    Enrollment enrollment{std::string(get_cell(row, header_.name_index))};
    if (auto result = validate_name_cell(row, enrollment.name); !result) return result;
    if (header_.emergency_index) {
      const Result<bool> value = parse_emergency_cell(get_cell(row, *header_.emergency_index));
      if (!value) return tl::unexpected(value.error());
      enrollment.permissions.allows_emergency = *value;
    }
    // An empty key is an error too, because generating one would make a private key travel.
    if (header_.key_index) {
      const Result<PublicKey> key = parse_public_key(get_cell(row, *header_.key_index));
      if (!key) return tl::unexpected(key.error());
      if (const auto [entry, is_new] = key_rows_.emplace(*key, row.number); !is_new) {
        return make_roster_error(fmt::format("the public key duplicates row {}", entry->second));
      }
      enrollment.public_key = *key;
    }
    has_numeric_name_ |= is_number(enrollment.name);
    enrollments_.push_back(std::move(enrollment));
    return {};
  }

  const RosterHeader& header_;
  RowClassifier classifier_;
  std::optional<std::size_t> device_count_;
  std::vector<Enrollment> enrollments_;
  absl::flat_hash_map<std::string, std::size_t> name_rows_;
  absl::flat_hash_map<PublicKey, std::size_t> key_rows_;
  std::size_t last_row_number_ = 0;
  std::size_t last_list_row_number_ = 0;  // Of the last row that is no title of a later list.
  bool has_numeric_name_ = false;
  std::size_t error_count_ = 0;
  std::string errors_;
};

}  // namespace

Result<std::vector<Enrollment>> parse_roster(std::string_view text, const RosterOptions& options) {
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
  const Result<RosterHeader> header = find_roster_header(text, options.name_column);
  if (!header) return tl::unexpected(header.error());
  RosterBuilder builder(text, *header, options.device_count);
  if (!read_csv_rows(text, header->delimiter, [&](const CsvRow& row) { builder.add_row(row); })) {
    builder.add_open_quote_error();
  }
  return builder.take_enrollments();
}

}  // namespace roamlink
