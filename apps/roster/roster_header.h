#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "roamlink/error.h"
#include "roster/csv_reader.h"

namespace roamlink {

/// The row that names a roster's columns.
struct RosterHeader {
  char delimiter = ',';
  CsvRow row;
  std::size_t name_index = 0;
  std::optional<std::size_t> key_index;
  std::optional<std::size_t> emergency_index;
};

/// Returns the first row with a cell `name_column`, under whichever delimiter finds it earliest.
/// Fails if there is none, if two delimiters fit it, or if it repeats a column of RosterHeader.
[[nodiscard]] Result<RosterHeader> find_roster_header(std::string_view text,
                                                      std::string_view name_column);

/// Returns `text` in lower case, without spaces, '_' and '-'.
[[nodiscard]] std::string normalize_label(std::string_view text);
/// Returns the indexes of the cells whose normalized text is `normalized_label`.
[[nodiscard]] std::vector<std::size_t> find_columns(const CsvRow& row,
                                                    std::string_view normalized_label);
/// Returns an empty text for an `index` beyond the row's last cell.
[[nodiscard]] std::string_view get_cell(const CsvRow& row, std::size_t index);
[[nodiscard]] tl::unexpected<Error> make_roster_error(std::string message);

}  // namespace roamlink
