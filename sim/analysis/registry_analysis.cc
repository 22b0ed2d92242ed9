#include <fmt/format.h>

#include "crypto/certificate.h"
#include "sim/analysis/analysis_steps.h"
#include "wire/tunnel_messages.h"

namespace roamlink::sim {
namespace {

constexpr Duration kMaxVisibilityDelay = 1s;
/// Ages are whole milliseconds of clocks that drift.
constexpr Duration kAgeTolerance = 20ms;

bool has_reported_change(const World& world, const Phone& phone, RunTime time) {
  return std::ranges::any_of(phone.links, [&](const Link& link) {
    return world.get_link_config(link, time - 1ns) != world.get_link_config(link, time);
  });
}

bool has_reported_new_address(const World& world, const Phone& phone, RunTime time) {
  return std::ranges::any_of(phone.links, [&](const Link& link) {
    const std::optional<LinkConfig> previous = world.get_link_config(link, time - 1ns);
    const std::optional<LinkConfig> current = world.get_link_config(link, time);
    return current && current != previous;
  });
}

bool is_online(const World& world, Index phone, RunTime time) {
  return world.phones[phone].is_running(time) && has_core_access(world, phone, time);
}

/// Returns the first time from `start` on at which `phone` cannot reach the pool.
RunTime find_offline_time(const World& world, Index phone, RunTime start) {
  if (!is_online(world, phone, start)) return start;
  for (const RunTime time : world.phones[phone].list_change_times()) {
    if (time > start && !is_online(world, phone, time))
      return std::min(time, world.scenario.duration);
  }
  return world.scenario.duration;
}

/// Returns the first acknowledgement of a version greater than `version`.
const Registration* find_newer_registration(const PhoneRecord& record, std::uint64_t version) {
  const auto newer = std::ranges::find_if(
      record.registrations,
      [&](const Registration& registration) { return registration.version > version; });
  return newer == record.registrations.end() ? nullptr : &*newer;
}

bool has_had_address(const Phone& phone, const SocketAddress& address) {
  // The address under which a crew gateway knows the phone.
  if (address == make_member_address(compute_device_id(phone.name))) return true;
  for (const Link& link : phone.links) {
    for (const LinkEpoch& epoch : link.epochs) {
      const std::optional<LinkAddress>& link_address = epoch.get_address(address.get_family());
      if (link_address && link_address->local == address) return true;
    }
  }
  return false;
}

void check_answer(const AnalysisContext& context, const Session& lookup,
                  const LookupRecord& record) {
  const auto report = [&](Check check, std::string detail) {
    context.summary.violations.add(
        {check, record.start_time, lookup.source, lookup.target, std::move(detail)});
  };
  const PeerRecord answer = record.result->value_or(PeerRecord{});
  for (const CandidateStatus& candidate : answer.candidates) {
    if (candidate.kind == CandidateKind::kHost &&
        !has_had_address(context.world.phones[lookup.target], candidate.address)) {
      report(Check::kWrongRecord,
             fmt::format("the phone never had {}", candidate.address.to_string()));
    }
  }
  const Registration* newer =
      find_newer_registration(context.record.phones[lookup.target], answer.version);
  if (newer == nullptr) return;
  const Duration true_age = record.start_time - newer->time;
  const bool is_wrong =
      answer.is_stale ? answer.age + kAgeTolerance < true_age : true_age > kMaxVisibilityDelay;
  if (!is_wrong) return;
  report(answer.is_stale ? Check::kAgeUnderstated : Check::kUpdateNotVisible,
         fmt::format("the answer has version {} and age {:.0f} ms, but version {} was acknowledged "
                     "{:.0f} ms before the lookup",
                     answer.version, to_milliseconds(answer.age), newer->version,
                     to_milliseconds(true_age)));
}

std::string_view classify_lookup(const LookupRecord& record) {
  if (!record.result) return "lookups_unanswered";
  if (record.result->has_value())
    return (*record.result)->is_stale ? "lookups_stale" : "lookups_current";
  return record.result->error().code == ErrorCode::kNotFound ? "lookups_not_found"
                                                             : "lookups_refused";
}

}  // namespace

void measure_registrations(const AnalysisContext& context) {
  const World& world = context.world;
  const std::optional<RunTime>& liveness_start = world.scenario.measurement.liveness_start;
  for (Index index = 0; index < world.phones.size(); ++index) {
    const Phone& phone = world.phones[index];
    const std::vector<Registration>& registrations = context.record.phones[index].registrations;
    for (const RunTime time : phone.list_change_times()) {
      if (!context.get_fault_window().contains(time) || !has_reported_change(world, phone, time))
        continue;
      const RunTime offline_time = find_offline_time(world, index, time);
      if (offline_time == time) continue;
      const auto next = std::ranges::upper_bound(registrations, time, {}, &Registration::time);
      const bool is_acknowledged = next != registrations.end() && next->time <= offline_time;
      const Sample sample{to_milliseconds((is_acknowledged ? next->time : offline_time) - time),
                          index, kNoIndex, time, !is_acknowledged};
      context.summary.distributions["registration_ms"].add(sample);
      const char* name = has_reported_new_address(world, phone, time)
                             ? "registration_new_address_ms"
                             : "registration_removal_ms";
      context.summary.distributions[name].add(sample);
    }
    if (liveness_start && registrations.empty() &&
        find_offline_time(world, index, *liveness_start) == world.scenario.duration) {
      context.summary.violations.add({Check::kRegistryStuck, *liveness_start, index, kNoIndex,
                                      "no update was ever acknowledged"});
    }
  }
}

void check_lookups(const AnalysisContext& context) {
  const World& world = context.world;
  const RunTime liveness_start = world.scenario.measurement.liveness_start.value_or(kEndOfTime);
  for (std::size_t index = 0; index < world.lookups.size(); ++index) {
    const Session& lookup = world.lookups[index];
    const LookupRecord& record = context.record.lookups[index];
    if (record.start_time == kEndOfTime) continue;
    const std::string_view outcome = classify_lookup(record);
    ++context.summary.counts[std::string(outcome)];
    const bool is_answered = outcome != "lookups_unanswered" && outcome != "lookups_refused";
    if (is_answered) {
      check_answer(context, lookup, record);
      context.summary.distributions["lookup_ms"].add(
          {to_milliseconds(record.end_time - record.start_time), lookup.source, kNoIndex,
           record.start_time});
    }
    if (record.start_time >= liveness_start && (!is_answered || outcome == "lookups_stale") &&
        find_offline_time(world, lookup.source, liveness_start) == world.scenario.duration) {
      context.summary.violations.add({Check::kRegistryStuck, record.start_time, lookup.source,
                                      lookup.target, std::string(outcome)});
    }
  }
}

}  // namespace roamlink::sim
