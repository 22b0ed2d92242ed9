#pragma once

#include <poll.h>

#include <vector>

#include "platform/io/udp_socket.h"
#include "support/test_fleet.h"

namespace roamlink::test {

/// The time after which a test gives up on something that takes microseconds on an idle machine.
inline constexpr Duration kWaitTimeout = std::chrono::seconds(20);

inline bool is_readable(int descriptor, Duration timeout = {}) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(timeout / std::chrono::milliseconds(1))) == 1;
}

inline UdpSocket open_loopback_socket() {
  return UdpSocket::open({.address = parse_address("127.0.0.1:0"), .buffer_size = 1 << 20}).value();
}

struct CopiedDatagram {
  SocketAddress remote;
  SocketAddress local;
  Bytes payload;
};

/// Waits until `socket` has received at least `count` datagrams, and returns all of them.
inline std::vector<CopiedDatagram> receive_datagrams(const UdpSocket& socket, std::size_t count) {
  ReceiveBatch batch;
  std::vector<CopiedDatagram> datagrams;
  while (
      is_readable(socket.get_descriptor(), datagrams.size() < count ? kWaitTimeout : Duration())) {
    for (const auto& [remote, local, payload, arrival_time] : socket.receive_batch(batch)) {
      datagrams.push_back({remote, local, Bytes(payload.begin(), payload.end())});
    }
  }
  return datagrams;
}

inline std::vector<Bytes> receive_payloads(const UdpSocket& socket, std::size_t count) {
  std::vector<Bytes> payloads;
  for (CopiedDatagram& datagram : receive_datagrams(socket, count)) {
    payloads.push_back(std::move(datagram.payload));
  }
  return payloads;
}

/// Returns a SendFunction that fails with `error_number` for each message that `is_rejected`.
template <typename Predicate>
SendFunction make_failing_send_function(int error_number, Predicate is_rejected) {
  return [=](int descriptor, std::span<mmsghdr> messages) {
    if (!is_rejected(messages.front().msg_hdr)) {
      return send_native_messages(descriptor, messages.first(1));
    }
    errno = error_number;
    return -1;
  };
}

}  // namespace roamlink::test
