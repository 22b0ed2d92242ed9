#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/native/link_queue.h"
#include "lab/native/packet_socket.h"
#include "lab/native/pcap_writer.h"

namespace roamlink::lab {

/// A destination prefix of 4 (IPv4) or 16 (IPv6) address bytes.
struct Route {
  std::vector<std::uint8_t> address;
  std::size_t prefix_length = 0;  ///< A multiple of 8.
};

/// One emulated device. `uplink` carries what it sends and `downlink` what it receives.
struct PortConfig {
  std::string device;
  std::string segment;  ///< Packets stay within a segment. Empty for none.
  std::vector<Route> routes;
  bool is_isolated = false;  ///< Isolated ports cannot reach each other.
  bool has_multicast = false;
  LinkConditions uplink;
  LinkConditions downlink;
  std::string capture_path;  ///< Empty for no capture.
};

/// IP packets and bytes at the device: sent before any loss, received after it.
struct PortCounters {
  std::uint64_t sent_packets = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_packets = 0;
  std::uint64_t received_bytes = 0;
};

/// The random losses of one direction of a port.
struct PortLoss : LossPeriod {
  std::string device;
  bool is_uplink = false;
};

/// Forwards each packet through its source's uplink, then to the port of the same segment with
/// the longest matching route (multicast: every port), through that port's downlink.
class PacketSwitch {
 public:
  PacketSwitch(PacketSocket& socket, std::uint64_t seed) : socket_(socket), seed_(seed) {}

  /// Adds or updates a port. Throws if `config.device` does not exist.
  void configure_port(const PortConfig& config);
  void handle_packet(ReceivedPacket received);
  /// Advances every packet that is due at `now`.
  void handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<TimePoint> get_next_timeout() const;
  [[nodiscard]] std::map<std::string, PortCounters> get_counters() const;
  /// Returns the losses since the previous call.
  [[nodiscard]] std::vector<PortLoss> take_losses();
  void flush_captures();

 private:
  struct Port {
    int interface_index;
    LinkQueue uplink;
    LinkQueue downlink;
    PortConfig config;
    PortCounters counters;
    std::optional<PcapWriter> capture;
  };
  struct QueuedPacket {
    Port* port;
    Direction direction;
    Packet packet;
  };

  static LinkQueue& get_queue(Port& port, Direction direction);
  void enqueue_packet(Port& port, Direction direction, Packet packet, TimePoint now);
  void forward_packet(const Port& source, Packet packet, TimePoint now);
  void deliver_packet(Port& port, const Packet& packet);

  PacketSocket& socket_;
  std::uint64_t seed_;
  std::map<int, Port> ports_;  // By interface index. Never erased.
  std::map<std::string, std::vector<Port*>> segments_;
  std::multimap<TimePoint, QueuedPacket> queued_packets_;  // Equal times keep insertion order.
};

}  // namespace roamlink::lab
