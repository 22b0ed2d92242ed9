#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "call_core/core_context.h"
#include "call_core/internal/hop_table.h"
#include "call_core/internal/path_types.h"
#include "call_core/internal/relay_flow.h"

namespace roamlink::call_core {

class LinkTable;

/// The relays that a shared packet crosses. They are equal if it needs no hop between servers.
struct FanOutRoute {
  ServerId first_relay{};
  ServerId listener_relay{};

  friend auto operator<=>(const FanOutRoute&, const FanOutRoute&) = default;
};

/// Selects the relay that gets the fan-out requests of one link, from the reports and timeouts of
/// the listeners' flows. That *copying relay* is a home of this device, so that it can pass on the
/// reports of the other relays.
///
/// It also measures the link with probes to the homes. The listeners' reports cannot: they repeat
/// one sample for each listener, and include a hop between servers.
class FanOutRouter final : public FlowObserver {
 public:
  struct Needs {
    Duration deadline{};
    bool has_many_listeners = false;
  };

  /// The references must outlive this object, and so must the link.
  FanOutRouter(const CoreContext& context, LinkTable& links, LinkId link)
      : context_(context), links_(links), link_(link) {}
  FanOutRouter(const FanOutRouter&) = delete;
  FanOutRouter& operator=(const FanOutRouter&) = delete;
  ~FanOutRouter();

  /// Returns the copying relay, or the relay of `path` if the hop to that has failed or does not
  /// fit the deadline. Precondition: `path` is relayed.
  [[nodiscard]] ServerId select_first_relay(const PathSnapshot& path, const Needs& needs,
                                            TimePoint now);
  /// Returns when the report for a packet of `send_time` is overdue. A result after `now` may rise.
  [[nodiscard]] TimePoint get_overdue_time(FanOutRoute route, TimePoint send_time,
                                           TimePoint now) const;
  /// Returns whether a request occupies the link for so long that further ones would cause a queue.
  [[nodiscard]] bool is_link_thin() const;
  void record_report(FanOutRoute route, TimePoint send_time, TimePoint now);
  void record_timeout(FanOutRoute route, TimePoint now);

  /// Returns the hops between servers that need a probe now, each with the id of its flow. A hop in
  /// doubt carries frames again only after a probe has crossed it.
  [[nodiscard]] std::vector<std::pair<FanOutRoute, HopId>> poll_hop_probes(TimePoint now);
  /// Probes one home, if a probe is due. `is_primary` is false if the link carries only copies.
  /// Call it before the requests of a flush, so that the time for which they occupy the link is no
  /// queue.
  void send_leading_probe(bool is_primary, TimePoint now);
  /// Call it after those requests. At times it repeats the leading probe, and the interval between
  /// the two reports is that time, whatever the link's delay and queue.
  void send_trailing_probe(TimePoint now);
  void handle_flow_report(const FlowReport& report, TimePoint now) override;

 private:
  struct RecentMinimum {
    std::optional<Duration> value;
    TimePoint time = kDistantPast;

    void add_sample(Duration sample, TimePoint now);
  };
  struct RouteState {
    RecentMinimum min_rtt;
    TimePoint echo_time = kDistantPast;     ///< The send time of the newest answered packet.
    TimePoint timeout_time = kDistantPast;  ///< Of the last timeout that no report has followed.
    TimePoint doubt_time = kDistantPast;    ///< When it last timed out, or was avoided as in doubt.
    TimePoint probe_time = kDistantPast;
    std::optional<RelayFlow> probe_flow;
  };
  struct Home {
    RelayFlow flow;
    std::optional<RelayFlow> trailing_flow{};
    TimePoint probe_time = kDistantPast;
  };
  struct ProbePair {
    TimePoint send_time = kDistantPast;
    std::optional<TimePoint> leading_report_time{};
  };

  /// Returns the least RTT of the reports of `route`, or an upper estimate before the first.
  [[nodiscard]] Duration get_base_rtt(FanOutRoute route) const;
  void update_copying_relay(TimePoint now);
  /// Returns how many routes with `relay` as their `end` have recently had a timeout.
  [[nodiscard]] std::size_t count_failures(ServerId FanOutRoute::*end, ServerId relay,
                                           TimePoint now) const;
  [[nodiscard]] bool is_probe_overdue(ServerId relay, TimePoint now) const;
  [[nodiscard]] bool is_hop_in_doubt(FanOutRoute route, const PathSnapshot& path,
                                     const Needs& needs, TimePoint now) const;
  [[nodiscard]] bool is_hop_slow(FanOutRoute route, const PathSnapshot& path,
                                 const Needs& needs) const;

  const CoreContext& context_;
  LinkTable& links_;
  LinkId link_;
  std::map<FanOutRoute, RouteState> routes_;
  std::map<ServerId, Home> homes_;
  std::optional<ServerId> copying_relay_;
  TimePoint selection_time_ = kDistantPast;
  TimePoint report_time_ = kDistantPast;  ///< Of the last report for a listener.
  RecentMinimum transmission_;  ///< For how long the requests of one flush occupy the link.
  ProbePair pair_;
  std::optional<Duration> pair_spacing_;  ///< Between the reports of the last answered pair.
  TimePoint probe_time_ = kDistantPast;
};

}  // namespace roamlink::call_core
