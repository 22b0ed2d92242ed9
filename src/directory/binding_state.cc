#include "directory/binding_state.h"

#include <cassert>

#include "base/random.h"

namespace roamlink {

BindingState::BindingState(ServerId server, DeviceId device, RandomSource& random)
    : server_(server), device_(device) {
  generate_id(random);
}

void BindingState::generate_id(RandomSource& random) {
  id_ = make_binding_id(device_, generate_random<std::uint64_t>(random));
  is_proven_ = false;
}

BindRequest BindingState::create_request(TimePoint now) {
  send_times_[static_cast<std::size_t>(next_sequence_) % kSendTimeCount] = now;
  return {
      .binding = id_, .sequence = static_cast<std::uint16_t>(next_sequence_++), .cookie = cookie_};
}

std::optional<BindingState::Answer> BindingState::handle_response(const BindResponse& response,
                                                                  RandomSource& random,
                                                                  TimePoint now) {
  assert(response.binding == get_binding().id);
  const std::int64_t sequence = expand_truncated(response.sequence, 16, next_sequence_);
  if (sequence < first_awaited_sequence_ || sequence >= next_sequence_ ||
      next_sequence_ - sequence > static_cast<std::int64_t>(kSendTimeCount)) {
    return std::nullopt;
  }
  Answer answer{Outcome::kProven, now - get_send_time(sequence)};
  min_rtt_ = std::min(min_rtt_, answer.rtt);
  answer.queueing_delay = answer.rtt - min_rtt_;
  if (response.status == BindStatus::kChallenge) {
    // Repeated challenges mean that the relay holds this id for a route that the device has left.
    const bool is_lost =
        is_proven_ || incomplete_count_ > 1 || (address_ && *address_ != response.observed_address);
    if (is_lost) generate_id(random);
    answer.outcome = is_lost ? Outcome::kReplaced : Outcome::kChallenged;
    first_awaited_sequence_ = next_sequence_;
  } else {
    is_proven_ = true;
    needs_certificate_ = response.status == BindStatus::kProvenWithoutCertificate;
    first_awaited_sequence_ = needs_certificate_ ? next_sequence_ : sequence + 1;
  }
  incomplete_count_ = response.status == BindStatus::kProven ? 0 : incomplete_count_ + 1;
  address_ = response.observed_address;
  is_observation_current_ = true;
  cookie_ = response.cookie;
  failure_count_ = 0;
  set_timers(kNever, kNever);
  return answer;
}

void BindingState::set_timers(TimePoint timeout_time, TimePoint hedge_time) {
  timeout_time_ = timeout_time;
  hedge_time_ = hedge_time;
}

bool BindingState::poll_timeout(TimePoint now) {
  if (now < timeout_time_) return false;
  set_timers(kNever, kNever);
  ++failure_count_;
  return true;
}

bool BindingState::poll_hedge(TimePoint now) {
  if (now < hedge_time_) return false;
  hedge_time_ = kNever;
  return true;
}

}  // namespace roamlink
