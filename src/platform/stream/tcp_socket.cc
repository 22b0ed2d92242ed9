#include "platform/stream/tcp_socket.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "platform/io/native_address.h"

namespace roamlink {
namespace {

constexpr int kEnabled = 1;
// After this long without an acknowledgement, a new connection recovers sooner than TCP's backoff.
constexpr Duration kStallTimeout = 3s;
constexpr Duration kStallExtension = 2s;

/// Every 10 s, BBR limits the window to four segments, which are 80 ms of frames. Reno is the one
/// algorithm that every process may select.
void replace_bbr(int descriptor) {
  constexpr std::string_view kReplacement = "reno";
  std::array<char, 16> name{};
  socklen_t size = name.size();
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) == 0 &&
      std::string_view(name.data(), size).starts_with("bbr")) {
    setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kReplacement.data(), kReplacement.size());
  }
}

FileDescriptor create_tcp_socket(AddressFamily family) {
  FileDescriptor descriptor(
      socket(to_native_family(family), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) return descriptor;
  descriptor.set_close_on_fork();
  set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, kEnabled);
  set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, 1);
  replace_bbr(descriptor.get());
  extend_stall_timeout(descriptor.get(), {});
  set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, kEnabled);
  return descriptor;
}

bool bind_socket(int descriptor, const SocketAddress& address) {
  const NativeAddress native = to_native_address(address, address.get_family());
  return bind(descriptor, &native.generic, native.get_size()) == 0;
}

}  // namespace

Result<FileDescriptor> connect_tcp_socket(const SocketAddress& remote, const SocketAddress& source,
                                          int interface_index, int max_segment_size,
                                          const SocketHook& hook) {
  FileDescriptor descriptor = create_tcp_socket(remote.get_family());
  if (descriptor.is_valid() && hook && !hook(descriptor.get()))
    return make_error(ErrorCode::kUnavailable, "bind_socket refused a TCP socket");
  const NativeAddress native = to_native_address(remote, remote.get_family());
  if (!descriptor.is_valid() ||
      !set_socket_option(descriptor.get(), IPPROTO_TCP, TCP_MAXSEG, max_segment_size) ||
      (interface_index != 0 &&
       !set_socket_option(descriptor.get(), SOL_SOCKET, SO_BINDTOIFINDEX, interface_index)) ||
      !bind_socket(descriptor.get(), source.with_port(0)) ||
      (connect(descriptor.get(), &native.generic, native.get_size()) != 0 &&
       errno != EINPROGRESS)) {
    return make_system_error("cannot start a TCP connection");
  }
  return descriptor;
}

Result<FileDescriptor> listen_on_tcp_address(const SocketAddress& address) {
  const std::string operation = fmt::format("cannot listen on TCP address {}", address.to_string());
  FileDescriptor descriptor = create_tcp_socket(address.get_family());
  if (!descriptor.is_valid()) return make_system_error(operation);
  set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, kEnabled);
  if (address.get_family() == AddressFamily::kIpv6) {
    set_socket_option(descriptor.get(), IPPROTO_IPV6, IPV6_V6ONLY, kEnabled);
  }
  if (!bind_socket(descriptor.get(), address) || listen(descriptor.get(), SOMAXCONN) != 0) {
    return make_system_error(operation);
  }
  return descriptor;
}

bool has_unsent_bytes(int descriptor) {
  int byte_count = 0;
  return ioctl(descriptor, SIOCOUTQNSD, &byte_count) == 0 && byte_count > 0;
}

TcpStatus read_tcp_status(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_unacked > 0,
          std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv)),
          std::chrono::microseconds(info.tcpi_rtt)};
}

void extend_stall_timeout(int descriptor, Duration stall_duration) {
  // Linux shortens the retransmission timer to what remains of this timeout, which caps its
  // backoff.
  const Duration timeout = std::max(kStallTimeout, stall_duration + kStallExtension);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT,
                    static_cast<unsigned>(timeout / 1ms));
}

void enable_abort_on_close(int descriptor) {
  set_socket_option(descriptor, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
}

}  // namespace roamlink
