#pragma once

#include <list>
#include <optional>
#include <vector>

#include "directory/registry_channel.h"

namespace roamlink {

/// The message of the kNotFound error for a peer that last registered a revoked key.
inline constexpr const char* kPeerRevokedMessage = "the peer was revoked";

/// Reads a limited number of peers at a time. Lookups of one peer share their requests, and
/// complete in order of start.
class LookupQueue {
 public:
  /// One call of `start_lookup`.
  struct Waiter {
    TimePoint start_time;  ///< Excludes the time in the queue while the pool answered.
    /// Replies to earlier requests may have been read before `start_time`, and do not count.
    std::uint64_t first_request_id = 0;
    bool is_background = false;
    TimePoint deadline;
    bool was_refused = false;
  };
  struct Lookup {
    DeviceId peer{};
    std::vector<Waiter> waiters;  ///< Oldest first; never empty.
    RetryState retry{.is_lookup = true};
    /// The best answer from a minority, and the time from which its age counts.
    std::optional<DirectoryRecord> stale_record;
    TimePoint stale_origin_time;
    TimePoint activation_time;
  };

  explicit LookupQueue(RegistryChannel& channel) : channel_(channel) {}

  void start_lookup(DeviceId peer, TimePoint now, bool is_background);
  [[nodiscard]] std::vector<Lookup>& get_active_lookups() { return active_lookups_; }
  /// Precondition: `reply` answers `attempt` of the active `lookup`.
  void handle_reply(Lookup& lookup, const RegistryReply& reply, RequestAttempt attempt,
                    TimePoint now);
  void fail_lookups(const Error& error);
  /// Ends the lookups that timed out, and sends requests if the channel has keys.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  [[nodiscard]] static TimePoint get_deadline(const Lookup& lookup);
  /// Returns whether `lookup` has timed out while later ones were answered, so that its homes
  /// are at fault and not a queue. It then does not count towards the limit of active lookups.
  [[nodiscard]] bool is_stalled(const Lookup& lookup) const;
  /// Raises CertificateFound if the reply has a trusted certificate of `peer`.
  [[nodiscard]] bool accept_certificate(DeviceId peer, const RegistryReply& reply);
  /// Completes the oldest `waiter_count` waiters, and erases `lookup` if it has no other.
  void finish_waiters(Lookup& lookup, std::size_t waiter_count,
                      const Result<DirectoryRecord>& record, bool is_peer_revoked = false);
  void expire_oldest_waiter(Lookup& lookup, TimePoint now);
  void send_requests(Lookup& lookup, TimePoint now);
  void activate_lookups(TimePoint now);

  RegistryChannel& channel_;
  std::vector<Lookup> active_lookups_;
  std::list<Lookup> waiting_lookups_;
  TimePoint answer_time_ = kDistantPast;         ///< Of the last answer from a quorum.
  TimePoint answered_send_time_ = kDistantPast;  ///< Of the latest request with such an answer.
};

}  // namespace roamlink
