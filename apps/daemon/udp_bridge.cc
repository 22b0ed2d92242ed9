#include "daemon/udp_bridge.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <cassert>
#include <optional>

#include "daemon/bridge_socket.h"

namespace roamlink {
namespace {

class UdpBridge final : public Media {
 public:
  explicit UdpBridge(BridgeSocket socket) : socket_(std::move(socket)) {}

  void start(EventLoop& loop, MediaObserver& observer, TimePoint /*start_time*/) override {
    assert(!watcher_);
    observer_ = &observer;
    watcher_.emplace(loop, socket_.get_descriptor(),
                     [this, &observer] { read_datagrams(observer); });
  }

  void stop() override {
    watcher_.reset();
    observer_ = nullptr;
  }

  void deliver_frame(CallId /*call*/, const Frame& frame) override {
    if (const auto warning = socket_.send_datagram(frame.payload);
        warning && observer_ != nullptr) {
      observer_->handle_media_warning(*warning);
    }
  }

 private:
  void read_datagrams(MediaObserver& observer) {
    std::array<std::uint8_t, kMaxFrameSize> buffer{};
    for (int index = 0; index < kMaxDatagramsPerWakeup; ++index) {
      const std::optional<std::size_t> size = socket_.receive_datagram(buffer);
      if (!size) {
        return;
      }
      if (*size <= buffer.size()) {
        observer.send_frame(ByteView(buffer).first(*size), {.age = socket_.read_datagram_age()});
      } else if (std::has_single_bit(++oversize_count_)) {
        observer.handle_media_warning(fmt::format(
            "dropped a datagram of {} bytes at --udp-bridge ({} so far): a frame has at most {} "
            "bytes; lower the sender's packet size",
            *size, oversize_count_, kMaxFrameSize));
      }
    }
  }

  BridgeSocket socket_;
  MediaObserver* observer_ = nullptr;
  std::uint64_t oversize_count_ = 0;
  std::optional<DescriptorWatcher> watcher_;
};

}  // namespace

Result<std::shared_ptr<Media>> open_udp_bridge(std::string_view bridge) {
  return parse_bridge_addresses(kUdpBridgeOption, bridge)
      .and_then(BridgeSocket::open)
      .map([](BridgeSocket socket) -> std::shared_ptr<Media> {
        return std::make_shared<UdpBridge>(std::move(socket));
      });
}

}  // namespace roamlink
