#include "sim/report/text_report.h"

#include <fmt/format.h>

#include "sim/analysis/connection_directory.h"

namespace roamlink::sim {
namespace {

constexpr std::array<std::string_view, 5> kPhoneFaultNames = {
    "suspend", "power off", "reader stall", "clock step", "stall"};
constexpr std::array<std::string_view, 4> kServerFaultNames = {"crash", "pause", "slow disk",
                                                               "partition"};
constexpr std::array<std::string_view, 3> kPathKindNames = {"local", "direct", "relayed"};

std::string format_value(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_number_float()) return fmt::format("{:.6g}", value.get<double>());
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_fields(const Json& object) {
  std::vector<std::string> fields;
  for (const auto& [name, value] : object.items())
    fields.push_back(fmt::format("{} {}", name, format_value(value)));
  return fmt::format("{}", fmt::join(fields, ", "));
}

std::string describe_epoch(const World& world, const LinkEpoch& epoch) {
  if (!epoch.is_reported_up) return "reported down";
  if (!epoch.passes_uplink && !epoch.passes_downlink) return "silent";
  if (!epoch.is_working()) return epoch.passes_uplink ? "downlink silent" : "uplink silent";
  std::string text = world.get_profile(epoch).name;
  if (world.get_profile(epoch).has_uplink)
    text += fmt::format(" {:.0f} ms", to_milliseconds(epoch.core_delay));
  if (const Index gateway = epoch.get_gateway(AddressFamily::kIpv4); gateway != kNoIndex) {
    text += fmt::format(" nat {} #{}",
                        kNatTypeNames[to_underlying(world.gateways[gateway].nat_type)], gateway);
  }
  if (epoch.get_address(AddressFamily::kIpv6)) text += " +ipv6";
  if (epoch.lan != kNoIndex) {
    text +=
        fmt::format(" lan #{} {:.0f} ms", epoch.lan, to_milliseconds(world.lans[epoch.lan].delay));
  }
  return text;
}

void describe_phone(const World& world, Index index, std::vector<std::string>& lines) {
  const Phone& phone = world.phones[index];
  for (const Link& link : phone.links) {
    std::string line = fmt::format("      {}/{}: {}", phone.name, link.name,
                                   describe_epoch(world, link.epochs[0]));
    for (const LinkEpoch& epoch : std::span(link.epochs).subspan(1)) {
      line += fmt::format("; {:.3f} s {}", to_seconds(epoch.start), describe_epoch(world, epoch));
    }
    lines.push_back(line);
  }
}

std::string describe_best_path(const World& world, const Sample& sample) {
  const PathList paths =
      list_paths(world, sample.sender, sample.receiver, sample.time + kDefaultFrameDeadline);
  if (paths.empty()) return "no path";
  const TruePath& path = *std::ranges::min_element(paths, {}, &TruePath::delay);
  return fmt::format("best path {} -> {} {} {:.0f} ms",
                     world.phones[sample.sender].links[to_underlying(path.sender.link)].name,
                     world.phones[sample.receiver].links[to_underlying(path.receiver.link)].name,
                     kPathKindNames[to_underlying(path.kind)], to_milliseconds(path.delay));
}

void append_faults(const World& world, const TraceOptions& options,
                   std::vector<TraceEntry>& entries) {
  const auto add = [&](RunTime time, const std::string& text) {
    if (time > RunTime::zero() && options.interval.contains(time))
      entries.push_back({.time = time, .text = "FAULT " + text});
  };
  const auto add_outage = [&](const std::string& name, std::string_view kind,
                              const Interval& interval) {
    add(interval.start, fmt::format("{} {} starts", name, kind));
    add(interval.end, fmt::format("{} {} ends", name, kind));
  };
  for (const Index index : options.phones) {
    const Phone& phone = world.phones[index];
    for (const Link& link : phone.links) {
      for (const LinkEpoch& epoch : link.epochs) {
        add(epoch.start,
            fmt::format("{}/{} {}", phone.name, link.name, describe_epoch(world, epoch)));
      }
    }
    for (const PhoneOutage& outage : phone.outages) {
      add_outage(phone.name, kPhoneFaultNames[to_underlying(outage.kind)], outage.interval);
    }
  }
  for (const Server& server : world.servers) {
    for (const ServerOutage& outage : server.outages) {
      add_outage(server.name, kServerFaultNames[to_underlying(outage.fault.kind)], outage.interval);
    }
  }
}

}  // namespace

std::vector<std::string> format_summary_text(const Json& summary) {
  constexpr std::string_view kRowFormat = "{:<42}{:>10}{:>10}{:>10}{:>10}{:>10}";
  std::vector<std::string> lines = {
      fmt::format(kRowFormat, "metric", "count", "mean", "p50", "p99", "max")};
  for (const auto& [name, value] : summary.items()) {
    if (name == "event" || (value.is_object() && value.empty())) continue;
    if (value.contains("p99")) {
      lines.push_back(fmt::format(
          kRowFormat, name, format_value(value["count"]), format_value(value.value("mean", Json())),
          format_value(value["p50"]), format_value(value["p99"]), format_value(value["max"])));
      if (value.contains("lower_bound_count")) {
        lines.back() += fmt::format("  ({} lower bounds)", value["lower_bound_count"].dump());
      }
    } else if (!value.is_object()) {
      lines.push_back(fmt::format("{:<42}{:>10}", name, format_value(value)));
    } else if (value.front().is_object()) {
      lines.push_back(name);
      for (const auto& [row, fields] : value.items())
        lines.push_back(fmt::format("  {}: {}", row, format_fields(fields)));
    } else {
      lines.push_back(fmt::format("{}: {}", name, format_fields(value)));
    }
  }
  return lines;
}

std::string format_violation_text(const Json& violation) {
  return fmt::format("VIOLATION in seed {}: {} {} at {:.3f} s, {}: {}",
                     format_value(violation["seed"]), format_value(violation["invariant"]),
                     format_value(violation["check"]), violation["time_s"].get<double>(),
                     fmt::join(violation["phones"].get<std::vector<std::string>>(), ","),
                     format_value(violation["detail"]));
}

std::vector<std::string> format_worst_samples(std::span<const World> worlds, const Summary& summary,
                                              std::size_t count) {
  std::vector<std::string> lines;
  for (const auto& [name, distribution] : summary.distributions) {
    const std::vector<Sample>& samples = distribution.get_samples();
    if (count == 0 || samples.empty() || samples.back().sender == kNoIndex) continue;
    lines.push_back(fmt::format("worst {}", name));
    for (std::size_t rank = 0; rank < std::min(count, samples.size()); ++rank) {
      const Sample& sample = samples[samples.size() - 1 - rank];
      const World& world = worlds[sample.run];
      std::string line = fmt::format(
          "  {}{:.0f} from {:.3f} s of seed {}: {}", sample.is_lower_bound ? ">= " : "",
          sample.value, to_seconds(sample.time), world.seed, world.phones[sample.sender].name);
      if (sample.receiver != kNoIndex) {
        line += fmt::format(",{} ({})", world.phones[sample.receiver].name,
                            describe_best_path(world, sample));
      }
      lines.push_back(line);
      describe_phone(world, sample.sender, lines);
      if (sample.receiver != kNoIndex) describe_phone(world, sample.receiver, lines);
    }
  }
  return lines;
}

std::vector<std::string> format_trace(const World& world, const RunRecord& record,
                                      const TraceOptions& options,
                                      std::vector<TraceEntry> entries) {
  if (options.phones.size() == 2) {
    const ConnectionDirectory connections(record);
    const auto is_third_phone = [&](Index phone) {
      return phone != kNoIndex && std::ranges::count(options.phones, phone) == 0;
    };
    std::erase_if(entries, [&](const TraceEntry& entry) {
      const Index peer =
          entry.connection_id ? connections.find_peer(entry.phone, *entry.connection_id) : kNoIndex;
      return is_third_phone(entry.phone) || is_third_phone(peer == kNoIndex ? entry.peer : peer);
    });
  }
  append_faults(world, options, entries);
  std::ranges::stable_sort(entries, {}, &TraceEntry::time);

  std::vector<std::string> lines;
  for (const Index phone : options.phones) describe_phone(world, phone, lines);
  for (const TraceEntry& entry : entries) {
    if (entry.time < world.scenario.duration)
      lines.push_back(fmt::format("{:9.4f} {}", to_seconds(entry.time), entry.text));
  }
  return lines;
}

}  // namespace roamlink::sim
