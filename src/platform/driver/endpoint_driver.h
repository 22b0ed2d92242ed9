#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "crypto/identity.h"
#include "platform/driver/device_network.h"
#include "platform/driver/file_state_cache.h"
#include "platform/driver/inspection_server.h"
#include "platform/driver/state_lock.h"
#include "platform/io/loop_thread.h"
#include "roamlink/endpoint.h"
#include "roamlink/transfer_storage.h"

namespace roamlink {

/// Owns everything that runs an EndpointCore on real sockets. Thread-safe.
///
/// The media thread reads sockets and runs timers. The network thread follows netlink and opens and
/// closes sockets. The disk thread writes the cache and the log.
class EndpointDriver : public std::enable_shared_from_this<EndpointDriver> {
 public:
  [[nodiscard]] static Result<std::shared_ptr<EndpointDriver>> open(EndpointOptions options);

  /// Use `open`. The paths in `options` are absolute.
  EndpointDriver(const EndpointOptions& options, std::shared_ptr<const DeviceIdentity> identity,
                 FileDescriptor state_lock);
  EndpointDriver(const EndpointDriver&) = delete;
  EndpointDriver& operator=(const EndpointDriver&) = delete;
  ~EndpointDriver() { close(); }

  [[nodiscard]] static EndpointDriver& get_driver(const Endpoint& endpoint) {
    return *endpoint.driver_;
  }

  /// Does nothing in a child of fork(). Within a function of the application, it returns before it
  /// completes.
  void close();
  /// See the methods of Endpoint.
  [[nodiscard]] EndpointStatus get_status();
  [[nodiscard]] std::vector<TransferStatus> list_transfers();

  [[nodiscard]] GuardedCore& get_core() { return core_; }
  [[nodiscard]] FileStateCache& get_cache() { return cache_; }
  [[nodiscard]] LinkManager& get_link_manager() { return network_.get_link_manager(); }
  [[nodiscard]] const LogFunction& get_log() const { return log_; }
  /// Returns null without NetworkOptions::bind_socket.
  [[nodiscard]] std::shared_ptr<SocketBinder> get_socket_binder() const { return socket_binder_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  Result<void> start(const EndpointOptions& options);
  void write_log(LogLevel level, std::string_view message);

  std::optional<ProcessLock> state_lock_;
  std::shared_ptr<const DeviceIdentity> identity_;
  std::string name_;
  LogFunction application_log_;
  LogFunction log_;  // Forwards to `application_log_` without blocking.
  std::shared_ptr<SocketBinder> socket_binder_;
  EventLoop media_loop_;
  EventLoop network_loop_;
  EventLoop disk_loop_;
  FileStateCache cache_;
  std::unique_ptr<TransferStorage> transfer_storage_;
  GuardedCore core_;
  DeviceNetwork network_;
  std::optional<LoopThread> disk_thread_;
  std::optional<LoopThread> network_thread_;
  std::optional<LoopThread> media_thread_;
  std::optional<InspectionServer> inspection_server_;
  std::once_flag close_flag_;
};

}  // namespace roamlink
