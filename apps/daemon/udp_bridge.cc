#include "daemon/udp_bridge.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <array>
#include <bit>
#include <cassert>
#include <optional>

#include "platform/io/native_address.h"

namespace roamlink {
namespace {

/// Lets the loop serve other descriptors during a flood.
constexpr int kMaxDatagramsPerWakeup = 64;

class UdpBridge final : public Media {
 public:
  UdpBridge(FileDescriptor socket, const SocketAddress& forward_address)
      : socket_(std::move(socket)),
        forward_address_(to_native_address(forward_address, forward_address.get_family())) {
    (void)read_datagram_age();  // The first request makes the kernel record arrival times.
  }

  void start(EventLoop& loop, MediaObserver& observer, TimePoint /*start_time*/) override {
    assert(!watcher_);
    observer_ = &observer;
    watcher_.emplace(loop, socket_.get(), [this, &observer] { read_datagrams(observer); });
  }

  void stop() override {
    watcher_.reset();
    observer_ = nullptr;
  }

  void deliver_frame(CallId /*call*/, const Frame& frame) override {
    // A frame that cannot be sent now is lost, because it would be late afterwards.
    if (sendto(socket_.get(), frame.payload.data(), frame.payload.size(), MSG_DONTWAIT,
               &forward_address_.generic, forward_address_.get_size()) >= 0) {
      return;
    }
    const std::string cause = std::generic_category().message(errno);
    if (observer_ != nullptr && std::has_single_bit(++unsent_count_)) {
      observer_->handle_media_warning(fmt::format(
          "cannot send a frame to FORWARD of --udp-bridge ({} so far): {}", unsent_count_, cause));
    }
  }

 private:
  void read_datagrams(MediaObserver& observer) {
    std::array<std::uint8_t, kMaxFrameSize> buffer{};
    for (int index = 0; index < kMaxDatagramsPerWakeup; ++index) {
      const ssize_t size =
          recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT | MSG_TRUNC);
      if (size < 0) {
        return;
      }
      if (size <= std::ssize(buffer)) {
        observer.send_frame(ByteView(buffer).first(static_cast<std::size_t>(size)),
                            {.age = read_datagram_age()});
      } else if (std::has_single_bit(++oversize_count_)) {
        observer.handle_media_warning(fmt::format(
            "dropped a datagram of {} bytes at --udp-bridge ({} so far): a frame has at most {} "
            "bytes; lower the sender's packet size",
            size, oversize_count_, kMaxFrameSize));
      }
    }
  }

  /// Returns how long the last datagram waited in the socket, for example while this process was
  /// descheduled. The kernel records the arrival on the wall clock only.
  [[nodiscard]] Duration read_datagram_age() const {
    timespec time{};
    if (ioctl(socket_.get(), SIOCGSTAMPNS, &time) != 0) {
      return {};
    }
    const Duration arrival = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    return std::max(std::chrono::system_clock::now().time_since_epoch() - arrival, {});
  }

  FileDescriptor socket_;
  NativeAddress forward_address_;
  MediaObserver* observer_ = nullptr;
  std::uint64_t oversize_count_ = 0;
  std::uint64_t unsent_count_ = 0;
  std::optional<DescriptorWatcher> watcher_;
};

/// Returns true if LISTEN is on loopback and FORWARD is no address of this host.
bool is_forward_unreachable(const BridgeAddresses& addresses) {
  const AddressFamily family = addresses.forward.get_family();
  const NativeAddress address = to_native_address(addresses.forward.with_port(0), family);
  const FileDescriptor probe(socket(to_native_family(family), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return addresses.listen.get_scope() == AddressScope::kLoopback &&
         bind(probe.get(), &address.generic, address.get_size()) != 0 && errno == EADDRNOTAVAIL;
}

}  // namespace

Result<BridgeAddresses> parse_bridge_addresses(std::string_view text) {
  const auto make_parse_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("invalid --udp-bridge '{}': {}", text, cause));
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
  return BridgeAddresses{*listen, *forward};
}

Result<std::shared_ptr<Media>> open_udp_bridge(const BridgeAddresses& addresses) {
  if (is_forward_unreachable(addresses)) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("--udp-bridge cannot send from loopback address {} to {} on "
                                  "another host; use a LISTEN address on that host's network",
                                  addresses.listen.to_string(), addresses.forward.to_string()));
  }
  // UdpSocket is not used because it coalesces datagrams, which then share one arrival time.
  const AddressFamily family = addresses.listen.get_family();
  const NativeAddress address = to_native_address(addresses.listen, family);
  FileDescriptor descriptor(socket(to_native_family(family), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (descriptor.get() < 0 || bind(descriptor.get(), &address.generic, address.get_size()) != 0) {
    const std::string cause = std::generic_category().message(errno);
    return make_error(ErrorCode::kUnavailable,
                      fmt::format("cannot bind --udp-bridge to {}: {}; use another LISTEN address",
                                  addresses.listen.to_string(), cause));
  }
  return std::make_shared<UdpBridge>(std::move(descriptor), addresses.forward);
}

}  // namespace roamlink
