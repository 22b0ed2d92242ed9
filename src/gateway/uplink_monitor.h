#pragma once

#include <map>

#include "gateway/gateway_context.h"

namespace roamlink {

/// Detects the silent failure of an uplink, or of its address family, from the requests that the
/// gateway forwards for calls. An idle gateway has no traffic of its own that could be overdue.
///
/// An overdue answer proves nothing, since a relay may have failed. All uplinks are probed then,
/// and one is silent if no relay answers on it while one does on another uplink.
class UplinkMonitor {
 public:
  explicit UplinkMonitor(const GatewayContext& context) : context_(context) {}

  /// Must be called when `uplinks` change, and precede the other calls.
  void set_uplinks(const Uplinks& uplinks);
  /// A forwarded datagram that a relay must answer has left on `uplink`.
  void record_request(LinkId uplink, TimePoint now);
  /// A relay has answered a request of any client on `uplink`.
  void record_answer(LinkId uplink);
  [[nodiscard]] bool is_silent(LinkId uplink) const;

  /// Returns an uplink that has become silent. Must be repeated until it returns nothing.
  [[nodiscard]] std::optional<LinkId> poll_silent_uplink(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct State {
    Duration rtt{};
    TimePoint request_time = kNever;  ///< Of the first request that no answer has followed.
    TimePoint probe_time = kNever;    ///< Set while the probes for that request are awaited.
    TimePoint timeout_time = kNever;
    /// The uplink is silent until it has answered a proof of this time or later.
    TimePoint silence_time = kDistantPast;

    void stop_waiting() { request_time = probe_time = timeout_time = kNever; }
  };

  [[nodiscard]] bool has_answered_proof(LinkId uplink, TimePoint min_send_time) const;
  void send_probes(LinkId uplink, State& state, TimePoint now);
  /// Returns whether `uplink` has become silent.
  bool evaluate_probes(LinkId uplink, State& state, TimePoint now);

  const GatewayContext& context_;
  std::map<LinkId, State> states_;  ///< Of the confirmed uplinks.
};

}  // namespace roamlink
