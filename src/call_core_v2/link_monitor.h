#pragma once

#include "call_core/local_link.h"
#include "directory/directory_client.h"
#include "link/link_estimator.h"
#include "wire/hop_messages.h"

namespace roamlink::v2 {

enum class LinkState : std::uint8_t {
  kUp,
  kSuspect,  ///< Something is overdue on it, while another link receives.
  kDown,     ///< No relay answers on it, and no peer is heard.
};

/// The values are the ranks of a bind request.
enum class LinkRole : std::uint8_t { kPreferred, kStandby, kOther, kLastResort };

struct LinkSnapshot {
  LinkId id{};
  LinkState state{};
  LinkRole role{};
  LinkLimit uplink;
  LinkLimit downlink;
  Duration base_delay{};  ///< One way, to the nearest home.
  Duration cost{};        ///< `base_delay` with the queue, the jitter and the penalties.
  bool takes_copies = false;
  TimePoint move_time = kDistantPast;  ///< Of the last new address or failover onto the link.
};

/// The health, the estimators and the link reports of one local link.
class LinkMonitor {
 public:
  /// `sent_count` packets of the flow were sent since its previous report's echo, and
  /// `received_count` arrived. Precondition: `report` is authentic and was not seen before.
  void handle_flow_report(ServerId relay, const FlowReport& report, bool has_voice,
                          std::size_t sent_count, std::size_t received_count, TimePoint now);
  /// A flow's answer to a packet of `send_time` is overdue.
  void record_timeout(TimePoint send_time);
  [[nodiscard]] LinkSnapshot get_snapshot(TimePoint now) const;
  /// Returns the least RTT to `relay`, or an estimate from the nearest home.
  [[nodiscard]] Duration get_base_rtt(ServerId relay) const;
};

}  // namespace roamlink::v2
