#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/paced_rounds.h"
#include "crypto/identity.h"
#include "crypto/relay_authentication.h"
#include "relay/address_cookies.h"
#include "relay/binding_table.h"
#include "relay/downlink.h"
#include "relay/fan_out_replay_filter.h"
#include "relay/flow_table.h"
#include "relay/hold_queue.h"
#include "relay/relay_lease.h"
#include "relay/relay_types.h"
#include "relay/send_queue.h"
#include "wire/stun_responder.h"

namespace roamlink {

/// Keeps devices' bindings and routes, and forwards ciphertext to them. Performs no I/O and reads
/// no clock. Not thread-safe.
///
/// The driver passes every datagram of the relay port to `handle_datagram`, and then drains
/// `poll_datagram` as fast as it can send. Output that it does not take expires. It also calls
/// `advance` at `get_next_timeout()`, which need not be punctual and may produce output.
class RelayServer final : private Downlink::Output {
 public:
  /// Is called for each new address, and at least once per minute while it is proven again.
  using AddressObserver = std::function<void(const BoundAddress&)>;

  /// Passes a datagram, with its earliest arrival time, to `handle_datagram` of the instance in
  /// this process that serves its shard byte.
  using ShardDispatcher = std::function<void(const UdpFlow&, ByteView, TimePoint)>;

  /// Without `dispatch_datagram`, this instance serves every device.
  RelayServer(const ServerIdentity& identity, RandomSource& random,
              AddressObserver observe_address = nullptr,
              ShardDispatcher dispatch_datagram = nullptr);

  /// Applies the revocations of `pool_map`. If its servers differ, every bound device is asked for
  /// a proof, whose answer tells it the new epoch.
  void set_pool_map(std::shared_ptr<const PoolMap> pool_map, TimePoint now);
  /// Sets what to add to `now` for the time since the Unix epoch, and the bound of that time's
  /// error, if it is known. Devices compare the clocks of different servers only with such a bound.
  void set_wall_clock(Duration offset, std::optional<Duration> max_error) {
    wall_clock_offset_ = offset;
    max_wall_clock_error_ = max_error;
  }
  /// Asks the devices at `addresses`, which were bound before a restart, to bind again.
  void request_proofs(const std::vector<BoundAddress>& addresses, TimePoint now);

  /// Keeps a lease for every other relay, from the socket of `local_address`, so that no copy waits
  /// for one. Datagrams with `shard_byte` must reach this instance.
  void lease_all_relays(const SocketAddress& local_address, std::uint8_t shard_byte);

  /// `queue_delay` is an upper bound of the time since `datagram` reached this machine. The age of
  /// a proof, of media and of an answer counts from then, since the relay may have been paused.
  /// `receive_time` is the earliest time at which `datagram` is known to have been here, such as
  /// the kernel's timestamp. Flow reports measure the speaker's uplink up to it.
  void handle_datagram(UdpFlow flow, ByteView datagram, TimePoint now, Duration queue_delay = {},
                       TimePoint receive_time = kNever);
  /// Returns the next datagram to send. Its payload is valid until the next call of any method.
  [[nodiscard]] std::optional<RelayOutput> poll_datagram(TimePoint now);
  [[nodiscard]] bool has_output() const { return !send_queue_.is_empty(); }

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] RelayStats get_stats() const;

 private:
  static constexpr Duration kSweepInterval = 5s;
  /// No certificate has this serial, so only servers have its forwarding key.
  static constexpr std::uint32_t kRelaySerial = 0;

  struct Input {
    const UdpFlow& flow;
    ByteView datagram;
    TimePoint arrival_time;  ///< The earliest possible.
    TimePoint now;
    TimePoint receive_time = now;  ///< The latest possible arrival.
  };

  /// Returns the forwarding key of `serial` if that unrevoked member sent `datagram`, else null.
  const SymmetricKey* authenticate_sender(std::uint32_t serial, ByteView datagram);
  void handle_request(const ForwardRequest& request, const Input& input);
  void handle_request(const FanOutRequest& request, const Input& input);
  void handle_request(const BindRequest& request, const Input& input);
  void handle_request(const CertificateRequest& request, const Input& input);
  void handle_request(const LongFlowPacket& packet, const Input& input);
  void handle_request(const ShortFlowPacket& packet, const Input& input);
  void handle_request(const LinkReport& report, const Input& input);

  /// Returns false, and counts the drop, if an authentic packet of `time` is replayed or too old.
  bool accept_flow_packet(const RelayFlow& flow, WideHopTime time, const Input& input);
  /// Forwards or holds `packet`, and sends the report that is due.
  void forward_flow_packet(RelayFlow& flow, const HopFields& fields, WideHopTime time,
                           const Downlink::Packet& packet, bool reports_flow_id,
                           std::optional<BindingId> report_binding, const Input& input);
  Downlink& open_downlink(DeviceId listener, const Downlink::Context& context);
  /// Returns false if the packet must wait for a proof or a report.
  bool forward_to_downlink(DeviceId listener, const Downlink::Packet& packet, TimePoint now);
  void hold_packet(DeviceId listener, const Downlink::Packet& packet, TimePoint now);
  /// Forwards the held packets that an answer from `binding` has made deliverable.
  void release_to_downlink(const Binding& binding, TimePoint now);
  void send_packet(const Binding& binding, const Downlink::Packet& packet,
                   const HopTrailer& trailer, TimePoint expiry_time) override;
  void request_proof(const Binding& binding, TimePoint now) override;

