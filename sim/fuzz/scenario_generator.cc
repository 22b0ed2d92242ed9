#include "sim/fuzz/scenario_generator.h"

#include <fmt/format.h>

#include "sim/fuzz/field_conditions.h"
#include "sim/fuzz/network_variants.h"
#include "sim/fuzz/registry_schedules.h"

namespace roamlink::sim {
namespace {

/// Calls have connected and settled by then, unless they are meant to start during the faults.
constexpr double kFaultStartSeconds = 8;
/// After the last fault, the time in which everything must work again: a call that has to be
/// redialled, a transfer that backs off, a pool that recovers.
constexpr double kRecoverySeconds = 20;
constexpr double kLivenessSeconds = 5;
/// An idle phone notices a silent rebind at its next keepalive, up to 25 s later, which exceeds
/// `kRecoverySeconds` by this much once the call has been redialled.
constexpr double kIdleRebindSeconds = 7;
/// One proof interval, in which a device finds that a binding is lost, and the time to replace it.
constexpr double kMaxRecoverySeconds = 5;

class ScenarioGenerator : private ScenarioWriter {
 public:
  ScenarioGenerator(std::uint64_t seed, const FuzzVariant& variant)
      : ScenarioWriter(derive_seed(seed, SeedPurpose::kFuzz)),
        variant_(variant),
        has_channel_(seed >= kFirstSeedWithChannel),
        phone_count_(has_channel_ ? draw(Range<std::size_t>{3, 6})
                                  : choose<std::size_t>({2, 2, 3, 3, 4})),
        server_count_(choose<std::size_t>({1, 2, 3, 3, 3, 3, 3, 4, 5})),
        fault_span_seconds_(choose({0.5, 2.0, 5.0, 12.0})),
        has_harsh_links_(draw_bool(0.35)),
        has_field_conditions_(seed >= kFirstSeedWithFieldConditions && !has_channel_),
        has_guests_(has_field_conditions_ ? draw_bool(0.3)
                                          : seed >= kFirstSeedWithGuests && !has_channel_) {}

  std::string generate() {
    write_pool();
    write_links();
    write_sessions();
    if (has_field_conditions_) write_field_faults();
    const std::size_t fault_count = draw(Range<std::size_t>{1, 6});
    for (std::size_t index = 0; index < fault_count; ++index) write_fault(index);
    if (server_count_ >= 3 && draw_bool(0.15)) write_update_during_partition();
    if (draw_bool(0.3)) write_successive_link_failures();
    if (server_count_ >= 3 && draw_bool(0.1)) write_successive_relay_failures();
    if (has_guests_) write_guests(fault_count);
    if (variant_.has_hidden_clock_steps && !has_clock_step_) write_added_clock_step();

    const double liveness_start = fault_end_seconds_ + kRecoverySeconds;
    write("[lookups.during]\ncount = 8\nfrom = 'phone'\nstart_s = [{}, {:.3f}]", kFaultStartSeconds,
          fault_end_seconds_ + 3);
    write("[lookups.after]\ncount = 3\nfrom = 'phone'\nstart_s = {:.3f}", liveness_start);
    // P2's 300 ms are not judged on links that lose 300 ms by themselves.
    write(
        "[measurement]\nsteady_start_s = {0}\nfault_s = {0}\nliveness_start_s = "
        "{1:.3f}\nchecks_resume = {2}",
        kFaultStartSeconds, liveness_start, !has_harsh_links_);
    if (!has_harsh_links_) write("max_recovery_s = {}", kMaxRecoverySeconds);
    return fmt::format("duration_s = {:.3f}\n{}", liveness_start + kLivenessSeconds, get_text());
  }

 private:
  void write_pool() {
    write("[pool]\nserver_count = {}\nfsync_ms = {}", server_count_, choose({0.3, 2.0, 10.0}));
    if (has_field_conditions_ && draw_bool(0.3)) write_server_distances(*this);
    write("[clocks]\nmax_drift_ppm = {}", choose({0, 100, 100}));
    if (variant_.has_time_references) write("reference_error_ms = 1\nserver_error_ms = 1");
    write("[voice]\ntalk_share = {}", choose({0.1, 0.1, 0.2, 0.2, 0.4}));
    write("talkspurt_median_s = {}", choose({0.3, 1.0, 1.0, 3.0}));
    write("frame_size = {}", choose({20, 80, 80, 80, 400}));
    write("marks_talkspurt_end = {}\nstart_s = 5", draw_bool(0.7));
  }

