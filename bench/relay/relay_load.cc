// Offers voice packets to a relay, open loop, and checks and times what arrives. Prints a `started`
// event when the load starts, so that the caller can measure the relay's CPU time from then.

#include <sys/epoll.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/time_util.h"
#include "common/output.h"
#include "common/program.h"
#include "crypto/random_sources.h"
#include "platform/io/clock.h"
#include "platform/state/state_directory.h"
#include "relay_protocols.h"
#include "wire/packet_header.h"

namespace roamlink {
namespace {

constexpr std::size_t kPacketSize = 120;
constexpr Duration kRenewalInterval = 2s;
constexpr Duration kDrainTime = 200ms;
// A packet that spends longer in the relay is of no use to a call.
constexpr Duration kMaxUsefulDelay = 30ms;

struct Options {
  std::string relay;
  std::string state_directory;
  std::uint32_t flow_count = 4000;
  std::uint32_t thread_count = 4;
  double packets_per_second = 100'000;
  double duration_s = 3;
  bool uses_flow_packets = false;
};

struct Totals {
  std::uint64_t sent_count = 0;
  std::uint64_t misdelivered_count = 0;
  std::vector<Duration> delays;
};

/// Returns the local address that has a route to `relay`, with port 0.
SocketAddress read_source_address(const SocketAddress& relay) {
  const NativeAddress native = to_native_address(relay, relay.get_family());
  const FileDescriptor descriptor =
      require_descriptor(socket(native.generic.sa_family, SOCK_DGRAM, 0), "socket");
  if (connect(descriptor.get(), &native.generic, native.get_size()) != 0) {
    throw std::runtime_error("no route to " + relay.to_string());
  }
  return read_local_address(descriptor.get()).value().with_port(0);
}

class LoadRun {
 public:
  LoadRun(const Options& options, const SocketAddress& relay, RelayProtocol& protocol)
      : options_(options), relay_(relay), protocol_(protocol), totals_(options.thread_count) {
    const UdpSocketOptions socket_options{read_source_address(relay)};
    for (std::uint32_t index = 0; index < options.flow_count; ++index) {
      flows_.push_back(
          {UdpSocket::open(socket_options).value(), UdpSocket::open(socket_options).value()});
    }
    for (std::uint32_t index = 0; index < options.flow_count; ++index)
      protocol.open_flow(flows_[index], index);
  }

  Json measure_relay() {
    renew_flows(200ms);
    print_line(format_json({{"event", "started"}}));
    start_time_ = read_clock();
    end_time_ = start_time_ + std::chrono::duration_cast<Duration>(1s * options_.duration_s);
    {
      std::vector<std::jthread> threads;
      for (std::uint32_t index = 0; index < options_.thread_count; ++index) {
        threads.emplace_back([this, index] { receive_packets(index); });
        threads.emplace_back([this, index] { send_packets(index); });
      }
      while (read_clock() < end_time_)
        renew_flows(std::min(kRenewalInterval, end_time_ - read_clock()));
    }
    return summarize_run();
  }

 private:
  void renew_flows(Duration spread) {
    const TimePoint start_time = read_clock();
    for (std::size_t index = 0; index < flows_.size(); ++index) {
      protocol_.renew_flow(flows_[index]);
      std::this_thread::sleep_for(
          start_time + spread * std::int64_t(index + 1) / std::ssize(flows_) - read_clock());
    }
  }

  /// Visits the thread's flows in a fixed random order, as calls with one frame interval do.
  void send_packets(std::uint32_t thread) {
    std::vector<std::uint32_t> order;
    for (std::uint32_t index = thread; index < flows_.size(); index += options_.thread_count)
      order.push_back(index);
    std::ranges::shuffle(order, SeededRandom(thread));
    const double rate = options_.packets_per_second / options_.thread_count;
    std::array<std::uint8_t, kPacketSize> packet{};
    DatagramBuffer buffer{};
    std::uint64_t count = 0;
    for (TimePoint now = read_clock(); now < end_time_; now = read_clock()) {
      if (static_cast<double>(count) > rate * to_seconds(now - start_time_)) {
        std::this_thread::sleep_for(100us);
        continue;
      }
      const std::uint32_t index = order[count++ % order.size()];
      ByteWriter writer(packet);
      encode_packet_header({.has_media = true,
                            .connection_id = ConnectionId{index},
                            .is_frame_packet = options_.uses_flow_packets},
                           writer);
      // In the position of a tag, by which the relay detects duplicates.
      ByteWriter(MutableByteView(packet).last(sizeof(Duration)))
          .write(now.time_since_epoch().count());
      flows_[index].sender.send_datagram(relay_,
                                         protocol_.wrap_packet(flows_[index], packet, buffer));
    }
    totals_[thread].sent_count = count;
  }

