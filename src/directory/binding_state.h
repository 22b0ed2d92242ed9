#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/lease_rtt.h"
#include "base/time_util.h"
#include "clock/device_clock.h"
#include "wire/relay_messages.h"

namespace roamlink {

/// The device's side of one binding: its address, its cookie and its outstanding requests.
class BindingState {
 public:
  struct Request {
    TimePoint send_time;
    std::uint32_t route_revision = 0;
    std::uint32_t sequence = 0;
  };

  [[nodiscard]] AddressCookie get_cookie() const { return cookie_; }
  void set_cookie(AddressCookie cookie) { cookie_ = cookie; }
  void record_request(const Request& request);
  /// Returns the request that `response` answers. Returns `std::nullopt` and changes nothing if it
  /// is a duplicate, is outdated or is for another binding.
  std::optional<Request> handle_response(const BindResponse& response, TimePoint now);
  /// Continues from `challenge`, which answered a request in the other address family after `rtt`.
  void adopt_challenge(const BindResponse& challenge, Duration rtt);

  /// The outstanding request fails at `timeout_time`, and is duplicated at `hedge_time`.
  void set_timers(TimePoint timeout_time, TimePoint hedge_time);
  void set_hedge_time(TimePoint time) { hedge_time_ = time; }
  /// Returns true once when the outstanding request has timed out.
  bool poll_timeout(TimePoint now);
  /// Returns true once when the duplicate is due.
  bool poll_hedge(TimePoint now);
  void reset_failure_count() { failure_count_ = 0; }
  /// Makes `get_observed_address` empty until the next answer.
  void invalidate_observation() { address_.reset(); }

  [[nodiscard]] const std::optional<SocketAddress>& get_observed_address() const {
    return address_;
  }
  /// Returns whether the relay's last answer confirmed the address.
  [[nodiscard]] bool is_proven() const { return is_proven_; }
  [[nodiscard]] bool was_answered() const { return smoothed_rtt_.has_value(); }
  /// Returns whether the relay has answered, and no request has timed out since.
  [[nodiscard]] bool is_answering() const { return was_answered() && failure_count_ == 0; }
  [[nodiscard]] bool needs_certificate() const { return needs_certificate_; }
  [[nodiscard]] std::size_t get_unanswered_count() const { return requests_.size(); }
  /// Returns the number of consecutive timeouts.
  [[nodiscard]] unsigned get_failure_count() const { return failure_count_; }
  /// Returns the number of consecutive answers that asked for another request.
  [[nodiscard]] unsigned get_incomplete_count() const { return incomplete_count_; }
  [[nodiscard]] const Request& get_last_request() const { return last_request_; }
  [[nodiscard]] TimePoint get_next_timeout() const { return std::min(timeout_time_, hedge_time_); }

  [[nodiscard]] const std::optional<Duration>& get_smoothed_rtt() const { return smoothed_rtt_; }
  [[nodiscard]] Duration get_rtt_variation() const { return rtt_variation_; }
  /// Returns the RTT without queues: the lowest sample, or `LinkDelays::base_rtt`.
  /// Returns `Duration::max()` before the first sample.
  [[nodiscard]] Duration get_min_rtt() const { return delays_.base_rtt.value_or(lowest_rtt_); }
  /// Returns the value of `BindRequest::base_rtt`.
  [[nodiscard]] Duration get_lease_rtt() const { return lease_rtt_.get_base_rtt(); }
  [[nodiscard]] const LinkDelays& get_delays() const { return delays_; }
  void set_delays(const LinkDelays& delays) { delays_ = delays; }

 private:
  /// Covers a round trip of 3 s, in which retries and refreshes send a request every 100 ms at
  /// most. With fewer, no answer of a slow pool would match, and its RTT would stay unknown.
  static constexpr std::size_t kMaxRequestCount = 32;

  void record_rtt(Duration rtt);

  AddressCookie cookie_ = AddressCookie::kNone;
  std::optional<SocketAddress> address_;
  bool is_proven_ = false;
  bool needs_certificate_ = false;
  unsigned failure_count_ = 0;
  unsigned incomplete_count_ = 0;
  absl::InlinedVector<Request, 2> requests_;  ///< Unanswered, oldest first.
  Request last_request_{kDistantPast};
  std::optional<Duration> smoothed_rtt_;
  Duration rtt_variation_{};
  Duration lowest_rtt_ = Duration::max();
  LeaseRtt lease_rtt_;
  LinkDelays delays_;
  TimePoint timeout_time_ = kNever;
  TimePoint hedge_time_ = kNever;
};

}  // namespace roamlink
