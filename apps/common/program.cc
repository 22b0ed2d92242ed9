#include "common/program.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <span>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "common/command_reference.h"
#include "common/output.h"
#include "platform/io/file_descriptor.h"

namespace roamlink {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

void set_example(CLI::App& command, const std::string& example) {
  command.footer("Example:\n  " + absl::StrReplaceAll(example, {{"\n", "\n  "}}));
}

void configure_logging(CLI::App& app) {
  spdlog::set_default_logger(spdlog::stderr_color_mt(app.get_name()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %^%l%$ %v");
  app.add_option_function<std::string>(
         "--log-level",
         [](const std::string& level) { spdlog::set_level(spdlog::level::from_str(level)); },
         "Least severe level that is logged to stderr (default: info)")
      ->check(CLI::IsMember({"debug", "info", "warn", "error", "off"}))
      ->envname("ROAMLINK_LOG_LEVEL");
}

/// Adds the hidden option with which the build generates the man page and the completion script.
void add_generate_option(CLI::App& app) {
  const auto generate = [&app](const std::string& kind) {
    print_line(kind == "man" ? format_man_page(app, ROAMLINK_VERSION)
                             : format_bash_completion(app));
    throw CLI::Success();
  };
  app.add_option_function<std::string>("--generate", generate)
      ->check(CLI::IsMember({"man", "bash"}))
      ->group("");
}

/// Requires one subcommand of every command that has any.
void require_subcommands(CLI::App& command) {  // NOLINT(misc-no-recursion): depth of the tree.
  for (CLI::App* subcommand : command.get_subcommands({})) {
    command.require_subcommand(1);
    require_subcommands(*subcommand);
  }
}

/// CLI11 reads "[a,b]" as a list, "++" as the end of a subcommand, and "--name=" as an option whose
/// value is the next argument. It takes such an argument literally once this mark is appended,
/// which no real argument can contain.
constexpr char kLiteralMark = '\0';

/// Returns the arguments after the program's name, in the reverse order that CLI11 expects.
std::vector<std::string> mark_literal_arguments(std::span<char*> arguments) {
  std::vector<std::string> marked;
  for (; arguments.size() > 1; arguments = arguments.first(arguments.size() - 1)) {
    std::string& text = marked.emplace_back(arguments.back());
    if (text.ends_with(']') || text == "++" || (text.starts_with("--") && text.ends_with('='))) {
      text += kLiteralMark;
    }
  }
  return marked;
}

std::string remove_literal_mark(std::string text) {
  std::erase(text, kLiteralMark);
  return text;
}

void restore_literal_values(CLI::App& command) {  // NOLINT(misc-no-recursion): depth of the tree.
  for (CLI::Option* option : command.get_options()) {
    option->transform(remove_literal_mark);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    restore_literal_values(*subcommand);
  }
}

int report_usage_error(const CLI::App& app, const std::string& message) {
  std::string command_line = app.get_name();
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    command_line += " " + command->get_name();
  }
  print_error(app.get_name(), message);
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command->get_subcommands({})) {
    names.push_back(subcommand->get_name());
  }
  if (!names.empty()) fmt::print(stderr, "The subcommands are: {}.\n", fmt::join(names, ", "));
  fmt::print(stderr, "Run '{} --help' for usage.\n", command_line);
  return kExitUsage;
}

}  // namespace

CLI::App& add_command(CLI::App& parent, const CommandHelp& help) {
  CLI::App& command = *parent.add_subcommand(help.name, help.description);
  set_example(command, help.example);
  return command;
}

void set_action(CLI::App& command, std::function<Result<void>()> action) {
  command.callback([run_action = std::move(action)] {
    const Result<void> result = run_action();
    if (result) {
      return;
    }
    if (result.error().code == ErrorCode::kInvalidArgument) {
      throw CLI::ValidationError(result.error().message);
    }
    throw std::runtime_error(result.error().message);
  });
}

void add_json_flag(CLI::App& command, bool& is_json) {
  command.add_flag("--json", is_json, "Print one JSON object per line");
}

int run_program(const CommandHelp& help, int argument_count, char** arguments,
                const std::function<void(CLI::App&)>& configure) {
  reserve_standard_descriptors();
  (void)std::signal(SIGPIPE, SIG_IGN);
  CLI::App app(help.description, help.name);
  try {
    set_example(app, help.example);
    app.set_version_flag("--version", help.name + " " ROAMLINK_VERSION);
    app.fallthrough();  // Lets `--log-level` follow a subcommand.
    configure_logging(app);
    add_generate_option(app);
    configure(app);
    require_subcommands(app);
    restore_literal_values(app);
    app.parse(
        mark_literal_arguments(std::span(arguments, static_cast<std::size_t>(argument_count))));
    if (const OutputStatus output = get_output_status(); output.has_write_error()) {
      throw std::system_error(output.error_number, std::generic_category(),
                              "the command otherwise succeeded, but cannot write to stdout");
    }
    return 0;
  } catch (const CLI::Success& success) {
    return app.exit(success);
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a missing argument first, but a misspelled one is the likelier cause.
    const std::vector<std::string> unknown_arguments = app.remaining(/*recurse=*/true);
    const bool has_unknown_argument = app.remaining_size(/*recurse=*/true) > 0;
    return report_usage_error(
        app, has_unknown_argument
                 ? fmt::format("unknown argument '{}'", remove_literal_mark(unknown_arguments[0]))
                 : error.what());
  } catch (const std::exception& error) {
    print_error(help.name, error.what());
    return kExitFailure;
  }
}

}  // namespace roamlink
