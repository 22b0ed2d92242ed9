#include "sim/load/common/local_pool.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/random.h"
#include "crypto/random_sources.h"
#include "fleet/fleet_directory.h"
#include "platform/io/clock.h"
#include "server/registry_service/pool_query.h"

namespace roamlink::load {
namespace {

using sim::DiskState;
using sim::ServerFaultKind;

constexpr std::uint16_t kBasePort = 7400;
constexpr Duration kStartTimeout = 60s;
constexpr Duration kStartPollInterval = 50ms;

Duration read_cpu_time(pid_t process_id) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Result<void> validate_faults(const sim::World& world) {
  for (const sim::Server& server : world.servers) {
    for (const sim::ServerOutage& outage : server.outages) {
      if (outage.fault.kind == ServerFaultKind::kCrash) continue;
      if (outage.fault.kind == ServerFaultKind::kPause) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "a pool on loopback has no partitions or slow disks; run this scenario "
                        "with roamlink-sim, or inject the fault into a pool given by --fleet-dir");
    }
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<LocalPool>> LocalPool::start(const sim::World& world) {
  if (const Result<void> valid = validate_faults(world); !valid) {
    return tl::unexpected(valid.error());
  }
  std::string directory = std::filesystem::temp_directory_path() / "roamlink-load-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return make_file_error("create", directory);
  auto pool = std::make_unique<LocalPool>(world, directory);
  return pool->create_fleet()
      .and_then([&] {
        for (std::size_t index = 0; index < world.servers.size(); ++index)
          pool->start_server(index);
        return pool->wait_until_recovered();
      })
      .map([&] { return std::move(pool); });
}

LocalPool::LocalPool(const sim::World& world, std::filesystem::path directory)
    : world_(world), directory_(std::move(directory)), processes_(world.servers.size()) {}

LocalPool::~LocalPool() {
  for (const Process& process : processes_) {
    if (process.child) process.child->request_stop();
  }
  processes_.clear();
  std::error_code ignored;
  std::filesystem::remove_all(directory_, ignored);
}

Result<void> LocalPool::create_fleet() const {
  SystemRandom random;
  // A random part of 127.0.0.0/8 lets several runs share the machine and the port.
  const std::uint32_t first_ip = 0x7f400000 | (generate_random<std::uint32_t>(random) & 0x3ffc00);
  std::vector<ServerSpec> specs;
  for (std::size_t index = 0; index < world_.servers.size(); ++index) {
    std::array<std::uint8_t, 4> ip{};
    ByteWriter(ip).write(first_ip + index + 1, ip.size());
    specs.push_back({.name = world_.servers[index].name,
                     .zone = fmt::format("zone{}", index % world_.scenario.pool.zone_count),
                     .host = fmt::format("{}", fmt::join(ip, ".")),
                     .addresses = {SocketAddress(ip, kBasePort)}});
  }
  return FleetDirectory::create(directory_, specs, random).map([](const auto& /*fleet*/) {});
}

Result<void> LocalPool::wait_until_recovered() {
  const Result<FleetAuthority> authority = load_fleet_authority(directory_);
  if (!authority) return tl::unexpected(authority.error());
  const ServerIdentity identity = authority->get_server_identity(ServerId{0});
  const auto has_recovered = [](const auto& status) { return status && !status->is_recovering(); };
  for (const TimePoint deadline = read_clock() + kStartTimeout; read_clock() < deadline;) {
    const auto statuses = query_pool_status(identity, kStartPollInterval);
    if (statuses && std::ranges::all_of(*statuses, has_recovered)) return {};
    if (std::ranges::any_of(processes_,
                            [](Process& each) { return each.child->poll_exit().has_value(); }))
      break;
    std::this_thread::sleep_for(kStartPollInterval);
  }
  return make_error(ErrorCode::kUnavailable, "the servers did not start; see their messages above");
}

void LocalPool::start_server(std::size_t index) {
  Process& process = processes_[index];
  const std::filesystem::path directory = get_state_directory(index);
  if (process.next_disk != DiskState::kKept) std::filesystem::remove_all(directory / "data");
  if (process.next_disk == DiskState::kOld && process.has_backup) {
    std::filesystem::copy(directory / "backup", directory / "data");
  }
  std::vector<std::string> arguments = {"--log-level", "error"};
  if (!world_.scenario.pool.is_shedding_enabled) arguments.emplace_back("--no-shedding");
  process.child.emplace(directory, arguments);
  process.is_paused = false;
}

void LocalPool::back_up_disk(std::size_t index) {
  Process& process = processes_[index];
  const auto restores_backup = [](const sim::ServerOutage& outage) {
    return outage.fault.disk == DiskState::kOld;
  };
  if (process.has_backup || std::ranges::none_of(world_.servers[index].outages, restores_backup)) {
    return;
  }
  const std::filesystem::path directory = get_state_directory(index);
  std::filesystem::copy(directory / "data", directory / "backup");
  process.has_backup = true;
}

void LocalPool::apply_faults(sim::RunTime time) {
  for (std::size_t index = 0; index < processes_.size(); ++index) {
    Process& process = processes_[index];
    const sim::Server& server = world_.servers[index];
    const sim::ServerOutage* crash = server.find_outage(ServerFaultKind::kCrash, time);
    if (crash == nullptr && !process.child) start_server(index);
    if (!process.child) continue;
    const pid_t process_id = process.child->get_process_id();
    if (crash != nullptr) {
      ended_cpu_time_ += read_cpu_time(process_id);
      kill(process_id, SIGKILL);
      process.child.reset();
      process.next_disk = crash->fault.disk;
      continue;
    }
    if (time >= world_.scenario.measurement.steady_start) back_up_disk(index);
    const bool is_paused = server.find_outage(ServerFaultKind::kPause, time) != nullptr;
    if (std::exchange(process.is_paused, is_paused) != is_paused) {
      kill(process_id, is_paused ? SIGSTOP : SIGCONT);
    }
  }
}

Duration LocalPool::measure_cpu_time() const {
  Duration time = ended_cpu_time_;
  for (const Process& process : processes_) {
    if (process.child) time += read_cpu_time(process.child->get_process_id());
  }
  return time;
}

std::size_t LocalPool::measure_resident_bytes() const {
  std::size_t byte_count = 0;
  for (const Process& process : processes_) {
    if (!process.child) continue;
    std::size_t virtual_page_count = 0;
    std::size_t resident_page_count = 0;
    std::ifstream(fmt::format("/proc/{}/statm", process.child->get_process_id())) >>
        virtual_page_count >> resident_page_count;
    byte_count += resident_page_count * getpagesize();
  }
  return byte_count;
}

std::filesystem::path LocalPool::get_state_directory(std::size_t index) const {
  return get_server_directory(directory_, world_.servers[index].name);
}

}  // namespace roamlink::load
