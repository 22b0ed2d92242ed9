#pragma once

#include "base/random.h"
#include "base/time_util.h"
#include "call_core/local_links.h"
#include "directory/directory_client.h"

namespace roamlink {

/// Keeps the device's record in the registry equal to its candidate set.
class CandidatePublisher {
 public:
  CandidatePublisher(DirectoryClient& directory, const LocalLinks& links, RandomSource& random)
      : directory_(directory), links_(links), random_(random) {}

  /// `has_new_address` is true if the application or the system gave a link an address.
  void handle_candidate_change(bool has_new_address, TimePoint now) {
    // What the pool reports about a new link follows within a few round trips. Waiting for it saves
    // updates, and does not displace the update with the new address before it is acknowledged.
    // The jitter spreads the updates of a crew that has lost one network.
    constexpr Duration kMinCoalescingDelay = 2s;
    constexpr Duration kMaxJitter = 4s;
    const bool is_urgent = has_new_address || !is_registered_;
    if (is_urgent) publish_time_ = now;
    if (publish_time_ == kNever)
      publish_time_ = now + kMinCoalescingDelay + generate_jitter(random_, kMaxJitter);
  }

  void handle_acknowledgement() { is_registered_ = true; }

  void advance(TimePoint now) {
    if (now < publish_time_) return;
    publish_time_ = kNever;
    const bool has_path = std::ranges::any_of(links_.get_links(), [](const LocalLink* link) {
      return !link->is_silent() && link->receive_time != kDistantPast;
    });
    directory_.publish_record(links_.get_encoded_candidate_set(), has_path, now);
  }

  [[nodiscard]] TimePoint get_next_timeout() const { return publish_time_; }

 private:
  DirectoryClient& directory_;
  const LocalLinks& links_;
  RandomSource& random_;
  TimePoint publish_time_ = kNever;
  bool is_registered_ = false;
};

}  // namespace roamlink
