#pragma once

#include "base/time_util.h"
#include "directory/directory_client.h"
#include "path/local_links.h"

namespace roamlink {

/// Keeps the device's record in the registry equal to its candidate set.
class CandidatePublisher {
 public:
  CandidatePublisher(DirectoryClient& directory, const LocalLinks& links)
      : directory_(directory), links_(links) {}

  /// `has_new_address` is true if the application or the system changed a link.
  void handle_candidate_change(bool has_new_address, TimePoint now) {
    // What the pool reports about a new link follows within a few round trips. Waiting for it saves
    // updates, and does not displace the update with the new address before it is acknowledged.
    constexpr Duration kCoalescingDelay = 4s;
    const bool is_urgent = has_new_address || !is_registered_;
    publish_time_ = std::min(publish_time_, is_urgent ? now : now + kCoalescingDelay);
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
  TimePoint publish_time_ = kNever;
  bool is_registered_ = false;
};

}  // namespace roamlink
