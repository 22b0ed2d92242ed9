#include "roster/csv_reader.h"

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
  CsvRow row;
  int previous_terminator = 0;
};

void append_cell(void* data, std::size_t size, void* context) {
  std::vector<std::string>& cells = static_cast<ParseState*>(context)->row.cells;
  if (cells.size() < kMaxCsvColumnCount) {
    cells.emplace_back(trim_spaces({static_cast<const char*>(data), size}));
  }
}

void finish_row(int terminator, void* context) {
  auto& [handle_row, row, previous_terminator] = *static_cast<ParseState*>(context);
  const bool completes_crlf =
      previous_terminator == '\r' && terminator == '\n' && row.cells.empty();
  previous_terminator = terminator;
  if (completes_crlf) return;
  while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
  if (!row.cells.empty()) handle_row(row);
  row.cells.clear();
  ++row.number;
}

}  // namespace

bool read_csv_rows(std::string_view text, char delimiter,
                   const std::function<void(const CsvRow&)>& handle_row) {
  ParseState state{handle_row};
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
