#pragma once

#include <sys/socket.h>

#include <functional>
#include <span>

#include "platform/io/datagram_batch.h"
#include "platform/io/file_descriptor.h"
#include "platform/io/socket_hook.h"

namespace roamlink {

/// Has the contract of sendmmsg. Tests substitute it to inject errors.
using SendFunction = std::function<int(int descriptor, std::span<mmsghdr> messages)>;

/// Calls sendmmsg without blocking.
int send_native_messages(int descriptor, std::span<mmsghdr> messages);

struct UdpSocketOptions {
  /// The address to bind. Port 0 selects a free port.
  SocketAddress address;
  /// Restricts the socket to one interface, whatever the routing table prefers. 0 means any.
  int interface_index = 0;
  /// The interface of a link-scoped IPv6 `address`. Unlike `interface_index`, it needs no
  /// privilege.
  int scope_id = 0;
  /// Makes a socket on [::] serve IPv4 too.
  bool is_dual_stack = false;
  /// Lets other sockets bind `address`: any socket for a multicast group, else those of this user.
  bool shares_port = false;
  /// Fills ReceivedDatagram::local on a wildcard socket.
  bool reports_local_address = false;
  /// The size in bytes of each kernel buffer; 0 keeps the default. Without CAP_NET_ADMIN the kernel
  /// limits it to net.core.rmem_max and wmem_max.
  int buffer_size = 0;
  SocketHook hook;
};

/// Names an interface by its index or, for IPv4 if that is 0, by one of its addresses.
struct MulticastInterface {
  int index = 0;
  SocketAddress address;
};

struct SendReport {
  std::size_t sent_count = 0;
  std::size_t dropped_count = 0;
  /// The errno of the last failure, or 0.
  int error_number = 0;
};

/// What happens to the rest of a batch after EAGAIN, ENOBUFS or ENOMEM.
enum class BlockedSendPolicy : std::uint8_t { kDrop, kKeep };

/// A non-blocking UDP socket that sends and receives in batches and never fragments.
/// One thread may send while another receives.
class UdpSocket {
 public:
  /// Fails with kAlreadyExists if the port is in use.
  [[nodiscard]] static Result<UdpSocket> open(const UdpSocketOptions& options);
  /// Takes over a bound, unconnected UDP socket.
  [[nodiscard]] static Result<UdpSocket> adopt(FileDescriptor descriptor);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  /// Returns the bound address, with the port that the kernel selected.
  [[nodiscard]] const SocketAddress& get_local_address() const { return local_address_; }

  /// Receives the datagrams for `group` that arrive on `interface`, and on no other.
  Result<void> join_multicast_group(const SocketAddress& group,
                                    const MulticastInterface& interface);
  /// Makes datagrams to a group leave through `interface`.
  Result<void> set_multicast_interface(const MulticastInterface& interface);

  /// Fills ReceivedDatagram::arrival_time from now on.
  void enable_arrival_times();
  /// Datagrams that are already queued stay, even if they exceed `size`.
  void set_receive_buffer_size(int size);

  /// Returns queued datagrams, or none. They are valid until the next use of `batch`.
  std::span<const ReceivedDatagram> receive_batch(ReceiveBatch& batch) const {
    return batch.read_socket(descriptor_.get(), local_address_);
  }

  /// Sends the datagrams of `batch` in order, and removes them. A datagram that fails is dropped
  /// and does not affect the others. If the interface rejects segmentation or a type of service,
  /// the datagrams are sent again without either, and the socket stops using them.
  SendReport send_batch(SendBatch& batch, BlockedSendPolicy policy = BlockedSendPolicy::kDrop);
  /// Sends one datagram. Returns 0 or an errno.
  int send_datagram(const SocketAddress& remote, ByteView payload);

  void set_send_function(SendFunction function) { send_function_ = std::move(function); }
  [[nodiscard]] bool uses_send_options() const { return uses_send_options_; }

 private:
  UdpSocket(FileDescriptor descriptor, const SocketAddress& local_address)
      : descriptor_(std::move(descriptor)), local_address_(local_address) {}

  /// Passes the leading messages from `first_index` to one system call, and returns its result.
  int send_messages(const SendBatch& batch, std::size_t first_index, bool uses_options);

  FileDescriptor descriptor_;
  SocketAddress local_address_;
  SendFunction send_function_ = send_native_messages;
  bool uses_send_options_ = true;
};

}  // namespace roamlink
