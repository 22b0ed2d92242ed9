#pragma once

#include <list>
#include <optional>
#include <vector>

#include "directory/registry_channel.h"

namespace roamlink {

/// Runs a limited number of lookups at a time, and at most one for each peer, in order of start.
class LookupQueue {
 public:
  struct Lookup {
    DeviceId peer{};
    TimePoint start_time;
    RetryState retry;
    bool was_refused = false;
    /// The best answer from a minority, and the time from which its age counts.
    std::optional<DirectoryRecord> stale_record;
    TimePoint stale_origin_time;
  };

  explicit LookupQueue(RegistryChannel& channel) : channel_(channel) {}

  void start_lookup(DeviceId peer, TimePoint now);
  [[nodiscard]] std::vector<Lookup>& get_active_lookups() { return active_lookups_; }
  /// Precondition: `reply` answers an attempt of the active `lookup` that was sent at `send_time`.
  void handle_reply(Lookup& lookup, const RegistryReply& reply, TimePoint send_time);
  void fail_lookups(const Error& error);
  /// Ends the lookups that timed out, and sends requests if the channel has keys.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  [[nodiscard]] static TimePoint get_deadline(const Lookup& lookup);
  /// Raises CertificateFound if the reply has a trusted certificate of `peer`.
  [[nodiscard]] bool accept_certificate(DeviceId peer, const RegistryReply& reply);
  void finish_lookup(Lookup& lookup, Result<DirectoryRecord> record);
  void expire_lookup(Lookup& lookup, TimePoint now);
  void activate_lookups();

  RegistryChannel& channel_;
  std::vector<Lookup> active_lookups_;
  std::list<Lookup> waiting_lookups_;
};

}  // namespace roamlink
