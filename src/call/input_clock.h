#pragma once

#include <algorithm>
#include <utility>

#include "base/request_wait.h"
#include "base/time_util.h"

namespace roamlink {

/// The time up to which the process has read its input. It trails the true time while the process
/// catches up after a stall or works through a backlog, since an answer may be waiting in a socket.
///
/// Whatever concludes something from silence compares its timeout with this time. Whatever permits
/// sending, such as a lease or a deadline, uses the true time. See journal/process-stalls.md.
class InputClock {
 public:
  /// A timer or a datagram that is later than this shows that the process is behind. It has caught
  /// up when nothing was late for this long.
  static constexpr Duration kTolerance = 4ms;

  /// Never decreases, and is at most `now`.
  [[nodiscard]] TimePoint get_time(TimePoint now) const {
    return now < catch_up_time_ ? input_time_ : now;
  }
  /// Returns when the datagram that is being handled at `now` reached the device, or the latest
  /// discontinuity if that is later.
  [[nodiscard]] TimePoint get_arrival_time(TimePoint now) const {
    return std::max(now - wait_time_, discontinuity_time_);
  }
  /// Returns how long that datagram has waited, also before a discontinuity.
  [[nodiscard]] Duration get_wait_time() const { return wait_time_; }
  /// Returns whether that datagram has, or may have, waited too long to be answered.
  [[nodiscard]] bool is_request_expired() const { return max_wait_time_ > kMaxRequestWait; }
  /// Returns until when datagrams are presumed to wait in a socket. Work that can wait should.
  [[nodiscard]] TimePoint get_backlog_end_time() const { return backlog_end_time_; }
  /// Returns when the clock last gained or lost an unknown time, or `kDistantPast`.
  [[nodiscard]] TimePoint get_discontinuity_time() const { return discontinuity_time_; }
  /// Returns how much of the latest stall lies after `time`.
  [[nodiscard]] Duration get_stall_duration_since(TimePoint time) const {
    return time >= stall_end_time_ ? Duration{}
                                   : stall_end_time_ - std::max(time, stall_start_time_);
  }
  /// Returns `timeout`, or when to look again if it has passed only on the true clock.
  [[nodiscard]] TimePoint defer_timeout(TimePoint timeout, TimePoint now) const {
    return timeout <= now && now < catch_up_time_ ? catch_up_time_ : timeout;
  }

  void record_discontinuity(TimePoint now) { discontinuity_time_ = now; }

  /// `arrival_time` is `kNever` if it is unknown, as on a TCP stream.
  void begin_datagram(TimePoint arrival_time, TimePoint now) {
    detect_stall(now);
    wait_time_ = now - std::min(arrival_time, now);
    const bool may_precede_stall = arrival_time == kNever && now - stall_end_time_ < kTolerance;
    max_wait_time_ = may_precede_stall ? now - stall_start_time_ : wait_time_;
    if (wait_time_ > kTolerance) {
      catch_up_time_ = backlog_end_time_ = now + kTolerance;
      has_backlog_ = true;
      input_time_ = std::max(input_time_, arrival_time);
    }
    input_time_ = get_time(now);
  }
  void end_datagram() { wait_time_ = max_wait_time_ = {}; }

  void begin_advance(TimePoint now) {
    detect_stall(now);
    input_time_ = get_time(now);
  }
  /// `timeout` is the time of the next required advance.
  void end_advance(TimePoint timeout, TimePoint now) {
    advance_time_ = now;
    timeout_ = std::max(defer_timeout(timeout, now), now);
  }
  /// Returns the deferred `timeout` of the last advance.
  [[nodiscard]] TimePoint defer_timeout(TimePoint timeout) const {
    return defer_timeout(timeout, advance_time_);
  }

 private:
  void detect_stall(TimePoint now) {
    if (timeout_ >= now - kTolerance) return;
    // The process has run since its last advance and found no backlog, so timeouts still expire if
    // every advance is late.
    if (!std::exchange(has_backlog_, false)) input_time_ = std::max(input_time_, advance_time_);
    const Duration duration = now - timeout_;
    if (duration >= stall_end_time_ - stall_start_time_ || now - stall_end_time_ > kStallMemory) {
      stall_start_time_ = timeout_;
      stall_end_time_ = now;
    }
    catch_up_time_ = now + kTolerance;
    timeout_ = kNever;
  }

  /// For this long, a shorter stall does not replace the latest one.
  static constexpr Duration kStallMemory = 1s;

  TimePoint input_time_ = kDistantPast;
  TimePoint discontinuity_time_ = kDistantPast;
  TimePoint catch_up_time_ = kDistantPast;
  TimePoint backlog_end_time_ = kDistantPast;
  TimePoint advance_time_ = kDistantPast;
  TimePoint timeout_ = kNever;
  TimePoint stall_start_time_ = kDistantPast;
  TimePoint stall_end_time_ = kDistantPast;
  Duration wait_time_{};
  Duration max_wait_time_{};
  bool has_backlog_ = false;
};

}  // namespace roamlink
