#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time_util.h"
#include "wire/realtime_payload.h"

namespace roamlink::call_core {

/// A challenge that awaits its response.
struct SentChallenge {
  PathId path{};
  TimePoint send_time;
  ChallengeToken token{};
};

/// The unanswered challenges of one connection.
class ChallengeTable {
 public:
  void add_challenge(const SentChallenge& challenge);
  [[nodiscard]] std::optional<SentChallenge> find_challenge(ChallengeToken token) const;
  /// Removes the challenge, and returns it unless it has expired.
  std::optional<SentChallenge> take_challenge(ChallengeToken token, TimePoint now);
  /// Also frees the memory that a search has taken.
  void remove_expired_challenges(TimePoint now);
  /// Oldest first.
  [[nodiscard]] std::span<const SentChallenge> get_challenges() const { return challenges_; }

 private:
  std::vector<SentChallenge> challenges_;
};

}  // namespace roamlink::call_core
