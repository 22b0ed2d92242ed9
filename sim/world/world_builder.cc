#include "sim/world/world_builder.h"

#include <fmt/format.h>

#include <set>

#include "sim/world/build_steps.h"
#include "sim/world/reachability.h"

namespace roamlink::sim {
namespace {

/// Keeps a shared link usable in a world so small that almost no voice crosses it.
constexpr double kMinSharedBitsPerSecond = 1e6;
constexpr double kMinSharedVoiceBitsPerSecond = 0.6e6;

LocalClock draw_clock(const Scenario& scenario, Sampler& sampler) {
  const double max_drift = scenario.max_clock_drift_ppm * 1e-6;
  return {.offset = sampler.draw(TimeRange{{}, scenario.max_clock_offset}),
          .drift = sampler.draw(Range<double>{-max_drift, max_drift})};
}

/// Gives the phones of one crew their links of one profile.
void add_crew_links(World& world, std::span<Phone> crew, Index profile_index,
                    NetworkFactory& factory, Sampler& sampler) {
  const LinkProfile& profile = world.scenario.link_profiles[profile_index];
  const bool is_mesh = profile.kind == LinkKind::kMesh;
  if (is_mesh && !sampler.draw_bool(profile.share)) return;
  const bool shares_lan = sampler.draw_bool(profile.crew_lan_share);
  // All members of a LAN must choose the same private subnet.
  const std::size_t subnet = profile_index * kMaxLinkCount;
  std::optional<AccessNetwork> network;
  for (Phone& phone : crew) {
    if (!is_mesh && !sampler.draw_bool(profile.share)) continue;
    if (!network || !shares_lan) {
      network = factory.create_network(phone.region, profile_index, shares_lan, sampler);
    }
    const auto ordinal = static_cast<std::size_t>(std::ranges::count_if(
        phone.links, [&](const Link& link) { return link.epochs[0].profile == profile_index; }));
    phone.links.push_back({fmt::format("{}{}", profile.name, ordinal),
                           {factory.attach_link(*network, subnet + ordinal, sampler)}});
  }
}

void add_population(World& world, Index population_index, NetworkFactory& factory,
                    Sampler& sampler) {
  const Population& population = world.scenario.populations[population_index];
  const std::size_t region_count = std::max<std::size_t>(
      1, (population.count + population.region_size / 2) / population.region_size);
  for (std::size_t created_count = 0; created_count < population.count;) {
    const std::size_t crew_size =
        std::min(sampler.draw(population.crew_size), population.count - created_count);
    const auto crew = static_cast<Index>(world.phones.size());
    const auto region =
        static_cast<Index>(world.region_count + created_count * region_count / population.count);
    for (std::size_t member = 0; member < crew_size; ++member, ++created_count) {
      world.phones.push_back(
          {.name = fmt::format("{}-{}", population.name, created_count),
           .population = population_index,
           .crew = crew,
           .region = region,
           .clock = draw_clock(world.scenario, sampler),
           .outages = {{PhoneFaultKind::kPowerOff, {{}, sampler.draw(population.start)}}}});
    }
    for (const std::size_t profile : population.link_profiles) {
      add_crew_links(world, std::span(world.phones).subspan(crew), static_cast<Index>(profile),
                     factory, sampler);
    }
  }
  world.region_count += static_cast<Index>(region_count);
}

void append_once(std::vector<Index>& phones, Index phone) {
  if (phones.empty() || phones.back() != phone) phones.push_back(phone);
}

void list_network_members(World& world) {
  for (Index phone = 0; phone < world.phones.size(); ++phone) {
    for (const Link& link : world.phones[phone].links) {
      for (const LinkEpoch& epoch : link.epochs) {
        if (epoch.lan != kNoIndex) append_once(world.lans[epoch.lan].phones, phone);
        for (const AddressFamily family : kAddressFamilies) {
          const Index gateway = epoch.get_gateway(family);
          if (gateway != kNoIndex) append_once(world.gateways[gateway].phones, phone);
        }
      }
    }
  }
}

std::set<Index> list_shared_links(const Phone& phone) {
  std::set<Index> shared_links;
  for (const Link& link : phone.links) {
    for (const LinkEpoch& epoch : link.epochs) shared_links.insert(epoch.shared_link);
  }
  shared_links.erase(kNoIndex);
  return shared_links;
}

/// Sizes each shared link for the case that its phones have no other way to the core.
void size_shared_links(World& world) {
  const Scenario& scenario = world.scenario;
  const double stream_bits_per_second =
      8.0 * static_cast<double>(get_srtp_size(scenario.voice.frame_size, AddressFamily::kIpv4)) /
      to_seconds(kFrameInterval);
  const RunTime time = scenario.measurement.fault_time + scenario.measurement.window;
  std::vector<double> voice_bits_per_second(world.shared_links.size());
  for (const Call& call : world.calls) {
    if (call.start > time || call.end < time) continue;
    if (has_local_path(world, call.source, call.target, time)) continue;
    for (const Index phone : {call.source, call.target}) {
      for (const Index shared_link : list_shared_links(world.phones[phone])) {
        voice_bits_per_second[shared_link] += call.talk_share * stream_bits_per_second;
      }
    }
  }
  std::vector<double> phone_counts(world.shared_links.size());
  for (const Phone& phone : world.phones) {
    for (const Index shared_link : list_shared_links(phone)) ++phone_counts[shared_link];
  }
  for (std::size_t index = 0; index < world.shared_links.size(); ++index) {
    SharedLink& link = world.shared_links[index];
    const LinkProfile& profile = scenario.link_profiles[link.profile];
    if (profile.shared_rate_mbit_s > 0) {
      link.bits_per_second = profile.shared_rate_mbit_s * 1e6;
    } else if (profile.shared_kbit_s_per_phone > 0) {
      link.bits_per_second = std::max(profile.shared_kbit_s_per_phone * 1e3 * phone_counts[index],
                                      kMinSharedBitsPerSecond);
    } else {
      link.bits_per_second = std::max(voice_bits_per_second[index], kMinSharedVoiceBitsPerSecond) /
                             profile.shared_voice_load;
    }
  }
}

}  // namespace

Result<World> build_world(const Scenario& scenario, std::uint64_t seed) {
  World world{.scenario = scenario, .seed = seed};
  NetworkFactory factory(world);
  Sampler sampler(derive_seed(seed, SeedPurpose::kTopology));
  for (Index population = 0; population < scenario.populations.size(); ++population) {
    add_population(world, population, factory, sampler);
  }
  for (std::size_t index = 0; index < scenario.pool.server_count; ++index) {
    const std::vector<Duration>& delays = scenario.pool.server_delays;
    world.servers.push_back(
        {fmt::format("server{}", index), draw_clock(scenario, sampler),
         delays.empty() ? scenario.pool.core_delay : delays[index % delays.size()]});
  }
  apply_faults(world, factory);
  list_network_members(world);
  if (const Result<void> result = add_sessions(world); !result) {
    return tl::unexpected(result.error());
  }
  size_shared_links(world);
  return world;
}

}  // namespace roamlink::sim
