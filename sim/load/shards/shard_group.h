#pragma once

#include "crypto/fleet_authority.h"
#include "sim/load/common/run_options.h"
#include "sim/load/shards/coordinator.h"

namespace httplib {
class Client;
}

namespace roamlink::load {

class BlockingRegistryClient;

struct ClockOffset {
  Duration offset{};  ///< The clock of shard 0 less that of this shard.
  Duration error{};   ///< An upper bound: half of the round trip that measured it.
};

/// One shard's connection to the other shards of its run. Shard 0 runs the Coordinator and
/// publishes its address in the pool's registry, so shards need no address but the pool's.
///
/// All shards must call `share_message` and `collect_messages` in the same order.
class ShardGroup {
 public:
  /// Returns when all shards have joined. Fails if their workloads differ.
  [[nodiscard]] static Result<std::unique_ptr<ShardGroup>> join(const FleetAuthority& authority,
                                                                const RunOptions& options);
  ShardGroup(const RunOptions& options, const SocketAddress& host);
  ShardGroup(const ShardGroup&) = delete;
  ShardGroup& operator=(const ShardGroup&) = delete;
  /// Makes the steps fail that this shard has not taken.
  ~ShardGroup();

  /// The address from which this machine reaches the pool, with port 0.
  [[nodiscard]] const SocketAddress& get_host() const { return host_; }
  /// A random number that is the same in all shards of the run.
  [[nodiscard]] std::uint32_t get_run_id() const { return run_id_; }

  /// Waits for all shards, and returns their messages by shard index.
  [[nodiscard]] Result<std::vector<std::string>> share_message(const std::string& message);
  /// As `share_message`, but only shard 0 gets the messages.
  [[nodiscard]] Result<std::vector<std::string>> collect_messages(const std::string& message);
  [[nodiscard]] Result<ClockOffset> measure_clock_offset();

 private:
  Result<void> start_coordinator(BlockingRegistryClient& registry);
  Result<void> find_coordinator(BlockingRegistryClient& registry);
  void connect_client(const SocketAddress& address, std::string token);
  Result<void> compare_workloads();
  Result<std::vector<std::string>> post_message(std::string_view verb, const std::string& message);

  const RunOptions& options_;
  SocketAddress host_;
  std::uint32_t run_id_ = 0;
  std::size_t step_count_ = 0;
  std::string token_;
  std::unique_ptr<Coordinator> coordinator_;
  std::unique_ptr<httplib::Client> client_;  ///< Null if this is the only shard.
};

}  // namespace roamlink::load
