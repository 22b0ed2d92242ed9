#include "roster/row_classifier.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "crypto/certificate.h"
#include "fleet/enrollment.h"

namespace roamlink {
namespace {

/// Replaces each run of lowercase letters, uppercase letters and digits by 'a', 'A' and '9'.
std::string get_pattern(std::string_view name) {
  std::string pattern;
  for (char byte : name) {
    if (absl::ascii_islower(byte)) byte = 'a';
    if (absl::ascii_isupper(byte)) byte = 'A';
    if (absl::ascii_isdigit(byte)) byte = '9';
    if (!pattern.ends_with(byte)) pattern.push_back(byte);
  }
  return pattern;
}

bool is_capitalized(std::string_view name) {
  return !name.empty() && absl::ascii_isupper(name.front());
}

bool is_numbered(std::string_view name) { return std::ranges::any_of(name, absl::ascii_isdigit); }

/// Returns whether `name` is like "spare1" or "ann.lee", which is no word of a title.
bool is_lowercase_identifier(std::string_view name) {
  return !name.empty() && absl::ascii_islower(name.front()) &&
         !std::ranges::all_of(name, absl::ascii_isalpha);
}

std::size_t count_filled_cells(const CsvRow& row) {
  return row.cells.size() - std::ranges::count(row.cells, "");
}

}  // namespace

RowClassifier::RowClassifier(std::string_view text, const RosterHeader& header)
    : header_(header), name_label_(normalize_label(get_name(header.row))) {
  for (const std::string& cell : header.row.cells) {
    if (!cell.empty()) header_labels_.insert(normalize_label(cell));
  }
  collect_layout(text);
  collect_patterns(text);
}

void RowClassifier::collect_layout(std::string_view text) {
  std::size_t previous_row_number = 0;
  read_csv_rows(text, header_.delimiter, [&](const CsvRow& row) {
    // A first row with more cells would give a joined row more cells than the header.
    if (row.number == 1 && row.cells.size() == 1) first_cell_ = row.cells.front();
    if (row.number > header_.row.number) {
      row_spacing_ = std::min(row_spacing_, row.number - previous_row_number);
    }
    if (row.number < header_.row.number) {
      titles_.emplace(header_.row.number - row.number, row);
    } else if (is_list_row(row)) {
      min_written_cell_count_ = std::min(min_written_cell_count_, row.written_cell_count);
      ++row_count_;
      if (has_only_name(row)) ++name_only_row_count_;
      if (is_capitalized(get_name(row))) ++capitalized_name_count_;
    } else if (row.number > header_.row.number && repeated_headers_.size() < kMaxDeviceCount) {
      repeated_headers_.emplace(row.number, previous_row_number);
    }
    previous_row_number = row.number;
  });
}

void RowClassifier::collect_patterns(std::string_view text) {
  std::size_t previous_row_number = 0;
  absl::flat_hash_set<std::string> patterns;
  read_csv_rows(text, header_.delimiter, [&](const CsvRow& row) {
    const Trait trait = is_list_row(row) ? find_trait(row, previous_row_number) : Trait::kNone;
    if (trait == Trait::kRepeatsTitle) return;
    previous_row_number = row.number;
    if (!is_list_row(row) || patterns.size() > kMaxDeviceCount) return;
    patterns.insert(get_pattern(get_name(row)));
    if (trait == Trait::kNone) regular_patterns_.insert(get_pattern(get_name(row)));
  });
  // A roster has a device, so a pattern that all rows share is that of a device.
  if (patterns.size() == 1) regular_patterns_ = std::move(patterns);
}

RowKind RowClassifier::classify_row(const CsvRow& row, std::size_t previous_row_number) const {
  if (!is_list_row(row)) return RowKind::kHeader;
  const bool has_regular_pattern = regular_patterns_.contains(get_pattern(get_name(row)));
  // A word has the pattern of any other word, but a title is rarely in lower case.
  const bool is_lowercase_device = (has_regular_pattern && !is_capitalized(get_name(row))) ||
                                   is_lowercase_identifier(get_name(row));
  const bool is_numbered_device = has_regular_pattern && is_numbered(get_name(row));
  switch (find_trait(row, previous_row_number)) {
    case Trait::kNone:
      break;
    case Trait::kRepeatsTitle:
      return RowKind::kTitle;
    case Trait::kEndsWithFirstCell:
      return RowKind::kDeviceOrJoinedRows;
    case Trait::kHasPositionOfTitle:
      return RowKind::kDeviceOrTitle;
    case Trait::kHasNameLabel:
      return RowKind::kDeviceOrHeader;
    case Trait::kHasHeaderCell:
      return is_numbered_device ? RowKind::kDevice : RowKind::kDeviceOrHeader;
    case Trait::kHasTwoTitleTraits:
      return is_numbered_device ? RowKind::kDevice : RowKind::kDeviceOrTitle;
    case Trait::kHasTitleTrait:
      return is_numbered_device || is_lowercase_device ? RowKind::kDevice : RowKind::kDeviceOrTitle;
  }
  return RowKind::kDevice;
}

RowClassifier::Trait RowClassifier::find_trait(const CsvRow& row,
                                               std::size_t previous_row_number) const {
  const std::string_view name = get_name(row);
  const std::size_t spacing = row.number - previous_row_number;
  if (const Trait trait = find_title_trait(row, spacing > 1); trait != Trait::kNone) return trait;
  if (!find_columns(row, name_label_).empty()) {
    return name_label_.ends_with("name") ? Trait::kHasNameLabel : Trait::kHasHeaderCell;
  }
  if (header_labels_.contains(normalize_label(name))) return Trait::kHasHeaderCell;
  if (may_be_joined_rows(row)) return Trait::kEndsWithFirstCell;
  if (!has_only_name(row) || has_priority(row)) return Trait::kNone;
  const bool follows_empty_row = spacing > row_spacing_;
  if (2 * name_only_row_count_ <= row_count_) {
    return follows_empty_row ? Trait::kHasTwoTitleTraits : Trait::kHasTitleTrait;
  }
  const bool is_rare_word =
      is_capitalized(name) && !is_numbered(name) && 2 * capitalized_name_count_ <= row_count_;
  return follows_empty_row || is_rare_word ? Trait::kHasTitleTrait : Trait::kNone;
}

// Where lists were concatenated, the header repeats, and so may the titles above it.
RowClassifier::Trait RowClassifier::find_title_trait(const CsvRow& row,
                                                     bool follows_empty_row) const {
  const auto next_header = repeated_headers_.upper_bound(row.number);
  if (next_header == repeated_headers_.end()) return Trait::kNone;
  const auto title = titles_.find(next_header->first - row.number);
  if (title != titles_.end() && count_filled_cells(title->second) == count_filled_cells(row)) {
    const bool is_title = title->second.cells == row.cells ||
                          (follows_empty_row && !validate_device_name(get_name(row)));
    return is_title ? Trait::kRepeatsTitle : Trait::kHasPositionOfTitle;
  }
  const bool precedes_header = row.number == next_header->second;
  return precedes_header && follows_empty_row && count_filled_cells(row) == 1
             ? Trait::kHasPositionOfTitle
             : Trait::kNone;
}

bool RowClassifier::is_list_row(const CsvRow& row) const {
  return row.number > header_.row.number && row.cells != header_.row.cells;
}

// If the first cell is a title, the header of the second file must follow.
bool RowClassifier::may_be_joined_rows(const CsvRow& row) const {
  return !first_cell_.empty() && get_name(row).ends_with(first_cell_) &&
         (header_.row.number == 1 ||
          repeated_headers_.upper_bound(row.number) != repeated_headers_.end());
}

bool RowClassifier::has_priority(const CsvRow& row) const {
  return header_.emergency_index && !get_cell(row, *header_.emergency_index).empty();
}

// The emergency priority does not count, because it is empty for most devices.
bool RowClassifier::has_only_name(const CsvRow& row) const {
  return count_filled_cells(row) == (has_priority(row) ? 2 : 1);
}

std::string_view RowClassifier::get_name(const CsvRow& row) const {
  return get_cell(row, header_.name_index);
}

}  // namespace roamlink
