#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "common/server_child.h"
#include "crypto/fleet_authority.h"
#include "sim/world/world.h"

namespace roamlink::load {

/// The servers of a World as roamlink-server processes on loopback addresses, with their disks in
/// a temporary directory. Use it on one thread, which must outlive it.
class LocalPool {
 public:
  /// Returns when every server has recovered. Refuses a World with a partition or a slow disk.
  [[nodiscard]] static Result<std::unique_ptr<LocalPool>> start(const sim::World& world);
  LocalPool(const sim::World& world, std::filesystem::path directory);
  LocalPool(const LocalPool&) = delete;
  LocalPool& operator=(const LocalPool&) = delete;
  ~LocalPool();

  [[nodiscard]] const std::filesystem::path& get_fleet_directory() const { return directory_; }
  /// Kills, restarts, pauses and resumes the servers as the World has them at `time`.
  void apply_faults(sim::RunTime time);
  /// Returns the CPU time of all server processes so far, ended ones included.
  [[nodiscard]] Duration measure_cpu_time() const;
  /// Returns the sum of the resident memory of the running servers.
  [[nodiscard]] std::size_t measure_resident_bytes() const;

 private:
  struct Process {
    std::optional<ServerChild> child;
    sim::DiskState next_disk = sim::DiskState::kKept;
    bool is_paused = false;
    bool has_backup = false;
  };

  [[nodiscard]] Result<void> create_fleet() const;
  [[nodiscard]] Result<void> wait_until_recovered();
  void start_server(std::size_t index);
  /// Copies the disk of a server that will later restart on an old one.
  void back_up_disk(std::size_t index);
  [[nodiscard]] std::filesystem::path get_state_directory(std::size_t index) const;

  const sim::World& world_;
  std::filesystem::path directory_;
  std::vector<Process> processes_;
  Duration ended_cpu_time_{};
};

}  // namespace roamlink::load
