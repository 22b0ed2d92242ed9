#pragma once

#include <memory>
#include <vector>

#include "platform/network/network_interface.h"
#include "roamlink/error.h"

struct mnl_socket;

namespace roamlink {

using NetlinkSocket = std::unique_ptr<mnl_socket, int (*)(mnl_socket*)>;

/// Returns all interfaces in ascending order of index. May block for hundreds of milliseconds while
/// the kernel reconfigures any network namespace, so it must not run on the media thread.
[[nodiscard]] Result<std::vector<NetworkInterface>> read_network_interfaces();

/// A descriptor that becomes readable when an interface, an address or a route changes.
class NetworkChangeSubscription {
 public:
  [[nodiscard]] static Result<NetworkChangeSubscription> open();

  [[nodiscard]] int get_descriptor() const;
  /// Discards the queued notifications. The caller then reads the interfaces again, which also
  /// covers notifications that the kernel dropped.
  void discard_notifications() const;

 private:
  explicit NetworkChangeSubscription(NetlinkSocket socket) : socket_(std::move(socket)) {}

  NetlinkSocket socket_;
};

}  // namespace roamlink
