#pragma once

#include <bitset>
#include <vector>

#include "base/recent_values.h"
#include "base/token_bucket.h"
#include "directory/directory_context.h"
#include "directory/replay_memory.h"

namespace roamlink {

/// Announces the device on its local links and finds other devices there, with no server.
///
/// A device multicasts only while the link's recent multicasts, its own and those that it heard,
/// are within a budget. The load on a link therefore does not grow with the number of devices.
/// Methods without a comment are those of DirectoryClient.
class BeaconClient {
 public:
  /// `context` must outlive the client.
  explicit BeaconClient(DirectoryContext& context);

  void add_link(LinkId link, const LinkConfig& config, TimePoint now);
  void remove_link(LinkId link);
  /// Sends the periodic announcements that are due, while the radios are awake for the proofs.
  void send_burst(TimePoint now);
  /// Tells the neighbors on every link that this device has a new pool map.
  void announce_pool_map(TimePoint now);

  void announce_device(TimePoint now);
  void send_query(DeviceId peer, TimePoint now);
  void send_version_1_query(DeviceId peer, TimePoint now);
  [[nodiscard]] std::optional<std::uint8_t> find_outdated_version(DeviceId peer,
                                                                  TimePoint min_time) const;
  void solicit_member(DeviceId peer, TimePoint now);
  void solicit_uplinks(std::uint8_t attempt, TimePoint now);
  void set_offered_uplinks(LinkId link, const UplinkOffers& uplinks, TimePoint now);

  /// Returns whether `beacon`, whose MAC is valid, has the certificate of an unrevoked neighbor.
  /// Beacons that do not concern this device are not checked, and give false.
  bool handle_beacon(const Route& route, const Beacon& beacon, TimePoint now);
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct Link {
    LinkId id{};
    bool is_mesh = false;
    std::vector<SocketAddress> addresses;
    TokenBucket multicast_budget;
    TokenBucket periodic_budget;
    /// Limits the signature checks and the answers that other devices can cause.
    TokenBucket receive_budget;
    TimePoint announcement_time = kDistantPast;
    /// The announcements that follow a change.
    TimePoint scheduled_time = kNever;
    unsigned scheduled_count = 0;
    /// They are of use only if the link's periodic budget shows that few others have announced.
    bool is_scheduled_optional = false;
    /// They replace the queries of a whole group, so they are sent whatever the budget.
    bool is_scheduled_exempt = false;

    UplinkOffers uplinks;
    TimePoint solicitation_time = kDistantPast;
    /// Hashes of the devices heard since `census_time`, as an estimate of their number.
    std::bitset<256> census;
    TimePoint census_time = kDistantPast;
    /// Hashes of the devices whose announcements have been charged to `periodic_budget` since
    /// `charge_time`.
    std::bitset<256> charged_devices;
    TimePoint charge_time = kDistantPast;
    /// A replayed beacon must not be charged to the budgets.
    RecentValues<std::uint32_t, 1024> nonces;
  };

  /// A neighbor whose last beacon had an earlier wire version.
  struct OutdatedNeighbor {
    DeviceId device{};
    std::uint8_t wire_version = 0;
    TimePoint receive_time;
  };

  void record_outdated_neighbor(const Beacon& beacon, TimePoint now);
  [[nodiscard]] Link* find_link(LinkId id);
  void schedule_announcements(Link& link, bool is_optional, TimePoint now);
  void announce_link(Link& link, TimePoint now);
  /// Uses IPv4 if the link has it, or both families if `uses_every_family`.
  void multicast_beacon(Link& link, const Beacon& beacon, bool uses_every_family, TimePoint now);
  void send_beacon(const Route& route, Beacon beacon, TimePoint now);
  static void record_traffic(Link& link, const Beacon& beacon, TimePoint now);
  /// Charges each device once per interval, so that no single one can silence the others.
  static void charge_announcement(Link& link, const Certificate& certificate, TimePoint now);
  [[nodiscard]] bool should_answer(const Link& link, const Beacon& beacon);

  DirectoryContext& context_;
  std::vector<Link> links_;
  /// Of all links, since a link's id may change at a restart.
  ReplayMemory stored_nonces_;
  std::vector<OutdatedNeighbor> outdated_neighbors_;  ///< Oldest first.
  std::uint32_t sent_count_ = 0;
};

}  // namespace roamlink
