#pragma once

#include <map>
#include <optional>

#include "call_core/core_context.h"
#include "call_core_v2/hop_table.h"
#include "call_core_v2/relay_flow.h"

namespace roamlink::v2 {

class LinkTable;

/// Selects the relay that copies the group packets of one link: the nearest home of this device
/// that answers. Fan-out requests have no reports, so probes measure the link and the relay.
class CopyingRelay final : public FlowObserver {
 public:
  /// The references must outlive this object, and so must the link.
  CopyingRelay(const CoreContext& context, LinkTable& links, LinkId link)
      : context_(context), links_(links), link_(link) {}
  CopyingRelay(const CopyingRelay&) = delete;
  CopyingRelay& operator=(const CopyingRelay&) = delete;
  ~CopyingRelay() { close_flow(); }

  /// Returns the relay for a packet that leaves now, or nothing if the link is bound at none.
  [[nodiscard]] std::optional<ServerId> select_relay(TimePoint now);
  /// Makes the next `select_relay` prefer any other home.
  void reject_relay(TimePoint now);
  /// Sends a probe if one is due. `is_primary` is false if the link carries only copies.
  void send_probe(bool is_primary, TimePoint now);
  void handle_flow_report(const FlowReport& report, TimePoint now) override;

  /// Rejects the relay if a report is overdue.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  void close_flow();

  const CoreContext& context_;
  LinkTable& links_;
  LinkId link_;
  ServerId relay_{};  ///< Valid while `flow_` has a value.
  std::optional<RelayFlow> flow_;
  TimePoint probe_time_ = kDistantPast;
  TimePoint report_time_ = kDistantPast;
  std::map<ServerId, TimePoint> rejection_times_;
};

}  // namespace roamlink::v2
