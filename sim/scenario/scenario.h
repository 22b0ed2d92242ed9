#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/injected_defects.h"
#include "base/time_util.h"
#include "roamlink/call_types.h"
#include "roamlink/gateway_settings.h"
#include "roamlink/link.h"
#include "roamlink/tuning.h"
#include "sim/trace/link_trace.h"

// A parsed scenario file. docs/scenarios.md describes each field under the name of its key.

namespace roamlink::sim {

/// The true time since the start of the run. No protocol code ever sees it.
using RunTime = Duration;
/// Later than any event. Adding a duration of a scenario to it does not overflow.
inline constexpr RunTime kEndOfTime = RunTime::max() / 4;

/// A closed interval from which values are drawn uniformly.
template <typename Value>
struct Range {
  Value low{};
  Value high{};
};
using TimeRange = Range<Duration>;

/// The mapping and filtering behaviour of a gateway (RFC 4787).
enum class NatType : std::uint8_t {
  kNone,               ///< A public address with no filter.
  kFullCone,           ///< Endpoint-independent mapping and filtering.
  kAddressRestricted,  ///< Endpoint-independent mapping, address-dependent filtering.
  kPortRestricted,     ///< Endpoint-independent mapping, address- and port-dependent filtering.
  kSymmetric,          ///< Address- and port-dependent mapping and filtering.
};
inline constexpr std::array<std::string_view, 5> kNatTypeNames = {
    "none", "full_cone", "address_restricted", "port_restricted", "symmetric"};

/// How a shared link serves its phones: from one queue, or in equal shares from one queue each.
enum class QueueDiscipline : std::uint8_t { kFifo, kFair };

/// The limits of a shared link's rate, relative to its nominal rate.
inline constexpr double kMinRateFactor = 0.001;
inline constexpr double kMaxRateFactor = 1000;

struct LinkProfile {
  std::string name;
  LinkKind kind = LinkKind::kWired;
  double share = 1;
  bool has_uplink = true;
  bool is_metered = false;
  bool is_tunnel = false;
  bool is_relay_only = false;
  bool uses_nat64 = false;
  bool has_port_mapping = false;

  TimeRange delay{5ms, 5ms};
  Duration uplink_extra_delay{};
  Duration jitter{};
  Duration tail_jitter{};
  double tail_jitter_shape = 2;
  Duration max_tail_jitter = 500ms;
  double loss = 0;
  Duration max_loss_burst{};
  double reorder_share = 0;
  Duration reorder_delay = 10ms;
  double duplicate_share = 0;
  Duration stall_interval{};
  Duration max_stall{};
  TimeRange wake_delay;
  Duration idle_timeout = 2s;

  double rate_mbit_s = 1000;
  std::optional<double> uplink_rate_mbit_s;
  double policer_mbit_s = 0;
  double policer_burst_kb = 50;
  std::shared_ptr<const DeliveryTrace> uplink_trace;
  std::shared_ptr<const DeliveryTrace> downlink_trace;
  std::shared_ptr<const DelayTrace> delay_trace;
  TimeRange trace_offset;
  double shared_rate_mbit_s = 0;
  double shared_kbit_s_per_phone = 0;
  double shared_voice_load = 0;
  double shared_uplink_ratio = 1;
  QueueDiscipline shared_queue = QueueDiscipline::kFifo;
  Duration queue_limit = 300ms;
  std::size_t path_mtu = 1500;

  std::array<double, kNatTypeNames.size()> nat_shares{1, 0, 0, 0, 0};
  Duration nat_timeout = 30s;
  double hairpin_share = 0;
  double ipv4_share = 1;
  double ipv6_share = 0;

  double crew_lan_share = 0;
  TimeRange lan_delay{5ms, 5ms};
  double isolation_share = 0;

