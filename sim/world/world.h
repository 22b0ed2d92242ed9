#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "roamlink/address.h"
#include "sim/scenario/scenario.h"

// The ground truth of one run: every phone, link, address, session and fault, with its times.
// Nothing in it depends on what the product does, so any thread may read it at any time.

namespace roamlink::sim {

/// An index into one of the vectors of World.
using Index = std::uint32_t;
inline constexpr Index kNoIndex = std::numeric_limits<Index>::max();

inline constexpr std::array kAddressFamilies = {AddressFamily::kIpv4, AddressFamily::kIpv6};
inline constexpr Duration kFrameInterval = 20ms;

enum class Direction : std::uint8_t { kUplink, kDownlink };
inline constexpr std::array kDirections = {Direction::kUplink, Direction::kDownlink};

/// The half-open interval [start, end).
struct Interval {
  RunTime start{};
  RunTime end = kEndOfTime;

  [[nodiscard]] bool contains(RunTime time) const { return time >= start && time < end; }
  [[nodiscard]] bool overlaps(const Interval& other) const {
    return start < other.end && other.start < end;
  }
  [[nodiscard]] Duration get_length() const { return end - start; }
};

/// One public IP address: a NAT for IPv4, or the stateful firewall of one IPv6 address.
struct Gateway {
  Index region = 0;
  NatType nat_type{};
  bool has_hairpinning = false;
  Duration mapping_timeout{};
  std::vector<Index> phones;  ///< Every phone that is behind it at some time.
};

/// A link's socket in one address family.
struct LinkAddress {
  SocketAddress local;
  Index gateway = kNoIndex;  ///< kNoIndex if the address cannot reach the core.
  std::uint8_t slot = 0;     ///< Distinguishes the hosts behind one gateway.

  friend bool operator==(const LinkAddress&, const LinkAddress&) = default;
};

/// The state of a link from `start` until the next epoch.
struct LinkEpoch {
  RunTime start{};
  Index profile = 0;
  Duration core_delay{};  ///< Of the downlink.
  Index shared_link = kNoIndex;
  Index lan = kNoIndex;
  bool passes_uplink = true;
  bool passes_downlink = true;
  bool is_reported_up = true;                           ///< What the operating system says.
  std::array<std::optional<LinkAddress>, 2> addresses;  ///< Indexed by AddressFamily.

  [[nodiscard]] const std::optional<LinkAddress>& get_address(AddressFamily family) const {
    return addresses[static_cast<std::size_t>(family)];
  }
  [[nodiscard]] Index get_gateway(AddressFamily family) const {
    const std::optional<LinkAddress>& address = get_address(family);
    return address ? address->gateway : kNoIndex;
  }
  [[nodiscard]] bool is_passing(Direction direction) const {
    return is_reported_up && (direction == Direction::kUplink ? passes_uplink : passes_downlink);
  }
  [[nodiscard]] bool is_working() const {
    return passes_uplink && passes_downlink && is_reported_up;
  }
};

struct Link {
  std::string name;
  std::vector<LinkEpoch> epochs;  ///< In time order. The first starts at 0.

  [[nodiscard]] const LinkEpoch& get_epoch(RunTime time) const {
    if (epochs.size() == 1 || time < epochs[1].start) return epochs.front();
    return *std::prev(std::ranges::upper_bound(epochs, time, {}, &LinkEpoch::start));
  }
};

/// A node's monotonic clock as a function of the true time.
struct LocalClock {
  struct Step {
    RunTime time{};
    Duration size{};
    bool is_hidden = false;  ///< The phone's operating system gives no sign of it.
  };

  Duration offset{};
  double drift = 0;
  std::vector<Step> steps;  ///< In time order. Only the end of a suspend moves the clock back.

  [[nodiscard]] TimePoint read(RunTime time) const;
  /// Returns the earliest time, not before `now`, at which the clock has reached `reading`.
  [[nodiscard]] RunTime find_time(TimePoint reading, RunTime now) const;
};

struct PhoneOutage {
  PhoneFaultKind kind{};
  Interval interval;
};

struct Phone {
  std::string name;
  Index population = 0;
  Index crew = 0;
  Index region = 0;
  bool allows_emergency = false;  ///< Its certificate has the emergency attribute.
  LocalClock clock;
  std::vector<Link> links;           ///< Indexed by LinkId.
  std::vector<PhoneOutage> outages;  ///< The time before its start is a power-off.
  std::vector<Index> calls;
  std::vector<Index> transfers;
  std::vector<Index> lookups;

  [[nodiscard]] bool has_outage(PhoneFaultKind kind, RunTime time) const;
  [[nodiscard]] bool has_outage(PhoneFaultKind kind, const Interval& interval) const;
  [[nodiscard]] bool is_running(RunTime time) const;
  /// Whether the process runs too. During a stall, only the operating system does.
  [[nodiscard]] bool is_scheduled(RunTime time) const;
  /// Returns the time that the clock has counted as suspended, which includes its visible steps.
  [[nodiscard]] Duration get_suspended_time(RunTime time) const;
  /// Returns the starts of all epochs and the ends of all outages, in ascending order.
  [[nodiscard]] std::vector<RunTime> list_change_times() const;
};

/// An access point or a mesh.
struct Lan {
  Duration delay{};
  bool is_isolated = false;
  std::vector<Index> phones;
};

/// A tower, or the backhaul of a site's access points.
struct SharedLink {
  /// Each factor applies from its time until the next. The first starts at 0.
  using RateFactors = std::map<RunTime, double>;

