#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <variant>

#include "base/ids.h"
#include "base/injected_defects.h"
#include "base/time_util.h"
#include "clock/device_clock.h"
#include "crypto/identity.h"
#include "roamlink/environment.h"
#include "roamlink/error.h"
#include "roamlink/status.h"
#include "wire/beacon.h"
#include "wire/candidate_set.h"
#include "wire/hop_messages.h"
#include "wire/relay_messages.h"

namespace roamlink {

inline constexpr std::size_t kMaxRecordSize = 640;
/// The bytes that `forward_packet` adds to a packet.
inline constexpr std::size_t kRelayHeaderSize = 16;

/// What the pool knows about one local link.
struct LinkReachability {
  /// The addresses that servers observed; at most one per address family.
  absl::InlinedVector<SocketAddress, 2> reflexive_addresses;
  /// Two servers observed different addresses, so peers cannot use the reflexive IPv4 address.
  bool has_symmetric_nat = false;
  /// Includes new bindings whose proof is in flight, so that peers use them without delay.
  absl::InlinedVector<RelayBinding, 3> bindings;
  /// The homes that have not answered their last request, while another has. Raises no event.
  absl::InlinedVector<ServerId, 3> silent_homes;
  /// The smoothed RTT to the nearest home server; absent until one has answered on this link.
  std::optional<Duration> server_rtt;
  Duration min_server_rtt{};        ///< Its lowest sample, or zero.
  Duration sustained_server_rtt{};  ///< See SustainedRtt. Zero until a server has answered.
  /// False if servers answered on this link before and the last proofs all went unanswered.
  bool is_responsive = true;
  /// How far the last RTT to a relay exceeded the lowest one. Raises no event.
  Duration queueing_delay{};
  TimePoint sample_send_time = kDistantPast;  ///< Of the request that measured `queueing_delay`.
  Duration min_downlink_queue{};  ///< The part of `queueing_delay` that is not the uplink's.
  LinkAsymmetry asymmetry;        ///< The largest over the relays that answer. Raises no event.
  /// When a relay was last found to have lost the binding, as in a restart.
  TimePoint rebind_time = kDistantPast;
};

/// What the home relays have said about the epoch of the device's pool map.
struct PoolMapStatus {
  /// A majority had no newer map at this time, which follows the last clock discontinuity.
  TimePoint confirmation_time = kDistantPast;
  bool is_outdated = false;  ///< One has a newer map.
};

struct DirectoryRecord {
  std::uint64_t version = 0;
  bool is_stale = false;
  Duration age{};
  Bytes content;
};

namespace directory_event {

/// A field of the link's LinkReachability other than the value of `server_rtt` changed.
struct ReachabilityChanged {
  LinkId link{};
};
/// The content last passed to `publish_record` is durable.
struct RecordAcknowledged {
  std::uint64_t version = 0;
};
struct LookupCompleted {
  DeviceId peer{};
  Result<DirectoryRecord> record;  ///< kNotFound or kUnavailable on failure.
  bool is_peer_revoked = false;    ///< With kNotFound: the peer last registered a revoked key.
};
/// A verified, unrevoked certificate from a home server, a lookup or a beacon.
struct CertificateFound {
  Certificate certificate;
  std::optional<Route> local_route;       ///< For a beacon: the peer's socket on that link.
  UplinkOffers uplinks;                   ///< For a beacon: what the peer offers as a gateway.
  std::optional<DeviceId> sought_member;  ///< For a beacon: whom the peer asks forwarding to.
  bool is_bound = false;  ///< It comes from a relay, at which the peer therefore has a binding.
  std::optional<ServerId> relay;  ///< That relay, if its address is known.
};
struct PoolMapChanged {};
/// `get_pool_map_status` has a later confirmation since `request_pool_map_confirmation`.
struct PoolMapConfirmed {};
/// `is_revoked()` has become true.
struct DeviceRevoked {};

}  // namespace directory_event

using DirectoryEvent =
    std::variant<directory_event::ReachabilityChanged, directory_event::RecordAcknowledged,
                 directory_event::LookupCompleted, directory_event::CertificateFound,
                 directory_event::PoolMapChanged, directory_event::PoolMapConfirmed,
                 directory_event::DeviceRevoked>;

/// A device's client of the pool and of local discovery. Composes the registry client, the relay
/// bindings and the beacons. Performs no I/O and reads no clock.
class DirectoryClient {
 public:
  DirectoryClient(const std::shared_ptr<const DeviceIdentity>& identity, DatagramSink& sink,
                  RandomSource& random, StateCache& cache, const InjectedDefects& defects,
                  DropCounters& drop_counters, TimePoint now);
  ~DirectoryClient();

