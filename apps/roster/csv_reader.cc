#include "roster/csv_reader.h"

#include <absl/strings/str_replace.h>
#include <csv.h>

#include <algorithm>
#include <array>

namespace roamlink {
namespace {

// ASCII white space; the no-break space in UTF-8 and in Windows-1252; the zero-width space; and the
// byte order mark.
constexpr std::array<std::string_view, 8> kSpaces = {
    " ", "\t", "\r", "\n", "\xc2\xa0", "\xa0", "\xe2\x80\x8b", "\xef\xbb\xbf"};

std::string_view trim_spaces(std::string_view text) {
  for (std::size_t previous_size = 0; previous_size != text.size();) {
    previous_size = text.size();
    for (const std::string_view space : kSpaces) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      // A final 0xa0 after another high byte is part of a UTF-8 character.
      const bool ends_character =
          space == "\xa0" && text.size() > 1 && (text.end()[-2] & 0x80) != 0;
      if (text.ends_with(space) && !ends_character) text.remove_suffix(space.size());
    }
  }
  return text;
}

struct ParseState {
  const std::function<void(const CsvRow&)>& handle_row;
  char delimiter;
  std::string_view unchecked_text;  // After the last cell that `is_merged_cell` has located.
  bool has_merged_cells = false;
  CsvRow row;
  int previous_terminator = 0;
};

// The parser takes a stray quotation mark as text, so that `5" screen` is accepted. A cell that
// begins with one therefore extends to the next quotation mark that precedes a delimiter.
bool is_merged_cell(std::string_view cell, ParseState& state) {
  const std::size_t last_line_break = cell.find_last_of("\r\n");
  if (last_line_break != std::string_view::npos) {
    // The closing quotation mark is a cell of its own in the same column, such as a ditto mark.
    const std::size_t delimiter_count =
        std::ranges::count(cell.substr(last_line_break), state.delimiter);
    const bool begins_cell = cell.back() == state.delimiter || last_line_break + 1 == cell.size();
    const bool ends_cell = cell.front() == state.delimiter || cell.find_first_of("\r\n") == 0;
    if (begins_cell && ends_cell && delimiter_count == state.row.cells.size()) return true;
  } else if (cell.find(state.delimiter) == std::string_view::npos) {
    return false;
  }
  if (cell.find('"') == std::string_view::npos) return false;
  // A well-formed cell has each of its quotation marks doubled in the file.
  const std::string quoted = '"' + absl::StrReplaceAll(std::string(cell), {{"\"", "\"\""}}) + '"';
  const std::size_t offset = state.unchecked_text.find(quoted);
  if (offset == std::string_view::npos) return true;
  state.unchecked_text.remove_prefix(offset + quoted.size());
  return false;
}

void append_cell(void* data, std::size_t size, void* context) {
  ParseState& state = *static_cast<ParseState*>(context);
  const std::string_view cell(static_cast<const char*>(data), size);
  if (!state.has_merged_cells && is_merged_cell(cell, state)) {
    state.has_merged_cells = state.row.has_merged_cells = true;
  }
  if (state.row.cells.size() < kMaxCsvColumnCount) state.row.cells.emplace_back(trim_spaces(cell));
}

void finish_row(int terminator, void* context) {
  ParseState& state = *static_cast<ParseState*>(context);
  CsvRow& row = state.row;
  const bool completes_crlf =
      state.previous_terminator == '\r' && terminator == '\n' && row.cells.empty();
  state.previous_terminator = terminator;
  if (completes_crlf) return;
  row.written_cell_count = row.cells.size();
  while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
  if (!row.cells.empty()) state.handle_row(row);
  row.cells.clear();
  row.has_merged_cells = false;
  ++row.number;
}

}  // namespace

std::string remove_spaces(std::string_view text) {
  std::string result(text);
  for (const std::string_view space : kSpaces) {
    absl::StrReplaceAll({{std::string(space), ""}}, &result);
  }
  return result;
}

bool read_csv_rows(std::string_view text, char delimiter,
                   const std::function<void(const CsvRow&)>& handle_row) {
  ParseState state{handle_row, delimiter, text};
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  csv_set_delim(&parser, delimiter);
  csv_set_blk_size(&parser, text.size() + 1);  // The cell buffer grows linearly, so allocate once.
  const bool is_parsed =
      csv_parse(&parser, text.data(), text.size(), append_cell, finish_row, &state) == text.size();
  // Strict only at the end: a stray quote is text, but an open quote has hidden the later rows.
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  const bool is_complete = is_parsed && csv_fini(&parser, append_cell, finish_row, &state) == 0;
  csv_free(&parser);
  return is_complete;
}

}  // namespace roamlink
