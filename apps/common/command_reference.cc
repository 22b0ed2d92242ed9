#include "common/command_reference.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <vector>

namespace roamlink {
namespace {

struct Command {
  std::string path;  // Such as "roamlink fleet init".
  const CLI::App* app;
};

// Returns `app` and its descendants in preorder.
std::vector<Command> list_commands(const CLI::App& app, const std::string& path) {
  std::vector<Command> commands{{path, &app}};
  for (const CLI::App* child : app.get_subcommands({})) {
    const std::vector<Command> descendants = list_commands(*child, path + " " + child->get_name());
    commands.insert(commands.end(), descendants.begin(), descendants.end());
  }
  return commands;
}

// CLI11 hides an option whose group is empty.
std::vector<const CLI::Option*> list_visible_options(const CLI::App& app) {
  return app.get_options([](const CLI::Option* option) { return !option->get_group().empty(); });
}

// The leading "\&" keeps a line that starts with '.' from being read as a request.
std::string escape_roff(const std::string& text) {
  return "\\&" +
         absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"'", "\\(aq"}, {"\n", "\n\\&"}});
}

std::string format_man_section(const Command& command) {
  const CLI::Formatter formatter;
  std::string section = fmt::format(".SS {}\n{}\n", escape_roff(command.path),
                                    escape_roff(command.app->get_description()));
  for (const CLI::Option* option : list_visible_options(*command.app)) {
    if (option == command.app->get_help_ptr() && command.app->get_parent() != nullptr) continue;
    section += fmt::format(".TP\n\\fB{}\\fR{}\n{}\n",
                           escape_roff(formatter.make_option_name(
                               option, option->get_positional() && !option->nonpositional())),
                           escape_roff(formatter.make_option_opts(option)),
                           escape_roff(option->get_description()));
  }
  return section + fmt::format(".PP\n.EX\n{}\n.EE\n", escape_roff(command.app->get_footer()));
}

}  // namespace

std::string format_man_page(const CLI::App& program, const std::string& version) {
  const std::string& name = program.get_name();
  std::string page = fmt::format(
      ".TH {} 1 \"\" \"Roamlink {}\"\n.nh\n.ad l\n.SH NAME\n{} \\- {}\n"
      ".SH SYNOPSIS\n\\fB{}\\fR {}[OPTION]...\n.SH DESCRIPTION\n",
      absl::AsciiStrToUpper(name), version, name, escape_roff(program.get_description()),
      escape_roff(name), program.get_subcommands({}).empty() ? "" : "SUBCOMMAND ");
  for (const Command& command : list_commands(program, name)) page += format_man_section(command);
  return page + ".SH EXIT STATUS\n0 on success, 2 for a usage error, and 1 for any other error.";
}

std::string format_bash_completion(const CLI::App& program) {
  std::string cases;
  for (const auto& [path, app] : list_commands(program, program.get_name())) {
    std::vector<std::string> subcommands;
    for (const CLI::App* child : app->get_subcommands({})) subcommands.push_back(child->get_name());
    std::vector<std::string> options;
    for (const CLI::Option* option : list_visible_options(*app)) {
      for (const std::string& name : option->get_lnames()) options.push_back("--" + name);
    }
    cases += fmt::format("      '{}') path=$next subcommands='{}' options='{}' ;;\n", path,
                         fmt::join(subcommands, " "), fmt::join(options, " "));
  }
  return fmt::format(R"(_complete_{0}() {{
  local word next path='' subcommands options current=${{COMP_WORDS[COMP_CWORD]}}
  for word in {1} "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    next=${{path:+$path }}$word
    case $next in
{2}    esac
  done
  [[ $current == -* ]] || options=$subcommands
  mapfile -t COMPREPLY < <(compgen -W "$options" -- "$current")
}}
complete -o default -F _complete_{0} {1})",
                     absl::StrReplaceAll(program.get_name(), {{"-", "_"}}), program.get_name(),
                     cases);
}

}  // namespace roamlink
