#pragma once

#include <sys/socket.h>
#include <sys/time.h>

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "platform/io/clock_monitors.h"
#include "platform/io/native_address.h"
#include "roamlink/types.h"

// Buffers for UdpSocket. They are separate objects so that all sockets of a thread can share them.

namespace roamlink {

/// Space for the control messages of one datagram: packet information, segment size, and TOS or
/// timestamp.
struct alignas(cmsghdr) ControlBuffer {
  std::array<std::uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(int)) +
                               CMSG_SPACE(sizeof(timeval))>
      bytes;
};

struct ReceivedDatagram {
  SocketAddress remote;
  /// The address to which the datagram was sent. On a wildcard socket, it is specific only with
  /// UdpSocketOptions::reports_local_address.
  SocketAddress local;
  MutableByteView payload;  ///< May be empty, and may exceed `kMaxDatagramSize`.
  /// The kernel's timestamp on `read_clock()`, or `kNever`. See UdpSocket::enable_arrival_times.
  TimePoint arrival_time = kNever;
};

class ReceiveBatch {
 public:
  /// Each of the `message_count` messages is one datagram, or up to 64 that the kernel coalesced.
  /// Memory is committed only as far as it is written.
  explicit ReceiveBatch(std::size_t message_count = 32);

  /// Replaces the content with datagrams from one recvmmsg call on `descriptor`.
  std::span<const ReceivedDatagram> read_socket(int descriptor, const SocketAddress& bound_address);
  /// Returns true if the last read filled every message, so that more datagrams may be queued.
  [[nodiscard]] bool is_full() const { return used_message_count_ == headers_.size(); }

 private:
  struct Slot {
    NativeAddress remote;
    ControlBuffer control;
    iovec buffer;
  };

  void split_message(mmsghdr& header, const SocketAddress& bound_address);

  std::unique_ptr<std::uint8_t[]> storage_;  // NOLINT(*-avoid-c-arrays): left uninitialized.
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
  std::size_t used_message_count_;
  std::vector<ReceivedDatagram> datagrams_;
  WallClockConverter wall_clock_;
};

struct DatagramHeader {
  SocketAddress remote;
  /// The source address on a wildcard socket: `local` of a datagram from `remote`.
  std::optional<SocketAddress> source;
  /// The IPv4 TOS or IPv6 traffic class byte.
  std::uint8_t type_of_service = 0;

  friend bool operator==(const DatagramHeader&, const DatagramHeader&) = default;
};

/// A queue of outgoing datagrams. Consecutive datagrams with equal headers and sizes form one
/// message, which the kernel segments (UDP GSO).
class SendBatch {
 public:
  struct Message {
    DatagramHeader header;
    std::size_t offset = 0;
    std::size_t size = 0;
    std::size_t segment_size = 0;
    std::size_t segment_count = 0;
  };

  /// Appends a copy of `payload`.
  void add_datagram(const DatagramHeader& header, ByteView payload);
  /// Removes the first `message_count` messages.
  void remove_messages(std::size_t message_count);
  /// Makes each datagram of the messages from `first_index` on a message of its own.
  void split_messages(std::size_t first_index);
  void clear();

  [[nodiscard]] bool is_empty() const { return messages_.empty(); }
  [[nodiscard]] std::size_t get_byte_count() const { return bytes_.size(); }
  [[nodiscard]] std::span<const Message> get_messages() const { return messages_; }
  [[nodiscard]] ByteView get_payload(const Message& message) const {
    return ByteView(bytes_).subspan(message.offset, message.size);
  }

 private:
  Bytes bytes_;
  std::vector<Message> messages_;
};

}  // namespace roamlink