  [[nodiscard]] bool has_irregular_delay() const {
    return uplink_trace || downlink_trace || delay_trace || tail_jitter > Duration::zero();
  }
};

struct Population {
  std::string name;
  std::size_t count = 1;
  Range<std::size_t> crew_size{1, 1};
  std::size_t region_size = 500;
  std::vector<std::size_t> link_profiles;
  TimeRange start;
};

enum class Pairing : std::uint8_t { kCrew, kUniform, kZipf, kInOrder, kDisjoint };

/// The fields that calls, transfers and lookups share.
struct SessionGroup {
  std::string name;
  std::size_t count = 1;
  std::size_t from_population = 0;
  std::size_t to_population = 0;
  Pairing pairing = Pairing::kUniform;
  double zipf_exponent = 1;
  TimeRange start{2s, 2s};
  bool has_own_peer = false;
};

struct CallGroup : SessionGroup {
  std::optional<TimeRange> duration;
  std::optional<double> talk_share;
  bool is_new_call = false;
  double emergency_share = 0;
  /// If set, a crew with any of the calls has one group call instead, in which one member at a time
  /// talks for this share of the time.
  std::optional<double> channel_talk_share;
};

struct TransferGroup : SessionGroup {
  Range<double> size_mb{1, 1};
};

enum class Grouping : std::uint8_t { kPhone, kCrew, kRegion };

/// Selects the phones that a fault affects.
struct PhoneSelector {
  std::size_t population = 0;
  std::optional<std::size_t> count;
  double share = 1;
  Grouping grouping = Grouping::kPhone;
  std::vector<std::size_t> indexes;  ///< If not empty, replaces the three fields above.
};

/// Selects the servers that a fault affects.
struct ServerSelector {
  std::size_t count = 1;
  std::vector<std::size_t> indexes;  ///< If not empty, replaces `count`.
};

enum class FailureDirection : std::uint8_t { kBoth, kUplink, kDownlink };
enum class DiskState : std::uint8_t { kKept, kOld, kEmpty };

struct LinkFailure {
  PhoneSelector phones;
  std::vector<std::size_t> links;  ///< Profile indexes. Empty selects every link.
  FailureDirection direction = FailureDirection::kBoth;
  std::optional<TimeRange> signal_delay;
  bool has_new_address = false;
  std::optional<std::size_t> reattach_profile;
  TimeRange reattach_delay;
  bool reassigns_addresses = false;
};

struct NatRebind {
  PhoneSelector phones;
  std::vector<std::size_t> links;
  bool reassigns_addresses = false;
};

/// Gives links the delay, loss, rate and MTU of another profile.
struct LinkChange {
  PhoneSelector phones;
  std::vector<std::size_t> links;
  std::size_t profile = 0;
};

/// Multiplies the rate of shared links.
struct SharedRateChange {
  std::vector<std::size_t> links;
  FailureDirection direction = FailureDirection::kBoth;
  Range<double> factor;
};

enum class PhoneFaultKind : std::uint8_t { kSuspend, kPowerOff, kReaderStall, kClockStep, kStall };

struct PhoneFault {
  PhoneSelector phones;
  PhoneFaultKind kind{};
  bool is_hidden = false;  ///< A clock step that does not count as suspended time.
  Duration clock_loss{};   ///< The part of a suspend that the clock does not count.
};

enum class ServerFaultKind : std::uint8_t { kCrash, kPause, kSlowDisk, kPartition };

struct ServerFault {
  ServerSelector servers;
  ServerFaultKind kind{};
  DiskState disk = DiskState::kKept;
  Duration fsync_time{};
  bool is_one_way = false;
  bool blocks_phones = false;
  std::optional<PhoneSelector> phones;  ///< Those on the side of `servers` in a partition.
};

struct Fault {
  std::string name;
  TimeRange start;
  std::optional<TimeRange> duration;  ///< Absent for a permanent fault.
  std::size_t repeat_count = 1;
  Duration period{};
  std::variant<LinkFailure, NatRebind, LinkChange, SharedRateChange, PhoneFault, ServerFault>
      effect;
};

/// docs/scenarios.md says how each CPU cost was measured.
struct PoolSettings {
  std::size_t server_count = 3;
  std::size_t zone_count = 3;
  std::size_t core_count = 4;
  Duration core_delay = 1ms;
  std::vector<Duration> server_delays;  ///< If not empty, replaces `core_delay`. It repeats.
  std::shared_ptr<const DelayTrace> delay_trace;  ///< Delays what each server sends, if not null.
  /// If not zero, each zone is a site with a core of its own, this far from the others.
  Duration site_delay{};
  Duration fsync_time = 2ms;
  bool has_ipv6 = true;
  bool is_shedding_enabled = true;
  /// Planted defects, for the tests of the P1 checker.
  bool forwards_without_proof = false;
  bool ignores_unanswered_media = false;
  bool ignores_handovers = false;
  bool votes_before_fsync = false;
  bool skips_recovery = false;
  Duration relay_datagram_cost = 8300ns;
  Duration registry_datagram_cost = 10500ns;
  Duration public_key_cost = 250us;
  Duration commit_cost = 106us;
};

/// The one core that runs each phone's Endpoint. journal/phone-cpu.md has the calibration.
struct PhoneCpuSettings {
  Duration wake_cost = 15us;
  Duration receive_cost = 6us;
  Duration send_cost = 10us;
  Duration application_call_cost = 2us;
  Duration connection_advance_cost = 4us;
  Duration handshake_cost = 1ms;
  std::size_t socket_queue_size = 5000;
};

/// Read only by `roamlink-load`, for a scenario without calls and transfers.
struct RegistryLoadSettings {
  std::size_t record_size = 200;
  bool has_cached_keys = true;
  double updates_per_phone_per_s = 0;
  double probe_share = 0;
  double power_off_share = 0;
};

struct VoiceSettings {
  std::size_t frame_size = 80;
  std::size_t min_frame_size = 80;
  bool supplies_fallback = true;
  Duration deadline = kDefaultFrameDeadline;
  double talk_share = 0.1;
  Duration talkspurt_median = 3s;
  double talkspurt_sigma = 0.7;
  bool marks_talkspurt_end = true;
  RunTime start{};
  Duration radio_check{};

