#include "platform/network/dscp_policy.h"

#include <algorithm>

#include "base/random.h"

namespace roamlink {
namespace {

constexpr Duration kMaxBackoff = 10min;

}  // namespace

DscpPolicy::Remote& DscpPolicy::touch_remote(const SocketAddress& address, TimePoint now) {
  if (now >= sweep_time_) {
    sweep_time_ = now + kIdleTimeout;
    absl::erase_if(remotes_,
                   [now](const auto& entry) { return now - entry.second.use_time > kIdleTimeout; });
  }
  Remote& remote = remotes_[address];
  remote.use_time = now;
  return remote;
}

DscpPolicy::Decision DscpPolicy::record_voice(const SocketAddress& remote, TimePoint now) {
  Remote& state = touch_remote(remote, now);
  Decision decision{.is_marked = now < state.marking_end_time};
  if (now < state.probe_time) return decision;
  if (state.unanswered_count == kAttemptCount) {
    state.unanswered_count = 0;
    state.backoff = std::min(4 * state.backoff, kMaxBackoff);
    state.probe_time = now + state.backoff;
    return decision;
  }
  if (state.unanswered_count++ == 0) {
    state.probe_id = generate_random<StunTransactionId>(random_);
  }
  state.probe_time = now + kProbeTimeout;
  decision.probe = state.probe_id;
  return decision;
}

bool DscpPolicy::handle_response(const SocketAddress& remote, const StunTransactionId& id,
                                 TimePoint now) {
  const auto entry = remotes_.find(remote);
  if (entry == remotes_.end() || entry->second.probe_id != id) return false;
  Remote& state = entry->second;
  if (std::exchange(state.unanswered_count, 0) > 0) {
    state.probe_time = now + kProbeInterval;
    state.marking_end_time = state.probe_time + kAttemptCount * kProbeTimeout;
  }
  return true;
}

bool DscpPolicy::admit_request(const SocketAddress& remote, TimePoint now) {
  const auto entry = remotes_.find(remote);
  if (entry == remotes_.end() || now - entry->second.use_time > kProbeInterval ||
      now - entry->second.response_time < kProbeTimeout / 2) {
    return false;
  }
  entry->second.response_time = now;
  return true;
}

}  // namespace roamlink
