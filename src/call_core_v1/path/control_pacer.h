#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/token_bucket.h"
#include "path/link_budget.h"
#include "path/waiter_queue.h"

namespace roamlink {

/// A packet that is neither media nor an answer, in descending order of priority.
enum class ControlClass : std::uint8_t {
  kUrgent,       ///< Voice waits for it, or it keeps a lease. Never paced.
  kOverdue,      ///< Upkeep without which the peer is unreachable. It does not wait for the link to
                 ///< settle.
  kUpkeep,       ///< A silent connection needs it.
  kExploration,  ///< Looks for a better path.
};

/// Paces the control packets of all connections on one link.
class ControlPacer {
 public:
  /// Scales the rates to the number of connections.
  void set_connection_count(std::size_t connection_count, TimePoint now);
  /// Charges one packet and its replies and returns `now`, or returns when to try again.
  /// `budget` is that of the link.
  [[nodiscard]] TimePoint reserve_packet(ControlClass control_class, const LinkBudget& budget,
                                         TimePoint now);
  /// Queues the connection to `peer`, which `reserve_packet` has deferred to `token_time`, behind
  /// those that wait in the same class. Returns when it should try again.
  [[nodiscard]] TimePoint add_waiter(DeviceId peer, ControlClass control_class,
                                     TimePoint token_time, TimePoint now);

 private:
  Duration token_interval_{};
  std::array<WaiterQueue, 3> waiters_;  ///< By class, from `kOverdue`.
  TokenBucket bucket_{1, 1};
  /// The phones of a crew move together, so none may send a burst for some time after a move.
  TokenBucket move_bucket_{1, 1};
};

}  // namespace roamlink
