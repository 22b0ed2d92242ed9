#include "server/registry_service/registry_service.h"

#include <pthread.h>

#include <cassert>
#include <mutex>
#include <thread>
#include <utility>

#include "crypto/random_sources.h"
#include "server/registry_service/disk_storage.h"
#include "server/registry_service/port_sockets.h"
#include "server/registry_service/wait_for_input.h"
#include "wire/registry_messages.h"

namespace roamlink {
namespace {

using Queue = PortSockets::Queue;

constexpr Duration kStatusInterval = 100ms;
/// Several intervals between the connection attempts of an idle device.
constexpr Duration kRefusedVersionLifetime = 120s;
constexpr Duration kReopenInterval = 1s;
constexpr std::size_t kReceiveBatchSize = 64;
/// Limits on the reads between two calls of `advance`. Replication completes work that was already
/// admitted, so it gets more.
constexpr int kMaxReplicationReadCount = 16;
constexpr int kMaxClientReadCount = 4;

class ThreadedRegistryService final : public RegistryService {
 public:
  ThreadedRegistryService(RegistryServiceConfig config, PortSockets client_sockets,
                          PortSockets replication_sockets, std::unique_ptr<DiskStorage> storage)
      : config_(std::move(config)),
        client_sockets_(std::move(client_sockets)),
        replication_sockets_(std::move(replication_sockets)),
        storage_(std::move(storage)),
        server_(create_server()),
        reported_map_(config_.identity->pool_map),
        status_(server_->get_status()),
        storage_damage_(storage_->get_damage()),
        thread_(std::bind_front(&ThreadedRegistryService::run_loop, this)) {}

  [[nodiscard]] std::string get_storage_damage() const override { return storage_damage_; }

  [[nodiscard]] std::shared_ptr<const PoolMap> get_pool_map() const override {
    const std::scoped_lock lock(status_mutex_);
    return reported_map_;
  }

  [[nodiscard]] RegistryStatus get_status() const override {
    const std::scoped_lock lock(status_mutex_);
    return status_;
  }

  void record_refused_version(std::uint8_t version) override {
    const std::scoped_lock lock(status_mutex_);
    refusal_times_[version] = read_clock();
  }

 private:
  [[nodiscard]] std::vector<std::uint8_t> list_refused_versions(TimePoint now) const {
    const std::scoped_lock lock(status_mutex_);
    std::vector<std::uint8_t> versions;
    for (const auto& [version, time] : refusal_times_) {
      if (now - time < kRefusedVersionLifetime) versions.push_back(version);
    }
    return versions;
  }

  std::unique_ptr<RegistryServer> create_server() {
    return std::make_unique<RegistryServer>(config_.identity, *storage_, client_sockets_,
                                            replication_sockets_, random_, config_.options,
                                            read_clock());
  }

  /// Replaces the storage and the server if the database has become readable.
  void reopen_storage(TimePoint now) {
    reopen_time_ = now + kReopenInterval;
    auto storage = DiskStorage::open(config_.data_directory, config_.pool_map_path);
    if (!storage || !(*storage)->is_readable()) return;
    server_.reset();
    storage_ = *std::move(storage);
    server_ = create_server();
    server_->adopt_pool_map(reported_map_, read_clock());
  }

  void run_loop(const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "registry");
    std::vector<int> descriptors = client_sockets_.get_descriptors();
    std::ranges::copy(replication_sockets_.get_descriptors(), std::back_inserter(descriptors));
    descriptors.push_back(storage_->get_descriptor());
    while (!stop_token.stop_requested()) {
      const TimePoint start_time = read_clock();
      if (!storage_->is_readable() && start_time >= reopen_time_) {
        reopen_storage(start_time);
        descriptors.back() = storage_->get_descriptor();
      }
      const bool has_more = receive_datagrams();
      server_->advance(read_clock());
      replication_sockets_.flush_datagrams();
      client_sockets_.flush_datagrams();
      client_sockets_.set_queue_limit(server_->get_queue_limit(start_time));
      publish_state(start_time);
      if (has_more) continue;
      std::this_thread::sleep_for(start_time + config_.poll_interval - read_clock());
      wait_for_input(descriptors, std::min(server_->get_next_timeout(), next_status_time_));
    }
  }

