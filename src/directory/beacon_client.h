#pragma once

#include <vector>

#include "base/token_bucket.h"
#include "directory/directory_context.h"
#include "wire/beacon.h"

namespace roamlink {

/// Announces the device on its local links and finds other devices there, with no server.
///
/// A device multicasts only while the link's recent multicasts, its own and those that it heard,
/// are within a budget. The load on a link therefore does not grow with the number of devices.
class BeaconClient {
 public:
  /// `context` must outlive the client.
  explicit BeaconClient(DirectoryContext& context) : context_(context) {}

  void add_link(LinkId link, const LinkConfig& config, TimePoint now);
  void remove_link(LinkId link);
  /// Sends the periodic announcements that are due, while the radios are awake for the proofs.
  void send_burst(TimePoint now);
  /// Asks `peer` for an announcement, on every link.
  void send_query(DeviceId peer, TimePoint now);

  /// Processes a beacon. Returns its pool map epoch if it is authentic.
  std::optional<std::uint64_t> handle_datagram(const Route& route, ByteView datagram,
                                               TimePoint now);
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  struct Link {
    LinkId id{};
    std::vector<SocketAddress> addresses;
    TokenBucket multicast_budget;
    TokenBucket periodic_budget;
    /// Limits the signature checks and the answers that other devices can cause.
    TokenBucket receive_budget;
    TimePoint announcement_time = kDistantPast;
    /// The announcements that follow a new address.
    TimePoint initial_announcement_time = kNever;
    unsigned remaining_initial_count = 0;
  };

  [[nodiscard]] Link* find_link(LinkId id);
  void announce_link(Link& link, TimePoint now);
  void send_beacon(const Route& route, BeaconKind kind, DeviceId target);

  DirectoryContext& context_;
  std::vector<Link> links_;
};

}  // namespace roamlink
