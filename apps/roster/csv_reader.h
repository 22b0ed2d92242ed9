#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace roamlink {

/// The column count of Excel and LibreOffice Calc. Later cells of a row are dropped.
inline constexpr std::size_t kMaxCsvColumnCount = 16'384;

struct CsvRow {
  std::size_t number = 1;  ///< As a spreadsheet shows it: from 1, counting empty rows.
  /// Without surrounding white space. Empty cells at the end of the row are omitted.
  std::vector<std::string> cells;
  std::size_t written_cell_count = 0;  ///< With the omitted cells.
  /// An unmatched quotation mark has merged several cells or rows into one cell. Only the first
  /// such row is marked.
  bool has_merged_cells = false;
};

/// Returns `text` without any of the white space that is removed around cells.
[[nodiscard]] std::string remove_spaces(std::string_view text);

/// Calls `handle_row` for each row that has a non-empty cell. Rows end with CR, LF or both.
/// Returns false, without reporting the last row, if `text` ends inside a quoted cell.
bool read_csv_rows(std::string_view text, char delimiter,
                   const std::function<void(const CsvRow&)>& handle_row);

}  // namespace roamlink
