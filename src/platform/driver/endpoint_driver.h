#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <type_traits>

#include "crypto/identity.h"
#include "crypto/random_sources.h"
#include "platform/driver/event_queue.h"
#include "platform/driver/fair_mutex.h"
#include "platform/driver/file_state_cache.h"
#include "platform/io/clock.h"
#include "platform/io/loop_thread.h"
#include "platform/network/link_discovery.h"
#include "platform/network/link_table.h"
#include "roamlink/call.h"
#include "roamlink/endpoint_core.h"
#include "roamlink/transfer_storage.h"

namespace roamlink {

/// Runs an EndpointCore on real sockets. Thread-safe.
///
/// One mutex guards the core and the send queues, and no blocking call runs under it. Whichever
/// thread passes input to the core also writes the resulting datagrams. The media thread reads
/// sockets and runs timers; the network thread follows netlink and opens and closes sockets; the
/// disk thread writes the cache and the log.
class EndpointDriver {
 public:
  [[nodiscard]] static Result<std::shared_ptr<EndpointDriver>> open(EndpointOptions options);

  /// Use `open`. The paths in `options` are absolute.
  EndpointDriver(const EndpointOptions& options, DeviceIdentity identity,
                 FileDescriptor directory_lock);
  EndpointDriver(const EndpointDriver&) = delete;
  EndpointDriver& operator=(const EndpointDriver&) = delete;
  ~EndpointDriver() { close(); }

  void close();

  /// Returns the Result of `function(core, now)` after sending what it made ready, or kClosed.
  template <typename Function>
  auto update_core(Function function) {
    return read_core([&](EndpointCore& core, TimePoint now) {
      auto result = function(core, now);
      advance_core(now);
      return result;
    });
  }

  /// Returns the Result of `function(core, now)`, which must not produce output, or kClosed.
  template <typename Function>
  auto read_core(Function function) -> std::invoke_result_t<Function, EndpointCore&, TimePoint> {
    const std::scoped_lock lock(mutex_);
    if (is_closed_) return make_error(ErrorCode::kClosed, "the Endpoint is closed");
    return function(*core_, read_clock());
  }

  [[nodiscard]] std::optional<Frame> receive_frame(CallId call, Duration timeout);
  Result<LinkId> add_application_link(OpenLink link);
  Result<void> remove_application_link(LinkId id);

  [[nodiscard]] EventQueue& get_events() { return events_; }
  [[nodiscard]] const std::string& get_name() const { return identity_->certificate.name; }

 private:
  struct Receiver {
    std::shared_ptr<UdpSocket> socket;
    LinkId link{};
    std::unique_ptr<DescriptorWatcher> watcher;
  };

  Result<void> start(const NetworkOptions& options);
  void write_log(LogLevel level, std::string_view message);
  void handle_timeout();
  void handle_discovered_links(std::vector<OpenLink> links);
  void update_receivers();
  void read_socket(const Receiver& receiver);

  // These require `mutex_`.
  void advance_core(TimePoint now);
  Result<LinkId> set_link(OpenLink link, TimePoint now);
  void remove_link(LinkId id, TimePoint now);

  std::shared_ptr<const DeviceIdentity> identity_;
  FileDescriptor directory_lock_;
  LogFunction application_log_;
  LogFunction log_;  // Forwards to `application_log_` without blocking.
  EventLoop media_loop_;
  EventLoop network_loop_;
  EventLoop disk_loop_;
  EventQueue events_;
  SystemRandom random_;
  FileStateCache cache_;
  Timer timer_;
  std::unique_ptr<TransferStorage> transfer_storage_;
  std::once_flag close_flag_;

  FairMutex mutex_;
  std::condition_variable_any has_call_activity_;
  bool is_closed_ = false;
  LinkTable links_;
  std::optional<EndpointCore> core_;

  // Used only on the media thread.
  ReceiveBatch receive_batch_;
  std::map<const UdpSocket*, Receiver> receivers_;

  std::optional<LinkDiscovery> discovery_;
  std::optional<LoopThread> disk_thread_;
  std::optional<LoopThread> network_thread_;
  std::optional<LoopThread> media_thread_;
};

}  // namespace roamlink