  void write_harsh_impairments() {
    write("jitter_ms = {}", choose({0, 4, 10}));
    write("loss = {}", choose({0.0, 0.02, 0.08}));
    write("max_loss_burst_ms = {}", choose({0, 40, 150}));
    write("reorder_share = {}", choose({0.0, 0.1}));
    write("duplicate_share = {}", choose({0.0, 0.1}));
    write("rate_mbit_s = {}", choose({2, 5, 20}));
    write("queue_ms = {}", choose({50, 300, 1000}));
    write("path_mtu = {}", choose({1124, 1280, 1500}));
    if (draw_bool(0.25)) write("stall_interval_s = 4\nmax_stall_ms = 300");
  }

  void write_link(std::string_view name, std::string_view kind, double share) {
    write("[links.{}]\nkind = '{}'\nshare = {}", name, kind, share);
    write("ipv6_share = {}", choose({0.0, 0.5, 1.0}));
    if (has_harsh_links_) {
      write_harsh_impairments();
    } else {
      write("jitter_ms = {}", choose({0, 4}));
      write("loss = {}\nmax_loss_burst_ms = 40\nrate_mbit_s = 10", choose({0.0, 0.005}));
    }
    if (kind == "mesh") {
      write("lan_delay_ms = [3, 15]");
      return;
    }
    write("delay_ms = {}", choose({"[2, 15]", "[15, 40]", "[20, 35]"}));
    write("uplink_extra_delay_ms = {}", choose({0, 0, 0, 10, 25}));
    write(
        "nat = {{ none = 0.1, full_cone = 0.1, address_restricted = 0.1, port_restricted = 0.35, "
        "symmetric = 0.35 }}");
    write("nat_timeout_s = {}", choose({30, 30, 120}));
    write("ipv4_share = {}", choose({1.0, 1.0, 1.0, 0.6}));
    if (kind == "wifi") {
      write("crew_lan_share = 0.5\nhairpin_share = 0.3\nisolation_share = 0.3");
    } else if (has_harsh_links_ && draw_bool(0.3)) {
      write("wake_delay_ms = [100, 250]");
    }
    write_flag("is_metered", 0.15);
    if (has_field_conditions_) write_link_service(*this, has_harsh_links_);
  }

  void write_links() {
    write_link("lte", "cellular", choose({1.0, 1.0, 0.7}));
    write_link("wifi", "wifi", choose({1.0, 0.7, 0.4}));
    write_link("mesh", "mesh", 0.25);
    write("[links.degraded]\nlike = 'lte'\ndelay_ms = [5, 300]\nrate_mbit_s = {}",
          choose({0.2, 1.0, 10.0}));
    write("[populations.phone]\ncount = {0}\ncrew_size = [{1}, {0}]", phone_count_,
          has_channel_ ? phone_count_ : 1);
    write("links = ['lte', 'wifi', 'mesh']\nstart_s = [0, 0.5]");
  }

  void write_sessions() {
    const double fault_end = kFaultStartSeconds + fault_span_seconds_;
    write("[calls.lasting]\nfrom = 'phone'\nstart_s = [0, 2]\ncount = {}",
          phone_count_ == 2 ? 1 : choose({1, 2}));
    if (has_channel_) write("pairing = 'crew'\nchannel_talk_share = {}", choose({0.3, 0.7, 0.9}));
    if (draw_bool(0.4)) {
      write("[calls.short]\nfrom = 'phone'\nis_new_call = true\nduration_s = [0.05, 4]");
      write("start_s = [{}, {}]\ncount = {}", kFaultStartSeconds, fault_end, choose({1, 2}));
    }
    if (draw_bool(0.5)) {
      write("[transfers.file]\nfrom = 'phone'\nsize_mb = {}",
            choose({"0", "[0, 0.01]", "[0.1, 0.5]", "[0.1, 0.5]", "[0.5, 1.5]"}));
      write("start_s = [{}, {}]\ncount = {}", kFaultStartSeconds - 0.5, fault_end,
            choose({1, 1, 2}));
    }
  }

