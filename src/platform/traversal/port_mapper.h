#pragma once

#include <functional>
#include <optional>

#include "platform/io/background_runner.h"
#include "platform/network/link_sockets.h"

namespace roamlink {

/// Keeps a port of one link forwarded by its router, through NAT-PMP or else UPnP. A mapping that
/// is no longer renewed expires in the router. Used only on its loop's thread.
class PortMapper {
 public:
  /// Receives the public address, or `std::nullopt` when a mapping is lost.
  using Listener = std::function<void(const std::optional<SocketAddress>& address)>;

  PortMapper(EventLoop& loop, const OpenLink& link, Listener listener);

  /// Starts the requests if a server observed another address than the link's. A link that has no
  /// NAT, is not Wi-Fi or wired, or has no IPv4 gateway never sends any.
  void handle_observed_address(const SocketAddress& address);

 private:
  void start_request();

  std::optional<SocketAddress> local_address_;
  std::optional<SocketAddress> gateway_;
  Listener listener_;
  bool is_started_ = false;
  std::optional<SocketAddress> mapped_address_;
  BackgroundRunner runner_;
  Timer timer_;
};

}  // namespace roamlink
