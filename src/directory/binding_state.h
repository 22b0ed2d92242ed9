#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/time_util.h"
#include "wire/relay_messages.h"

namespace roamlink {

/// The device's side of one binding: its id, its address and its outstanding request.
///
/// Invariant: the id is proven for at most one address. When the relay observes another address or
/// has lost a proven binding, the id is replaced.
class BindingState {
 public:
  enum class Outcome : std::uint8_t {
    kChallenged,  ///< The next request will prove the address.
    kReplaced,    ///< As above, under a new id.
    kProven,
  };
  struct Answer {
    Outcome outcome{};
    Duration rtt{};
    Duration queueing_delay{};  ///< How far `rtt` exceeds the lowest.
  };

  BindingState(ServerId server, DeviceId device, RandomSource& random);

  /// Returns the next request, without the fields that describe the device and the link.
  [[nodiscard]] BindRequest create_request(TimePoint now);
  /// Returns `std::nullopt` and changes nothing if `response` is a duplicate or is outdated.
  /// Precondition: `response` is authentic and has this binding's id.
  std::optional<Answer> handle_response(const BindResponse& response, RandomSource& random,
                                        TimePoint now);

  /// The outstanding request fails at `timeout_time`, and is duplicated at `hedge_time`.
  void set_timers(TimePoint timeout_time, TimePoint hedge_time);
  void set_hedge_time(TimePoint hedge_time) { hedge_time_ = hedge_time; }
  /// Returns true once when the outstanding request has timed out.
  bool poll_timeout(TimePoint now);
  /// Returns true once when the duplicate is due.
  bool poll_hedge(TimePoint now);
  void reset_failure_count() { failure_count_ = 0; }
  /// Makes `get_observed_address` empty until the next answer.
  void invalidate_observation() { is_observation_current_ = false; }

  [[nodiscard]] RelayBinding get_binding() const { return {server_, id_}; }
  [[nodiscard]] std::optional<SocketAddress> get_observed_address() const {
    return is_observation_current_ ? address_ : std::nullopt;
  }
  /// Returns whether the relay has ever confirmed the current id.
  [[nodiscard]] bool is_proven() const { return is_proven_; }
  /// Returns whether the relay has answered, and no request has timed out since.
  [[nodiscard]] bool is_answering() const { return address_ && failure_count_ == 0; }
  [[nodiscard]] bool needs_certificate() const { return needs_certificate_; }
  [[nodiscard]] std::int64_t get_unanswered_count() const {
    return next_sequence_ - first_awaited_sequence_;
  }
  /// Returns the number of consecutive timeouts.
  [[nodiscard]] unsigned get_failure_count() const { return failure_count_; }
  /// Returns the number of consecutive answers that asked for another request.
  [[nodiscard]] unsigned get_incomplete_count() const { return incomplete_count_; }
  [[nodiscard]] TimePoint get_send_time() const { return get_send_time(next_sequence_ - 1); }
  [[nodiscard]] TimePoint get_next_timeout() const { return std::min(timeout_time_, hedge_time_); }

 private:
  /// Covers the requests that a new link sends during a round trip of a few seconds.
  static constexpr std::size_t kSendTimeCount = 8;

  [[nodiscard]] TimePoint get_send_time(std::int64_t sequence) const {
    return sequence < 0 ? kDistantPast
                        : send_times_[static_cast<std::size_t>(sequence) % kSendTimeCount];
  }
  void generate_id(RandomSource& random);

  ServerId server_;
  DeviceId device_;
  BindingId id_{};
  AddressCookie cookie_ = AddressCookie::kNone;
  std::optional<SocketAddress> address_;
  bool is_observation_current_ = false;
  bool is_proven_ = false;
  bool needs_certificate_ = false;
  unsigned failure_count_ = 0;
  unsigned incomplete_count_ = 0;
  std::int64_t next_sequence_ = 0;
  /// Responses to earlier requests are outdated.
  std::int64_t first_awaited_sequence_ = 0;
  std::array<TimePoint, kSendTimeCount> send_times_{};
  Duration min_rtt_ = Duration::max();
  TimePoint timeout_time_ = kNever;
  TimePoint hedge_time_ = kNever;
};

}  // namespace roamlink
