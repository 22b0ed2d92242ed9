#include "platform/io/udp_socket.h"

#include <fmt/format.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace roamlink {
namespace {

constexpr std::size_t kMaxMessagesPerCall = 64;
constexpr int kEnabled = 1;

struct MessageStorage {
  NativeAddress remote;
  ControlBuffer control;
  iovec buffer;
};

template <typename Value>
void append_control(msghdr& header, int level, int type, const Value& value) {
  auto* const start = static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen;
  const cmsghdr control{
      .cmsg_len = CMSG_LEN(sizeof(value)), .cmsg_level = level, .cmsg_type = type};
  std::memset(start, 0, CMSG_SPACE(sizeof(value)));
  std::memcpy(start, &control, sizeof(control));
  std::memcpy(start + CMSG_LEN(0), &value, sizeof(value));
  header.msg_controllen += CMSG_SPACE(sizeof(value));
}

void append_source_address(msghdr& header, const SocketAddress& source, AddressFamily family) {
  const NativeAddress native = to_native_address(source, family);
  if (family == AddressFamily::kIpv4) {
    append_control(header, IPPROTO_IP, IP_PKTINFO,
                   in_pktinfo{.ipi_spec_dst = native.ipv4.sin_addr});
  } else {
    append_control(header, IPPROTO_IPV6, IPV6_PKTINFO,
                   in6_pktinfo{.ipi6_addr = native.ipv6.sin6_addr});
  }
}

void append_send_options(msghdr& header, const SendBatch::Message& message) {
  if (message.segment_count > 1) {
    append_control(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(message.segment_size));
  }
  if (const int value = message.header.type_of_service; value != 0) {
    const bool is_ipv4 = message.header.remote.get_family() == AddressFamily::kIpv4;
    append_control(header, is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_TOS : IPV6_TCLASS,
                   value);
  }
}

/// A segment above the interface's MTU fails its whole message: with EINVAL before Linux 6.14, and
/// with EMSGSIZE since.
bool may_succeed_without_options(const SendBatch::Message& message, int error_number) {
  const bool is_rejected = error_number == EIO || error_number == EINVAL;
  if (message.segment_count > 1) return is_rejected || error_number == EMSGSIZE;
  return is_rejected && message.header.type_of_service != 0;
}

void set_buffer_size(int descriptor, int privileged_option, int option, int size) {
  if (!set_socket_option(descriptor, SOL_SOCKET, privileged_option, size)) {
    set_socket_option(descriptor, SOL_SOCKET, option, size);
  }
}

void apply_options(int descriptor, const UdpSocketOptions& options) {
  const bool is_ipv6 = options.address.get_family() == AddressFamily::kIpv6;
  if (is_ipv6) {
    set_socket_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, options.is_dual_stack ? 0 : 1);
  }
  if (options.shares_port) {
    // SO_REUSEADDR on a unicast port would let any local user bind it too. SO_REUSEPORT on a group
    // would distribute one interface's datagrams over the sockets of all interfaces.
    const bool is_multicast = options.address.get_scope() == AddressScope::kMulticast;
    set_socket_option(descriptor, SOL_SOCKET, is_multicast ? SO_REUSEADDR : SO_REUSEPORT, kEnabled);
  }
  if (options.reports_local_address) {
    set_socket_option(descriptor, is_ipv6 ? IPPROTO_IPV6 : IPPROTO_IP,
                      is_ipv6 ? IPV6_RECVPKTINFO : IP_PKTINFO, kEnabled);
  }
  if (options.buffer_size > 0) {
    set_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, options.buffer_size);
    set_buffer_size(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, options.buffer_size);
  }
}

ip_mreqn make_ipv4_request(const MulticastInterface& interface) {
  if (interface.index != 0) return {.imr_ifindex = interface.index};
  return {.imr_address = to_native_address(interface.address, AddressFamily::kIpv4).ipv4.sin_addr};
}

}  // namespace

int send_native_messages(int descriptor, std::span<mmsghdr> messages) {
  return sendmmsg(descriptor, messages.data(), messages.size(), MSG_DONTWAIT);
}

