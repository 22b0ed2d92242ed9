#include "directory/binding_state.h"

#include <algorithm>

namespace roamlink {

void BindingState::record_request(const Request& request) {
  if (requests_.size() == kMaxRequestCount) requests_.erase(requests_.begin());
  requests_.push_back(request);
  last_request_ = request;
}

std::optional<BindingState::Request> BindingState::handle_response(const BindResponse& response,
                                                                   TimePoint now) {
  const auto* found = std::ranges::find(requests_, response.sequence, &Request::sequence);
  if (found == requests_.end()) return std::nullopt;
  const Request request = *found;
  record_rtt(now - request.send_time);
  lease_rtt_.add_sample(now - request.send_time, now);
  is_proven_ = response.status != BindStatus::kChallenge;
  if (is_proven_) needs_certificate_ = response.status == BindStatus::kProvenWithoutCertificate;
  const bool is_complete = response.status == BindStatus::kProven;
  // Otherwise the later requests get the same answer.
  requests_.erase(requests_.begin(), is_complete ? found + 1 : requests_.end());
  incomplete_count_ = is_complete ? 0 : incomplete_count_ + 1;
  address_ = response.observed_address;
  cookie_ = response.cookie;
  failure_count_ = 0;
  // A later request with a newer route proof still needs its own answer.
  if (!is_complete || request.route_revision == last_request_.route_revision) {
    set_timers(kNever, kNever);
  }
  return request;
}

void BindingState::adopt_challenge(const BindResponse& challenge, Duration rtt) {
  requests_.clear();
  // The other family has another route.
  lowest_rtt_ = Duration::max();
  smoothed_rtt_.reset();
  delays_ = {};
  record_rtt(rtt);
  address_ = challenge.observed_address;
  cookie_ = challenge.cookie;
  failure_count_ = 0;
}

void BindingState::record_rtt(Duration rtt) {
  lowest_rtt_ = std::min(lowest_rtt_, rtt);
  // RFC 6298, section 2.
  rtt_variation_ =
      smoothed_rtt_ ? (3 * rtt_variation_ + std::chrono::abs(*smoothed_rtt_ - rtt)) / 4 : rtt / 4;
  smoothed_rtt_ = smoothed_rtt_ ? (7 * *smoothed_rtt_ + rtt) / 8 : rtt;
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
