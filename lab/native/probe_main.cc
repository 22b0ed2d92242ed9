// One end of a voice call, outside the product. Sends a numbered RTP packet every 20 ms to a UDP
// bridge and prints each packet sent or received with its time on the true clock.

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/net_tstamp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <cstring>
#include <fstream>
#include <iostream>
#include <iterator>
#include <vector>

#include "lab/native/system.h"

namespace roamlink::lab {
namespace {

constexpr std::chrono::milliseconds kFrameInterval{20};
constexpr std::size_t kPayloadSize = 68;  // With the RTP header, an 80-byte frame.
constexpr std::uint32_t kRtpVersionAndPayloadType = 0x806f0000;  // Version 2, dynamic type 111.
constexpr std::uint32_t kRtpTicksPerFrame = 960;                 // Opus uses a 48 kHz RTP clock.
constexpr std::size_t kMaxDatagramSize = 2048;
constexpr std::size_t kControlSize = 256;

struct Message {
  TimePoint time;
  std::vector<std::uint8_t> bytes;
};

struct Options {
  std::uint16_t listen_port = 0;
  std::string target_address = "127.0.0.1";
  std::uint16_t target_port = 0;
  std::uint32_t stream_id = 0;
  std::string payload_path;
  std::size_t padding_size = 0;
};

void print_event(std::string_view event) {
  std::cout << fmt::format(R"({{"event":"{}"}})", event) << '\n' << std::flush;
}

void print_frame(std::string_view event, TimePoint time, std::span<const std::uint8_t> frame) {
  std::cout << fmt::format(R"({{"event":"{}","time":{:.6f},"frame":"{:02x}"}})", event,
                           to_seconds(time), fmt::join(frame, ""))
            << '\n'
            << std::flush;
}

class Probe {
 public:
  explicit Probe(const Options& options)
      : stream_id_(options.stream_id),
        padding_size_(options.padding_size),
        descriptor_(check_result(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), "socket")),
        target_{AF_INET, htons(options.target_port), {inet_addr(options.target_address.c_str())}} {
    const int flags = SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_TX_SCHED |
                      SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_OPT_TSONLY;
    check_result(setsockopt(descriptor_, SOL_SOCKET, SO_TIMESTAMPING, &flags, sizeof(flags)),
                 "setsockopt");
    const sockaddr_in local{AF_INET, htons(options.listen_port)};
    check_result(bind(descriptor_, reinterpret_cast<const sockaddr*>(&local), sizeof(local)),
                 "bind");
    std::ifstream payload_file(options.payload_path, std::ios::binary);
    payloads_.assign(std::istreambuf_iterator<char>(payload_file), {});
    payloads_.resize(std::max(payloads_.size() / kPayloadSize, std::size_t{1}) * kPayloadSize);
  }

  /// Talks after a '1' on stdin, is silent after a '0' and answers any other byte with a
  /// `synchronized` event. Returns at the end of stdin.
  void run() {
    print_event("ready");
    std::array descriptors{pollfd{STDIN_FILENO, POLLIN}, pollfd{descriptor_, POLLIN}};
    std::optional<TimePoint> next_send_time;
    while (true) {
      poll_until(descriptors, next_send_time);
      if (next_send_time && Clock::now() >= *next_send_time) {
        send_frame();
        *next_send_time += kFrameInterval;
      }
      while (const std::optional<Message> message = read_message(0)) {
        print_frame("received", message->time, message->bytes);
      }
      if (descriptors[0].revents != 0) {
        char command = 0;
        if (read(STDIN_FILENO, &command, 1) != 1) {
          return;
        }
        if (command == '1') {
          next_send_time = next_send_time.value_or(Clock::now());
        } else if (command == '0') {
          next_send_time.reset();
        } else {
          print_event("synchronized");
        }
      }
    }
  }

 private:
  void send_frame() {
    const std::array header{htonl(kRtpVersionAndPayloadType | (frame_index_ & 0xffff)),
                            htonl(frame_index_ * kRtpTicksPerFrame), htonl(stream_id_)};
    std::vector<std::uint8_t> frame(sizeof(header) + kPayloadSize + padding_size_);
    std::memcpy(frame.data(), header.data(), sizeof(header));
    std::memcpy(&frame[sizeof(header)], &payloads_[frame_index_ * kPayloadSize % payloads_.size()],
                kPayloadSize);
    ++frame_index_;
    const TimePoint fallback_time = Clock::now();
    // A frame that the kernel refuses has no timestamp, and counts as submitted and lost.
    sendto(descriptor_, frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&target_),
           sizeof(target_));
    const std::optional<Message> report = read_message(MSG_ERRQUEUE);
    print_frame("sent", report ? report->time : fallback_time, frame);
  }

  /// Both ends use the kernel's timestamps, so that the scheduling of a probe adds no delay.
  [[nodiscard]] std::optional<Message> read_message(int flags) const {
    std::vector<std::uint8_t> bytes(kMaxDatagramSize);
    alignas(cmsghdr) std::array<char, kControlSize> control{};
    iovec vector{bytes.data(), bytes.size()};
    msghdr message{.msg_iov = &vector,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const auto size = recvmsg(descriptor_, &message, flags);
    if (size < 0) {
      return std::nullopt;
    }
    bytes.resize(static_cast<std::size_t>(size));
    timespec timestamp{};  // SCM_TIMESTAMPING is the first control message.
    std::memcpy(&timestamp, &control[CMSG_LEN(0)], sizeof(timestamp));
    return Message{convert_kernel_timestamp(timestamp), std::move(bytes)};
  }

  std::uint32_t stream_id_;
  std::size_t padding_size_;
  int descriptor_;
  sockaddr_in target_;
  std::vector<char> payloads_;
  std::uint32_t frame_index_ = 0;
};

}  // namespace
}  // namespace roamlink::lab

int main(int argc, char** argv) try {
  roamlink::lab::Options options;
  CLI::App app("Voice probe of the Roamlink lab; see docs/lab.md");
  app.add_option("--listen-port", options.listen_port)->required();
  app.add_option("--target-address", options.target_address)->check(CLI::ValidIPV4);
  app.add_option("--target-port", options.target_port)->required();
  app.add_option("--stream-id", options.stream_id, "RTP SSRC")->required();
  app.add_option("--payloads", options.payload_path, "File of 68-byte payloads, sent in a loop")
      ->check(CLI::ExistingFile);
  app.add_option("--padding", options.padding_size, "Zero bytes to append to each frame");
  CLI11_PARSE(app, argc, argv);
  roamlink::lab::request_accurate_timers();
  roamlink::lab::Probe(options).run();
  return 0;
} catch (const std::exception& error) {
  std::cerr << "roamlink-lab-probe: " << error.what() << '\n';
  return 1;
}
