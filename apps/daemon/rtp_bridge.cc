#include "daemon/rtp_bridge.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <set>

#include "audio_io/frame_clock.h"
#include "crypto/random_sources.h"
#include "platform/io/clock.h"
#include "rtp/rtp_receiver.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

/// Twice a call's default maximum, so that the second encoding adds little distortion.
constexpr std::uint32_t kOutputBitrate = 64'000;
/// The time within which the source notices the end of its call.
constexpr Duration kMaxPollDuration = milliseconds(20);
/// A datagram that has waited longer, because this process was stalled, is not played late.
constexpr Duration kMaxDatagramAge = milliseconds(100);
/// Packets that are missed by more, because this process was stalled, are omitted: a burst of them
/// would stay in the receiver's buffer as delay.
constexpr Duration kMaxPacketLag = milliseconds(140);
/// The previous call plays its frames for at most one deadline.
constexpr Duration kReleaseTimeout = kMaxFrameDeadline + std::chrono::seconds(1);

}  // namespace

class RtpPort::Source final : public AudioSource {
 public:
  explicit Source(std::shared_ptr<RtpPort> port)
      : port_(std::move(port)), receiver_(port_->first_header_.payload_type) {}

  Result<CapturedFrame> read_frame(std::span<float> samples) override {
    read_datagrams();
    const TimePoint now = steady_clock::now();
    if (const auto frame = receiver_.take_frame(samples, now)) {
      return CapturedFrame{.end_time = frame->end_time, .ends_talkspurt = frame->ends_talkspurt};
    }
    const timespec timeout =
        to_timespec(std::clamp(receiver_.get_next_timeout(now), now, now + kMaxPollDuration) - now);
    pollfd request{.fd = port_->socket_.get_descriptor(), .events = POLLIN};
    ppoll(&request, 1, &timeout, nullptr);
    return CapturedFrame{.has_samples = false};
  }

 private:
  void read_datagrams() {
    for (int index = 0; index < kMaxDatagramsPerWakeup; ++index) {
      const std::optional<std::size_t> size = port_->socket_.receive_datagram(datagram_);
      if (!size) {
        return;
      }
      const Duration age = port_->socket_.read_datagram_age();
      const TimePoint arrival_time = steady_clock::now() - age;
      // A datagram from before the call was meant for another one.
      if (age > kMaxDatagramAge || arrival_time < start_time_) {
        continue;
      }
      const auto cause = receiver_.add_datagram(ByteView(datagram_).first(*size), arrival_time);
      if (cause && std::has_single_bit(++drop_counts_[*cause])) {
        report_warning(fmt::format("dropped a datagram at {} of --rtp-bridge ({} so far): {}",
                                   port_->get_addresses().listen.to_string(), drop_counts_[*cause],
                                   *cause));
      }
    }
  }

  std::shared_ptr<RtpPort> port_;
  TimePoint start_time_ = steady_clock::now();
  RtpReceiver receiver_;
  Bytes datagram_ = Bytes(UINT16_MAX);
  std::map<std::string_view, std::uint64_t> drop_counts_;
};

class RtpPort::Sink final : public AudioSink {
 public:
  explicit Sink(std::shared_ptr<RtpPort> port) : port_(std::move(port)) {}

  Result<PlaybackBlock> wait_for_block() override {
    block_time_ = clock_.wait_for_frame_end(kMaxPacketLag);
    return PlaybackBlock{{.start_time = steady_clock::now(), .lookahead = kFrameDuration},
                         kFrameSampleCount};
  }

  Result<void> write_block(std::span<const float> samples) override {
    if (port_->is_revoked_) {
      return make_error(ErrorCode::kClosed, "another call has taken the RTP stream");
    }
    RtpHeader header = port_->first_header_;
    header.has_marker = std::exchange(is_first_, false);
    header.sequence += port_->sent_count_++;
    header.timestamp += static_cast<std::uint32_t>(
        std::chrono::floor<SampleCount>(block_time_ - port_->open_time_).count());
    const Bytes payload = encoder_.encode_frame(samples, kOutputBitrate);
    if (const auto warning = port_->socket_.send_datagram(encode_rtp_packet({header, payload}))) {
      report_warning(*warning);
    }
    return {};
  }

