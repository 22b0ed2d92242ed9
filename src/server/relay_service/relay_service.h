#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "crypto/identity.h"
#include "platform/io/loop_thread.h"
#include "server/relay_service/binding_journal.h"
#include "server/relay_service/relay_worker.h"
#include "server/relay_service/xdp_program.h"

namespace roamlink {

inline constexpr std::size_t kMaxRelayThreadCount = 64;

struct RelayServiceConfig {
  /// The local addresses and ports to bind, at most one per address family.
  std::vector<SocketAddress> bind_addresses;
  /// From 1 to `kMaxRelayThreadCount`. Each thread has its own sockets and its share of the
  /// devices.
  std::size_t thread_count = 1;
  /// The file of the BindingJournal. With an empty path, nothing is kept.
  std::filesystem::path journal_path;
  /// The interface whose datagrams pass through AF_XDP sockets, or empty. That doubles the packets
  /// per core (journal/relay-throughput.md). It is off by default because it needs privileges and
  /// bypasses the host's firewall; turn it on where relaying takes more than the available cores.
  std::string xdp_interface;
};

/// Runs a relay on its own threads and sockets, until it is destroyed. Thread-safe.
class RelayService {
 public:
  /// Fails if a port is in use.
  [[nodiscard]] static Result<std::unique_ptr<RelayService>> start(
      const ServerIdentity& identity, const RelayServiceConfig& config);

  void set_pool_map(const std::shared_ptr<const PoolMap>& pool_map);
  /// Returns the statistics of each thread.
  [[nodiscard]] std::vector<RelayStats> get_stats() const;

 private:
  RelayService() = default;
  [[nodiscard]] Result<void> start_xdp(const RelayServiceConfig& config);

  std::optional<BindingJournal> journal_;
  RelayWorker::List workers_;
  std::optional<XdpProgram> xdp_program_;
  std::vector<std::unique_ptr<LoopThread>> threads_;
};

}  // namespace roamlink
