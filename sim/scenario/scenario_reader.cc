#include "sim/scenario/scenario_reader.h"

#include <fmt/format.h>

#include <numeric>

#include "crypto/pool_map.h"

namespace roamlink::sim {
namespace {

constexpr double kMaxDurationSeconds = 86'400;
constexpr double kMaxPhoneCount = 2'000'000;
constexpr double kMaxCrewSize = 200;  // A crew fits into one /24 subnet.
constexpr double kMaxServerCount = 1000;
constexpr std::size_t kMaxPopulationNameSize = 32;
/// A run that ends sooner after `liveness_start_s` is too short to show that nothing is stuck.
constexpr Duration kMinLivenessTime = 3s;
constexpr Bounds kTimeBounds{0, kMaxDurationSeconds};
constexpr Bounds kDelayBounds{0, 10'000};
constexpr Bounds kCostBounds{0, 1e6};
/// The engine's lookahead is half of the shortest delay, so that cannot be 0.
constexpr Bounds kPathDelayBounds{0.1, 10'000};

constexpr std::array<std::string_view, 4> kLinkKindNames = {"wifi", "cellular", "mesh", "wired"};
constexpr std::array<std::string_view, 5> kPairingNames = {"crew", "uniform", "zipf", "in_order",
                                                           "disjoint"};

void read_impairments(TableReader& reader, LinkProfile& profile) {
  reader.read("delay_ms", profile.delay, kPathDelayBounds);
  reader.read("uplink_extra_delay_ms", profile.uplink_extra_delay, kDelayBounds);
  reader.read("jitter_ms", profile.jitter, kDelayBounds);
  reader.read("loss", profile.loss, kShareBounds);
  reader.read("max_loss_burst_ms", profile.max_loss_burst, kDelayBounds);
  reader.read("reorder_share", profile.reorder_share, kShareBounds);
  reader.read("reorder_delay_ms", profile.reorder_delay, kDelayBounds);
  reader.read("duplicate_share", profile.duplicate_share, kShareBounds);
  reader.read("stall_interval_s", profile.stall_interval, kTimeBounds);
  reader.read("max_stall_ms", profile.max_stall, kDelayBounds);
  reader.read("wake_delay_ms", profile.wake_delay, kDelayBounds);
  reader.read("idle_timeout_s", profile.idle_timeout, kTimeBounds);
  reader.read("path_mtu", profile.path_mtu, {576, 1500});
  if (profile.max_loss_burst > Duration::zero() && profile.loss > 0.25) {
    reader.throw_error("loss", "must be at most 0.25 if max_loss_burst_ms is set");
  }
  if (profile.max_stall > profile.stall_interval) {
    reader.throw_error("max_stall_ms", "must be at most stall_interval_s");
  }
}

void read_addressing(TableReader& reader, LinkProfile& profile) {
  reader.read_table("nat", [&](TableReader& shares) {
    profile.nat_shares = {};
    for (std::size_t index = 0; index < kNatTypeNames.size(); ++index) {
      shares.read(kNatTypeNames[index], profile.nat_shares[index], kShareBounds);
    }
    const double sum = std::reduce(profile.nat_shares.begin(), profile.nat_shares.end());
    if (std::abs(sum - 1) > 1e-6) {
      reader.throw_error("nat", fmt::format("the shares add up to {}; expected 1", sum));
    }
  });
  reader.read("nat_timeout_s", profile.nat_timeout, {1, kMaxDurationSeconds});
  reader.read("hairpin_share", profile.hairpin_share, kShareBounds);
  reader.read("ipv4_share", profile.ipv4_share, kShareBounds);
  reader.read("ipv6_share", profile.ipv6_share, kShareBounds);
  reader.read("crew_lan_share", profile.crew_lan_share, kShareBounds);
  reader.read("lan_delay_ms", profile.lan_delay, kPathDelayBounds);
  reader.read("isolation_share", profile.isolation_share, kShareBounds);
}

void read_link_profile(TableReader& reader, LinkProfile& profile) {
  reader.read_choice("kind", profile.kind, kLinkKindNames);
  if (reader.has_key("kind") && profile.kind == LinkKind::kMesh) {
    profile.has_uplink = false;
    profile.crew_lan_share = 1;
  }
  reader.read("share", profile.share, kShareBounds);
  reader.read("has_uplink", profile.has_uplink);
  reader.read("is_metered", profile.is_metered);
  reader.read("is_tunnel", profile.is_tunnel);
  reader.read("is_relay_only", profile.is_relay_only);
  reader.read("uses_nat64", profile.uses_nat64);
  reader.read("has_port_mapping", profile.has_port_mapping);
  read_impairments(reader, profile);
  read_link_service(reader, profile);
  read_addressing(reader, profile);
}

/// A profile that is `like` another is read after all profiles that are not.
void read_link_profiles(TableReader& root, std::vector<LinkProfile>& profiles) {
  std::vector<std::pair<std::string, TableReader>> derived_tables;
  root.read_named_tables("links", [&](const std::string& name, TableReader& reader) {
    LinkProfile profile{.name = name};
    std::optional<std::string> base_name;
    reader.read("like", base_name);
    if (base_name) {
      derived_tables.emplace_back(name, reader);
      reader.accept_all_keys();
      return;
    }
    reader.require_key("kind");
    read_link_profile(reader, profile);
    profiles.push_back(profile);
  });
  const std::vector<LinkProfile> bases = profiles;
  for (auto& [name, reader] : derived_tables) {
    std::size_t base_index = 0;
    reader.read_choice("like", base_index, list_names(bases));
    LinkProfile& profile = profiles.emplace_back(bases[base_index]);
    profile.name = name;
    read_link_profile(reader, profile);
    reader.reject_unknown_keys();
  }
}

Population read_population(const std::string& name, TableReader& reader, const Scenario& scenario,
                           double scale) {
  const bool is_valid_name =
      !name.empty() && name.size() <= kMaxPopulationNameSize &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz") == std::string::npos;
  if (!is_valid_name) {
    reader.throw_error("", fmt::format("a population's name must be 1 to {} lowercase letters",
                                       kMaxPopulationNameSize));
  }
  Population population{.name = name};
  reader.read("count", population.count, {1, kMaxPhoneCount / std::max(scale, 1.0)});
  population.count = scale_count(population.count, scale);
  reader.read("crew_size", population.crew_size, {1, kMaxCrewSize});
  reader.read("region_size", population.region_size, {1, kMaxPhoneCount});
  reader.read("start_s", population.start, kTimeBounds);
  reader.require_key("links");
  reader.read_choices("links", population.link_profiles, list_names(scenario.link_profiles));
  if (population.link_profiles.size() > kMaxPhysicalLinkCount) {
    reader.throw_error("links", fmt::format("a phone has at most {} links", kMaxPhysicalLinkCount));
  }
  return population;
}

void read_session_group(const std::string& name, TableReader& reader, const Scenario& scenario,
                        double scale, SessionGroup& group) {
  group.name = name;
  reader.read("count", group.count, {0, 1e7 / std::max(scale, 1.0)});
  group.count = scale_count(group.count, scale);
  const auto population_names = list_names(scenario.populations);
  reader.require_key("from");
  reader.read_choice("from", group.from_population, population_names);
  group.to_population = group.from_population;
  reader.read_choice("to", group.to_population, population_names);
  reader.read_choice("pairing", group.pairing, kPairingNames);
  if ((group.pairing == Pairing::kCrew || group.pairing == Pairing::kDisjoint) &&
      group.to_population != group.from_population) {
    reader.throw_error("pairing",
                       fmt::format("\"{}\" requires `to` to equal `from`",
                                   kPairingNames[static_cast<std::size_t>(group.pairing)]));
  }
  reader.read("zipf_exponent", group.zipf_exponent, {0, 5});
  reader.read("start_s", group.start, kTimeBounds);
  reader.read("has_own_peer", group.has_own_peer);
}

void read_sessions(TableReader& root, Scenario& scenario, double scale) {
  root.read_named_tables("calls", [&](const std::string& name, TableReader& reader) {
    CallGroup& group = scenario.call_groups.emplace_back();
    read_session_group(name, reader, scenario, scale, group);
    reader.read("duration_s", group.duration, {0.001, kMaxDurationSeconds});
    reader.read("talk_share", group.talk_share, kShareBounds);
    reader.read("channel_talk_share", group.channel_talk_share, kShareBounds);
    reader.read("is_new_call", group.is_new_call);
    reader.read("emergency_share", group.emergency_share, kShareBounds);
  });
  root.read_named_tables("transfers", [&](const std::string& name, TableReader& reader) {
    TransferGroup& group = scenario.transfer_groups.emplace_back();
    read_session_group(name, reader, scenario, scale, group);
    reader.read("size_mb", group.size_mb, {0, 100'000});
  });
  root.read_named_tables("lookups", [&](const std::string& name, TableReader& reader) {
    read_session_group(name, reader, scenario, scale, scenario.lookup_groups.emplace_back());
  });
}

void read_pool(TableReader& reader, PoolSettings& pool) {
  reader.read("server_count", pool.server_count, {1, kMaxServerCount});
  reader.read("zone_count", pool.zone_count, {1, kMaxServerCount});
  reader.read("core_count", pool.core_count, {2, 256});
  reader.read("core_delay_ms", pool.core_delay, kPathDelayBounds);
  reader.read("server_delays_ms", pool.server_delays, kPathDelayBounds);
  reader.read("site_delay_ms", pool.site_delay, kDelayBounds);
  read_delay_trace(reader, pool.delay_trace);
  reader.read("fsync_ms", pool.fsync_time, kDelayBounds);
  reader.read("has_ipv6", pool.has_ipv6);
  reader.read("is_shedding_enabled", pool.is_shedding_enabled);
  reader.read("forwards_without_proof", pool.forwards_without_proof);
  reader.read("ignores_unanswered_media", pool.ignores_unanswered_media);
  reader.read("ignores_handovers", pool.ignores_handovers);
  reader.read("votes_before_fsync", pool.votes_before_fsync);
  reader.read("skips_recovery", pool.skips_recovery);
  reader.read("relay_datagram_cost_us", pool.relay_datagram_cost);
  reader.read("registry_datagram_cost_us", pool.registry_datagram_cost);
  reader.read("public_key_cost_us", pool.public_key_cost);
  reader.read("commit_cost_us", pool.commit_cost);
}

void read_phone_cpu(TableReader& reader, PhoneCpuSettings& cpu) {
  reader.read("wake_cost_us", cpu.wake_cost, kCostBounds);
  reader.read("receive_cost_us", cpu.receive_cost, kCostBounds);
  reader.read("send_cost_us", cpu.send_cost, kCostBounds);
  reader.read("application_call_cost_us", cpu.application_call_cost, kCostBounds);
  reader.read("connection_advance_cost_us", cpu.connection_advance_cost, kCostBounds);
  reader.read("handshake_cost_us", cpu.handshake_cost, kCostBounds);
  reader.read("socket_queue_size", cpu.socket_queue_size, {1, 1e6});
}

void read_registry_load(TableReader& reader, RegistryLoadSettings& load) {
  reader.read("record_size", load.record_size, {16, 640});
  reader.read("has_cached_keys", load.has_cached_keys);
  reader.read("updates_per_phone_per_s", load.updates_per_phone_per_s, {0, 1000});
  reader.read("probe_share", load.probe_share, kShareBounds);
  reader.read("power_off_share", load.power_off_share, kShareBounds);
}

void read_voice(TableReader& reader, VoiceSettings& voice) {
  reader.read("frame_size", voice.frame_size, {16, kMaxFrameSize});
  voice.min_frame_size = voice.frame_size;
  reader.read("min_frame_size", voice.min_frame_size, {16, static_cast<double>(voice.frame_size)});
  reader.read("supplies_fallback", voice.supplies_fallback);
  reader.read("deadline_ms", voice.deadline,
              {to_milliseconds(kMinFrameDeadline), to_milliseconds(kMaxFrameDeadline)});
  reader.read("talk_share", voice.talk_share, kShareBounds);
  reader.read("talkspurt_median_s", voice.talkspurt_median, {0.02, 3600});
  reader.read("talkspurt_sigma", voice.talkspurt_sigma, {0, 2});
  reader.read("marks_talkspurt_end", voice.marks_talkspurt_end);
  reader.read("start_s", voice.start, kTimeBounds);
  reader.read("radio_check_ms", voice.radio_check, kDelayBounds);
}

void read_measurement(TableReader& reader, Duration duration, MeasurementSettings& measurement) {
  reader.read("fault_s", measurement.fault_time, {0, to_seconds(duration)});
  reader.read("steady_start_s", measurement.steady_start, {0, to_seconds(measurement.fault_time)});
  reader.read("window_s", measurement.window, {0.1, kMaxDurationSeconds});
  reader.read("checks_resume", measurement.checks_resume);
  reader.read("settle_s", measurement.settle_time, {0, kMaxDurationSeconds});
  reader.read("max_recovery_s", measurement.max_recovery_time, {0, kMaxDurationSeconds});
  reader.read("liveness_start_s", measurement.liveness_start, kTimeBounds);
  reader.read("assumes_home_in_each_zone", measurement.assumes_home_in_each_zone);
  if (measurement.liveness_start > duration - kMinLivenessTime) measurement.liveness_start.reset();
}

}  // namespace

Scenario read_scenario(const toml::table& document, double scale) {
  TableReader root(document, "");
  Scenario scenario;
  root.read("description", scenario.description);
  root.require_key("duration_s");
  root.read("duration_s", scenario.duration, {0.001, kMaxDurationSeconds});
  root.read_table("measurement", [&](TableReader& reader) {
    read_measurement(reader, scenario.duration, scenario.measurement);
  });
  root.read_table("pool", [&](TableReader& reader) { read_pool(reader, scenario.pool); });
  if (scenario.measurement.assumes_home_in_each_zone &&
      scenario.pool.zone_count > kHomeServerCount) {
    root.throw_error("measurement",
                     fmt::format("assumes_home_in_each_zone needs a pool.zone_count of at most {}",
                                 kHomeServerCount));
  }
  root.read_table("phone_cpu", [&](TableReader& reader) {
    read_phone_cpu(reader, scenario.phone_cpu.emplace());
  });
  root.read_table("registry_load",
                  [&](TableReader& reader) { read_registry_load(reader, scenario.registry_load); });
  root.read_table("voice", [&](TableReader& reader) { read_voice(reader, scenario.voice); });
  root.read_table("clocks", [&](TableReader& reader) {
    reader.read("max_offset_s", scenario.max_clock_offset);
    reader.read("max_drift_ppm", scenario.max_clock_drift_ppm, {0, 10'000});
    reader.read("server_error_ms", scenario.server_clock_error, {0, 1000});
    reader.read("reference_error_ms", scenario.time_reference_error, {0, 1000});
    reader.read("reference_share", scenario.time_reference_share, kShareBounds);
  });
  root.read_table("gateway", [&](TableReader& reader) {
    reader.read("forwards_for_neighbors", scenario.gateway.forwards_for_neighbors);
    reader.read("rate_limit_bits_per_s", scenario.gateway.rate_limit_bits_per_s);
    reader.read("forwards_files_over_cellular", scenario.gateway.forwards_files_over_cellular);
    reader.read("uses_neighbors", scenario.gateway.uses_neighbors);
  });
  root.read_table("tuning", [&](TableReader& reader) {
    read_tuning(reader, scenario.tuning, scenario.defects);
  });
  read_link_profiles(root, scenario.link_profiles);
  root.require_key("populations");
  root.read_named_tables("populations", [&](const std::string& name, TableReader& reader) {
    scenario.populations.push_back(read_population(name, reader, scenario, scale));
  });
  read_sessions(root, scenario, scale);
  root.read_named_tables("faults", [&](const std::string& name, TableReader& reader) {
    scenario.faults.push_back(read_fault(reader, scenario, scale));
    scenario.faults.back().name = name;
  });
  root.reject_unknown_keys();
  return scenario;
}

}  // namespace roamlink::sim
