#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/token_bucket.h"
#include "crypto/pool_key.h"
#include "directory/binding_state.h"
#include "directory/directory_context.h"
#include "directory/family_failure_detector.h"
#include "directory/mapping_lifetime.h"
#include "directory/route_registration.h"
#include "directory/sustained_rtt.h"

namespace roamlink {

/// What the links of a device share about one of its home servers.
struct HomeRelay {
  /// As some link last measured it. A new link starts from it.
  RelayBinding binding;
  RouteRegistration routes;
  /// It stopped answering while another relay answered, so a new link does not advertise it.
  bool has_failed = false;
  /// It rejected a cookie of an unchanged address, as a server does after a restart.
  bool may_have_restarted = false;
  /// It is a home only before, or only after, the membership change in progress.
  bool is_departing = false;
  bool is_arriving = false;
  bool has_requested_certificate = false;
  /// The epoch of its pool map, and when this device sent the request that it answered with it.
  std::uint64_t epoch = 0;
  TimePoint epoch_time = kDistantPast;
  bool has_epoch_decreased = false;
};

/// What the links of a device share about its pool.
struct PoolAccess {
  std::optional<PoolKeys> keys;
  std::vector<HomeRelay> relays;
  /// Shared, so that a relay can order the requests of a link across a change of network.
  std::uint32_t next_sequence = 0;
  std::uint64_t next_clock_route = 0;
  std::array<std::uint8_t, kMaxLinkCount> link_ranks{};
  std::array<Duration, kMaxLinkCount> link_queue_delays{};
  bool keeps_existing_certificate = false;  ///< See `DirectoryClient::keep_existing_record`.

  /// Returns null if `server` is not a home server.
  [[nodiscard]] HomeRelay* find_relay(ServerId server);
};

/// Keeps one link bound at every home relay, and learns its reflexive addresses and its delays.
///
/// A dual-stack link binds at its second live relay in its other address family, so that it stays
/// reachable when a NAT silently changes its IPv4 mappings. A probe is a request in the family that
/// a binding does not use. It changes nothing at the relay, and its answer shows that family works.
/// The link sends in its default family, unless a probe has shown that to be slow or to have
/// failed.
class LinkBindings {
 public:
  /// Sends the first requests. References must outlive this object.
  LinkBindings(LinkId link, LinkConfig config, DirectoryContext& context, PoolAccess& pool,
               TimePoint now);

  void set_config(const LinkConfig& config, TimePoint now);
  /// Applies a change of the pool keys or of the home servers.
  void handle_pool_change(TimePoint now);
  /// Sends the periodic proofs.
  void send_burst(TimePoint now);
  /// Sends the newest route update of `server`.
  void prove_routes(ServerId server, TimePoint now);
  /// Proves the bindings at once, within a rate limit.
  void refresh_bindings(TimePoint now);
  /// As `refresh_bindings`, on a link that is heard again. One request is hedged, as on a new link.
  void handle_link_return(TimePoint now);
  /// Sends one request that is not repeated. Its answer shows that the link has returned, or that
  /// its NAT mappings have changed.
  void poll_relay(TimePoint now);
  /// A relay has reported on a flow's packet of `send_time`.
  void record_flow_report(TimePoint send_time) { failure_detector_.record_answer(send_time); }
  /// Tests both families unless a packet of `send_time` or later is answered soon.
  void expect_answer(TimePoint send_time);
  /// Sends a last proof to each relay, which then forgets the device's certificate.
  void withdraw_certificate();

