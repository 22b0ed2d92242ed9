#include "server/relay_service/xdp_socket.h"

#include <fmt/format.h>
#include <xdp/xsk.h>

#include <algorithm>
#include <thread>

#include "platform/io/file_descriptor.h"
#include "platform/io/native_address.h"

namespace roamlink {
namespace {

// The smallest that the kernel allows. It holds its headroom of 256 bytes and the largest datagram.
constexpr std::uint32_t kBufferSize = 2048;
// 8 ms of input at the rate of one core.
constexpr std::uint32_t kReceiveBufferCount = 8192;
// Short, so that a backlog stays in the relay's queues, which know priority and age.
constexpr std::uint32_t kSendBufferCount = 1024;
constexpr std::size_t kMemorySize = kBufferSize * (kReceiveBufferCount + kSendBufferCount);
// Without zero-copy support in the driver, frames in flight count toward the socket's send buffer.
constexpr int kKernelSendBufferSize = kSendBufferCount * kBufferSize;
// The kernel releases the queue of a process that has just ended in the background.
constexpr int kMaxBindAttemptCount = 100;
constexpr std::chrono::milliseconds kBindRetryDelay{50};

/// The kernel requires whole pages, and the largest have 64 KiB.
struct alignas(65536) Memory {
  std::array<std::uint8_t, kMemorySize> bytes;
};

}  // namespace

struct XdpSocket::Rings {
  std::unique_ptr<Memory> memory = std::make_unique<Memory>();
  xsk_ring_prod fill{};
  xsk_ring_cons completion{};
  xsk_ring_cons receive{};
  xsk_ring_prod send{};
  std::unique_ptr<xsk_umem, decltype(&xsk_umem__delete)> umem{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, decltype(&xsk_socket__delete)> socket{nullptr, xsk_socket__delete};

  [[nodiscard]] MutableByteView get_bytes(std::uint64_t offset, std::size_t size) const {
    return MutableByteView(memory->bytes).subspan(offset, size);
  }
  [[nodiscard]] std::uint32_t count_queued_frames() {
    return kSendBufferCount - xsk_prod_nb_free(&send, kSendBufferCount);
  }
};

XdpSocket::XdpSocket(const EthernetInterface& interface)
    : mac_(interface.mac),
      max_frame_size_(std::min<std::size_t>(kEthernetHeaderSize + interface.mtu, kBufferSize)),
      rings_(std::make_unique<Rings>()) {
  for (std::uint64_t index = 0; index < kReceiveBufferCount + kSendBufferCount; ++index) {
    (index < kSendBufferCount ? free_send_offsets_ : free_receive_offsets_)
        .push_back(index * kBufferSize);
  }
}

XdpSocket::~XdpSocket() = default;

Result<std::unique_ptr<XdpSocket>> XdpSocket::open(const EthernetInterface& interface,
                                                   std::uint32_t queue_index) {
  std::unique_ptr<XdpSocket> result(new XdpSocket(interface));
  Rings& rings = *result->rings_;
  const xsk_umem_config umem_config{
      .fill_size = kReceiveBufferCount, .comp_size = kSendBufferCount, .frame_size = kBufferSize};
  xsk_umem* umem = nullptr;
  if (const int error = xsk_umem__create(&umem, rings.memory.get(), kMemorySize, &rings.fill,
                                         &rings.completion, &umem_config)) {
    return make_system_error("cannot create an AF_XDP socket with locked memory", -error);
  }
  rings.umem.reset(umem);

  const xsk_socket_config socket_config{.rx_size = kReceiveBufferCount,
                                        .tx_size = kSendBufferCount,
                                        .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                                        .bind_flags = XDP_USE_NEED_WAKEUP};
  xsk_socket* socket = nullptr;
  int error = 0;
  for (int attempt = 0; attempt < kMaxBindAttemptCount; ++attempt) {
    error = xsk_socket__create(&socket, interface.name.c_str(), queue_index, umem, &rings.receive,
                               &rings.send, &socket_config);
    if (error != -EBUSY) break;
    std::this_thread::sleep_for(kBindRetryDelay);
  }
  if (error != 0) {
    return make_system_error(fmt::format("cannot bind an AF_XDP socket to queue {}", queue_index),
                             -error);
  }
  rings.socket.reset(socket);
  set_socket_option(result->get_descriptor(), SOL_SOCKET, SO_SNDBUFFORCE, kKernelSendBufferSize);
  result->return_receive_buffers();
  return result;
}

int XdpSocket::get_descriptor() const { return xsk_socket__fd(rings_->socket.get()); }

void XdpSocket::return_receive_buffers() {
  // The fill ring has room for all receive buffers.
  std::uint32_t index = 0;
  xsk_ring_prod__reserve(&rings_->fill, free_receive_offsets_.size(), &index);
  for (const std::uint64_t offset : free_receive_offsets_) {
    *xsk_ring_prod__fill_addr(&rings_->fill, index++) = offset;
  }
  xsk_ring_prod__submit(&rings_->fill, free_receive_offsets_.size());
  free_receive_offsets_.clear();
  if (xsk_ring_prod__needs_wakeup(&rings_->fill) != 0) {
    recv(get_descriptor(), nullptr, 0, MSG_DONTWAIT);
  }
}

std::span<const EthernetFrame> XdpSocket::receive_frames(std::size_t max_count) {
  return_receive_buffers();
  received_frames_.clear();
  std::uint32_t first_index = 0;
  const std::uint32_t count = xsk_ring_cons__peek(&rings_->receive, max_count, &first_index);
  for (std::uint32_t offset = 0; offset < count; ++offset) {
    const xdp_desc& descriptor = *xsk_ring_cons__rx_desc(&rings_->receive, first_index + offset);
    free_receive_offsets_.push_back(descriptor.addr);
    if (const auto frame =
            decode_ethernet_frame(rings_->get_bytes(descriptor.addr, descriptor.len))) {
      received_frames_.push_back(*frame);
    }
  }
  xsk_ring_cons__release(&rings_->receive, count);
  return received_frames_;
}

bool XdpSocket::queue_frame(EthernetFrame frame) {
  if (free_send_offsets_.empty()) return false;
  frame.source_mac = mac_;
  ByteWriter writer(rings_->get_bytes(free_send_offsets_.back(), max_frame_size_));
  encode_ethernet_frame(frame, writer);
  std::uint32_t index = 0;
  if (!writer.is_valid() || xsk_ring_prod__reserve(&rings_->send, 1, &index) == 0) return false;
  *xsk_ring_prod__tx_desc(&rings_->send, index) = {
      .addr = free_send_offsets_.back(), .len = static_cast<std::uint32_t>(writer.get_size())};
  xsk_ring_prod__submit(&rings_->send, 1);
  free_send_offsets_.pop_back();
  return true;
}

bool XdpSocket::send_frames() {
  // Without zero-copy support, the kernel sends 32 frames per call.
  for (std::uint32_t count = rings_->count_queued_frames();
       count > 0 && xsk_ring_prod__needs_wakeup(&rings_->send) != 0;) {
    send(get_descriptor(), nullptr, 0, MSG_DONTWAIT);
    if (const std::uint32_t previous = std::exchange(count, rings_->count_queued_frames());
        count == previous) {
      break;
    }
  }
  reclaim_sent_frames();
  return rings_->count_queued_frames() == 0;
}

void XdpSocket::reclaim_sent_frames() {
  std::uint32_t first_index = 0;
  const std::uint32_t count =
      xsk_ring_cons__peek(&rings_->completion, kSendBufferCount, &first_index);
  for (std::uint32_t offset = 0; offset < count; ++offset) {
    free_send_offsets_.push_back(
        *xsk_ring_cons__comp_addr(&rings_->completion, first_index + offset));
  }
  xsk_ring_cons__release(&rings_->completion, count);
}

}  // namespace roamlink
