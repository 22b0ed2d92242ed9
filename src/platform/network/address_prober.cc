#include "platform/network/address_prober.h"

#include <algorithm>

#include "base/random.h"
#include "base/time_util.h"
#include "crypto/random_sources.h"
#include "platform/io/clock.h"
#include "platform/stream/tcp_socket.h"

namespace roamlink {
namespace {

constexpr Duration kAttemptInterval = 200ms;
// Covers the round trip of a satellite link.
constexpr int kMaxAttemptCount = 8;
constexpr int kTcpAttemptIndex = 2;
// After the first answer, the other addresses get this many further attempts.
constexpr int kTrailingAttemptCount = 2;

}  // namespace

AddressProber::AddressProber(EventLoop& loop, int interface_index,
                             std::span<const SocketAddress> sources,
                             std::vector<ProbeTarget> targets, Listener listener)
    : loop_(loop),
      interface_index_(interface_index),
      targets_(std::move(targets)),
      listener_(std::move(listener)),
      attempt_count_(kMaxAttemptCount),
      timer_(loop, [this] { handle_timeout(); }) {
  SystemRandom random;
  for (const SocketAddress& address : sources.first(std::min(sources.size(), kMaxSourceCount))) {
    Result<UdpSocket> socket = UdpSocket::open({address, interface_index});
    if (!socket) continue;  // The address has just been removed.
    Source& source = *sources_.emplace_back(
        new Source{address, generate_random<StunTransactionId>(random), std::move(*socket)});
    source.watcher.emplace(loop, source.socket.get_descriptor(),
                           [this, &source] { read_responses(source); });
  }
  timer_.set_deadline(kDistantPast);
}

void AddressProber::handle_timeout() {
  if (attempt_index_ >= attempt_count_) {
    std::exchange(listener_, {})(std::move(results_));  // The temporary outlives this object.
    return;
  }
  for (const std::unique_ptr<Source>& source : sources_) {
    for (const auto& [address, tcp_port] : targets_) {
      if (address.get_family() != source->address.get_family()) continue;
      source->socket.send_datagram(address, encode_stun_request(source->id));
      if (attempt_index_ == kTcpAttemptIndex && results_.empty()) {
        start_connection(source->address, address.with_port(tcp_port));
      }
    }
  }
  ++attempt_index_;
  timer_.set_deadline(read_clock() + kAttemptInterval);
}

void AddressProber::start_connection(const SocketAddress& source, const SocketAddress& remote) {
  Result<FileDescriptor> socket = connect_tcp_socket(remote, source, interface_index_);
  if (!socket) return;
  Connection& connection = connections_.emplace_back();
  connection.socket = std::move(*socket);
  connection.watcher.emplace(loop_, connection.socket.get(), [this, &connection, source] {
    NativeAddress peer{};
    socklen_t size = sizeof(peer);
    if (getpeername(connection.socket.get(), &peer.generic, &size) == 0) {
      record_answer(source, SourceReachability::kTcp);
    }
    connection.watcher.reset();
  });
  connection.watcher->set_interest(/*is_reading=*/false, /*is_writing=*/true);
}

void AddressProber::read_responses(const Source& source) {
  for (const ReceivedDatagram& datagram : source.socket.receive_batch(receive_batch_)) {
    if (decode_stun_response(datagram.payload) == source.id) {
      record_answer(source.address, SourceReachability::kUdp);
    }
  }
}

void AddressProber::record_answer(const SocketAddress& source, SourceReachability reachability) {
  if (results_.empty())
    attempt_count_ = std::min(attempt_count_, attempt_index_ + kTrailingAttemptCount);
  results_[source] = std::max(results_[source], reachability);
  const auto answer_count =
      std::ranges::count(results_, SourceReachability::kUdp, &ReachabilityMap::value_type::second);
  if (answer_count < std::ssize(sources_)) return;
  attempt_count_ = 0;
  timer_.set_deadline(kDistantPast);
}

}  // namespace roamlink