  /// Polls without blocking: a receiver on another machine costs the relay no wake-up either.
  void receive_packets(std::uint32_t thread) {
    const FileDescriptor poller = require_descriptor(epoll_create1(0), "epoll_create1");
    for (std::uint32_t index = thread; index < flows_.size(); index += options_.thread_count) {
      epoll_event event{.events = EPOLLIN, .data = {.u32 = index}};
      epoll_ctl(poller.get(), EPOLL_CTL_ADD, flows_[index].receiver.get_descriptor(), &event);
    }
    ReceiveBatch batch(8);
    std::array<epoll_event, 256> events{};
    while (read_clock() < end_time_ + kDrainTime) {
      const int count = epoll_wait(poller.get(), events.data(), events.size(), 0);
      if (count <= 0) std::this_thread::sleep_for(200us);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        for (const ReceivedDatagram& datagram :
             flows_[event.data.u32].receiver.receive_batch(batch)) {
          record_packet(protocol_.unwrap_packet(flows_[event.data.u32], datagram.payload),
                        event.data.u32, totals_[thread]);
        }
      }
    }
  }

  static void record_packet(ByteView packet, std::uint32_t flow_index, Totals& totals) {
    const std::optional<PacketHeader> header = decode_packet_header(packet);
    if (!header) return;  // The answer to a renewal.
    if (packet.size() != kPacketSize || header->connection_id != ConnectionId{flow_index}) {
      ++totals.misdelivered_count;
      return;
    }
    ByteReader reader(packet.last(sizeof(Duration)));
    totals.delays.push_back(read_clock() - TimePoint(Duration(reader.read<std::int64_t>())));
  }

  [[nodiscard]] Json summarize_run() const {
    Totals sum;
    for (const Totals& totals : totals_) {
      sum.sent_count += totals.sent_count;
      sum.misdelivered_count += totals.misdelivered_count;
      sum.delays.insert(sum.delays.end(), totals.delays.begin(), totals.delays.end());
    }
    if (sum.delays.empty()) throw std::runtime_error("the relay delivered no packet");
    std::ranges::sort(sum.delays);
    const auto delivered_count = static_cast<double>(sum.delays.size());
    const auto useful_count =
        std::ranges::upper_bound(sum.delays, kMaxUsefulDelay) - sum.delays.begin();
    return {{"event", "summary"},
            {"offered_per_s", static_cast<double>(sum.sent_count) / options_.duration_s},
            {"delivered_per_s", delivered_count / options_.duration_s},
            {"useful_per_s", static_cast<double>(useful_count) / options_.duration_s},
            {"delay_p50_ms", to_milliseconds(sum.delays[sum.delays.size() / 2])},
            {"delay_p99_ms", to_milliseconds(sum.delays[sum.delays.size() * 99 / 100])},
            {"misdelivered_count", sum.misdelivered_count}};
  }

  const Options& options_;
  SocketAddress relay_;
  RelayProtocol& protocol_;
  std::vector<Flow> flows_;
  std::vector<Totals> totals_;
  TimePoint start_time_;
  TimePoint end_time_;
};

Result<void> run_load(const Options& options) {
  const Result<SocketAddress> relay = SocketAddress::parse(options.relay);
  if (!relay || (relay->get_scope() != AddressScope::kLoopback &&
                 relay->get_scope() != AddressScope::kPrivate)) {
    return make_error(ErrorCode::kInvalidArgument, "--relay must be a loopback or private IP:PORT");
  }
  std::unique_ptr<RelayProtocol> protocol = create_turn_protocol(*relay);
  if (!options.state_directory.empty()) {
    const Result<ServerIdentity> identity = load_server_identity(options.state_directory);
    if (!identity) return tl::unexpected(identity.error());
    const auto packet_interval = std::chrono::duration_cast<Duration>(
        1s * (options.flow_count / options.packets_per_second));
    protocol = options.uses_flow_packets
                   ? create_hop_protocol(*relay, identity->pool_secret, packet_interval)
                   : create_roamlink_protocol(*relay, identity->pool_secret);
  }
  print_line(format_json(LoadRun(options, *relay, *protocol).measure_relay()));
  return {};
}

}  // namespace
}  // namespace roamlink

int main(int argument_count, char** arguments) {
  roamlink::raise_descriptor_limit();
  roamlink::Options options;
  return roamlink::run_program(
      {"relay_load", "Measure a Roamlink relay or a TURN server.",
       "relay_load --relay 127.0.0.1:7401 --state-dir fleet/servers/a"},
      argument_count, arguments, [&](CLI::App& app) {
        app.add_option("--relay", options.relay, "The relay's UDP address")->required();
        app.add_option("--state-dir", options.state_directory, "Its state; without it, use TURN");
        app.add_flag("--flow-packets", options.uses_flow_packets,
                     "Use flow packets and reports, not forward requests")
            ->needs("--state-dir");
        app.add_option("--flows", options.flow_count, "Pairs of a sender and a receiver")
            ->check(CLI::Range(64, 9000));
        app.add_option("--threads", options.thread_count, "Sending threads, and receiving threads")
            ->check(CLI::Range(1, 64));
        app.add_option("--rate", options.packets_per_second, "Packets per second");
        app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::Range(0.1, 50.0));
        roamlink::set_action(app, [&] { return roamlink::run_load(options); });
      });
}
