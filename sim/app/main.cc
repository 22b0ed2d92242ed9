#include "sim/app/commands.h"

int main(int argument_count, char** arguments) {
  return roamlink::run_program(
      {.name = "roamlink-sim",
       .description = "Runs Roamlink's phones and servers in virtual time and checks its promises.",
       .example = "roamlink-sim run scenarios/peak_tower_failure.toml --scale 0.05"},
      argument_count, arguments, [](CLI::App& program) {
        roamlink::sim::add_run_command(program);
        roamlink::sim::add_fuzz_command(program);
      });
}
