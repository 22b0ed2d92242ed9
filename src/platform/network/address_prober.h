#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "platform/io/event_loop.h"
#include "platform/io/udp_socket.h"
#include "wire/stun.h"

namespace roamlink {

/// How a server answered a source address. Greater is better.
enum class SourceReachability : std::uint8_t { kNone, kTcp, kUdp };
using ReachabilityMap = std::map<SocketAddress, SourceReachability>;

struct ProbeTarget {
  SocketAddress address;  ///< Answers STUN.
  std::uint16_t tcp_port = 0;

  friend bool operator==(const ProbeTarget&, const ProbeTarget&) = default;
};

/// Measures once which addresses of an interface reach the servers: by STUN, and by TCP where UDP
/// is not answered. Its loop must not be the media thread's.
class AddressProber {
 public:
  static constexpr std::size_t kMaxSourceCount = 16;
  /// Runs once, within 1.6 s, and may destroy the prober.
  using Listener = std::function<void(ReachabilityMap results)>;

  /// Probes the first `kMaxSourceCount` of `sources`.
  AddressProber(EventLoop& loop, int interface_index, std::span<const SocketAddress> sources,
                std::vector<ProbeTarget> targets, Listener listener);

 private:
  struct Source {
    SocketAddress address;
    StunTransactionId id{};
    UdpSocket socket;
    std::optional<DescriptorWatcher> watcher;
  };
  struct Connection {
    FileDescriptor socket;
    std::optional<DescriptorWatcher> watcher;
  };

  void handle_timeout();
  void start_connection(const SocketAddress& source, const SocketAddress& remote);
  void read_responses(const Source& source);
  void record_answer(const SocketAddress& source, SourceReachability reachability);

  EventLoop& loop_;
  int interface_index_;
  std::vector<ProbeTarget> targets_;
  Listener listener_;
  ReceiveBatch receive_batch_{1};
  std::vector<std::unique_ptr<Source>> sources_;
  std::list<Connection> connections_;
  ReachabilityMap results_;
  int attempt_index_ = 0;
  int attempt_count_;
  Timer timer_;
};

}  // namespace roamlink
