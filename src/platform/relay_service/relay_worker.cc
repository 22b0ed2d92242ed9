#include "platform/relay_service/relay_worker.h"

#include <algorithm>

#include "base/time_util.h"
#include "crypto/random_sources.h"
#include "platform/io/clock.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

constexpr std::size_t kReceiveBatchSize = 64;
// Receiving costs about an eighth of sending. Reading ahead moves a backlog from the kernel's
// buffer, which drops at its tail, to the relay's queues, which know priority, age and sender.
constexpr std::size_t kMaxReceiveBatchCount = 4;
constexpr std::size_t kSendBatchSize = 128;
// As many as a socket buffer holds.
constexpr std::size_t kMaxPassedCount = 8192;
// Posted tasks wait at most this long.
constexpr Duration kMaxRunTime = 2ms;
// ENOBUFS is followed by no writability event, so a blocked socket is retried by a timer.
constexpr Duration kBlockedRetryDelay = 500us;

RandomSource& get_system_random() {
  static SystemRandom random;
  return random;
}

}  // namespace

RelayWorker::RelayWorker(const ServerIdentity& identity, std::vector<UdpSocket> sockets,
                         const List& workers, RelayServer::AddressObserver observe_address)
    : workers_(workers),
      server_(identity, get_system_random(), std::move(observe_address)),
      input_(kReceiveBatchSize),
      timer_(loop_, [this] { process_datagrams(); }) {
  for (UdpSocket& socket : sockets) {
    auto watcher = std::make_unique<DescriptorWatcher>(loop_, socket.get_descriptor(),
                                                       [this] { process_datagrams(); });
    ports_.push_back({std::move(socket), {}, std::move(watcher)});
  }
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

void RelayWorker::pass_datagram(const ReceivedDatagram& datagram) {
  const std::scoped_lock lock(mutex_);
  if (passed_datagrams_.size() == kMaxPassedCount) {
    ++refused_count_;
    return;
  }
  if (passed_datagrams_.empty()) loop_.post([this] { handle_passed_datagrams(); });
  passed_datagrams_.push_back(
      {{datagram.remote, datagram.local}, Bytes(datagram.payload.begin(), datagram.payload.end())});
}

void RelayWorker::handle_passed_datagrams() {
  std::vector<PassedDatagram> datagrams;
  {
    const std::scoped_lock lock(mutex_);
    datagrams.swap(passed_datagrams_);
  }
  const TimePoint now = read_clock();
  for (const PassedDatagram& datagram : datagrams)
    server_.handle_datagram(datagram.route, datagram.payload, now);
  process_datagrams();
}

void RelayWorker::process_datagrams() {
  const TimePoint start_time = read_clock();
  server_.advance(start_time);
  bool has_work = false;
  do {
    has_work = false;
    for (Port& port : ports_) has_work |= receive_datagrams(port);
    has_work |= send_datagrams();
  } while (has_work && read_clock() - start_time < kMaxRunTime);

  if (is_blocked()) {
    timer_.set_deadline(read_clock() + kBlockedRetryDelay);
  } else {
    timer_.set_deadline(server_.has_output() ? start_time : server_.get_next_timeout());
  }
  const std::scoped_lock lock(mutex_);
  stats_ = server_.get_stats();
}

bool RelayWorker::receive_datagrams(Port& port) {
  for (std::size_t count = 0; count < kMaxReceiveBatchCount; ++count) {
    const std::span<const ReceivedDatagram> datagrams = port.socket.receive_batch(input_);
    const TimePoint now = read_clock();
    for (const ReceivedDatagram& datagram : datagrams) {
      RelayWorker& owner = *workers_[get_shard_byte(datagram.payload) % workers_.size()];
      if (&owner == this || datagram.payload.size() > kMaxDatagramSize) {
        server_.handle_datagram({datagram.remote, datagram.local}, datagram.payload, now);
      } else {
        owner.pass_datagram(datagram);
      }
    }
    if (!input_.is_full()) return false;
  }
  return true;
}

bool RelayWorker::is_blocked() const {
  return std::ranges::any_of(ports_, [](const Port& port) { return !port.output.is_empty(); });
}

bool RelayWorker::send_datagrams() {
  const TimePoint now = read_clock();
  const std::size_t batch_size = is_blocked() ? 0 : kSendBatchSize;
  for (std::size_t count = 0; count < batch_size; ++count) {
    const std::optional<RelayOutput> output = server_.poll_datagram(now);
    if (!output) break;
    const RelayRoute& route = output->route;
    Port& port = *std::ranges::find(ports_, route.local.get_family(), [](const Port& each) {
      return each.socket.get_local_address().get_family();
    });
    DatagramHeader header{route.remote};
    if (route.local != port.socket.get_local_address()) header.source = route.local;
    port.output.add_datagram(header, output->payload);
  }
  for (Port& port : ports_) {
    if (!port.output.is_empty()) port.socket.send_batch(port.output, BlockedSendPolicy::kKeep);
  }
  return !is_blocked() && server_.has_output();
}

}  // namespace roamlink
