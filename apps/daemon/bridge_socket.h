#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "platform/io/file_descriptor.h"
#include "platform/io/native_address.h"
#include "roamlink/address.h"
#include "roamlink/error.h"

namespace roamlink {

inline constexpr std::string_view kUdpBridgeOption = "--udp-bridge";
inline constexpr std::string_view kRtpBridgeOption = "--rtp-bridge";
/// Lets a reader do its other work during a flood.
inline constexpr int kMaxDatagramsPerWakeup = 64;

struct BridgeAddresses {
  std::string_view option;  ///< One of the constants above, for messages.
  SocketAddress listen;
  SocketAddress forward;
};

/// Parses "LISTEN=FORWARD". Fails with `kInvalidArgument`.
[[nodiscard]] Result<BridgeAddresses> parse_bridge_addresses(std::string_view option,
                                                             std::string_view text);

/// A socket that is bound to LISTEN and sends to FORWARD. No method blocks. One thread may send
/// while another receives.
class BridgeSocket {
 public:
  [[nodiscard]] static Result<BridgeSocket> open(const BridgeAddresses& addresses);

  /// Returns a warning for the first datagram that cannot be sent, and then ever more rarely.
  [[nodiscard]] std::optional<std::string> send_datagram(ByteView datagram);
  /// Returns the size of the next datagram, which may exceed that of `buffer`.
  [[nodiscard]] std::optional<std::size_t> receive_datagram(MutableByteView buffer) const;
  /// Returns how long the last datagram waited in the socket, for example while this process was
  /// descheduled.
  [[nodiscard]] Duration read_datagram_age() const;
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const BridgeAddresses& get_addresses() const { return addresses_; }

 private:
  BridgeSocket(FileDescriptor descriptor, const BridgeAddresses& addresses);

  FileDescriptor descriptor_;
  BridgeAddresses addresses_;
  NativeAddress forward_address_;
  std::uint64_t unsent_count_ = 0;
};

}  // namespace roamlink