  Index region = 0;
  Index profile = 0;
  double bits_per_second = 0;  ///< The nominal rate, which `rate_factors` multiply.
  /// By Direction.
  std::array<RateFactors, 2> rate_factors{RateFactors{{0s, 1}}, RateFactors{{0s, 1}}};

  void scale_rate(Direction direction, const Interval& interval, double factor);
  [[nodiscard]] double get_bits_per_second(Direction direction, RunTime time) const;
  [[nodiscard]] double get_capacity_bits(Direction direction, const Interval& interval) const;
  [[nodiscard]] RunTime find_transmission_end(Direction direction, RunTime start,
                                              double bits) const;
};

/// A phone or a server.
struct CoreNode {
  Index index = 0;
  bool is_server = false;

  friend auto operator<=>(const CoreNode&, const CoreNode&) = default;
};

/// A partition of the core that has phones on both sides.
struct CorePartition {
  Interval interval;
  std::vector<CoreNode> side;  ///< In ascending order.
  bool is_one_way = false;     ///< Only what `side` sends is lost.
};

struct ServerOutage {
  ServerFault fault;  ///< For a partition, `servers.indexes` lists this server's side.
  Interval interval;
};

struct Server {
  std::string name;
  LocalClock clock;
  Duration core_delay{};
  std::vector<ServerOutage> outages;

  [[nodiscard]] const ServerOutage* find_outage(ServerFaultKind kind, RunTime time) const;
};

/// The two phones of a call, a transfer or a lookup, and its start.
struct Session {
  Index source = 0;
  Index target = 0;
  RunTime start{};
  Index group = 0;
};

/// A call, or two members of a group call. The source of a group call's first pair is its owner.
struct Call : Session {
  RunTime end = kEndOfTime;
  double talk_share = 0;
  bool is_new_call = false;
  bool is_emergency = false;
  /// If set, the two phones are members of a group call, and this is that call's first pair.
  Index channel = kNoIndex;
};

struct Transfer : Session {
  std::uint64_t size_bytes = 0;
};

struct World {
  Scenario scenario;
  std::uint64_t seed = 0;
  std::uint16_t link_mtu = 1500;  ///< What the operating system reports for every link.
  /// Shared links, LANs and gateways belong to one region, and so do all phones that use them.
  Index region_count = 0;
  std::vector<Phone> phones;
  std::vector<Gateway> gateways;
  std::vector<Lan> lans;
  std::vector<SharedLink> shared_links;
  std::vector<Server> servers;
  std::vector<CorePartition> core_partitions;
  std::vector<Call> calls;
  std::vector<Transfer> transfers;
  std::vector<Session> lookups;

  [[nodiscard]] const LinkProfile& get_profile(const LinkEpoch& epoch) const {
    return scenario.link_profiles[epoch.profile];
  }
  [[nodiscard]] Duration get_uplink_delay(const LinkEpoch& epoch) const {
    return epoch.core_delay + get_profile(epoch).uplink_extra_delay;
  }
  /// Regions, like servers, belong to the zones in turn.
  [[nodiscard]] Index get_zone(Index region_or_server) const {
    return static_cast<Index>(region_or_server % scenario.pool.zone_count);
  }
  /// Returns the one-way delay between the cores of two zones.
  [[nodiscard]] Duration get_site_delay(Index first_zone, Index second_zone) const {
    return first_zone == second_zone ? Duration::zero() : scenario.pool.site_delay;
  }
  /// Returns what the operating system reports for a link, or nothing while it is reported down.
  [[nodiscard]] std::optional<LinkConfig> get_link_config(const Link& link, RunTime time) const;
  /// Returns whether a CorePartition drops what `source` sends to `target`.
  [[nodiscard]] bool is_cut_off(CoreNode source, CoreNode target, RunTime time) const;
  [[nodiscard]] std::optional<Index> find_phone(std::string_view name) const;

  // Stream 2 * N goes from the caller of call N to its callee, and stream 2 * N + 1 goes back.
  [[nodiscard]] Index get_stream_count() const { return static_cast<Index>(2 * calls.size()); }
  [[nodiscard]] Index get_sender(Index stream) const {
    return stream % 2 == 0 ? calls[stream / 2].source : calls[stream / 2].target;
  }
  [[nodiscard]] Index get_receiver(Index stream) const { return get_sender(stream ^ 1U); }
};

/// Returns the size of the IP and UDP headers.
[[nodiscard]] constexpr std::size_t get_ip_overhead(AddressFamily family) {
  return family == AddressFamily::kIpv4 ? 28 : 48;
}

/// Returns the IP size of a frame in SRTP with AES-GCM: a 12-byte header and a 16-byte tag.
[[nodiscard]] constexpr std::size_t get_srtp_size(std::size_t frame_size, AddressFamily family) {
  return frame_size + 28 + get_ip_overhead(family);
}

}  // namespace roamlink::sim
