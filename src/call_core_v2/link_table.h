#pragma once

#include "call_core/local_links.h"
#include "call_core_v2/link_egress.h"

namespace roamlink::v2 {

class FlowObserver {
 public:
  /// Passes `report` to the link's monitor too, and requests an advance.
  virtual void handle_flow_report(const FlowReport& report, TimePoint now) = 0;

 protected:
  ~FlowObserver() = default;
};

/// What channels use of the device. It ranks the links and sends their reports. A change of a
/// snapshot wakes no channel; each reads it when it next sends.
class LinkTable {
 public:
  /// Returns the snapshots of the last `LocalLinks::advance` or report: the preferred link first,
  /// then by ascending cost.
  [[nodiscard]] std::span<const LinkSnapshot> get_snapshots() const;
  /// Returns null if the link does not exist.
  [[nodiscard]] const LinkSnapshot* find_snapshot(LinkId link) const;
  [[nodiscard]] DownlinkStatus get_downlink_status() const;
  /// Precondition of both: the link exists.
  [[nodiscard]] LinkMonitor& get_monitor(LinkId link);
  [[nodiscard]] LinkEgress& get_egress(LinkId link);
  /// Withdraws `source` from the egress of every link.
  void remove_source(PacketSource& source);

  /// Reports count only if they come from `relay` on `link`. Returns nothing if all ids are in use.
  [[nodiscard]] std::optional<HopId> open_hop(LinkId link, ServerId relay, FlowObserver& observer);
  void close_hop(HopId hop);

  /// Shared by all channels: a relay that one found dead is tried last by all, for 5 s or until it
  /// sends a flow report.
  void record_relay_failure(ServerId relay, TimePoint now);
  [[nodiscard]] bool has_relay_failed(ServerId relay, TimePoint now) const;
};

[[nodiscard]] LinkTable& get_link_table(LocalLinks& links);

}  // namespace roamlink::v2
