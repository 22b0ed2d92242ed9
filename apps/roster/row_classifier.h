#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>

#include "roster/roster_header.h"

namespace roamlink {

enum class RowKind : std::uint8_t {
  kDevice,
  kHeader,  ///< Or an exact repetition of it, or any row above it.
  kTitle,   ///< Of a later list.
  // The remaining kinds are ambiguous: the row has the form of a device and of something else.
  kDeviceOrHeader,
  kDeviceOrTitle,  ///< Or a footer.
  kDeviceOrJoinedRows,
};

/// Tells the devices of a roster from its other rows, and never guesses.
///
/// A row is *regular* if it has no trait of a header, a title or a footer. Any other row is
/// ambiguous, unless its name has the *pattern* of a regular row's name, such as "a-9" for
/// "north-12", or a form that titles lack.
class RowClassifier {
 public:
  /// `header` must outlive the classifier.
  RowClassifier(std::string_view text, const RosterHeader& header);

  /// `previous_row_number` is that of the last non-empty row above `row` that is not
  /// RowKind::kTitle.
  [[nodiscard]] RowKind classify_row(const CsvRow& row, std::size_t previous_row_number) const;
  /// Returns the fewest cells that a row below the header has, including empty ones.
  [[nodiscard]] std::size_t get_min_written_cell_count() const { return min_written_cell_count_; }

 private:
  enum class Trait : std::uint8_t {
    kNone,
    kRepeatsTitle,
    kEndsWithFirstCell,
    kHasPositionOfTitle,
    kHasNameLabel,   ///< Such as "Name" or "Device name", which no cell has as its value.
    kHasHeaderCell,  ///< Another text of the name column's header, or any as its name.
    /// Has only a name, and follows an empty row, lacks the cells of most rows, or is a rare
    /// capitalized word.
    kHasTitleTrait,
    kHasTwoTitleTraits,  ///< The first two of those.
  };

  void collect_layout(std::string_view text);
  void collect_patterns(std::string_view text);
  [[nodiscard]] Trait find_trait(const CsvRow& row, std::size_t previous_row_number) const;
  [[nodiscard]] Trait find_title_trait(const CsvRow& row, bool follows_empty_row) const;
  [[nodiscard]] bool is_list_row(const CsvRow& row) const;
  [[nodiscard]] bool may_be_joined_rows(const CsvRow& row) const;
  [[nodiscard]] bool has_priority(const CsvRow& row) const;
  [[nodiscard]] bool has_only_name(const CsvRow& row) const;
  [[nodiscard]] std::string_view get_name(const CsvRow& row) const;

  const RosterHeader& header_;
  std::string name_label_;
  absl::flat_hash_set<std::string> header_labels_;
  std::string first_cell_;                ///< Of the file. Concatenation can join it to a name.
  std::map<std::size_t, CsvRow> titles_;  ///< Of the first list, by distance from its header.
  /// The number of each repeated header, and that of the last non-empty row above it.
  std::map<std::size_t, std::size_t> repeated_headers_;
  std::size_t min_written_cell_count_ = kMaxCsvColumnCount;
  /// The smallest difference between row numbers from the header on: 2 in a double-spaced file.
  std::size_t row_spacing_ = SIZE_MAX;
  std::size_t row_count_ = 0;
  std::size_t name_only_row_count_ = 0;
  std::size_t capitalized_name_count_ = 0;
  absl::flat_hash_set<std::string> regular_patterns_;
};

}  // namespace roamlink
