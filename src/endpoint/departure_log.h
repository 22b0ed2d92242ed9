#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "roamlink/environment.h"
#include "wire/group_update.h"

namespace roamlink {

/// A member's own hang-up or decline of a group call.
struct Departure {
  GroupId group{};
  std::uint32_t invitation_number = 0;
  bool is_declined = false;
  bool is_temporary = false;              ///< It applies only until this Endpoint closes.
  std::chrono::milliseconds owner_age{};  ///< Of the owner's session, at the departure.
  std::optional<TimePoint> expiry_time;   ///< Only of a temporary departure.
};

/// The group calls that this device has left. The owner may not have learned of a departure, and
/// redials until it gets an answer, so all but temporary ones are kept across restarts.
class DepartureLog {
 public:
  static constexpr std::string_view kCacheKey = "left-groups";

  explicit DepartureLog(StateCache& cache);

  void add_departure(const Departure& departure);
  void erase_expired_departures(TimePoint now);
  /// Returns null unless this device has left the group after the addition in `invitation`.
  [[nodiscard]] const Departure* find_departure(const GroupFields& invitation) const;

 private:
  StateCache& cache_;
  std::deque<Departure> departures_;  ///< Oldest first.
};

}  // namespace roamlink