  /// Returns whether more datagrams may be queued.
  bool receive_datagrams() {
    // Read after each system call, so that it is never earlier than the arrival of a datagram.
    std::optional<TimePoint> now;
    const auto handle_replication = [&](const Route& route, MutableByteView payload, Duration) {
      if (!now) now = read_clock();
      server_->handle_replication_datagram(route, payload, *now);
    };
    const auto handle_client = [&](const Route& route, MutableByteView payload, Duration delay) {
      if (!now) now = read_clock();
      server_->handle_client_datagram(route, payload, delay, *now);
    };
    const auto drain_sockets = [&](PortSockets& sockets, Queue queue, int max_read_count,
                                   const auto& handle) {
      for (int count = 0; count < max_read_count; ++count) {
        now.reset();
        if (!sockets.receive_datagrams(batch_, handle, queue)) return false;
      }
      return true;
    };
    const bool has_replication = drain_sockets(replication_sockets_, Queue::kNormal,
                                               kMaxReplicationReadCount, handle_replication);
    const bool has_urgent =
        drain_sockets(client_sockets_, Queue::kUrgent, kMaxClientReadCount, handle_client);
    // One read keeps lookups from starving.
    const bool has_normal = drain_sockets(client_sockets_, Queue::kNormal,
                                          has_urgent ? 1 : kMaxClientReadCount, handle_client);
    return has_replication || has_urgent || has_normal;
  }

  void publish_state(TimePoint now) {
    if (server_->get_pool_map() != reported_map_) {
      if (config_.handle_pool_map) config_.handle_pool_map(server_->get_pool_map());
      const std::scoped_lock lock(status_mutex_);
      reported_map_ = server_->get_pool_map();
    }
    if (now < next_status_time_) return;
    next_status_time_ = now + kStatusInterval;
    server_->record_dropped_requests(client_sockets_.take_drop_count());
    server_->set_refused_versions(list_refused_versions(now));
    RegistryStatus status = server_->get_status();
    const std::scoped_lock lock(status_mutex_);
    status_ = std::move(status);
  }

  RegistryServiceConfig config_;
  PortSockets client_sockets_;
  PortSockets replication_sockets_;
  std::unique_ptr<DiskStorage> storage_;
  SystemRandom random_;
  std::unique_ptr<RegistryServer> server_;
  ReceiveBatch batch_{kReceiveBatchSize};
  std::shared_ptr<const PoolMap> reported_map_;
  TimePoint next_status_time_ = kDistantPast;
  mutable std::mutex status_mutex_;
  RegistryStatus status_;
  std::map<std::uint8_t, TimePoint> refusal_times_;  ///< By wire version.
  std::string storage_damage_;
  TimePoint reopen_time_ = kDistantPast;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<RegistryService>> RegistryService::start(RegistryServiceConfig config) {
  assert(config.identity->pool_map->find_server(config.identity->server_id) != nullptr);
  const ServerInfo& server = *config.identity->pool_map->find_server(config.identity->server_id);
  auto client_sockets =
      PortSockets::open(config.bind_addresses, server.get_port(ServerPort::kRegistry),
                        to_underlying(RegistryDatagramType::kUrgentRequest));
  if (!client_sockets) return tl::unexpected(client_sockets.error());
  auto replication_sockets =
      PortSockets::open(config.bind_addresses, server.get_port(ServerPort::kReplication));
  if (!replication_sockets) return tl::unexpected(replication_sockets.error());
  auto storage = DiskStorage::open(config.data_directory, config.pool_map_path);
  if (!storage) return tl::unexpected(storage.error());
  if (config.initial_pool_map) {
    auto identity = std::make_shared<ServerIdentity>(*config.identity);
    identity->pool_map = config.initial_pool_map;
    // `server` points into the previous map, and is not used again.
    config.identity = std::move(identity);
  }
  return std::make_unique<ThreadedRegistryService>(std::move(config), *std::move(client_sockets),
                                                   *std::move(replication_sockets),
                                                   *std::move(storage));
}

}  // namespace roamlink
