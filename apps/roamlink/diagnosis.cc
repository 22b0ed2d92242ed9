#include "diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "directory/lookup_queue.h"
#include "platform/traversal/stream_fallback.h"
#include "roamlink/call_types.h"
#include "text_format.h"

namespace roamlink {
namespace {

/// Leaves 30 ms of the frame deadline for jitter and one retransmission on another path.
constexpr double kMaxVoiceRttMs = 2 * (kDefaultFrameDeadline / std::chrono::milliseconds(1) - 30);
/// The minimum of IPv6, which handshakes and the largest frames assume.
constexpr int kMinMtu = 1280;
/// Above this, losses are audible despite redundant copies, and they slow files down.
constexpr double kMaxLossRatio = 0.05;

Json add_problem(Json finding, std::string_view severity, std::string_view remedy) {
  finding["severity"] = severity;
  finding["remedy"] = remedy;
  return finding;
}

Json list_candidate_addresses(const Json& link, std::string_view kind) {
  Json addresses = Json::array();
  for (const Json& candidate : link.at("candidates")) {
    if (candidate.at("kind") == kind) {
      addresses.push_back(candidate.at("address"));
    }
  }
  return addresses;
}

/// Relies on the probes, because an idle Endpoint notices a silent failure only after many seconds.
bool reaches_pool(const Json& link) { return !link.at("path_mtu").is_null(); }

/// Compares the IPv4 address that servers observe with the link's own.
std::string_view classify_nat(const Json& link) {
  if (!reaches_pool(link)) {
    return "unknown";
  }
  if (link.at("has_symmetric_nat")) {
    return "symmetric";
  }
  const Json& local_addresses = link.at("addresses");
  for (const Json& address : list_candidate_addresses(link, "reflexive")) {
    if (std::ranges::count(local_addresses, address) == 0) {
      return "endpoint_independent";
    }
  }
  return "none";
}

Json diagnose_link(const Json& link) {
  const std::string_view nat = classify_nat(link);
  const Json& rtt_ms = link.at("server_rtt_ms");
  const Json& path_mtu = link.at("path_mtu");
  const Json relays = list_candidate_addresses(link, "relay");
  const std::string reachability =
      reaches_pool(link)
          ? fmt::format("pool RTT {} ms, {:.0f}% loss, NAT {}, path MTU {}, {} relay bindings",
                        format_cell(rtt_ms), 100 * link.at("loss_ratio").get<double>(), nat,
                        format_cell(path_mtu), relays.size())
          : "no server answers";
  Json finding{{"event", "link"},
               {"severity", "ok"},
               {"name", link.at("name")},
               {"kind", link.at("kind")},
               {"reachable", reaches_pool(link)},
               {"nat", nat},
               {"rtt_ms", rtt_ms},
               {"loss_ratio", link.at("loss_ratio")},
               {"mtu", link.at("mtu")},
               {"path_mtu", path_mtu},
               {"public_addresses", list_candidate_addresses(link, "reflexive")},
               {"relays", relays},
               {"message", fmt::format("link {} ({}): {}", format_cell(link.at("name")),
                                       format_cell(link.at("kind")), reachability)}};
  if (reaches_pool(link) && link.at("loss_ratio") > kMaxLossRatio) {
    return add_problem(
        finding, "warning",
        "Packet loss causes gaps in calls. Improve the signal, reduce other traffic, or "
        "enable a second network.");
  }
  if (reaches_pool(link) && path_mtu < kMinMtu) {
    return add_problem(finding, "warning",
                       fmt::format("Packets of {} bytes are lost, so calls may fail. Raise the MTU "
                                   "of the link or of a tunnel on its route.",
                                   kMinMtu));
  }
  if (!reaches_pool(link) && link.at("kind") != "mesh") {
    return add_problem(finding, "warning",
                       "Only peers on the same network are reachable. Check the link's default "
                       "route, a captive portal, and that firewalls pass UDP to the pool's ports.");
  }
  if (reaches_pool(link) && rtt_ms > kMaxVoiceRttMs) {
    return add_problem(finding, "warning",
                       "Relayed frames may miss their deadline. Use a closer server or a faster "
                       "link, or call with a longer --deadline.");
  }
  if (nat == "symmetric") {
    return add_problem(finding, "warning",
                       "Calls to peers behind a NAT use a relay. IPv6 allows a direct path.");
  }
  return finding;
}

Json diagnose_device(const Json& links) {
  const auto working_count = std::ranges::count_if(links, reaches_pool);
  Json finding{
      {"event", "device"},
      {"severity", "ok"},
      {"message", fmt::format("{} of {} links reach the pool", working_count, links.size())}};
  if (links.empty()) {
    return add_problem(finding, "fault", "Connect to a network, and check --exclude-link.");
  }
  if (working_count == 0) {
    return add_problem(finding, "fault",
                       "Check the servers with 'roamlink pool status', the network, and that this "
                       "device is not revoked.");
  }
  const auto is_own_network = [](const Json& link) {
    return !link.at("name").get<std::string_view>().ends_with(kStreamLinkSuffix);
  };
  if (std::ranges::count_if(links, is_own_network) == 1) {
    return add_problem(finding, "warning",
                       "A call is silent while its only link is down. Enable a second network.");
  }
  return finding;
}

Json list_leased_paths(const Json& peer_status) {
  Json paths = Json::array();
  if (!peer_status.is_null()) {
    std::ranges::copy_if(peer_status.at("paths"), std::back_inserter(paths),
                         [](const Json& path) -> bool { return path.at("has_lease"); });
  }
  return paths;
}

}  // namespace

std::vector<Json> diagnose_links(const Json& links) {
  std::vector<Json> findings;
  std::ranges::transform(links, std::back_inserter(findings), diagnose_link);
  findings.push_back(diagnose_device(links));
  return findings;
}

Json diagnose_registry(const Json& record) {
  Json finding{{"event", "registry"}, {"severity", "ok"}, {"message", "this device is registered"}};
  if (record.contains("error") || record.at("stale")) {
    finding["message"] = "registry: " + record.value("error", "no quorum confirms the record");
    return add_problem(finding, "fault",
                       "Two of this device's three home servers must be up and reachable; see "
                       "'roamlink pool status'. Calls can work meanwhile.");
  }
  return finding;
}

Json diagnose_peer(const std::string& name, const Json& record, const Json& peer_status,
                   const Json& version_error) {
  const Json paths = list_leased_paths(peer_status);
  Json finding{{"event", "peer"}, {"severity", "ok"},
               {"name", name},    {"reachable", !paths.empty()},
               {"paths", paths},  {"message", fmt::format("peer {} does not answer", name)}};
  if (paths.empty()) {
    if (record.value("error", "").find(kPeerRevokedMessage) != std::string::npos) {
      finding["message"] = fmt::format("peer {} was revoked", name);
      return add_problem(
          finding, "fault",
          fmt::format("Give it a new identity with 'roamlink fleet enroll --replace {}'.", name));
    }
    const std::string error = version_error.is_string() ? version_error.get<std::string>() : "";
    if (error.starts_with(fmt::format("device '{}' ", name))) {
      return add_problem(
          finding, "fault",
          fmt::format("The last handshake failed: {}. If that is done, run 'roamlink up' on {}.",
                      error, name));
    }
    return add_problem(
        finding, "fault",
        record.value("is_unknown", false)
            ? "The name is unknown to the pool. Check its spelling and that it is "
              "not revoked, and run 'roamlink up' on that device."
            : "Run 'roamlink up' and then 'roamlink doctor' on that device. It also ignores a copy "
              "of a state directory during a call with the original.");
  }
  const Json& best_path = *std::min_element(
      paths.begin(), paths.end(),
      [](const Json& left, const Json& right) { return left.at("rtt_ms") < right.at("rtt_ms"); });
  finding["rtt_ms"] = best_path.at("rtt_ms");
  finding["message"] =
      fmt::format("peer {}: {} paths; the fastest is {} on {}, RTT {} ms", name, paths.size(),
                  format_cell(best_path.at("kind")), format_cell(best_path.at("link")),
                  format_cell(finding["rtt_ms"]));
  const double loss_ratio = peer_status.value("loss_ratio", 0.0);
  finding["loss_ratio"] = loss_ratio;
  if (loss_ratio > kMaxLossRatio) {
    return add_problem(
        finding, "warning",
        fmt::format("{:.0f}% of the packets to it are lost. Run 'roamlink doctor' on both "
                    "devices to find the link.",
                    100 * loss_ratio));
  }
  if (best_path.at("rtt_ms") > kMaxVoiceRttMs) {
    return add_problem(finding, "warning",
                       "Frames may miss their deadline. Call with a longer --deadline.");
  }
  return finding;
}

}  // namespace roamlink
