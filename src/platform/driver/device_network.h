#pragma once

#include <map>
#include <memory>
#include <optional>

#include "platform/driver/link_manager.h"
#include "platform/network/link_discovery.h"
#include "platform/traversal/name_resolver.h"
#include "platform/traversal/port_mapper.h"
#include "platform/traversal/stream_fallback.h"

namespace roamlink {

/// The core's DatagramSink. Composes the links with what gets them through restrictive networks:
/// TCP fallback, port mapping, NAT64 and host names. That state lives on the media thread.
class DeviceNetwork final : public DatagramSink,
                            private LinkManager::Observer,
                            private TraversalHost {
 public:
  /// References must outlive this object.
  DeviceNetwork(GuardedCore& core, EventLoop& media_loop, EventLoop& network_loop,
                StateCache& cache, const DeviceIdentity& identity, NetworkOptions options,
                LogFunction log);
  DeviceNetwork(const DeviceNetwork&) = delete;
  DeviceNetwork& operator=(const DeviceNetwork&) = delete;
  ~DeviceNetwork() override { close(); }

  /// Must be called once before the media thread starts.
  void handle_pool_map(const PoolMap& pool_map) override;
  /// Follows the system's interfaces. Comes after `handle_pool_map` and before the threads start.
  Result<void> start_discovery();
  /// Closes the sockets. Precondition: the media thread has stopped.
  void close();
  /// Precondition: the network thread has stopped.
  void stop_discovery() { discovery_.reset(); }
  [[nodiscard]] LinkManager& get_link_manager() { return link_manager_; }

  /// Runs under the core's mutex, on any thread.
  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;

 private:
  struct Traversal {
    OpenLink link;  ///< Without its sockets.
    std::optional<SocketAddress> mapped_address;
    std::unique_ptr<StreamFallback> fallback;
    std::unique_ptr<PortMapper> port_mapper;
    TimePoint loss_check_time = kDistantPast;
  };

  /// Creates the link's traversal, or replaces the parts that its change invalidates.
  void update_traversal(LinkId id, const OpenLink& link);
  /// Repeats the link's configuration to the core, which then retries unanswered requests.
  void refresh_link(LinkId id, const Traversal& traversal);
  /// Tells the link's TCP fallback whether the core finds the link lossy. Rate-limited.
  void check_loss(LinkId id, Traversal& traversal);
  void handle_translator(AddressTranslator translator);

  void handle_links_changed(const LinkManager::LinkMap& links) override;
  void handle_server_datagram(const Route& route, ByteView datagram) override;

  [[nodiscard]] const ServerIndex& get_servers() const override { return *servers_; }
  [[nodiscard]] const AddressTranslator& get_translator() const override {
    return link_manager_.get_translator();
  }
  [[nodiscard]] TlsContext get_tls_context() const override { return tls_context_; }
  void handle_unanswered_link(const OpenLink& link) override;
  void report_version_mismatch(const std::string& description) override;
  Result<LinkId> add_stream_link(OpenLink link) override;
  void remove_stream_link(LinkId id) override;
  void deliver_datagrams(LinkId link, std::span<const ReceivedDatagram> datagrams) override {
    link_manager_.deliver_datagrams(link, datagrams);
  }

  GuardedCore& core_;
  EventLoop& media_loop_;
  EventLoop& network_loop_;
  DeviceId device_;
  NetworkOptions options_;
  LogFunction log_;
  LinkManager link_manager_;
  std::shared_ptr<const ServerIndex> servers_;
  TlsContext tls_context_;
  NameResolver resolver_;
  std::map<LinkId, Traversal> traversals_;
  TimePoint mismatch_report_time_ = kDistantPast;
  std::optional<LinkDiscovery> discovery_;  ///< Used on the network thread.
};

}  // namespace roamlink
