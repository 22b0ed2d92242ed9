#pragma once

#include <cstddef>
#include <optional>

#include "base/ids.h"
#include "base/time_util.h"

namespace roamlink {

/// Decides from requests to servers and their responses whether one link passes UDP.
/// Performs no I/O and reads no clock.
///
/// The silence of one server, or of an overloaded registry, says nothing about a link that has
/// worked before. Such a link counts as blocked only when several relays fail to answer.
class UdpBlockDetector {
 public:
  /// Above a cellular round trip that includes waking the radio.
  static constexpr Duration kMinTimeout = 500ms;
  static constexpr Duration kMaxTimeout = 3s;

  void record_registry_request(TimePoint now);
  void record_bind_request(ServerId server, bool is_only_server, TimePoint now);
  void record_response(TimePoint now);

  /// Returns the time from which the link counts as blocked, or `kNever`.
  [[nodiscard]] TimePoint get_blocked_time() const;

 private:
  /// Enough that random loss is an unlikely cause.
  static constexpr std::size_t kMinRequestCount = 4;

  struct Unanswered {
    TimePoint first_time = kNever;
    std::optional<ServerId> first_server;
    bool has_enough_servers = false;
    std::size_t bind_count = 0;
  };

  Unanswered unanswered_;
  TimePoint response_time_ = kDistantPast;
  Duration timeout_ = kMinTimeout;
};

}  // namespace roamlink