  /// Adds the link or replaces its configuration. Changed addresses are proven at once.
  void add_link(LinkId link, const LinkConfig& config, TimePoint now);
  void remove_link(LinkId link, TimePoint now);
  /// Sets `BindRequest::link_rank` for the later requests of `link`, which need not exist yet.
  void set_link_rank(LinkId link, std::uint8_t rank);
  /// Lengthens the timeouts of later requests on `link`, whose round trips meet `queue_delay`.
  void set_link_queue_delay(LinkId link, Duration queue_delay);
  /// Selects the proof interval: 4 s with a session, one burst per 20 to 25 s without.
  void set_has_sessions(bool has_sessions, TimePoint now);
  /// Proves the bindings of `link` at once, because a path on it is suspect. Rate-limited.
  void refresh_bindings(LinkId link, TimePoint now);
  /// Sends one proof on `link`, without repetitions, because nothing has been heard on it.
  void poll_relay(LinkId link, TimePoint now);
  /// A relay has reported on the packet that a flow sent on `link` at `send_time`.
  void record_flow_report(LinkId link, TimePoint send_time);
  /// Such a report is overdue. If only the link's other address family works, it sends in that one.
  void record_flow_timeout(LinkId link, TimePoint send_time, TimePoint now);
  /// The local clock has gained or lost an unknown time before `now`.
  void handle_clock_discontinuity(TimePoint now);
  /// Returns the clock that the round trips to the relays feed.
  [[nodiscard]] DeviceClock& get_clock() const;
  [[nodiscard]] const LinkReachability& get_reachability(LinkId link) const;
  /// Lets the home relays forward the media that is addressed to `connection`, on every link.
  void add_route(ConnectionId connection, RouteSecret secret, TimePoint now);
  void remove_route(ConnectionId connection);
  /// A relay that has lost the routes regains the most recently used ones first.
  void record_route_use(ConnectionId connection, TimePoint now);

  /// Registers `content`, of at most `kMaxRecordSize` bytes, replacing any unacknowledged content.
  /// `has_path` is false if the device cannot reach its peers, which raises the update's priority.
  void publish_record(ByteView content, bool has_path, TimePoint now);
  /// Makes `publish_record` write only if the pool has no valid record of this device, and
  /// `withdraw_certificate` spare a certificate that another process gave to a relay.
  void keep_existing_record();
  /// See `EndpointSettings::start_time`.
  void set_start_time(std::chrono::system_clock::time_point time);
  /// Ends with exactly one LookupCompleted. Concurrent lookups of one peer each get a result that
  /// was read after they started, in the order of their start.
  /// With `is_background`, retries only back off.
  void start_lookup(DeviceId peer, TimePoint now, bool is_background = false);
  /// Asks the peer's home relays and the local links for its certificate, once, on every link;
  /// on those of crew gateways only if `uses_gateways`. Needs no registry quorum. The caller
  /// repeats the request.
  void request_certificate(DeviceId peer, bool uses_gateways, TimePoint now);

  /// Tells the home relays that this device stops, so that its callers wait for no keepalive.
  void withdraw_certificate();