  /// Writes the times of a fault that lasts up to `max_seconds`.
  void write_times(double min_seconds, double max_seconds, int repeat_count = 1) {
    const double start = kFaultStartSeconds + draw(0, fault_span_seconds_);
    const double spread = choose({0.0, 0.0, 0.3});
    const double duration = draw(min_seconds, max_seconds);
    const double period = duration + draw(0.05, 2);
    write("start_s = [{:.3f}, {:.3f}]\nduration_s = {:.3f}", start, start + spread, duration);
    if (repeat_count > 1) write("repeat_count = {}\nperiod_s = {:.3f}", repeat_count, period);
    fault_end_seconds_ =
        std::max(fault_end_seconds_, start + spread + duration + (repeat_count - 1) * period);
  }

  void write_phone_fault(std::string_view type) {
    write("type = '{}'\npopulation = '{}'\ncount = {}", type, fault_population_,
          choose<std::size_t>({1, 1, 2, phone_count_}));
    if (type != "clock_step") return;
    has_clock_step_ = true;
    if (variant_.has_hidden_clock_steps) write("is_hidden = true");
  }

  void write_added_clock_step() {
    fault_population_ = "phone";
    write("[faults.step]");
    write_phone_fault("clock_step");
    write_times(0.01, choose({0.3, 2.0}));
  }

  void write_link_failure() {
    write_phone_fault("link_failure");
    write("links = {}", choose({"['lte']", "['lte']", "['wifi']", "['wifi']", "['mesh']",
                                "['lte', 'wifi']", "[]"}));
    write("direction = '{}'", choose({"both", "both", "both", "uplink", "downlink"}));
    if (draw_bool(0.5)) write("signal_delay_s = {}", choose({"0", "[0, 3]"}));
    write_flag("has_new_address", 0.4);
    write_flag("reassigns_addresses", 0.5);
    const double kind = draw_unit();
    if (kind < 0.08) {
      write_times(25, 42);  // Around the hold.
    } else if (kind < 0.25) {
      write_times(0.05, 1, choose({3, 6}));
    } else {
      write_times(0.02, choose({0.5, 3.0, 10.0}));
    }
  }

  void write_server_fault() {
    const std::string_view type =
        choose({"server_crash", "server_crash", "server_pause", "slow_disk", "partition"});
    write("type = '{}'", type);
    // P4 covers the loss of one disk of three.
    if (type == "server_crash" && server_count_ >= 3 && !has_lost_disk_ && draw_bool(0.6)) {
      has_lost_disk_ = true;
      write("disk = '{}'", choose({"old", "empty"}));
    } else if (draw_bool(0.3)) {
      write("count = {}", draw(Range<std::size_t>{1, server_count_}));
    }
    if (type == "slow_disk") write("fsync_ms = {}", choose({50, 500, 3000}));
    if (type == "partition") {
      write_flag("is_one_way", 0.4);
      write_flag("blocks_phones", 0.4);
    }
    write_times(0.05, choose({1.0, 8.0}));
  }

  /// Independent faults seldom make a replica miss an update and then get asked for it.
  void write_update_during_partition() {
    constexpr double kPartitionSeconds = 6;
    const double start = kFaultStartSeconds + draw(0, fault_span_seconds_);
    write("[faults.split]\ntype = 'partition'\nstart_s = {:.3f}\nduration_s = {}", start,
          kPartitionSeconds);
    write(
        "[faults.move]\ntype = 'link_failure'\npopulation = 'phone'\nlinks = "
        "['lte']\nhas_new_address = true");
    write("start_s = [{:.3f}, {:.3f}]\nduration_s = 0.1", start, start + 1);
    write("[lookups.split]\ncount = 20\nfrom = 'phone'\nstart_s = [{:.3f}, {:.3f}]", start + 2,
          start + kPartitionSeconds);
    fault_end_seconds_ = std::max(fault_end_seconds_, start + kPartitionSeconds);
  }

  /// Each link fails soon after the other has returned, so the remaining path is always a new one.
  void write_successive_link_failures() {
    const std::string victims = fmt::format("indexes = {}", choose({"[0]", "[1]", "[0, 1]"}));
    const std::size_t first_link = draw_index(2);
    double start = kFaultStartSeconds + draw(0, fault_span_seconds_);
    for (std::size_t index = 0; index < 3; ++index) {
      const double duration = draw(0.1, choose({1.0, 6.0}));
      write("[faults.successive{}]\ntype = 'link_failure'\npopulation = 'phone'\n{}", index,
            victims);
      write("links = ['{}']", (first_link + index) % 2 == 0 ? "wifi" : "lte");
      write("start_s = {:.3f}\nduration_s = {:.3f}", start, duration);
      if (draw_bool(0.3)) write("signal_delay_s = [0, 1]");
      write_flag("has_new_address", 0.3);
      fault_end_seconds_ = std::max(fault_end_seconds_, start + duration);
      start += duration + draw(0.5, choose({2.0, 6.0}));
    }
  }

