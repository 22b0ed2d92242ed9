#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>

#include "command.h"
#include "device_session.h"
#include "diagnosis.h"
#include "loss_measurement.h"
#include "mtu_measurement.h"
#include "platform/state/file_io.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kPollInterval{100};
/// Several round trips of a satellite link.
constexpr milliseconds kProbeTimeout{4000};
/// After the first answers, lets slower servers and paths answer too.
constexpr milliseconds kSettleDuration{500};
constexpr std::chrono::seconds kLockTimeout{120};

struct DoctorOptions {
  DeviceOptions device;
  std::string peer;
};

/// Returns the last status that `is_ready` accepts, `kSettleDuration` after the first. If it
/// accepts none, returns the status after `kProbeTimeout`.
Result<Json> wait_for_status(DeviceSession& session,
                             const std::function<bool(const Json&)>& is_ready) {
  TimePoint deadline = std::chrono::steady_clock::now() + kProbeTimeout;
  std::optional<Json> ready_status;
  while (true) {
    Result<Json> status = session.execute_request({{"command", "status"}});
    const TimePoint now = std::chrono::steady_clock::now();
    if (!status) {
      return status;
    }
    if (is_ready(*status)) {
      ready_status = *status;
      deadline = std::min(deadline, now + kSettleDuration);
    }
    if (now >= deadline) {
      return Result<Json>(tl::in_place, ready_status.value_or(*status));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

/// Returns the form that `diagnose_registry` takes.
Result<Json> look_up_record(DeviceSession& session, const std::string& name) {
  Result<Json> record = session.execute_request({{"command", "lookup"}, {"peer", name}});
  if (record || record.error().code == ErrorCode::kClosed) {
    return record;
  }
  return Json{{"error", record.error().message},
              {"is_unknown", record.error().code == ErrorCode::kNotFound}};
}

/// A relay path keeps its lease when its link fails. If the connected `peer` has no other leased
/// path, one of `failed_links` has recovered since its measurement, so all paths are kept.
Json remove_failed_relay_paths(Json peer, const std::vector<Json>& failed_links) {
  if (peer.is_null()) {
    return peer;
  }
  Json paths = Json::array();
  std::ranges::copy_if(peer.at("paths"), std::back_inserter(paths), [&](const Json& path) {
    return path.at("has_lease").get<bool>() &&
           (path.at("kind") != "relay" || std::ranges::count(failed_links, path.at("link")) == 0);
  });
  if (!paths.empty()) {
    peer["paths"] = std::move(paths);
  }
  return peer;
}

/// `failed_links` has the names of the links on which no server answered.
Result<Json> examine_peer(DeviceSession& session, const std::string& name,
                          const std::vector<Json>& failed_links) {
  const Result<Json> record =
      session.execute_request({{"command", "probe"}, {"peer", name}})
          .and_then([&](const Json& /*reply*/) { return look_up_record(session, name); });
  if (!record) {
    return tl::unexpected(record.error());
  }
  // A lease alone proves nothing: a relay route is resumed without an answer from the peer.
  const auto is_reachable = [&](const Json& peer) {
    return !peer.is_null() && peer.at("state") == "connected" &&
           diagnose_peer(name, *record, peer).at("reachable").get<bool>();
  };
  const auto is_connected = [&](const Json& status) {
    return is_reachable(find_peer_status(status, name));
  };
  return wait_for_status(session, is_connected).and_then([&](const Json& status) {
    Json peer = find_peer_status(status, name);
    if (!is_connected(status)) {
      return Result<Json>(tl::in_place, diagnose_peer(name, *record, Json(),
                                                      status.value("peer_version_error", Json())));
    }
    return add_peer_loss_ratio(session, peer).and_then([&](const Json& measured) {
      if (measured.is_null() || is_reachable(measured)) {
        return Result<Json>(
            tl::in_place,
            diagnose_peer(name, *record, remove_failed_relay_paths(measured, failed_links)));
      }
      // Loss suspends all leases for moments, but a peer that answers renews one. The leases from
      // before the measurement prove nothing, because an idle connection is not checked.
      return wait_for_status(session, is_connected).map([&](const Json& later_status) {
        peer = is_connected(later_status) ? find_peer_status(later_status, name) : Json();
        if (!peer.is_null()) peer["loss_ratio"] = measured.at("loss_ratio");
        return diagnose_peer(name, *record, remove_failed_relay_paths(peer, failed_links));
      });
    });
  });
}

bool has_link_results(const Json& status) {
  const Json& links = status.at("links");
  return std::all_of(links.begin(), links.end(),
                     [](const Json& link) { return !link.at("server_rtt_ms").is_null(); });
}

/// The Endpoint counts the probes of all commands together, so one measures at a time. The lock is
/// on the state directory itself, which needs no free space.
Result<FileDescriptor> lock_probes(DeviceSession& session) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kLockTimeout;
  Result<FileDescriptor> directory =
      open_file(session.get_state_directory(), O_RDONLY | O_DIRECTORY);
  while (directory && flock(directory->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kUnavailable,
                        fmt::format("another 'roamlink doctor' has measured for {} s; check "
                                    "whether it is paused",
                                    kLockTimeout.count()));
    }
    if (const Result<Json> reply = session.execute_request({{"command", "ping"}}); !reply) {
      return tl::unexpected(reply.error());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return directory;
}

/// Returns `status` with "loss_ratio" and "path_mtu" in each link.
Result<Json> measure_links(DeviceSession& session, Json status) {
  Result<Json> links = add_loss_ratios(session, status.at("links"));
  if (!links) {
    return links;
  }
  status["links"] = std::move(*links);
  for (Json& link : status.at("links")) {
    Result<Json> path_mtu = measure_path_mtu(session, link);
    if (!path_mtu) {
      return path_mtu;
    }
    link["path_mtu"] = *path_mtu;
  }
  return Result<Json>(tl::in_place, std::move(status));
}

Result<void> run_checks(DeviceSession& session, const DoctorOptions& options) {
  int fault_count = 0;
  const auto print_finding = [&](const Json& finding) {
    fault_count += finding.at("severity") == "fault" ? 1 : 0;
    print_record(options.device.is_json, finding,
                 fmt::format("{:8} {}", absl::AsciiStrToUpper(finding.value("severity", "")),
                             finding.value("message", "")));
    if (!options.device.is_json && finding.contains("remedy")) {
      print_line(fmt::format("{:8} {}", "", finding.value("remedy", "")));
    }
  };
  std::vector<Json> failed_links;
  Result<void> result =
      lock_probes(session)
          .and_then([&](FileDescriptor lock) {
            return wait_for_status(session, has_link_results)
                .and_then([&, held_lock = std::move(lock)](const Json& status) {
                  return measure_links(session, status);
                });
          })
          .and_then([&](const Json& status) {
            if (const Json error = status.value("pool_error", Json()); !error.is_null()) {
              print_finding({{"event", "pool"}, {"severity", "fault"}, {"message", error}});
            }
            for (const Json& finding : diagnose_links(status.at("links"))) {
              print_finding(finding);
              if (finding.at("event") == "link" && !finding.at("reachable").get<bool>()) {
                failed_links.push_back(finding.at("name"));
              }
            }
            return look_up_record(session, status.at("name"));
          })
          .map(diagnose_registry)
          .map(print_finding);
  if (result && !options.peer.empty()) {
    result = examine_peer(session, options.peer, failed_links).map(print_finding);
  }
  if (result && fault_count > 0) {
    return make_error(ErrorCode::kUnavailable,
                      fmt::format("{} of the checks failed; each lists its remedy", fault_count));
  }
  return result;
}

}  // namespace

void add_doctor_command(CLI::App& app) {
  auto options = std::make_shared<DoctorOptions>();
  CLI::App& command = add_command(
      app, {.name = "doctor",
            .description =
                "Check each link's NAT, reachability, delay, loss and MTU, and list remedies.",
            .example = "roamlink doctor --state-dir fleet/devices/alice bob"});
  command.add_option("PEER", options->peer, "Also check the paths to this device")
      ->type_name("")
      ->check(make_peer_validator());
  add_device_options(command, options->device);
  set_action(command, [options] {
    return DeviceSession::open(options->device).and_then([&](const auto& session) {
      return run_checks(*session, *options);
    });
  });
}

}  // namespace roamlink
