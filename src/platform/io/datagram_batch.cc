#include "platform/io/datagram_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/time_util.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

// Holds the largest UDP payload. The excess over 64 KiB spreads the slots over the cache sets.
constexpr std::size_t kSlotSize = 65536 + 192;
// The kernel's limits for one segmented send: UDP_MAX_SEGMENTS and the size of an IP packet.
constexpr std::size_t kMaxSegmentCount = 64;
constexpr std::size_t kMaxMessageSize = 65000;

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

bool can_append_segment(const SendBatch::Message& message, std::size_t size) {
  const bool ends_with_full_segment = message.size == message.segment_size * message.segment_count;
  return ends_with_full_segment && size > 0 && size <= message.segment_size &&
         message.segment_count < kMaxSegmentCount && message.size + size <= kMaxMessageSize;
}

}  // namespace

ReceiveBatch::ReceiveBatch(std::size_t message_count)
    : storage_(new std::uint8_t[message_count * kSlotSize]),
      slots_(message_count),
      headers_(message_count),
      used_message_count_(message_count) {
  wall_clock_.update_offset(compare_clock(CLOCK_REALTIME));
}

std::span<const ReceivedDatagram> ReceiveBatch::read_socket(int descriptor,
                                                            const SocketAddress& bound_address) {
  for (std::size_t index = 0; index < used_message_count_; ++index) {
    Slot& slot = slots_[index];
    slot.buffer = {.iov_base = &storage_[index * kSlotSize], .iov_len = kSlotSize};
    headers_[index].msg_hdr = {.msg_name = &slot.remote,
                               .msg_namelen = sizeof(slot.remote),
                               .msg_iov = &slot.buffer,
                               .msg_iovlen = 1,
                               .msg_control = &slot.control,
                               .msg_controllen = sizeof(slot.control)};
  }
  const int result = recvmmsg(descriptor, headers_.data(), headers_.size(), MSG_DONTWAIT, nullptr);
  used_message_count_ = std::max(result, 0);
  datagrams_.clear();
  if (used_message_count_ > 0) wall_clock_.update_offset(compare_clock(CLOCK_REALTIME));
  for (mmsghdr& header : std::span(headers_).first(used_message_count_)) {
    split_message(header, bound_address);
  }
  return datagrams_;
}

void ReceiveBatch::split_message(mmsghdr& header, const SocketAddress& bound_address) {
  msghdr& message = header.msg_hdr;
  const SocketAddress remote = to_socket_address(*static_cast<const sockaddr*>(message.msg_name));
  SocketAddress local = bound_address;
  std::size_t segment_size = header.msg_len;
  TimePoint arrival_time = kNever;
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      segment_size = read_control_value<int>(control);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMP) {
      const auto stamp = read_control_value<timeval>(control);
      arrival_time =
          wall_clock_.convert_timestamp(stamp.tv_sec * 1s + stamp.tv_usec * 1us).value_or(kNever);
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      local = to_socket_address(read_control_value<in_pktinfo>(control).ipi_addr, local.get_port());
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      local =
          to_socket_address(read_control_value<in6_pktinfo>(control).ipi6_addr, local.get_port());
    }
  }
  MutableByteView remaining(static_cast<std::uint8_t*>(message.msg_iov->iov_base), header.msg_len);
  do {
    const std::size_t size = std::min(segment_size, remaining.size());
    datagrams_.push_back({remote, local, remaining.first(size), arrival_time});
    remaining = remaining.subspan(size);
  } while (!remaining.empty());
}

void SendBatch::add_datagram(const DatagramHeader& header, ByteView payload) {
  if (messages_.empty() || messages_.back().header != header ||
      !can_append_segment(messages_.back(), payload.size())) {
    messages_.push_back(
        {.header = header, .offset = bytes_.size(), .segment_size = payload.size()});
  }
  messages_.back().size += payload.size();
  ++messages_.back().segment_count;
  bytes_.insert(bytes_.end(), payload.begin(), payload.end());
}

void SendBatch::remove_messages(std::size_t message_count) {
  if (message_count == messages_.size()) return clear();
  const std::size_t byte_count = messages_[message_count].offset;
  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(byte_count));
  messages_.erase(messages_.begin(),
                  messages_.begin() + static_cast<std::ptrdiff_t>(message_count));
  for (Message& message : messages_) message.offset -= byte_count;
}

void SendBatch::split_messages(std::size_t first_index) {
  const std::vector<Message> coalesced(messages_.begin() + static_cast<std::ptrdiff_t>(first_index),
                                       messages_.end());
  messages_.resize(first_index);
  for (const Message& message : coalesced) {
    for (std::size_t index = 0; index < message.segment_count; ++index) {
      const std::size_t offset = index * message.segment_size;
      const std::size_t size = std::min(message.segment_size, message.size - offset);
      messages_.push_back({message.header, message.offset + offset, size, size, 1});
    }
  }
}

void SendBatch::clear() {
  bytes_.clear();
  messages_.clear();
}

}  // namespace roamlink