 private:
  std::shared_ptr<RtpPort> port_;
  FrameClock clock_;
  TimePoint block_time_;
  SpeechEncoder encoder_;
  bool is_first_ = true;
};

Result<std::vector<BridgeAddresses>> list_rtp_addresses(const BridgeAddresses& first, int count) {
  std::vector<BridgeAddresses> streams;
  std::set<int> used_ports;
  for (int offset = 0; std::ssize(streams) < count; offset += 2) {
    const int listen = first.listen.get_port() + offset;
    const int forward = first.forward.get_port() + offset;
    if (std::max(listen, forward) > UINT16_MAX) {
      return make_error(ErrorCode::kInvalidArgument,
                        fmt::format("--rtp-streams {} needs ports above 65535; lower it to {}, or "
                                    "give --rtp-bridge lower ports",
                                    count, streams.size()));
    }
    const std::array ports{listen, listen + 1, forward, forward + 1};
    if (std::ranges::none_of(ports, [&](int port) { return used_ports.contains(port); })) {
      used_ports.insert(ports.begin(), ports.end());
      streams.push_back({first.option, first.listen.with_port(static_cast<std::uint16_t>(listen)),
                         first.forward.with_port(static_cast<std::uint16_t>(forward))});
    }
  }
  return streams;
}

Result<std::vector<std::shared_ptr<RtpPort>>> RtpPort::open_ports(std::string_view bridge,
                                                                  int payload_type, int count) {
  if (payload_type < kMinDynamicPayloadType || payload_type > kMaxDynamicPayloadType) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("--rtp-payload-type {} is not from 96 to 127", payload_type));
  }
  const auto streams =
      parse_bridge_addresses(kRtpBridgeOption, bridge).and_then([count](const auto& first) {
        return list_rtp_addresses(first, count);
      });
  if (!streams) {
    return tl::unexpected(streams.error());
  }
  std::vector<std::shared_ptr<RtpPort>> ports;
  for (const BridgeAddresses& addresses : *streams) {
    Result<BridgeSocket> socket = BridgeSocket::open(addresses);
    if (!socket) {
      return make_error(socket.error().code,
                        socket.error().message + (ports.empty() ? "" : ", or fewer --rtp-streams"));
    }
    ports.push_back(
        std::make_shared<RtpPort>(std::move(*socket), static_cast<std::uint8_t>(payload_type)));
  }
  return ports;
}

RtpPort::RtpPort(BridgeSocket socket, std::uint8_t payload_type) : socket_(std::move(socket)) {
  std::array<std::uint8_t, sizeof(RtpHeader)> random_bytes{};
  SystemRandom().fill_bytes(random_bytes);
  ByteReader reader(random_bytes);
  first_header_ = {.payload_type = payload_type,
                   .sequence = reader.read<std::uint16_t>(),
                   .timestamp = reader.read<std::uint32_t>(),
                   .ssrc = reader.read<std::uint32_t>()};
}

Result<RtpPort::Streams> RtpPort::open_streams() {
  std::unique_lock lock(mutex_);
  if (!is_released_.wait_for(lock, kReleaseTimeout, [this] { return !has_streams_; })) {
    return make_error(ErrorCode::kUnavailable,
                      fmt::format("the previous call still uses {} of --rtp-bridge",
                                  get_addresses().listen.to_string()));
  }
  has_streams_ = true;
  is_revoked_ = false;
  lock.unlock();
  const std::shared_ptr<RtpPort> lease(this, [owner = shared_from_this()](RtpPort* port) {
    const std::scoped_lock release_lock(port->mutex_);
    port->has_streams_ = false;
    port->is_released_.notify_one();
  });
  return Streams{std::make_unique<Source>(lease), std::make_unique<Sink>(lease)};
}

}  // namespace roamlink