  /// The messages must be authentic. Returns false if the link awaits no such response.
  bool handle_response(const BindResponse& response, TimePoint now);
  void handle_proof_request(ServerId server, const ProofRequest& request, TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  [[nodiscard]] const LinkReachability& get_reachability() const { return reachability_; }
  [[nodiscard]] Duration get_keepalive_interval() const {
    return mapping_lifetime_.get_keepalive_interval();
  }
  /// Returns whether some relay answered the last request that it was sent on this link.
  [[nodiscard]] bool has_answering_relay() const;
  [[nodiscard]] std::optional<SocketAddress> find_relay_address(ServerId server) const {
    return find_relay_address(server, family_);
  }
  /// Returns the address of the home relay `server` in the family of the link's binding there.
  [[nodiscard]] std::optional<SocketAddress> find_binding_address(ServerId server);

 private:
  struct ProbeAnswer {
    BindResponse challenge;
    Duration rtt{};
  };

  struct Slot {
    RelayBinding binding;
    /// Differs from `family` while the assigned one does not work.
    AddressFamily assigned_family{};
    AddressFamily family{};
    /// Advertised before its proof, since that will probably succeed.
    bool is_speculative = false;
    std::optional<std::uint32_t> probe_sequence;
    TimePoint probe_time = kDistantPast;
    std::optional<ProbeAnswer> probe_answer;  ///< Until the slot's own request is answered.
    TimePoint answer_time = kDistantPast;
    BindingState state;
  };

  /// Returns the relay's address in `preferred_family` if possible, else in the other family.
  [[nodiscard]] std::optional<SocketAddress> find_relay_address(
      ServerId server, AddressFamily preferred_family) const;
  [[nodiscard]] std::optional<SocketAddress> find_local_address(AddressFamily family) const;
  [[nodiscard]] Slot* find_slot(ServerId server);
  [[nodiscard]] Duration get_request_timeout(const BindingState& state) const;
  /// Returns whether the link probably has no route to the pool.
  [[nodiscard]] bool is_isolated() const;
  [[nodiscard]] bool is_advertised(const Slot& slot) const;
  /// Returns the preferred family, unless only the other has a binding that answers.
  [[nodiscard]] AddressFamily select_working_family() const;
  /// Returns whether the link can also address the relay of `slot` in the family that it does not
  /// use.
  [[nodiscard]] bool can_probe(const Slot& slot) const;
  /// Returns the answering slot with the least RTT of those that can be probed, or null. It is in
  /// `family` if any is.
  [[nodiscard]] Slot* find_nearest_slot(AddressFamily family);
  /// Returns whether the families are compared at `slot`. That is the same relay whichever family
  /// is preferred, so that relays with different faster families cause no oscillation.
  [[nodiscard]] bool is_reference_slot(const Slot& slot);
  /// Returns whether a probe of `slot` may change the preferred family.
  [[nodiscard]] bool needs_comparison(const Slot& slot);
  /// Changes the preferred family if the answers to a probe and to a request of `slot` favor that.
  void compare_families(Slot& slot, TimePoint now);
  void advance_failure_detector(TimePoint now);
  void set_preferred_family(AddressFamily family, TimePoint now);
  /// Removes the departing relays that others have replaced. Their bindings stay proven, for
  /// handshakes and for peers that still use them. The last current home stays, if necessary in
  /// place of an arriving relay, because a cancellation removes all arriving relays in one map.
  void withdraw_departing_relays(LinkReachability& reachability) const;
  [[nodiscard]] LinkReachability compute_reachability() const;

  void restart_bindings(TimePoint now);
  /// Adds the missing slots, and assigns each its family.
  void fill_slots(TimePoint now);
  void start_request(Slot& slot, TimePoint now);
  void send_request(Slot& slot, TimePoint now);
  /// Returns a request with the fields that describe the device and the link.
  [[nodiscard]] BindRequest create_request(const SocketAddress& relay);
  void send_message(const SocketAddress& relay, const BindRequest& request);
  void send_probe(Slot& slot, TimePoint now);
  /// Probes where a binding is not in its assigned family, a family lacks observations, or the
  /// other family may be the better one.
  void send_periodic_probes(TimePoint now);
  bool handle_slot_response(Slot& slot, const BindResponse& response, TimePoint now);
  /// Proves the other slots again if the response to `slot` shows a new NAT mapping, or that the
  /// link has returned. A request that may still be answered within `rtt` is not repeated.
  void refresh_other_slots(const Slot& slot, bool has_new_mapping, bool was_unreachable,
                           Duration rtt, TimePoint now);
  void handle_probe_response(Slot& slot, const BindResponse& response, TimePoint now);
  /// Moves the binding to the other family. Precondition: `slot` has a `probe_answer`.
  void change_slot_family(Slot& slot, TimePoint now);
  /// Gives the device clock the time in `response`, which answers a request from `send_time`.
  void sample_clock(Slot& slot, const BindResponse& response, TimePoint send_time, TimePoint now);
  void update_sustained_rtt(Duration rtt, TimePoint now);
  void update_delays();
  void update_reachability();

  LinkId link_;
  LinkConfig config_;
  DirectoryContext& context_;
  PoolAccess& pool_;
  AddressFamily default_family_ = AddressFamily::kIpv4;
  AddressFamily preferred_family_ = AddressFamily::kIpv4;
  AddressFamily family_ = AddressFamily::kIpv4;  ///< For all but the requests of slots.
  std::vector<Slot> slots_;                      ///< One per home relay that the link can address.

  /// From the last probe that did not move its slot.
  std::optional<SocketAddress> probed_address_;
  TimePoint probe_time_ = kDistantPast;
  unsigned probe_count_ = 0;
  FamilyFailureDetector failure_detector_;

  std::uint64_t clock_route_ = 0;  ///< Identifies the link on its current network.
  MappingLifetime mapping_lifetime_;
  SustainedRtt sustained_rtt_;
  TimePoint burst_time_;
  TokenBucket refresh_budget_;
  LinkReachability reachability_;
};

}  // namespace roamlink
