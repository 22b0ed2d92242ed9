#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "directory/registry_channel.h"

namespace roamlink {

/// Asks the registries of the device's home servers which pool maps they have. A relay reports only
/// its epoch, which does not reveal a conflicting map. The RegistryClient downloads any unknown map
/// that a reply names.
class MapConfirmation {
 public:
  explicit MapConfirmation(RegistryChannel& channel) : channel_(channel) {}

  /// Sends one request to each home, unless it has just done so. The caller repeats it.
  void send_requests(TimePoint now);
  /// Returns false if `request_id` is not that of a pending request.
  bool handle_reply(std::uint64_t request_id, bool is_map_known);
  /// Returns whether the last replies of a majority of the homes named an unknown map.
  [[nodiscard]] bool has_conflicting_majority() const;
  /// Discards the replies and the pending requests.
  void reset();
  /// Returns the latest time since which a majority of the homes has named a known map, or
  /// `kDistantPast`.
  [[nodiscard]] TimePoint get_confirmation_time() const;

 private:
  struct Request {
    std::uint64_t request_id = 0;
    ServerId server{};
    TimePoint send_time;
  };

  struct ServerState {
    TimePoint confirmation_time = kDistantPast;  ///< When that request was sent.
    unsigned unanswered_count = 0;               ///< Selects the link of the next request.
    bool has_unknown_map = false;
  };

  RegistryChannel& channel_;
  std::vector<Request> requests_;
  std::map<ServerId, ServerState> servers_;
  TimePoint next_request_time_ = kDistantPast;
};

}  // namespace roamlink
