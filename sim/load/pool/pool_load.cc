#include "sim/load/pool/pool_load.h"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <thread>

#include "common/termination_signal.h"
#include "fleet/fleet_directory.h"
#include "platform/io/clock.h"
#include "sim/load/common/local_pool.h"
#include "sim/load/pool/pool_summary.h"

namespace roamlink::load {
namespace {

using Workers = std::vector<std::unique_ptr<PoolWorker>>;

constexpr auto kFaultPollInterval = 5ms;

/// Keeps each region on one thread, because its phones share links.
std::vector<std::vector<sim::Index>> partition_phones(const sim::World& world,
                                                      const RunOptions& options) {
  std::vector<std::vector<sim::Index>> groups(options.thread_count);
  for (sim::Index phone = 0; phone < world.phones.size(); ++phone) {
    const sim::Index region = world.phones[phone].region;
    if (region % options.shard_count != options.shard_index) continue;
    groups[region / options.shard_count % groups.size()].push_back(phone);
  }
  std::erase(groups, std::vector<sim::Index>());
  return groups;
}

Result<Workers> create_workers(const sim::World& world, const FleetAuthority& authority,
                               const RunOptions& options) {
  const AddressFamily family =
      authority.get_pool_map()->get_servers().front().addresses.front().get_family();
  std::vector<std::future<std::unique_ptr<PoolWorker>>> constructions;
  for (std::vector<sim::Index>& phones : partition_phones(world, options)) {
    Result<std::vector<UdpSocket>> sockets = DeviceNetwork::open_sockets(family);
    if (!sockets) return tl::unexpected(sockets.error());
    constructions.push_back(std::async(
        std::launch::async,
        [&](std::vector<sim::Index> own_phones, std::vector<UdpSocket> own_sockets) {
          return std::make_unique<PoolWorker>(world, authority, std::move(own_phones),
                                              std::move(own_sockets));
        },
        std::move(phones), *std::move(sockets)));
  }
  Workers workers;
  for (auto& construction : constructions) workers.push_back(construction.get());
  return workers;
}

bool is_input_closed() {
  pollfd input{.fd = STDIN_FILENO};
  return poll(&input, 1, 0) > 0;
}

/// Runs `run_worker` on a thread for each worker, and `supervise` on this one until all have
/// returned. Returns false after a termination signal.
bool run_phase(const Workers& workers, const TerminationSignal& termination,
               const std::function<void(PoolWorker&, const std::stop_token&)>& run_worker,
               const std::function<void()>& supervise) {
  std::atomic<std::size_t> running_count = workers.size();
  std::vector<std::jthread> threads;
  for (const auto& worker : workers) {
    threads.emplace_back([&](const std::stop_token& stop_token) {
      run_worker(*worker, stop_token);
      --running_count;
    });
  }
  while (running_count > 0) {
    supervise();
    if (termination.wait_for(kFaultPollInterval)) return false;
  }
  return true;
}

/// Applies the server faults of the World, and measures the servers over its window.
class PoolSupervisor {
 public:
  PoolSupervisor(const sim::World& world, LocalPool* pool, TimePoint start_time)
      : measurement_(world.scenario.measurement), pool_(pool), start_time_(start_time) {}

  void advance() {
    if (pool_ == nullptr) return;
    const sim::RunTime time = read_clock() - start_time_;
    if (!usage_ && time >= measurement_.fault_time + measurement_.window) finish_window();
    if (!initial_cpu_time_ && time >= measurement_.fault_time) {
      initial_cpu_time_ = pool_->measure_cpu_time();
    }
    pool_->apply_faults(time);
  }

  /// Returns nothing for a pool that this run did not start.
  std::optional<ServerUsage> finish_window() {
    if (!usage_ && initial_cpu_time_) {
      usage_ = {pool_->measure_cpu_time() - *initial_cpu_time_, pool_->measure_resident_bytes()};
    }
    return usage_;
  }

 private:
  const sim::MeasurementSettings& measurement_;
  LocalPool* pool_;
  TimePoint start_time_;
  std::optional<Duration> initial_cpu_time_;
  std::optional<ServerUsage> usage_;
};

}  // namespace

Result<Json> run_pool_load(const sim::World& world, const RunOptions& options) {
  const TerminationSignal termination;
  Result<std::unique_ptr<LocalPool>> pool = nullptr;
  if (options.fleet_directory.empty()) pool = LocalPool::start(world);
  if (!pool) return tl::unexpected(pool.error());
  const std::filesystem::path fleet_directory =
      *pool ? (*pool)->get_fleet_directory() : std::filesystem::path(options.fleet_directory);
  const Result<Workers> workers =
      load_fleet_authority(fleet_directory).and_then([&](const auto& authority) {
        return create_workers(world, authority, options);
      });
  if (!workers) return tl::unexpected(workers.error());

  const TimePoint start_time = select_start_time(options);
  announce_start(options);
  PoolSupervisor supervisor(world, pool->get(), start_time);
  const auto supervise = [&] {
    supervisor.advance();
    if (!options.ends_with_input || !is_input_closed()) return;
    for (const auto& worker : *workers) worker->end_scenario();
  };
  const bool has_run = run_phase(
      *workers, termination,
      [&](PoolWorker& worker, const auto& stop_token) {
        worker.run_scenario(start_time, stop_token);
      },
      supervise);
  const std::optional<ServerUsage> usage = supervisor.finish_window();
  const Result<FleetAuthority> final_authority = load_fleet_authority(fleet_directory);
  if (!final_authority) return tl::unexpected(final_authority.error());
  const auto run_audit = [&](PoolWorker& worker, const std::stop_token& stop_token) {
    worker.run_audit(final_authority->get_pool_map(), stop_token);
  };
  if (!has_run || !run_phase(*workers, termination, run_audit, supervise)) {
    return make_error(ErrorCode::kClosed, "the run was interrupted");
  }
  return summarize_pool_load(world, *workers, usage, /*has_earlier_records=*/!*pool);
}

}  // namespace roamlink::load
