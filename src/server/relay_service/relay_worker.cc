#include "server/relay_service/relay_worker.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <thread>

#include "base/time_util.h"
#include "crypto/random_sources.h"
#include "platform/io/clock.h"
#include "platform/io/wall_clock.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

// The wall clock and the monotonic one differ only by steps, so their offset is read this rarely.
constexpr Duration kWallClockInterval = 1s;

constexpr std::size_t kReceiveBatchSize = 64;
// Receiving costs about an eighth of sending. Reading ahead moves a backlog from the kernel's
// buffer, which drops at its tail, to the relay's queues, which know priority, age and sender.
constexpr std::size_t kMaxReceiveBatchCount = 4;
constexpr std::size_t kSendBatchSize = 128;
// As many as a socket buffer holds.
constexpr std::size_t kMaxPassedCount = 8192;
// Above the number of small datagrams that a worker's sockets hold.
constexpr std::size_t kMaxQueuedCount = 32'768;
// An idle worker reads its sockets this often, which bounds the age that it assumes for a datagram
// at a quarter of `SendQueue::kMaxMediaAge`.
using IdlePollInterval = std::chrono::duration<std::int64_t, std::ratio<1, 50>>;
// Posted tasks wait at most this long.
constexpr Duration kMaxRunTime = 2ms;
// ENOBUFS is followed by no writability event, so a blocked socket is retried by a timer.
constexpr Duration kBlockedRetryDelay = 500us;
// A wake-up costs more than a datagram. Once datagrams arrive closer together than the spacing, the
// worker therefore collects them for the interval, which also bounds the delay that this adds.
constexpr Duration kBatchedSpacing = 100us;
constexpr Duration kBatchInterval = 400us;

/// The next hop of an idle binding may be outdated, so the kernel also routes a copy of the request
/// whose answer renews it.
bool is_proof_request(const RelayOutput& output) {
  if (output.traffic_class != TrafficClass::kCheck) return false;
  const std::optional<GatewayEnvelope> envelope = decode_gateway_envelope(output.payload);
  const auto message = decode_relay_message(envelope ? envelope->datagram : output.payload);
  return message && std::holds_alternative<ProofRequest>(*message);
}

std::size_t read_send_backlog(const UdpSocket& socket) {
  int byte_count = 0;
  ioctl(socket.get_descriptor(), SIOCOUTQ, &byte_count);
  return byte_count;
}

RandomSource& get_system_random() {
  static SystemRandom random;
  return random;
}

}  // namespace

RelayWorker::RelayWorker(const ServerIdentity& identity, std::vector<UdpSocket> sockets,
                         const List& workers, RelayServer::AddressObserver observe_address)
    : workers_(workers),
      server_(identity, get_system_random(), std::move(observe_address),
              [this](const UdpFlow& flow, ByteView payload, TimePoint earliest_time) {
                dispatch_datagram(flow, payload, earliest_time, kNever, read_clock());
              }),
      input_(kReceiveBatchSize),
      arrival_bound_(read_clock(), kMaxQueuedCount),
      timer_(loop_, [this] { process_datagrams(); }) {
  for (UdpSocket& socket : sockets) {
    socket.enable_arrival_times();
    // This worker is the next in `workers`.
    server_.lease_all_relays(socket.get_local_address(), static_cast<std::uint8_t>(workers.size()));
    auto watcher = std::make_unique<DescriptorWatcher>(loop_, socket.get_descriptor(),
                                                       [this] { process_datagrams(); });
    ports_.push_back({std::move(socket), {}, std::move(watcher)});
  }
  timer_.set_deadline(read_clock());
}

void RelayWorker::add_xdp_socket(std::unique_ptr<XdpSocket> socket) {
  auto watcher = std::make_unique<DescriptorWatcher>(loop_, socket->get_descriptor(),
                                                     [this] { process_datagrams(); });
  xdp_ports_.push_back({std::move(socket), std::move(watcher)});
}

