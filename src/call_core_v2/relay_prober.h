#pragma once

#include <map>
#include <optional>

#include "call_core/core_context.h"
#include "call_core_v2/hop_table.h"
#include "call_core_v2/path_types.h"
#include "call_core_v2/relay_flow.h"

namespace roamlink::v2 {

class LinkTable;

/// Measures one link, and the relays that it reaches, on behalf of all listeners of group calls.
/// Fan-out requests have no reports, and probes per listener would grow with the group.
///
/// A relay is `kUsable` after an answer, and `kFailed` after two overdue probes. One is usually a
/// random loss, and a listener that changes its relay loses frames to the handover.
class RelayProber final : public FlowObserver {
 public:
  /// The references must outlive this object, and so must the link.
  RelayProber(const CoreContext& context, LinkTable& links, LinkId link)
      : context_(context), links_(links), link_(link) {}
  RelayProber(const RelayProber&) = delete;
  RelayProber& operator=(const RelayProber&) = delete;
  ~RelayProber();

  /// Returns the relay that copies: the nearest home of this device that works. Returns nothing if
  /// the link is bound at none.
  [[nodiscard]] std::optional<ServerId> select_copying_relay(TimePoint now);
  /// Makes the next `select_copying_relay` prefer any other home.
  void reject_copying_relay(TimePoint now);
  [[nodiscard]] PathState get_state(ServerId relay, TimePoint now) const;

  /// Returns when `get_state` last became `kFailed` for some relay, or was confirmed to be.
  [[nodiscard]] TimePoint get_failure_time() const { return failure_time_; }

  /// Records that a packet goes to a listener of `relay`.
  void record_use(ServerId relay, TimePoint now);
  /// Makes the next `send_probes` probe `relay`, unless a probe to it is in flight.
  void request_probe(ServerId relay);
  /// Sends the requested probes and at most one other. `is_primary` is false if the link carries
  /// only copies.
  void send_probes(bool is_primary, TimePoint now);
  void handle_flow_report(const FlowReport& report, TimePoint now) override;

  /// Applies the timeouts of probes, and repeats a first one that is overdue.
  /// Returns true if no later one has been answered then, so that the link may have failed.
  bool advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct Relay {
    std::optional<RelayFlow> flow;
    TimePoint use_time = kDistantPast;
    TimePoint probe_time = kDistantPast;
    TimePoint answer_time = kDistantPast;
    TimePoint rejection_time = kDistantPast;
    TimePoint awaited_time = kNever;  ///< Of the oldest probe that is neither answered nor overdue.
    TimePoint overdue_send_time;      ///< Of the first overdue probe, if `timeout_count` > 0.
    std::uint8_t timeout_count = 0;
    bool is_requested = false;
  };

  [[nodiscard]] bool is_home(ServerId relay) const;
  [[nodiscard]] TimePoint get_overdue_time(ServerId id, const Relay& relay) const;
  void probe_homes(TimePoint now);
  void send_probe(ServerId id, Relay& relay, TimePoint now);

  const CoreContext& context_;
  LinkTable& links_;
  LinkId link_;
  std::map<ServerId, Relay> relays_;
  std::optional<ServerId> copying_relay_;
  TimePoint probe_time_ = kDistantPast;  ///< Of the last one that was not requested.
  /// When a relay last failed while no other one answered, so that all count as failed.
  TimePoint silence_time_ = kDistantPast;
  TimePoint failure_time_ = kDistantPast;
  TimePoint answered_send_time_ = kDistantPast;
  TimePoint answer_time_ = kDistantPast;  ///< Of any relay.
};

}  // namespace roamlink::v2
