#include "call_core/internal/challenge_table.h"

#include <algorithm>

namespace roamlink::call_core {
namespace {

// Covers two satellite hops in each direction.
constexpr Duration kChallengeLifetime = 3s;
constexpr std::size_t kMaxChallengeCount = 128;

}  // namespace

void ChallengeTable::add_challenge(const SentChallenge& challenge) {
  if (challenges_.size() == kMaxChallengeCount) challenges_.erase(challenges_.begin());
  challenges_.push_back(challenge);
}

std::optional<SentChallenge> ChallengeTable::find_challenge(ChallengeToken token) const {
  const auto challenge = std::ranges::find(challenges_, token, &SentChallenge::token);
  return challenge == challenges_.end() ? std::nullopt : std::optional(*challenge);
}

std::optional<SentChallenge> ChallengeTable::take_challenge(ChallengeToken token, TimePoint now) {
  const std::optional<SentChallenge> challenge = find_challenge(token);
  std::erase_if(challenges_, [token](const SentChallenge& each) { return each.token == token; });
  return challenge && now - challenge->send_time <= kChallengeLifetime ? challenge : std::nullopt;
}

void ChallengeTable::remove_expired_challenges(TimePoint now) {
  std::erase_if(challenges_, [now](const SentChallenge& challenge) {
    return now - challenge.send_time > kChallengeLifetime;
  });
  if (challenges_.empty()) challenges_.shrink_to_fit();
}

}  // namespace roamlink::call_core
