#pragma once

#include <CLI/CLI.hpp>

#include "sim/analysis/summary.h"

namespace roamlink::sim {

/// Adds `--report FILE`. A run can take minutes, so a missing directory is refused before it.
void add_report_option(CLI::App& command, std::string& path);

/// Writes the charts if `path` ends with ".svg", and otherwise the page of `format_html_report`.
[[nodiscard]] Result<void> write_report(const std::string& path, const World& world,
                                        const RunRecord& record, const Summary& summary,
                                        std::string_view method);

}  // namespace roamlink::sim
