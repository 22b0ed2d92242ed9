#pragma once

#include <cstdint>

#include "base/time_util.h"

namespace roamlink {

/// Tells the failure of the address family in which a link sends from a loss, a queue, or the
/// failure of a relay or of the whole link. Only then does a relay answer in the other family
/// alone.
class FamilyFailureDetector {
 public:
  enum class Action : std::uint8_t {
    kNone,
    kProbe,  ///< Send one relay a request in each family, and call `record_probe`.
    kChangeFamily,
  };

  /// A packet of `send_time` is unanswered. Unless an answer arrives first, the families are probed
  /// at `probe_time`.
  void expect_answer(TimePoint send_time, TimePoint probe_time);
  /// A relay has answered a packet of `send_time` in the sending family.
  void record_answer(TimePoint send_time);
  /// The answer in the other family is overdue at `timeout_time`.
  void record_probe(TimePoint timeout_time);
  /// The other family has answered. The sending family's answer is overdue at `timeout_time`.
  void record_probe_answer(TimePoint timeout_time);

  [[nodiscard]] Action poll_action(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_time_; }

 private:
  enum class State : std::uint8_t { kWorking, kUnanswered, kProbing, kOtherFamilyAnswered };

  void set_state(State state, TimePoint timeout_time);

  State state_ = State::kWorking;
  std::uint8_t probe_count_ = 0;
  TimePoint timeout_time_ = kNever;
  TimePoint answered_send_time_ = kDistantPast;
};

}  // namespace roamlink