void RelayWorker::set_pool_map(std::shared_ptr<const PoolMap> pool_map) {
  loop_.post([this, map = std::move(pool_map)] {
    server_.set_pool_map(map, read_clock());
    process_datagrams();
  });
}

void RelayWorker::request_proofs(std::vector<BoundAddress> addresses) {
  loop_.post([this, addresses = std::move(addresses)] {
    server_.request_proofs(addresses, read_clock());
    process_datagrams();
  });
}

RelayStats RelayWorker::get_stats() const {
  const std::scoped_lock lock(mutex_);
  RelayStats stats = stats_;
  stats.overflow_count += refused_count_;
  return stats;
}

void RelayWorker::take_datagrams(DatagramList& datagrams) {
  {
    const std::scoped_lock lock(mutex_);
    if (inbox_.flows.empty()) loop_.post([this] { process_datagrams(); });
    if (inbox_.flows.size() < kMaxPassedCount) {
      inbox_.flows.insert(inbox_.flows.end(), datagrams.flows.begin(), datagrams.flows.end());
      inbox_.payloads.insert(inbox_.payloads.end(), datagrams.payloads.begin(),
                             datagrams.payloads.end());
    } else {
      refused_count_ += datagrams.flows.size();
    }
  }
  datagrams.flows.clear();
  datagrams.payloads.clear();
}

void RelayWorker::process_datagrams() {
  const TimePoint start_time = read_clock();
  if (start_time - wall_clock_time_ >= kWallClockInterval) {
    wall_clock_time_ = start_time;
    const WallClockReading reading = read_wall_clock();
    server_.set_wall_clock(reading.since_epoch - reading.time.time_since_epoch(),
                           reading.max_error);
  }
  server_.advance(start_time);
  bool has_work = false;
  do {
    has_work = receive_datagrams();
    has_work |= send_datagrams();
  } while (has_work && read_clock() - start_time < kMaxRunTime);

  if (is_blocked() || has_xdp_backlog_ || has_full_backlog_) {
    timer_.set_deadline(read_clock() + kBlockedRetryDelay);
  } else {
    const TimePoint poll_time =
        std::chrono::floor<IdlePollInterval>(start_time) + IdlePollInterval(1);
    timer_.set_deadline(server_.has_output() ? start_time
                                             : std::min(poll_time, server_.get_next_timeout()));
  }
  {
    const std::scoped_lock lock(mutex_);
    stats_ = server_.get_stats();
  }
  if (!has_work) wait_for_batch(start_time);
}

void RelayWorker::wait_for_batch(TimePoint start_time) {
  if (batch_size_ == 0) return;
  const Duration spacing = (start_time - std::exchange(batch_time_, start_time)) /
                           static_cast<std::int64_t>(std::exchange(batch_size_, 0));
  if (spacing < kBatchedSpacing) {
    std::this_thread::sleep_for(start_time + kBatchInterval - read_clock());
  }
}

bool RelayWorker::receive_datagrams() {
  outboxes_.resize(workers_.size());
  const TimePoint start_time = read_clock();
  const std::size_t initial_batch_size = batch_size_;
  bool has_more = false;
  for (Port& port : ports_) has_more |= receive_datagrams(port);
  for (XdpPort& port : xdp_ports_) has_more |= receive_datagrams(*port.socket);
  arrival_bound_.record_reads(start_time, batch_size_ - initial_batch_size, !has_more);
  // A passed request may have copies for other workers.
  receive_passed_datagrams();
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    if (!outboxes_[index].flows.empty()) workers_[index]->take_datagrams(outboxes_[index]);
  }
  return has_more;
}

bool RelayWorker::receive_datagrams(Port& port) {
  for (std::size_t count = 0; count < kMaxReceiveBatchCount; ++count) {
    const std::span<const ReceivedDatagram> datagrams = port.socket.receive_batch(input_);
    const TimePoint now = read_clock();
    for (const ReceivedDatagram& datagram : datagrams) {
      dispatch_datagram({datagram.remote, datagram.local}, datagram.payload,
                        arrival_bound_.get_time(), std::min(datagram.arrival_time, now), now);
    }
    if (!input_.is_full()) return false;
  }
  return true;
}

