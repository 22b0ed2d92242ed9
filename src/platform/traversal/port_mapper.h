#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/time_util.h"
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

  /// Requests a mapping whenever `server` observes a new address or port that is not the link's,
  /// and reports it only while it has that IP address. A link that has no
  /// NAT, is not Wi-Fi or wired, or has no IPv4 gateway never sends any. A request that failed is
  /// repeated only from here, so that it wakes no idle radio.
  void handle_observed_address(const SocketAddress& server, const SocketAddress& address);
  /// Returns whether `link` has the IPv4 address and the router of this mapping.
  [[nodiscard]] bool serves_link(const OpenLink& link) const;

 private:
  void start_request();
  void report_mapping();

  std::optional<SocketAddress> local_address_;
  std::optional<SocketAddress> gateway_;
  Listener listener_;
  TimePoint request_time_ = kDistantPast;
  TimePoint retry_time_ = kNever;
  Duration retry_interval_{};  ///< 0 unless the last request failed.
  std::optional<SocketAddress> observed_address_;
  /// By server, because a symmetric NAT has another port for each.
  std::map<SocketAddress, std::uint16_t> observed_ports_;
  std::optional<SocketAddress> mapped_address_;
  std::optional<SocketAddress> reported_address_;
  BackgroundRunner runner_;
  Timer timer_;
};

}  // namespace roamlink
