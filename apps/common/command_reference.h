#pragma once

#include <CLI/CLI.hpp>
#include <string>

// Documents that are generated from the definition of a program's command line.

namespace roamlink {

/// Returns one man page, in roff, for `program` and all of its subcommands.
[[nodiscard]] std::string format_man_page(const CLI::App& program, const std::string& version);

/// Returns a bash script that completes subcommands and option names, and otherwise file names.
[[nodiscard]] std::string format_bash_completion(const CLI::App& program);

}  // namespace roamlink
