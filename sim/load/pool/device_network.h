#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "platform/io/udp_socket.h"
#include "sim/network/link_model.h"

namespace roamlink::load {

/// Carries the registry datagrams of many phones over a few UDP sockets, and applies the delay,
/// loss and failures of each phone's links at the socket boundary.
class DeviceNetwork {
 public:
  using ReplyHandler = absl::FunctionRef<void(sim::Index phone, const Route&, MutableByteView)>;

  /// Opens sockets for servers in `family`.
  [[nodiscard]] static Result<std::vector<UdpSocket>> open_sockets(AddressFamily family);
  DeviceNetwork(const sim::World& world, std::vector<UdpSocket> sockets, std::uint64_t seed);

  /// Passes every later datagram at once, whatever the state of its link.
  void bypass_links() { bypasses_links_ = true; }
  void send_request(sim::Index phone, const Route& route, ByteView payload, sim::RunTime now);
  /// Reads the sockets, and passes on the datagrams that have crossed their links.
  void advance(sim::RunTime now, ReplyHandler handle_reply);
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }

 private:
  struct Sender {
    sim::Index phone = 0;
    LinkId link{};
  };
  struct Transit {
    Sender sender;
    sim::Direction direction{};
    SocketAddress server;
    Bytes payload;
  };
  using Senders = absl::flat_hash_map<std::uint64_t, Sender>;

  void cross_link(Sender sender, sim::Direction direction, const SocketAddress& server,
                  ByteView payload, sim::RunTime now);
  void receive_replies(sim::RunTime now);
  [[nodiscard]] const Sender* find_sender(ByteView reply) const;

  const sim::World& world_;
  std::vector<UdpSocket> sockets_;
  sim::Sampler sampler_;
  sim::LinkModel links_;
  ReceiveBatch batch_;
  std::multimap<sim::RunTime, Transit> transits_;
  /// By request id, for the current and the previous period.
  Senders senders_;
  Senders previous_senders_;
  sim::RunTime period_end_{};
  std::uint64_t request_count_ = 0;
  bool bypasses_links_ = false;
};

}  // namespace roamlink::load
