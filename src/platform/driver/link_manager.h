#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "platform/driver/guarded_core.h"

namespace roamlink {

/// Keeps the core, the link table and the media thread's socket watchers in agreement, and passes
/// received datagrams to the core. Thread-safe, except where noted.
class LinkManager {
 public:
  using LinkMap = std::map<LinkId, OpenLink>;

  /// Called on the media thread, without the core's mutex.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_links_changed(const LinkMap& links) = 0;
    /// Receives each UDP datagram of the registry and relay protocols, before the core does.
    virtual void handle_server_datagram(const Route& route, ByteView datagram) = 0;
    virtual void handle_pool_map(const PoolMap& pool_map) = 0;
  };

  /// References must outlive this object. Sockets are closed on `network_loop`.
  LinkManager(GuardedCore& core, EventLoop& media_loop, EventLoop& network_loop, Observer& observer,
              LogFunction log);

  /// Adds the link, or replaces the one with the same name and interface index. A rejected link
  /// of the application replaces nothing.
  Result<LinkId> set_link(OpenLink link);
  /// Held from `find_application_link` to `set_link`, so that two threads never bind one address.
  [[nodiscard]] std::mutex& get_addition_mutex() { return addition_mutex_; }
  [[nodiscard]] std::optional<OpenLink> find_application_link(std::string_view name);
  /// Fails unless the link exists and `is_removable` accepts it.
  Result<void> remove_link(LinkId id, const std::function<bool(const OpenLink&)>& is_removable);
  /// Returns when the sockets of removed links are closed. Not for the media or network thread.
  void wait_for_closed_sockets();
  /// Replaces all links of the system's interfaces.
  void set_discovered_links(std::vector<OpenLink> links);

  // These are only for the media thread, or for when it has stopped.

  /// Passes datagrams with the protocol's addresses to the core.
  void deliver_datagrams(LinkId link, std::span<const ReceivedDatagram> datagrams);
  void remove_receivers() { receivers_.clear(); }
  void set_translator(AddressTranslator translator);
  [[nodiscard]] const AddressTranslator& get_translator() const { return translator_; }

 private:
  struct Receiver {
    std::shared_ptr<UdpSocket> socket;
    LinkId link{};
    bool uses_nat64 = false;
    std::unique_ptr<DescriptorWatcher> watcher;
  };

  Result<LinkId> apply_link(EndpointCore& core, OpenLink link, TimePoint now);
  /// Requires the core's mutex.
  std::optional<OpenLink> copy_application_link(std::string_view name);
  void apply_removal(EndpointCore& core, LinkId id, TimePoint now);
  void update_receivers();
  /// Returns false if `datagram` is for the core.
  bool handle_stun_datagram(LinkId link, const ReceivedDatagram& datagram);
  void read_socket(const Receiver& receiver);

  GuardedCore& core_;
  EventLoop& media_loop_;
  EventLoop& network_loop_;
  Observer& observer_;
  LogFunction log_;
  std::mutex addition_mutex_;

  // Used only on the media thread.
  AddressTranslator translator_;
  std::uint64_t pool_map_epoch_ = 0;
  ReceiveBatch receive_batch_;
  std::vector<ReceivedDatagram> translated_datagrams_;
  std::map<const UdpSocket*, Receiver> receivers_;
};

}  // namespace roamlink