  [[nodiscard]] bool is_elastic() const { return min_frame_size < frame_size; }
};

struct MeasurementSettings {
  RunTime steady_start{};
  RunTime fault_time{};
  Duration window = 10s;
  bool checks_resume = true;
  /// The time that a call gets to find a new path before P2 counts on that path.
  /// By default, it is the round trips of a lease.
  std::optional<Duration> settle_time;
  /// The longest time without audio while a feasible path exists, however new.
  std::optional<Duration> max_recovery_time;
  std::optional<RunTime> liveness_start;
  /// Whether relayed paths are feasible through any zone in which every server works.
  bool assumes_home_in_each_zone = false;
};

struct Scenario {
  std::string name;
  std::string description;
  Duration duration{};
  MeasurementSettings measurement;
  PoolSettings pool;
  std::optional<PhoneCpuSettings> phone_cpu;  ///< If absent, phones take no CPU time.
  RegistryLoadSettings registry_load;
  VoiceSettings voice;
  Duration max_clock_offset = 1'000'000s;
  double max_clock_drift_ppm = 100;
  /// The error bounds of the servers' wall clocks and of the phones' time references. With 0, the
  /// servers are not synchronized, and no phone has a reference.
  Duration server_clock_error{};
  Duration time_reference_error{};
  double time_reference_share = 1;  ///< Of the phones.
  Tuning tuning;
  InjectedDefects defects;
  GatewaySettings gateway;
  std::vector<LinkProfile> link_profiles;
  std::vector<Population> populations;
  std::vector<CallGroup> call_groups;
  std::vector<TransferGroup> transfer_groups;
  std::vector<SessionGroup> lookup_groups;
  std::vector<Fault> faults;
};

}  // namespace roamlink::sim