  /// Sends a beacon on the local links, because many neighbors are about to look for this device.
  void announce_device(TimePoint now);
  /// Asks only the local links for the certificate and the address of `peer`.
  void query_local_links(DeviceId peer, TimePoint now);
  /// As `query_local_links`, in the format of wire version 1.
  void send_version_1_query(DeviceId peer, TimePoint now);
  /// Returns the earlier wire version of a beacon that `peer` has sent since `min_time`, if any.
  [[nodiscard]] std::optional<std::uint8_t> find_outdated_version(DeviceId peer,
                                                                  TimePoint min_time) const;
  /// Asks the neighbors on mesh links to forward to `peer`.
  void solicit_member(DeviceId peer, TimePoint now);
  /// Asks the neighbors that offer an uplink for a beacon. On a crowded link, few answer the first
  /// `attempt`, and more each later one.
  void solicit_uplinks(std::uint8_t attempt, TimePoint now);
  /// Sets what this device's beacons on `link` offer.
  void set_offered_uplinks(LinkId link, const UplinkOffers& uplinks, TimePoint now);
  /// Returns the certificate if it is that of an unrevoked device of the fleet, else counts a drop.
  [[nodiscard]] std::optional<Certificate> verify_device_certificate(ByteView encoded);

  /// Sends `request`, whose `sender_serial` it sets, to the relay `server`. Returns false if `link`
  /// cannot reach that server or there is no pool key yet.
  bool forward_packet(LinkId link, ServerId server, const ForwardRequest& request);
  /// Sends `request` to its relay, and sets its `sender_serial`.
  void send_fan_out(LinkId link, const FanOutRequest& request);
  /// Sends a packet that carries no media to every binding that `peer` has on its home server
  /// number `home_index`, modulo their count.
  bool send_to_device(LinkId link, DeviceId peer, std::size_t home_index,
                      TrafficClass traffic_class, ByteView packet, TimePoint now);
  /// Returns the server if `address` is that of a relay. Relays forward packets with no header.
  [[nodiscard]] std::optional<ServerId> find_relay(const SocketAddress& address) const;
  /// Returns the address at which `link` reaches the relay `server`.
  [[nodiscard]] std::optional<SocketAddress> find_relay_address(LinkId link, ServerId server) const;
  /// Returns the send time of the last proof that the home relay `server` has accepted, or
  /// `kDistantPast`.
  [[nodiscard]] TimePoint get_proof_time(ServerId server) const;
  /// Returns the key of the trailers of the home relay `server`, or null if it has no route table.
  [[nodiscard]] const SymmetricKey* find_hop_key(ServerId server) const;
  /// Sends `report`, about the binding of `link` at `server`, over `sending_link`. Sets its
  /// `binding`, `bind_sequence` and `is_from_other_source`.
  void send_link_report(LinkId link, LinkId sending_link, ServerId server,
                        const LinkReport& report);
  /// Returns the key of flow packets and forward requests, or null if there is no pool key yet.
  [[nodiscard]] const SymmetricKey* find_forwarding_key() const;
  /// Returns the serial of the device's certificate.
  [[nodiscard]] std::uint32_t get_serial() const;
  [[nodiscard]] const PoolMap& get_pool_map() const;
  [[nodiscard]] PoolMapStatus get_pool_map_status() const;
  /// Asks the home relays for their epoch, on every link. Rate-limited; the caller repeats it.
  void request_pool_map_confirmation(TimePoint now);
  /// Returns whether a server or the pool map has said that this device is revoked.
  [[nodiscard]] bool is_revoked() const;
  /// Returns why the device cannot use the pool or its newest map until an operator acts: a
  /// revocation, or an unsupported version. Empty if there is no such reason.
  [[nodiscard]] std::string_view get_pool_error() const;

  /// Processes a datagram of DatagramProtocol::kLocal, kRegistry or kRelay. Returns whether it was
  /// an authentic message about one of this device's bindings.
  bool handle_datagram(const Route& route, MutableByteView datagram, TimePoint now);
  /// Runs due timers. Takes constant time if none is due.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] std::optional<DirectoryEvent> poll_event();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roamlink
