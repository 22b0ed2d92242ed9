#include "daemon/bridge_socket.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <bit>

namespace roamlink {
namespace {

/// Returns true if LISTEN is on loopback and FORWARD is no address of this host.
bool is_forward_unreachable(const BridgeAddresses& addresses) {
  const AddressFamily family = addresses.forward.get_family();
  const NativeAddress address = to_native_address(addresses.forward.with_port(0), family);
  const FileDescriptor probe(socket(to_native_family(family), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return addresses.listen.get_scope() == AddressScope::kLoopback &&
         bind(probe.get(), &address.generic, address.get_size()) != 0 && errno == EADDRNOTAVAIL;
}

}  // namespace

Result<BridgeAddresses> parse_bridge_addresses(std::string_view option, std::string_view text) {
  const auto make_parse_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("invalid {} '{}': {}", option, text, cause));
  };
  const std::size_t separator_index = text.find('=');
  if (separator_index == std::string_view::npos) {
    return make_parse_error("expected LISTEN=FORWARD, such as 127.0.0.1:5004=127.0.0.1:5006");
  }
  const Result<SocketAddress> listen = SocketAddress::parse(text.substr(0, separator_index));
  const Result<SocketAddress> forward = SocketAddress::parse(text.substr(separator_index + 1));
  if (!listen || !forward) {
    return make_parse_error((listen ? forward : listen).error().message);
  }
  if (listen->get_port() == 0 || forward->get_port() == 0) {
    return make_parse_error("a port must be between 1 and 65535");
  }
  if (listen->get_family() != forward->get_family()) {
    return make_parse_error("LISTEN and FORWARD must both be IPv4 or both be IPv6");
  }
  const bool reaches_listen_ip =
      listen->has_same_ip(*forward) || is_wildcard_address(*forward) ||
      (is_wildcard_address(*listen) && forward->get_scope() == AddressScope::kLoopback);
  if (reaches_listen_ip && listen->get_port() == forward->get_port()) {
    return make_parse_error("FORWARD must differ from LISTEN, or every frame would be sent back");
  }
  return BridgeAddresses{option, *listen, *forward};
}

Result<BridgeSocket> BridgeSocket::open(const BridgeAddresses& addresses) {
  if (is_forward_unreachable(addresses)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        fmt::format("{} cannot send from loopback address {} to {} on "
                    "another host; use a LISTEN address on that host's network",
                    addresses.option, addresses.listen.to_string(), addresses.forward.to_string()));
  }
  // UdpSocket is not used because it coalesces datagrams, which then share one arrival time.
  const AddressFamily family = addresses.listen.get_family();
  const NativeAddress address = to_native_address(addresses.listen, family);
  FileDescriptor descriptor(socket(to_native_family(family), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (descriptor.get() < 0 || bind(descriptor.get(), &address.generic, address.get_size()) != 0) {
    const std::string cause = std::generic_category().message(errno);
    return make_error(ErrorCode::kUnavailable,
                      fmt::format("cannot bind {} to {}: {}; use another LISTEN address",
                                  addresses.option, addresses.listen.to_string(), cause));
  }
  return BridgeSocket(std::move(descriptor), addresses);
}

BridgeSocket::BridgeSocket(FileDescriptor descriptor, const BridgeAddresses& addresses)
    : descriptor_(std::move(descriptor)),
      addresses_(addresses),
      forward_address_(to_native_address(addresses.forward, addresses.forward.get_family())) {
  (void)read_datagram_age();  // The first request makes the kernel record arrival times.
}

std::optional<std::string> BridgeSocket::send_datagram(ByteView datagram) {
  // A frame that cannot be sent now is lost, because it would be late afterwards.
  if (sendto(descriptor_.get(), datagram.data(), datagram.size(), MSG_DONTWAIT,
             &forward_address_.generic, forward_address_.get_size()) >= 0 ||
      !std::has_single_bit(++unsent_count_)) {
    return std::nullopt;
  }
  const std::string cause = std::generic_category().message(errno);
  return fmt::format("cannot send a frame to FORWARD of {} ({} so far): {}", addresses_.option,
                     unsent_count_, cause);
}

std::optional<std::size_t> BridgeSocket::receive_datagram(MutableByteView buffer) const {
  const ssize_t size =
      recv(descriptor_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT | MSG_TRUNC);
  return size < 0 ? std::nullopt : std::optional(static_cast<std::size_t>(size));
}

Duration BridgeSocket::read_datagram_age() const {
  timespec time{};
  if (ioctl(descriptor_.get(), SIOCGSTAMPNS, &time) != 0) {
    return {};
  }
  // The kernel records the arrival on the wall clock only.
  const Duration arrival = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  return std::max(std::chrono::system_clock::now().time_since_epoch() - arrival, {});
}

}  // namespace roamlink
