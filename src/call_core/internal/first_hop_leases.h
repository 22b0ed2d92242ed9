#pragma once

#include <map>
#include <vector>

#include "call_core/core_context.h"
#include "call_core/internal/hop_table.h"
#include "call_core/internal/relay_flow.h"
#include "call_core/internal/unanswered_media.h"

namespace roamlink::call_core {

class LinkTable;

/// P1 for the addresses that relayed media passes before a relay applies it: that of the relay, and
/// that of a crew gateway. Either may have changed owner. All connections share these leases, so
/// their traffic does not depend on the number of peers.
class FirstHopLeases final : public FlowObserver {
 public:
  enum class Need : std::uint8_t {
    kActive,   ///< As `kPrimary`, and media is flowing, so the lease is renewed early.
    kPrimary,  ///< The next media may take the relay, so its lease is kept.
    kSpare,    ///< Its lease is kept only while another relay does not answer.
  };

  /// Only stores its arguments, which must outlive it.
  FirstHopLeases(const CoreContext& context, LinkTable& links) : context_(context), links_(links) {}

  /// Must be repeated at least as often as a connection's keepalives.
  void record_need(ServerId relay, Need need, TimePoint now);
  void record_media(LinkId link, ServerId relay, LimitExtension extension, TimePoint now);
  /// Records a request for a flow report.
  void record_request(LinkId link, ServerId relay, TimePoint now);
  /// `relay` has answered the packet that left on `link` at `send_time`.
  void record_answer(LinkId link, ServerId relay, TimePoint send_time, TimePoint now);
  void handle_flow_report(const FlowReport& report, TimePoint now) override;
  void remove_link(LinkId link);
  /// The device has a new or a returned route to the pool.
  void restart_backoff(TimePoint now);

  [[nodiscard]] bool has_recent_answer(ServerId relay, TimePoint now) const;
  [[nodiscard]] bool allows_media(LinkId link, ServerId relay, TimePoint now) const;
  /// Returns whether a packet must request a report, so that media can continue.
  [[nodiscard]] bool needs_report(LinkId link, ServerId relay, TimePoint now) const;

  /// Sends the due probes.
  void flush_packets(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

 private:
  struct Lease {
    /// Where a probe goes: the link and the relay of the last media.
    LinkId link{};
    ServerId relay{};
    UnansweredMedia unanswered;
    LeaseRtt rtt;
    Duration latest_rtt{};
    TimePoint answer_time = kDistantPast;  ///< The send time of the newest answered packet.
    TimePoint request_time = kDistantPast;
    TimePoint first_request_time = kNever;  ///< Of those that no answer has followed.
    TimePoint active_end_time = kDistantPast;
    TimePoint primary_end_time = kDistantPast;
    TimePoint spare_end_time = kDistantPast;

    void record_answer(TimePoint send_time);
    [[nodiscard]] TimePoint get_suspension_time() const { return unanswered.get_end_time(rtt); }
    /// Returns when a request must leave to be answered `margin` before the suspension.
    [[nodiscard]] TimePoint get_request_time(Duration margin) const;
    /// Returns when the last media needs a probe, or `kNever` if a request has followed it.
    [[nodiscard]] TimePoint get_settlement_time() const;
    /// Returns the earliest time for a probe, which backs off while none is answered.
    [[nodiscard]] TimePoint get_retry_time() const;
  };
  struct ProbeFlow {
    RelayFlow flow;
    LinkId link{};
    ServerId relay{};
  };

  /// Calls `update` with the lease of `relay`, and with that of `link` if it has a gateway.
  template <typename Function>
  void update_leases(LinkId link, ServerId relay, const Function& update);
  void settle_media(const Lease& lease, TimePoint now);
  /// Returns whether the preferred link can take probes that are only a precaution.
  [[nodiscard]] bool has_room() const;
  void renew_lease(Lease& lease, TimePoint now);
  /// Returns whether `time` has come, and otherwise sets the timeout.
  bool await_time(TimePoint time, TimePoint now);
  void send_probe(LinkId link, ServerId relay, TimePoint now);

  const CoreContext& context_;
  LinkTable& links_;
  std::map<ServerId, Lease> relays_;
  std::map<LinkId, Lease> gateways_;  ///< Their tunnels enforce the age of the last answer.
  std::vector<ProbeFlow> probe_flows_;
  TimePoint timeout_ = kNever;
};

}  // namespace roamlink::call_core
