#pragma once

#include <array>

#include "base/ids.h"
#include "base/time_util.h"

namespace roamlink {

/// Remembers to which peers packets last crossed a local link without delay. A delay on the way to
/// one peer is not the link's while another peer shows that.
class PeerWitnesses {
 public:
  void record_timely_packet(DeviceId peer, TimePoint time) {
    if (witnesses_[0].peer != peer) witnesses_[1] = witnesses_[0];
    witnesses_[0] = {peer, time};
  }

  /// Returns whether a packet of another peer than `peer` was timely near `time`, or later.
  [[nodiscard]] bool is_delay_remote(DeviceId peer, TimePoint time) const {
    return witnesses_[witnesses_[0].peer == peer ? 1 : 0].time > time - kMaxFeedbackInterval;
  }

 private:
  static constexpr Duration kMaxFeedbackInterval = 200ms;

  struct Witness {
    DeviceId peer{};
    TimePoint time = kDistantPast;
  };

  std::array<Witness, 2> witnesses_;  ///< The last two distinct peers, the newest first.
};

}  // namespace roamlink
