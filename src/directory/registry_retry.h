#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/token_bucket.h"
#include "crypto/pool_map.h"
#include "roamlink/environment.h"

namespace roamlink {

/// One datagram of a request.
struct RequestAttempt {
  std::uint64_t request_id = 0;
  const ServerInfo* server = nullptr;  ///< Valid until the pool map changes.
  Route route;
  TimePoint send_time;
};

/// The progress of one request through servers, links and timeouts.
struct RetryState {
  enum class Step : std::uint8_t { kSend, kAwaitReply };

  bool is_lookup = false;
  /// No application waits for the request, so it gets no fast retries and a longer timeout.
  bool is_background = false;
  TimePoint timeout = kDistantPast;
  Step step = Step::kSend;
  bool is_deferred = false;  ///< A server asked the device to wait until `timeout`.
  bool has_used_proven_link = false;
  unsigned datagram_count = 0;
  unsigned backoff_count = 0;
  unsigned server_offset = 0;
  std::vector<RequestAttempt> attempts;  ///< The latest ones, whose replies are accepted.

  [[nodiscard]] const RequestAttempt* find_attempt(std::uint64_t request_id) const;
  /// Makes the next datagram due at once, on the best link, unless the request is deferred.
  void restart_rotation();
};

/// Decides when, over which link and to which server each registry request is sent.
///
/// A link can die silently and a server can be dead, so the first retries come after little more
/// than one RTT and go two ways at once. Budgets limit them; without budget, retries back off
/// exponentially with full jitter. Lookups have their own, so that their deadline of one second
/// does not depend on what an update has spent.
class RetryScheduler {
 public:
  /// `is_naive` selects a fixed interval, with no budget and no backoff.
  RetryScheduler(RandomSource& random, bool is_naive);

  /// Returns whether the link or its addresses are new.
  bool add_link(LinkId link, const LinkConfig& config, TimePoint now);
  void remove_link(LinkId link);
  /// Returns whether the link has become usable.
  bool set_link_health(LinkId link, std::optional<Duration> server_rtt, bool is_responsive,
                       TimePoint now);
  void set_link_queue_delay(LinkId link, Duration queue_delay) {
    if (Link* known = find_link(link)) known->queue_delay = queue_delay;
  }

  /// Returns the attempts to make now, appended to `state.attempts` without their request ids, and
  /// sets the next timeout. Precondition: `now` >= `state.timeout`.
  [[nodiscard]] std::span<RequestAttempt> start_attempts(RetryState& state,
                                                         std::span<const ServerInfo* const> servers,
                                                         TimePoint now);
  /// Returns another link that has carried a reply since a lookup's first attempt, once per lookup.
  /// That timeout then says nothing about the servers' load, so the lookup asks every home on this
  /// link without budget or backoff.
  [[nodiscard]] std::optional<LinkId> find_proven_link(const RetryState& state) const;
  /// Records an authentic reply that completes a request or one of its steps.
  void record_success(const RetryState& state, const RequestAttempt& attempt, TimePoint now);
  /// Handles a server's request to wait for `retry_delay`.
  void defer_request(RetryState& state, Duration retry_delay, TimePoint now);

 private:
  struct Link {
    LinkId id{};
    LinkKind kind{};
    absl::InlinedVector<SocketAddress, 2> addresses;
    std::optional<Duration> rtt;
    Duration min_rtt = Duration::max();
    Duration queue_delay{};
    bool is_responsive = true;
    TimePoint evidence_time;  ///< When it got its addresses or last carried a reply.
    TimePoint reply_time = kDistantPast;

    /// Most mesh links reach no server, so one is trusted only after a server has answered on it.
    [[nodiscard]] bool is_usable() const {
      return is_responsive && (rtt || kind != LinkKind::kMesh);
    }
    void set_rtt(Duration value) {
      rtt = value;
      min_rtt = std::min(min_rtt, value);
    }
  };

  /// Most links of a host with many, such as bridges, have no route. Until a server has answered on
  /// one, the first three retries use all of them, outside the budget.
  [[nodiscard]] bool should_try_all_links(const RetryState& state) const;
  /// Returns how many datagrams the budget allows after a timeout.
  [[nodiscard]] std::size_t take_fast_retries(const RetryState& state, TimePoint now);
  [[nodiscard]] TokenBucket& get_budget(const RetryState& state);
  [[nodiscard]] Link* find_link(LinkId id);
  [[nodiscard]] std::optional<RequestAttempt> select_attempt(
      RetryState& state, std::span<const ServerInfo* const> servers,
      std::optional<LinkId> only_link, TimePoint now) const;
  [[nodiscard]] Duration compute_reply_timeout(LinkId link);
  [[nodiscard]] Duration generate_backoff(RetryState& state);

  RandomSource& random_;
  bool is_naive_;
  std::vector<Link> links_;
  TokenBucket update_budget_;  ///< Also for handshakes and map downloads.
  TokenBucket lookup_budget_;
  /// The last server that left a first attempt unanswered. New requests start elsewhere.
  ServerId avoided_server_{};
  TimePoint avoidance_end_ = kDistantPast;
};

}  // namespace roamlink
