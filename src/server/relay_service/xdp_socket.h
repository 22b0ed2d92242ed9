#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "roamlink/error.h"
#include "wire/ethernet_frame.h"

namespace roamlink {

struct EthernetInterface {
  std::string name;
  MacAddress mac{};
  std::size_t mtu = 0;
};

/// An AF_XDP socket on one queue of an interface. Sends and receives UDP datagrams as Ethernet
/// frames, past the kernel's IP stack and firewall. Not thread-safe.
class XdpSocket {
 public:
  [[nodiscard]] static Result<std::unique_ptr<XdpSocket>> open(const EthernetInterface& interface,
                                                               std::uint32_t queue_index);
  XdpSocket(const XdpSocket&) = delete;
  XdpSocket& operator=(const XdpSocket&) = delete;
  ~XdpSocket();

  [[nodiscard]] int get_descriptor() const;

  /// Returns up to `max_count` received frames, which are valid until the next call.
  [[nodiscard]] std::span<const EthernetFrame> receive_frames(std::size_t max_count);
  /// Queues `frame` with the interface's MAC address as its source. Returns false if it exceeds the
  /// MTU or if the send ring is full.
  [[nodiscard]] bool queue_frame(EthernetFrame frame);
  /// Passes queued frames to the driver. Returns false if some remain for a later call.
  bool send_frames();

 private:
  struct Rings;

  explicit XdpSocket(const EthernetInterface& interface);
  void return_receive_buffers();
  void reclaim_sent_frames();

  MacAddress mac_;
  std::size_t max_frame_size_;
  std::unique_ptr<Rings> rings_;
  std::vector<std::uint64_t> free_send_offsets_;
  /// The buffers that the kernel does not have: those of `received_frames_`.
  std::vector<std::uint64_t> free_receive_offsets_;
  std::vector<EthernetFrame> received_frames_;
};

}  // namespace roamlink
