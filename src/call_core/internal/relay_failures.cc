#include "call_core/internal/relay_failures.h"

#include <algorithm>

namespace roamlink::call_core {

void RelayFailures::record_failure(ServerId relay, TimePoint now) {
  const auto removed = std::ranges::remove_if(failures_, [&](const Failure& failure) {
    return failure.relay == relay || failure.expiry_time <= now;
  });
  failures_.erase(removed.begin(), removed.end());
  failures_.push_back({relay, now + kLifetime});
}

void RelayFailures::record_answer(ServerId relay) {
  const auto* failure = std::ranges::find(failures_, relay, &Failure::relay);
  if (failure != failures_.end()) failures_.erase(failure);
}

bool RelayFailures::has_failed(ServerId relay, TimePoint now) const {
  const auto* failure = std::ranges::find(failures_, relay, &Failure::relay);
  return failure != failures_.end() && now < failure->expiry_time;
}

absl::InlinedVector<ServerId, 2> RelayFailures::list_failed_relays(TimePoint now) const {
  absl::InlinedVector<ServerId, 2> relays;
  for (const Failure& failure : failures_) {
    if (now < failure.expiry_time) relays.push_back(failure.relay);
  }
  return relays;
}

}  // namespace roamlink::call_core
