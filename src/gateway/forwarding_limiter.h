#pragma once

#include <functional>
#include <list>
#include <optional>

#include "base/token_bucket.h"
#include "roamlink/environment.h"

namespace roamlink {

/// Limits the bytes that a gateway forwards. As tokens run out, it delays files, then refuses
/// voice, and refuses checks last. Files wait in a queue because their senders react to delay, not
/// to loss.
class ForwardingLimiter {
 public:
  using SendFunction = std::function<void(ByteView datagram, TimePoint now)>;

  /// The usual time between two calls of `adapt_rate`.
  static constexpr Duration kAdaptationInterval = 400ms;

  explicit ForwardingLimiter(double max_bytes_per_second);

  /// For datagrams that carry no file bytes.
  [[nodiscard]] bool admit_datagram(TrafficClass traffic_class, std::size_t size, TimePoint now);
  /// Calls `send` with a copy of `datagram` in a later `advance`, within 150 ms or never. Returns
  /// false if the queue is full.
  [[nodiscard]] bool queue_file_datagram(ByteView datagram, SendFunction send, TimePoint now);
  void advance(TimePoint now) {
    while (get_next_timeout(now) <= now) send_queued_datagram(now);
  }
  [[nodiscard]] TimePoint get_next_timeout(TimePoint now) const {
    return queue_.empty() ? kNever : get_queued_send_time(now);
  }
  /// Lowers the limit below the recent rate if the uplink has a queue, and else raises it.
  /// A short delay that stays level down to the lowest limit is a slower route, and no queue.
  /// Nor is a delay after which the gateway's own frames met none, as `has_timely_frames` says.
  void adapt_rate(Duration queueing_delay, bool has_timely_frames, TimePoint now);
  /// `decrease_time` is when a queue last lowered the uplink's budget, which happens long before
  /// `adapt_rate` measures it. After a decrease by `adapt_rate`, a limit that datagrams exceed
  /// falls with that budget. A queue during a surge of the forwarded rate causes a provisional cut
  /// to the confirmed rate, which the next `adapt_rate` undoes unless it gets a long delay.
  void follow_budget(TimePoint decrease_time, TimePoint now);
  /// Returns `kNever` if no provisional cut waits for `adapt_rate`.
  [[nodiscard]] TimePoint get_provisional_cut_time() const {
    return provisional_cut_ ? provisional_cut_->time : kNever;
  }
  /// Returns whether the limit matters to the traffic since the last `adapt_rate`. It does not to a
  /// standby's checks, whose low rate must not become the limit.
  [[nodiscard]] bool is_loaded(TimePoint now) const;
  void restore_rate(TimePoint now);

 private:
  struct QueuedDatagram {
    Bytes datagram;
    SendFunction send;
    TimePoint expiry_time;
  };

  /// Consecutive decreases of the limit that have not changed the delay.
  struct Decreases {
    double initial_rate = 0;
    Duration delay{};
  };

  struct ProvisionalCut {
    TimePoint time;
    double previous_rate = 0;
    double surge_rate = 0;
  };

  /// Returns when `size` bytes can be sent while `reserve`, a share of the burst, remains.
  [[nodiscard]] TimePoint get_admission_time(std::size_t size, double reserve, TimePoint now) const;
  /// These concern the oldest queued datagram.
  [[nodiscard]] TimePoint get_queued_send_time(TimePoint now) const;
  void send_queued_datagram(TimePoint now);
  void charge_datagram(std::size_t size, TimePoint now);
  /// Returns the admitted rate since the last call.
  double take_recent_rate(TimePoint now);
  /// `ends_pause` says that the clients sent no media for a while.
  void increase_rate(bool ends_pause, bool has_timely_frames, TimePoint now);
  void set_rate(double bytes_per_second, TimePoint now);

  double max_rate_;
  double rate_;
  double last_rate_ = 0;           ///< Admitted between the last two calls of `take_recent_rate`.
  double confirmed_rate_ = 0;      ///< The last admitted rate after which no queue was measured.
  double max_confirmed_rate_ = 0;  ///< Carried whole, beside the gateway's timely frames.
  double queue_rate_ = 0;          ///< The admitted rate at the start of the last measured queue.
  TimePoint false_cut_time_ = kDistantPast;  ///< When a provisional cut last found no queue.
  std::optional<ProvisionalCut> provisional_cut_;
  std::optional<Decreases> decreases_;
  Duration route_delay_{};  ///< The part of the queueing delay that belongs to a slower route.
  TimePoint refusal_time_ = kDistantPast;
  TimePoint budget_decrease_time_ = kDistantPast;
  bool follows_budget_ = false;
  TokenBucket bucket_;
  std::list<QueuedDatagram> queue_;
  std::size_t queued_byte_count_ = 0;
  double admitted_byte_count_ = 0;
  TimePoint measurement_time_ = kDistantPast;
};

}  // namespace roamlink