  /// Two servers die before devices have replaced the first, and stay down beyond any recovery.
  void write_successive_relay_failures() {
    constexpr double kOutageSeconds = 12;
    const std::size_t first_server = draw_index(server_count_);
    const std::size_t distance = 1 + draw_index(server_count_ - 1);
    double start = kFaultStartSeconds + draw(0, fault_span_seconds_);
    for (std::size_t index = 0; index < 2; ++index) {
      write("[faults.relay{}]\ntype = 'server_crash'\nindexes = [{}]", index,
            (first_server + index * distance) % server_count_);
      write("start_s = {:.3f}\nduration_s = {}", start, kOutageSeconds);
      fault_end_seconds_ = std::max(fault_end_seconds_, start + kOutageSeconds);
      start += draw(0, 3);
    }
  }

  void write_field_faults() {
    const auto add_fault = [&](const auto& write_tables, auto... arguments) {
      const double start = kFaultStartSeconds + draw(0, fault_span_seconds_);
      ScenarioWriter& writer = *this;
      fault_end_seconds_ = std::max(fault_end_seconds_, write_tables(writer, arguments..., start));
    };
    if (draw_bool(0.4)) add_fault(write_shared_rate_changes);
    const double kind = draw_unit();
    if (kind < 0.15) {
      add_fault(write_crash_during_slow_writes, server_count_);
    } else if (kind < 0.3 && server_count_ >= 3) {
      has_lost_disk_ = true;
      add_fault(write_quorum_without_updates, server_count_);
    } else if (kind < 0.45 && server_count_ >= 2) {
      add_fault(write_core_partition, server_count_);
    }
  }

  void write_fault(std::size_t index) {
    write("[faults.fault{}]", index);
    const double kind = draw_unit();
    if (kind < 0.42) {
      write_link_failure();
    } else if (kind < 0.52) {
      write_phone_fault("nat_rebind");
      write_flag("reassigns_addresses", 0.7);
      write_times(0, 0);
      fault_end_seconds_ = std::max(fault_end_seconds_,
                                    kFaultStartSeconds + fault_span_seconds_ + kIdleRebindSeconds);
    } else if (kind < 0.57 && has_harsh_links_) {
      write_phone_fault("link_change");
      write("links = {}\nprofile = 'degraded'", choose({"['lte']", "['lte', 'wifi']"}));
      write_times(0.2, 8);
    } else if (kind < 0.76) {
      const std::string_view type =
          choose({"suspend", "suspend", "power_off", "power_off", "reader_stall", "clock_step"});
      write_phone_fault(type);
      const bool is_long = (type == "suspend" || type == "power_off") && draw_bool(0.1);
      write_times(0.01, is_long ? 45 : choose({0.3, 2.0}));
    } else {
      write_server_fault();
    }
  }

  void write_guests(std::size_t first_fault_index) {
    const double start = kFaultStartSeconds + draw(0, fault_span_seconds_);
    const double duration = draw(0.05, 10);
    write("{}", format_network_variant(draw_index(kNetworkVariantCount), start, duration));
    fault_end_seconds_ = std::max(fault_end_seconds_, start + duration);
    fault_population_ = "guest";
    const std::size_t fault_count = draw(Range<std::size_t>{0, 3});
    for (std::size_t index = 0; index < fault_count; ++index)
      write_fault(first_fault_index + index);
  }

  FuzzVariant variant_;
  bool has_channel_;
  std::size_t phone_count_;
  std::size_t server_count_;
  double fault_span_seconds_;
  bool has_harsh_links_;
  bool has_field_conditions_;
  bool has_guests_;
  std::string_view fault_population_ = "phone";
  double fault_end_seconds_ = kFaultStartSeconds;
  bool has_lost_disk_ = false;
  bool has_clock_step_ = false;
};

}  // namespace

std::string generate_scenario(std::uint64_t seed, const FuzzVariant& variant) {
  return ScenarioGenerator(seed, variant).generate();
}

}  // namespace roamlink::sim