Result<UdpSocket> UdpSocket::open(const UdpSocketOptions& options) {
  const AddressFamily family = options.address.get_family();
  FileDescriptor descriptor(
      socket(to_native_family(family), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) return make_system_error("cannot create a UDP socket");
  if (options.hook && !options.hook(descriptor.get()))
    return make_error(ErrorCode::kUnavailable, "bind_socket refused a UDP socket");
  apply_options(descriptor.get(), options);
  NativeAddress native = to_native_address(options.address, family);
  if (family == AddressFamily::kIpv6) native.ipv6.sin6_scope_id = options.scope_id;
  if ((options.interface_index != 0 &&
       !set_socket_option(descriptor.get(), SOL_SOCKET, SO_BINDTOIFINDEX,
                          options.interface_index)) ||
      bind(descriptor.get(), &native.generic, native.get_size()) != 0) {
    const int error_number = errno;
    return make_system_error(fmt::format("cannot bind UDP address {}", options.address.to_string()),
                             error_number);
  }
  return adopt(std::move(descriptor));
}

Result<UdpSocket> UdpSocket::adopt(FileDescriptor descriptor) {
  descriptor.set_close_on_fork();
  const Result<SocketAddress> address = read_local_address(descriptor.get());
  if (!address) return tl::unexpected(address.error());
  int protocol = 0;
  socklen_t size = sizeof(protocol);
  getsockopt(descriptor.get(), SOL_SOCKET, SO_PROTOCOL, &protocol, &size);
  if (protocol != IPPROTO_UDP || address->get_port() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the descriptor is not a bound UDP socket");
  }
  NativeAddress peer{};
  size = sizeof(peer);
  if (getpeername(descriptor.get(), &peer.generic, &size) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the UDP socket is connected, so it would receive from only one address");
  }
  set_socket_option(descriptor.get(), SOL_UDP, UDP_GRO, kEnabled);
  // The protocol probes each path's MTU, so the kernel must neither fragment nor trust ICMP.
  set_socket_option(descriptor.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (address->get_family() == AddressFamily::kIpv6) {
    set_socket_option(descriptor.get(), IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  }
  UdpSocket socket(std::move(descriptor), *address);
  // Before Linux 4.18, a send ignores the segment size and joins the datagrams into one.
  socket.uses_send_options_ = set_socket_option(socket.get_descriptor(), SOL_UDP, UDP_SEGMENT, 0);
  return socket;
}

void UdpSocket::enable_arrival_times() {
  set_socket_option(descriptor_.get(), SOL_SOCKET, SO_TIMESTAMP, kEnabled);
}

void UdpSocket::set_receive_buffer_size(int size) {
  set_buffer_size(descriptor_.get(), SO_RCVBUFFORCE, SO_RCVBUF, size);
}

Result<void> UdpSocket::join_multicast_group(const SocketAddress& group,
                                             const MulticastInterface& interface) {
  const NativeAddress native = to_native_address(group, group.get_family());
  bool has_joined = false;
  if (group.get_family() == AddressFamily::kIpv4) {
    ip_mreqn request = make_ipv4_request(interface);
    request.imr_multiaddr = native.ipv4.sin_addr;
    has_joined = set_socket_option(descriptor_.get(), IPPROTO_IP, IP_MULTICAST_ALL, 0) &&
                 set_socket_option(descriptor_.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, request);
  } else {
    has_joined =
        set_socket_option(descriptor_.get(), IPPROTO_IPV6, IPV6_JOIN_GROUP,
                          ipv6_mreq{native.ipv6.sin6_addr, static_cast<unsigned>(interface.index)});
  }
  if (has_joined) return {};
  return make_system_error("cannot join the multicast group");
}

Result<void> UdpSocket::set_multicast_interface(const MulticastInterface& interface) {
  const bool is_set =
      local_address_.get_family() == AddressFamily::kIpv4
          ? set_socket_option(descriptor_.get(), IPPROTO_IP, IP_MULTICAST_IF,
                              make_ipv4_request(interface))
          : set_socket_option(descriptor_.get(), IPPROTO_IPV6, IPV6_MULTICAST_IF, interface.index);
  if (is_set) return {};
  return make_system_error("cannot select the interface for multicast");
}

SendReport UdpSocket::send_batch(SendBatch& batch, BlockedSendPolicy policy) {
  SendReport report;
  bool uses_options = uses_send_options_;
  if (!uses_options) batch.split_messages(0);
  // The message that failed with options. Only its success without them shows that they are the
  // cause: a segment above the interface's MTU gives the same errors.
  std::optional<std::size_t> retried_index;
  std::size_t index = 0;
  while (index < batch.get_messages().size()) {
    const int result = send_messages(batch, index, uses_options);
    const int error_number = errno;
    if (result > 0) {
      if (retried_index == index) uses_send_options_ = false;
      for (const auto& message : batch.get_messages().subspan(index, result)) {
        report.sent_count += message.segment_count;
      }
      index += result;
      continue;
    }
    const SendBatch::Message& message = batch.get_messages()[index];
    if (uses_options && may_succeed_without_options(message, error_number)) {
      uses_options = false;
      retried_index = index;
      batch.split_messages(index);
      continue;
    }
    report.error_number = error_number;
    const bool is_blocked =
        error_number == EAGAIN || error_number == ENOBUFS || error_number == ENOMEM;
    if (is_blocked && policy == BlockedSendPolicy::kKeep) break;
    report.dropped_count += message.segment_count;
    ++index;
  }
  batch.remove_messages(index);
  return report;
}

int UdpSocket::send_messages(const SendBatch& batch, std::size_t first_index, bool uses_options) {
  std::array<MessageStorage, kMaxMessagesPerCall> storage;  // NOLINT(*-member-init): set below.
  std::array<mmsghdr, kMaxMessagesPerCall> headers;         // NOLINT(*-member-init): set below.
  const auto messages = batch.get_messages().subspan(first_index);
  const std::size_t message_count = std::min(messages.size(), kMaxMessagesPerCall);
  const AddressFamily family = local_address_.get_family();
  for (std::size_t index = 0; index < message_count; ++index) {
    const SendBatch::Message& message = messages[index];
    const ByteView payload = batch.get_payload(message);
    MessageStorage& slot = storage[index];
    slot.remote = to_native_address(message.header.remote, family);
    slot.buffer = {.iov_base = const_cast<std::uint8_t*>(payload.data()),
                   .iov_len = payload.size()};
    headers[index] = {.msg_hdr = {.msg_name = &slot.remote,
                                  .msg_namelen = slot.remote.get_size(),
                                  .msg_iov = &slot.buffer,
                                  .msg_iovlen = 1,
                                  .msg_control = &slot.control}};
    msghdr& header = headers[index].msg_hdr;
    if (message.header.source) append_source_address(header, *message.header.source, family);
    if (uses_options) append_send_options(header, message);
  }
  return send_function_(descriptor_.get(), std::span(headers).first(message_count));
}

int UdpSocket::send_datagram(const SocketAddress& remote, ByteView payload) {
  const NativeAddress native = to_native_address(remote, local_address_.get_family());
  const ssize_t result = sendto(descriptor_.get(), payload.data(), payload.size(), MSG_DONTWAIT,
                                &native.generic, native.get_size());
  return result < 0 ? errno : 0;
}

}  // namespace roamlink
