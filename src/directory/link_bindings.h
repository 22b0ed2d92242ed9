#pragma once

#include <optional>
#include <vector>

#include "base/token_bucket.h"
#include "crypto/pool_key.h"
#include "directory/binding_state.h"
#include "directory/directory_context.h"

namespace roamlink {

/// What the links of a device share about its pool.
struct PoolAccess {
  std::optional<PoolKeys> keys;
  HomeServers home_servers;
  /// The home server that last stopped answering. New links try it last.
  std::optional<ServerId> failed_server;
  bool has_sessions = false;
};

/// Keeps one link bound to two home servers, and learns its reflexive addresses.
///
/// A dual-stack link has one binding in each address family, so that it stays reachable when a NAT
/// silently changes its IPv4 mappings. A probe, which is a binding that is never proven, finds out
/// whether a family without a binding works, or else whether the NAT is symmetric.
///
/// An idle device notices a dead relay only at its next burst, so it keeps a spare binding on the
/// third home server. The spare is never advertised: it receives only what is addressed to the
/// device.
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
  /// Creates or proves the spare binding if the device is idle, and else drops it.
  void renew_spare(TimePoint now);
  /// Proves the bindings at once, within a rate limit.
  void refresh_bindings(TimePoint now);
  /// Sends one request that is not repeated. Its answer shows that the link has returned, or that
  /// its NAT mappings have changed.
  void poll_relay(TimePoint now);

  /// The messages must be authentic. Returns false if the link awaits no such response.
  bool handle_response(const BindResponse& response, TimePoint now);
  void handle_proof_request(BindingId id, TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  [[nodiscard]] const LinkReachability& get_reachability() const { return reachability_; }
  /// Returns whether some relay answered the last request that it was sent on this link.
  [[nodiscard]] bool has_answering_relay() const;
  [[nodiscard]] std::optional<SocketAddress> find_relay_address(ServerId server) const {
    return find_relay_address(server, family_);
  }

 private:
  struct Slot {
    BindingState state;
    AddressFamily family{};
    /// Announced before its proof, since it will probably succeed and peers are waiting.
    bool is_speculative = false;
  };

  /// Returns the relay's address in `preferred_family` if possible, else in the other family.
  [[nodiscard]] std::optional<SocketAddress> find_relay_address(
      ServerId server, AddressFamily preferred_family) const;
  [[nodiscard]] std::optional<SocketAddress> find_local_address(AddressFamily family) const;
  [[nodiscard]] Slot* find_slot(BindingId id);
  [[nodiscard]] Duration get_request_timeout(unsigned failure_count) const;
  /// Returns whether the link probably has no route to the pool.
  [[nodiscard]] bool is_isolated() const;
  [[nodiscard]] bool is_advertised(const Slot& slot) const;
  [[nodiscard]] bool has_slot(AddressFamily family) const;
  /// Returns the preferred family, unless only the other has a binding that answers.
  [[nodiscard]] AddressFamily select_working_family() const;
  [[nodiscard]] LinkReachability compute_reachability() const;

  /// Returns an unproven binding on `server` with a new random id.
  [[nodiscard]] BindingState create_binding(ServerId server);
  void restart_bindings(AddressFamily family, TimePoint now);
  void fill_slots(TimePoint now);
  /// Returns the best home server that the link can reach and has no slot on.
  [[nodiscard]] std::optional<ServerId> find_unbound_server() const;
  /// Binds to one more home server. Returns false if the link can reach no other.
  bool add_slot(AddressFamily family, bool is_speculative, TimePoint now);
  void remove_surplus_slot();
  void start_request(Slot& slot, TimePoint now);
  void send_request(Slot& slot, TimePoint now);
  void send_request(BindingState& state, const SocketAddress& relay, TimePoint now);
  void send_probe(TimePoint now);
  void restart_probes();
  bool handle_slot_response(Slot& slot, const BindResponse& response, TimePoint now);
  /// Proves the other slots again if the response to `slot` shows a new NAT mapping, or that the
  /// link has returned. A request that may still be answered within `rtt` is not repeated.
  void refresh_other_slots(const Slot& slot, bool has_new_mapping, bool was_unreachable,
                           Duration rtt, TimePoint now);
  void handle_probe_response(const BindResponse& response, TimePoint now);
  void handle_failures(TimePoint now);
  void record_rtt(Duration rtt);
  void update_reachability();

  LinkId link_;
  LinkConfig config_;
  DirectoryContext& context_;
  PoolAccess& pool_;
  AddressFamily preferred_family_ = AddressFamily::kIpv4;
  AddressFamily family_ = AddressFamily::kIpv4;  ///< For all but the requests of slots.
  std::vector<Slot> slots_;                      ///< Two, and a third while one of them fails.
  std::optional<BindingState> spare_;

  std::optional<BindingState> probe_;
  AddressFamily probe_family_{};
  std::optional<SocketAddress> probed_address_;
  unsigned probe_count_ = 0;
  /// The probe's answers since the last answer to a binding.
  unsigned lone_probe_answer_count_ = 0;

  Duration rtt_variation_{};
  TimePoint burst_time_;
  TokenBucket refresh_budget_;
  LinkReachability reachability_;
};

}  // namespace roamlink
