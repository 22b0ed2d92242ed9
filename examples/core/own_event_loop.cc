// Sends a file with the sans-I/O core, on the application's own IPv4 socket and poll() loop.
//
//   example_own_event_loop STATE_DIR PEER FILE

#include <netinet/in.h>
#include <poll.h>
#include <roamlink/core_support.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cstring>
#include <iostream>

namespace {

constexpr roamlink::LinkId kLink{0};

roamlink::TimePoint read_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return roamlink::TimePoint(std::chrono::seconds(time.tv_sec) + roamlink::Duration(time.tv_nsec));
}

roamlink::SocketAddress convert_address(const sockaddr_in& address) {
  return {{reinterpret_cast<const std::uint8_t*>(&address.sin_addr), sizeof(address.sin_addr)},
          ntohs(address.sin_port)};
}

/// A socket on the wildcard address, and a cache that keeps nothing.
class Platform final : public roamlink::DatagramSink, public roamlink::StateCache {
 public:
  [[nodiscard]] int get_socket() const { return socket_; }

  [[nodiscard]] std::optional<roamlink::SocketAddress> bind_socket() const {
    sockaddr_in address{.sin_family = AF_INET};
    socklen_t size = sizeof(address);
    auto* const native = reinterpret_cast<sockaddr*>(&address);
    if (bind(socket_, native, size) != 0 || getsockname(socket_, native, &size) != 0) return {};
    return convert_address(address);
  }

  void read_socket(roamlink::EndpointCore& core) const {
    std::array<std::uint8_t, roamlink::kMaxDatagramSize> buffer{};
    sockaddr_in source{};
    socklen_t source_size = sizeof(source);
    ssize_t size = 0;
    while ((size = recvfrom(socket_, buffer.data(), buffer.size(), 0,
                            reinterpret_cast<sockaddr*>(&source), &source_size)) >= 0) {
      core.handle_datagram({kLink, convert_address(source)}, std::span(buffer).first(size),
                           read_time());
    }
  }

  void send_datagram(const roamlink::Route& route, roamlink::TrafficClass /*traffic_class*/,
                     roamlink::ByteView payload) override {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(route.remote.get_port())};
    std::memcpy(&address.sin_addr, route.remote.get_ip().data(), sizeof(address.sin_addr));
    sendto(socket_, payload.data(), payload.size(), 0, reinterpret_cast<sockaddr*>(&address),
           sizeof(address));
  }

  std::optional<roamlink::Bytes> load_value(std::string_view /*key*/) override { return {}; }
  void store_value(std::string_view /*key*/, roamlink::ByteView /*value*/) override {}

 private:
  int socket_ = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
};

int report_failure(std::string_view message) {
  std::cerr << message << '\n';
  return 1;
}

int run_loop(roamlink::EndpointCore& core, const Platform& platform, int wakeup_descriptor) {
  while (true) {
    core.advance(read_time());
    while (const std::optional<roamlink::Event> event = core.poll_event()) {
      const auto* const change = std::get_if<roamlink::TransferEvent>(&*event);
      if (const auto* failure = std::get_if<roamlink::TransferFailedEvent>(change)) {
        return report_failure(failure->message);
      }
      if (const auto* completion = std::get_if<roamlink::TransferCompletedEvent>(change)) {
        core.get_transfers().confirm_transfer(completion->transfer, read_time());
        core.close_connections(read_time());
        core.advance(read_time());
        return 0;
      }
    }
    const roamlink::TimePoint now = read_time();
    const auto wakeup_time = std::clamp(core.get_next_timeout(), now, now + std::chrono::hours(1));
    std::array<pollfd, 2> entries{{{platform.get_socket(), POLLIN}, {wakeup_descriptor, POLLIN}}};
    poll(entries.data(), entries.size(),
         static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(wakeup_time - now).count()));
    eventfd_t wakeup_count = 0;
    eventfd_read(wakeup_descriptor, &wakeup_count);
    platform.read_socket(core);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 4)
    return report_failure("usage: example_own_event_loop STATE_DIR PEER FILE");
  const std::filesystem::path state_directory = arguments[1];
  const auto identity = roamlink::open_device_identity(state_directory);
  if (!identity) return report_failure(identity.error().message);

  Platform platform;
  const std::optional<roamlink::SocketAddress> address = platform.bind_socket();
  if (!address) return report_failure("cannot bind a UDP socket");
  const int wakeup_descriptor = eventfd(0, EFD_NONBLOCK);
  const auto storage =
      roamlink::create_threaded_transfer_storage([=] { eventfd_write(wakeup_descriptor, 1); });
  roamlink::EndpointCore core(*identity,
                              {platform, roamlink::get_system_random(), platform, *storage},
                              {.transfer = {.record_directory = state_directory / "transfers",
                                            .resumes_stored_transfers = false}},
                              read_time());
  core.add_link(kLink, {.name = "default", .addresses = {*address}}, read_time());

  const std::string path = std::filesystem::absolute(arguments[3]);
  const auto transfer = core.get_transfers().send_file(arguments[2], path, {}, read_time());
  if (!transfer) return report_failure(transfer.error().message);
  return run_loop(core, platform, wakeup_descriptor);
}