  /// Passes the flow packet of each entry of an authentic `request` to its listener's relay.
  void copy_to_flows(const FanOutRequest& request, const SymmetricKey& key, const Input& input);
  /// Returns whether `request` is for this relay and is no replay, and counts it otherwise.
  bool accept_fan_out(const FanOutRequest& request);
  /// Prefers the family of `local_address`. Returns null if `server` has no address.
  RelayLease* open_lease(ServerId server, const SocketAddress& local_address,
                         std::uint8_t shard_byte);
  /// Makes `leases_` follow the pool map.
  void update_leases();
  /// Any `traffic_class` but `kCheck` is media, which waits for a lease.
  void send_to_relay(ServerId server, std::uint32_t sender_serial, TrafficClass traffic_class,
                     ByteView datagram, LimitExtension extension, const Input& input);
  /// Returns false if `lease` allows no media.
  bool send_leased_media(RelayLease& lease, std::uint32_t sender_serial, ByteView datagram,
                         LimitExtension extension, TimePoint arrival_time, TimePoint now);
  /// Sends the challenge of `lease` if it is due, and schedules the next.
  void renew_lease(ServerId server, RelayLease& lease, TimePoint now);
  void send_lease_message(const ForwardRequest& request, const UdpFlow& flow,
                          TimePoint arrival_time);
  /// Handles the challenge or response in an authentic `request` of another relay.
  void handle_lease_message(ForwardRequest request, const Input& input);
  /// Sends `request`, which is one copy of a fan-out, to the relay of `server`.
  void pass_to_relay(ServerId server, const ForwardRequest& request, const SymmetricKey& key,
                     const Input& input);
  /// Forwards or holds the packet of an authentic `request`.
  void accept_packet(const ForwardRequest& request, const Input& input);
  void forward_to_device(DeviceId device, const ForwardRequest& request, const Input& input);
  /// Returns false if the packet must wait for a proof.
  bool forward_to_binding(Binding& binding, const ForwardRequest& request, const Input& input);
  void send_proof_request(const BoundAddress& address, TimePoint now, bool requires_cookie = false);
  /// Stores the certificate in `request`, and returns whether the relay now has one.
  bool store_certificate(const BindRequest& request);
  /// Forwards the held packets that a proof of `binding` has made deliverable.
  void release_packets(const Binding& binding, bool is_new_address, TimePoint now);
  /// Sends a packet that needs no selection of links, with the trailer that `binding` expects.
  void send_to_binding(const Binding& binding, std::uint32_t sender_serial,
                       TrafficClass traffic_class, ByteView packet, TimePoint arrival_time,
                       TimePoint now);
  /// Answers an unproven source address, unless the answer is larger than the request.
  void send_reply(const RelayMessage& message, std::uint32_t serial, const SymmetricKey& key,
                  const Input& input);
  void enqueue_datagram(std::uint32_t serial, RelayOutput output, TimePoint arrival_time,
                        TimePoint expiry_time = kNever);

  ServerId server_id_;
  SymmetricKey pool_secret_;
  std::shared_ptr<const PoolMap> pool_map_;
  AddressCookies cookies_;
  AddressObserver observe_address_;
  ShardDispatcher dispatch_datagram_;
  FanOutReplayFilter fan_out_filter_;
  PacedRounds<BoundAddress> proof_rounds_;
  /// By serial, for unrevoked members that have sent an authentic datagram.
  absl::flat_hash_map<std::uint32_t, SymmetricKey> forwarding_keys_;
  StunResponder stun_;
  BindingTable bindings_;
  FlowTable flows_;
  absl::flat_hash_map<DeviceId, Downlink> downlinks_;
  Downlink unbound_downlink_;  ///< Stands in for every listener without a binding.
  std::map<std::pair<ServerId, AddressFamily>, RelayLease> leases_;
  /// The arguments of `lease_all_relays`.
  std::vector<std::pair<SocketAddress, std::uint8_t>> lease_sources_;
  TimePoint lease_time_ = kNever;  ///< No challenge of `leases_` is due before.
  HoldQueue hold_queue_;
  SendQueue send_queue_;
  Duration wall_clock_offset_{};
  std::optional<Duration> max_wall_clock_error_;
  TimePoint sweep_time_ = kNever;
  RelayStats stats_;
  DatagramBuffer buffer_{};
  DatagramBuffer envelope_buffer_{};
};

}  // namespace roamlink
