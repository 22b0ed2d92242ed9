#include "sim/fuzz/registry_schedules.h"

namespace roamlink::sim {
namespace {

/// From `write_address_changes` until every update has been acknowledged on working disks.
constexpr double kUpdateSeconds = 2;
constexpr double kLookupSeconds = 4;

}  // namespace

void write_address_changes(ScenarioWriter& writer, std::string_view name, double start_s) {
  writer.write("[faults.{}]\ntype = 'link_failure'\npopulation = 'phone'", name);
  writer.write("links = {}\nhas_new_address = true", writer.choose({"['lte']", "['lte', 'wifi']"}));
  writer.write("start_s = [{:.3f}, {:.3f}]\nduration_s = 0.1", start_s, start_s + 0.4);
}

void write_lookups(ScenarioWriter& writer, std::string_view name, double start_s, double end_s) {
  writer.write("[lookups.{}]\ncount = 20\nfrom = 'phone'\nstart_s = [{:.3f}, {:.3f}]", name,
               start_s, end_s);
}

double write_crash_during_slow_writes(ScenarioWriter& writer, std::size_t server_count,
                                      double start_s) {
  const double crash_s = start_s + writer.draw(1, kUpdateSeconds);
  const double restart_s = crash_s + writer.draw(0.05, 1);
  writer.write("[faults.slow_disks]\ntype = 'slow_disk'\ncount = {}\nfsync_ms = 3000",
               server_count);
  writer.write("start_s = {:.3f}\nduration_s = {:.3f}", start_s, crash_s - start_s);
  write_address_changes(writer, "slow_move", start_s);
  writer.write("[faults.all_crash]\ntype = 'server_crash'\ncount = {}", server_count);
  writer.write("start_s = {:.3f}\nduration_s = {:.3f}", crash_s, restart_s - crash_s);
  write_lookups(writer, "after_crash", restart_s, restart_s + kLookupSeconds);
  return restart_s;
}

double write_quorum_without_updates(ScenarioWriter& writer, std::size_t server_count,
                                    double start_s) {
  const std::size_t first_server = writer.draw_index(server_count);
  const auto write_fault = [&](std::size_t ordinal, std::string_view type, double from_s,
                               double to_s) {
    writer.write("[faults.replica{}]\ntype = '{}'\nindexes = [{}]", ordinal, type,
                 (first_server + ordinal) % server_count);
    writer.write("start_s = {:.3f}\nduration_s = {:.3f}", from_s, to_s - from_s);
  };
  const double erase_s = start_s + kUpdateSeconds;
  const double return_s = erase_s + writer.draw(0.05, 1);
  const double end_s = return_s + kLookupSeconds;
  write_fault(0, "server_crash", start_s, return_s);
  write_address_changes(writer, "missed_move", start_s);
  write_fault(1, "server_crash", erase_s, return_s);
  writer.write("disk = 'empty'");
  write_fault(2, "server_pause", return_s - 0.01, end_s);
  write_lookups(writer, "without_updates", return_s, end_s);
  return end_s;
}

}  // namespace roamlink::sim