bool RelayWorker::receive_datagrams(XdpSocket& socket) {
  constexpr std::size_t kMaxFrameCount = kMaxReceiveBatchCount * kReceiveBatchSize;
  const std::span<const EthernetFrame> frames = socket.receive_frames(kMaxFrameCount);
  const TimePoint now = read_clock();
  for (const EthernetFrame& frame : frames) {
    dispatch_datagram(
        {.remote = frame.source, .local = frame.destination, .next_hop = frame.source_mac},
        frame.payload, arrival_bound_.get_time(), now, now);
  }
  return frames.size() == kMaxFrameCount;
}

void RelayWorker::receive_passed_datagrams() {
  {
    const std::scoped_lock lock(mutex_);
    std::swap(inbox_, taken_datagrams_);
  }
  const TimePoint now = read_clock();
  ByteReader payloads(taken_datagrams_.payloads);
  for (const auto& [flow, size, earliest_time, latest_time] : taken_datagrams_.flows) {
    dispatch_datagram(flow, payloads.read_bytes(size), earliest_time, latest_time, now);
  }
  taken_datagrams_.flows.clear();
  taken_datagrams_.payloads.clear();
}

void RelayWorker::dispatch_datagram(const UdpFlow& flow, ByteView payload, TimePoint earliest_time,
                                    TimePoint latest_time, TimePoint now) {
  ++batch_size_;
  const std::size_t owner_index = get_shard_byte(payload) % workers_.size();
  if (workers_[owner_index].get() == this || payload.size() > kMaxDatagramSize) {
    server_.handle_datagram(flow, payload, now, now - earliest_time, latest_time);
    return;
  }
  DatagramList& outbox = outboxes_[owner_index];
  outbox.flows.emplace_back(flow, payload.size(), earliest_time, latest_time);
  outbox.payloads.insert(outbox.payloads.end(), payload.begin(), payload.end());
}

bool RelayWorker::is_blocked() const {
  return std::ranges::any_of(ports_, [](const Port& port) { return !port.output.is_empty(); });
}

bool RelayWorker::send_datagrams() {
  const TimePoint now = read_clock();
  const bool has_batch = !is_blocked() && server_.has_output();
  std::size_t batch_size = 0;
  if (has_batch) {
    std::size_t backlog = 0;
    for (const Port& port : ports_) backlog += read_send_backlog(port.socket);
    batch_size = backlog_limiter_.admit_datagrams(backlog, kSendBatchSize, now);
  }
  has_full_backlog_ = has_batch && batch_size == 0;
  for (std::size_t count = 0; count < batch_size; ++count) {
    const std::optional<RelayOutput> output = server_.poll_datagram(now);
    if (!output) break;
    queue_datagram(*output);
  }
  has_xdp_backlog_ = !xdp_ports_.empty() && !xdp_ports_.front().socket->send_frames();
  for (Port& port : ports_) {
    if (!port.output.is_empty()) port.socket.send_batch(port.output, BlockedSendPolicy::kKeep);
  }
  return !is_blocked() && !has_full_backlog_ && server_.has_output();
}

void RelayWorker::queue_datagram(const RelayOutput& output) {
  const UdpFlow& flow = output.flow;
  if (flow.next_hop && !xdp_ports_.empty() &&
      xdp_ports_.front().socket->queue_frame({.destination_mac = *flow.next_hop,
                                              .destination = flow.remote,
                                              .source = flow.local,
                                              .payload = output.payload}) &&
      !is_proof_request(output)) {
    return;
  }
  const auto port = std::ranges::find(ports_, flow.local.get_family(), [](const Port& each) {
    return each.socket.get_local_address().get_family();
  });
  // Another relay may have only a family on which this one does not listen.
  if (port == ports_.end()) return;
  DatagramHeader header{flow.remote};
  if (flow.local != port->socket.get_local_address()) header.source = flow.local;
  port->output.add_datagram(header, output.payload);
}

}  // namespace roamlink
