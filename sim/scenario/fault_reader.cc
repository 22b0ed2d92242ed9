#include "sim/scenario/scenario_reader.h"

namespace roamlink::sim {
namespace {

constexpr Bounds kTimeBounds{0, 86'400};
constexpr double kMaxRepeatCount = 10'000;

enum class FaultType : std::uint8_t {
  kLinkFailure,
  kNatRebind,
  kLinkChange,
  kSharedRateChange,
  kSuspend,
  kPowerOff,
  kReaderStall,
  kClockStep,
  kStall,
  kServerCrash,
  kServerPause,
  kSlowDisk,
  kPartition,
};
constexpr std::array<std::string_view, 13> kFaultTypeNames = {
    "link_failure", "nat_rebind", "link_change", "shared_rate_change", "suspend",      "power_off",
    "reader_stall", "clock_step", "stall",       "server_crash",       "server_pause", "slow_disk",
    "partition"};
constexpr std::array<std::string_view, 3> kGroupingNames = {"phone", "crew", "region"};
constexpr std::array<std::string_view, 3> kDirectionNames = {"both", "uplink", "downlink"};
constexpr std::array<std::string_view, 3> kDiskStateNames = {"kept", "old", "empty"};

class FaultReader {
 public:
  FaultReader(TableReader& reader, const Scenario& scenario, double scale)
      : reader_(reader), scenario_(scenario), scale_(scale) {}

  decltype(Fault::effect) read_effect(FaultType type) {
    switch (type) {
      case FaultType::kLinkFailure:
        return read_link_failure();
      case FaultType::kNatRebind:
        return read_nat_rebind();
      case FaultType::kLinkChange:
        return read_link_change();
      case FaultType::kSharedRateChange:
        return read_shared_rate_change();
      case FaultType::kSuspend:
        return read_suspend();
      case FaultType::kPowerOff:
        return PhoneFault{read_phones(), PhoneFaultKind::kPowerOff};
      case FaultType::kReaderStall:
        return PhoneFault{read_phones(), PhoneFaultKind::kReaderStall};
      case FaultType::kClockStep:
        return read_clock_step();
      case FaultType::kStall:
        return PhoneFault{read_phones(), PhoneFaultKind::kStall};
      case FaultType::kServerCrash:
        return read_server_fault(ServerFaultKind::kCrash);
      case FaultType::kServerPause:
        return read_server_fault(ServerFaultKind::kPause);
      case FaultType::kSlowDisk:
        return read_server_fault(ServerFaultKind::kSlowDisk);
      case FaultType::kPartition:
        break;
    }
    return read_server_fault(ServerFaultKind::kPartition);
  }

 private:
  PhoneSelector read_phones() {
    PhoneSelector selector;
    reader_.require_key("population");
    reader_.read_choice("population", selector.population, list_names(scenario_.populations));
    const auto phone_count = static_cast<double>(scenario_.populations[selector.population].count);
    reader_.read("count", selector.count);
    if (selector.count) selector.count = scale_count(*selector.count, scale_);
    reader_.read("share", selector.share, kShareBounds);
    reader_.read_choice("grouping", selector.grouping, kGroupingNames);
    reader_.read("indexes", selector.indexes, {0, phone_count - 1});
    return selector;
  }

  std::vector<std::size_t> read_links() {
    std::vector<std::size_t> links;
    reader_.read_choices("links", links, list_names(scenario_.link_profiles));
    return links;
  }

  LinkFailure read_link_failure() {
    LinkFailure failure{.phones = read_phones(), .links = read_links()};
    reader_.read_choice("direction", failure.direction, kDirectionNames);
    reader_.read("signal_delay_s", failure.signal_delay, kTimeBounds);
    reader_.read("has_new_address", failure.has_new_address);
    reader_.read("reassigns_addresses", failure.reassigns_addresses);
    if (reader_.has_key("reattach_link")) {
      reader_.read_choice("reattach_link", failure.reattach_profile.emplace(),
                          list_names(scenario_.link_profiles));
      reader_.require_key("reattach_delay_s");
      reader_.read("reattach_delay_s", failure.reattach_delay, kTimeBounds);
    }
    return failure;
  }

  PhoneFault read_suspend() {
    PhoneFault suspend{read_phones(), PhoneFaultKind::kSuspend};
    reader_.read("clock_loss_s", suspend.clock_loss, kTimeBounds);
    return suspend;
  }

  PhoneFault read_clock_step() {
    reader_.require_key("duration_s");
    PhoneFault step{read_phones(), PhoneFaultKind::kClockStep};
    reader_.read("is_hidden", step.is_hidden);
    return step;
  }

  NatRebind read_nat_rebind() {
    NatRebind rebind{.phones = read_phones(), .links = read_links()};
    reader_.read("reassigns_addresses", rebind.reassigns_addresses);
    return rebind;
  }

  LinkChange read_link_change() {
    LinkChange change{.phones = read_phones(), .links = read_links()};
    reader_.require_key("profile");
    reader_.read_choice("profile", change.profile, list_names(scenario_.link_profiles));
    return change;
  }

  SharedRateChange read_shared_rate_change() {
    SharedRateChange change{.links = read_links()};
    reader_.read_choice("direction", change.direction, kDirectionNames);
    reader_.require_key("factor");
    reader_.read("factor", change.factor, kRateFactorBounds);
    return change;
  }

  ServerFault read_server_fault(ServerFaultKind kind) {
    ServerFault fault{.kind = kind};
    const auto server_count = static_cast<double>(scenario_.pool.server_count);
    reader_.read("count", fault.servers.count, {0, server_count});
    reader_.read("indexes", fault.servers.indexes, {0, server_count - 1});
    if (kind == ServerFaultKind::kCrash) reader_.read_choice("disk", fault.disk, kDiskStateNames);
    if (kind == ServerFaultKind::kSlowDisk) {
      reader_.require_key("fsync_ms");
      reader_.read("fsync_ms", fault.fsync_time);
    }
    if (kind == ServerFaultKind::kPartition) {
      reader_.read("is_one_way", fault.is_one_way);
      reader_.read("blocks_phones", fault.blocks_phones);
      reader_.read_table("phones", [&](TableReader& reader) {
        fault.phones = FaultReader(reader, scenario_, scale_).read_phones();
      });
      if (fault.blocks_phones && fault.phones) {
        reader_.throw_error("phones", "cannot be combined with blocks_phones");
      }
    }
    return fault;
  }

  TableReader& reader_;
  const Scenario& scenario_;
  double scale_;
};

}  // namespace

Fault read_fault(TableReader& reader, const Scenario& scenario, double scale) {
  Fault fault;
  FaultType type{};
  reader.require_key("type");
  reader.read_choice("type", type, kFaultTypeNames);
  reader.require_key("start_s");
  reader.read("start_s", fault.start, kTimeBounds);
  reader.read("duration_s", fault.duration, kTimeBounds);
  reader.read("repeat_count", fault.repeat_count, {1, kMaxRepeatCount});
  if (fault.repeat_count > 1) reader.require_key("period_s");
  reader.read("period_s", fault.period, {0.001, kTimeBounds.high});
  fault.effect = FaultReader(reader, scenario, scale).read_effect(type);
  return fault;
}

}  // namespace roamlink::sim
