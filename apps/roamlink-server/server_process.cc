#include "server_process.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/time_util.h"
#include "bind_addresses.h"
#include "common/output.h"
#include "common/termination_signal.h"
#include "monitoring_server.h"
#include "platform/state/file_io.h"
#include "platform/state/state_directory.h"
#include "port_monitor.h"
#include "server/registry_service/registry_service.h"
#include "server/relay_service/relay_service.h"
#include "server/stream_service/stream_gateway.h"

namespace roamlink {
namespace {

constexpr auto kStatusPollInterval = 200ms;

tl::unexpected<Error> make_start_error(const Error& cause, const ServerInfo& server) {
  const std::string remedy =
      cause.code == ErrorCode::kAlreadyExists
          ? fmt::format(
                "; it needs ports {} to {}, so stop the process that uses them, which may "
                "be another instance of this server",
                server.base_port, server.base_port + kServerPortCount - 1)
          : "";
  return make_error(ErrorCode::kUnavailable, fmt::format("cannot start server {}: {}{}",
                                                         server.name, cause.message, remedy));
}

/// Returns the map in `path`, unless that of `identity` succeeds it or it cannot be read. The
/// result has the revocations of both.
std::shared_ptr<const PoolMap> load_newest_pool_map(const std::filesystem::path& path,
                                                    const ServerIdentity& identity) {
  const auto stored = read_file(path, kMaxPoolMapSize).and_then([&](const Bytes& encoded) {
    return PoolMap::decode(encoded, identity.authority_key);
  });
  if (!stored && stored.error().code != ErrorCode::kNotFound) {
    spdlog::warn("event=pool_map_unreadable error={}", format_json(stored.error().message));
  }
  if (!stored || identity.pool_map->is_successor_of(**stored)) return identity.pool_map;
  return PoolMap::merge_revocations(*stored, *identity.pool_map);
}

void log_reachability_change(const ServerSnapshot& previous, const ServerSnapshot& current) {
  if (current.registry.unreachable_servers != previous.registry.unreachable_servers) {
    std::vector<std::string_view> names;
    for (const ServerId id : current.registry.unreachable_servers) {
      if (const ServerInfo* server = current.pool_map->find_server(id))
        names.push_back(server->name);
    }
    spdlog::log(names.empty() ? spdlog::level::info : spdlog::level::warn,
                "event=unreachable_servers_changed names={}", fmt::join(names, ","));
  }
  if (current.is_registry_port_blocked && !previous.is_registry_port_blocked) {
    spdlog::error("event=port_blocked service=registry");
  }
  if (current.is_relay_port_blocked && !previous.is_relay_port_blocked) {
    spdlog::error("event=port_blocked service=relay");
  }
}

void log_version_mismatch(const std::string& description) {
  spdlog::warn("event=unsupported_version error={}", format_json(description));
}

void log_status_change(const RegistryStatus& previous, const RegistryStatus& current) {
  if (current.refused_map != previous.refused_map && current.refused_map.epoch != 0) {
    spdlog::error("event=pool_map_refused epoch={} error={}", current.refused_map.epoch,
                  format_json(current.refused_map.reason));
  }
  if (current.version_mismatch != previous.version_mismatch && !current.version_mismatch.empty()) {
    log_version_mismatch(current.version_mismatch);
  }
  if (previous.is_recovering() && !current.is_recovering()) {
    spdlog::info("event=recovery_completed record_count={}", current.record_count);
  }
  if (current.epoch != previous.epoch) {
    spdlog::info("event=pool_map_changed epoch={}", current.epoch);
  }
  if (current.storage_error == previous.storage_error) return;
  if (current.storage_error.empty()) {
    spdlog::info("event=storage_recovered");
  } else {
    spdlog::error("event=storage_failed error={}", format_json(current.storage_error));
  }
}

void log_small_pool(const PoolMap& pool_map) {
  if (pool_map.get_home_servers(DeviceId{}).size() < kHomeServerCount) {
    spdlog::warn(R"(event=small_pool detail="a pool of fewer than 3 servers tolerates no crash")");
  }
}

void announce_start(const ServerInfo& server, const PoolMap& pool_map, bool is_json) {
  const std::string address = server.get_address(ServerPort::kRegistry).to_string();
  spdlog::info("event=server_started name={} address={} epoch={} server_count={}", server.name,
               address, pool_map.get_epoch(), pool_map.get_servers().size());
  log_small_pool(pool_map);
  print_record(is_json, {{"event", "ready"}, {"name", server.name}, {"address", address}},
               fmt::format("Server {} is ready at {}", server.name, address));
}

void log_status_until_termination(const std::function<ServerSnapshot()>& take_snapshot,
                                  const ServerIdentity& identity,
                                  const TerminationSignal& termination) {
  // Every start is a recovery, also one that completes before the first poll.
  ServerSnapshot previous{};
  previous.pool_map = identity.pool_map;
  previous.registry.epoch = identity.pool_map->get_epoch();
  previous.registry.unmerged_servers = {identity.server_id};
  while (!termination.wait_for(kStatusPollInterval)) {
    ServerSnapshot current = take_snapshot();
    log_status_change(previous.registry, current.registry);
    log_reachability_change(previous, current);
    if (current.is_removed && !previous.is_removed) {
      spdlog::warn("event=server_removed epoch={}", current.pool_map->get_epoch());
    }
    if (current.pool_map->get_servers().size() < previous.pool_map->get_servers().size()) {
      log_small_pool(*current.pool_map);
    }
    previous = std::move(current);
  }
}

}  // namespace

Result<void> run_server(const ServerOptions& options) {
  const TerminationSignal termination;
  Result<ServerIdentity> loaded = load_server_identity(options.state_directory);
  if (!loaded) return tl::unexpected(loaded.error());
  const auto identity = std::make_shared<const ServerIdentity>(*std::move(loaded));
  const ServerInfo* server = identity->pool_map->find_server(identity->server_id);
  if (server == nullptr) {
    return make_error(ErrorCode::kNotFound,
                      fmt::format("server {} was removed from the pool; see 'roamlink pool add'",
                                  identity->certificate.name));
  }
  const auto bind_addresses = select_bind_addresses(*server, options.bind_ips);
  if (!bind_addresses) return tl::unexpected(bind_addresses.error());

  const Result<SocketAddress> metrics_address =
      select_metrics_address(*server, options.metrics_address);
  if (!metrics_address) return tl::unexpected(metrics_address.error());

  const auto data_directory = std::filesystem::path(options.state_directory) / "data";
  RelayServiceConfig relay_config{.thread_count = options.relay_thread_count,
                                  .journal_path = data_directory / "relay-bindings",
                                  .xdp_interface = options.xdp_interface};
  for (const SocketAddress& address : *bind_addresses) {
    relay_config.bind_addresses.push_back(address.with_port(server->get_port(ServerPort::kRelay)));
  }
  const auto pool_map_path =
      std::filesystem::path(options.state_directory) / kNewestPoolMapFileName;
  ServerIdentity relay_identity = *identity;
  relay_identity.pool_map = load_newest_pool_map(pool_map_path, *identity);
  const auto relay = RelayService::start(relay_identity, relay_config);
  if (!relay) return make_start_error(relay.error(), *server);
  const auto registry =
      RegistryService::start({.identity = identity,
                              .data_directory = data_directory,
                              .bind_addresses = *bind_addresses,
                              .options = {.is_shedding_enabled = !options.skips_shedding},
                              .handle_pool_map =
                                  [&](const std::shared_ptr<const PoolMap>& pool_map) {
                                    (*relay)->set_pool_map(pool_map);
                                  },
                              .pool_map_path = pool_map_path,
                              .initial_pool_map = relay_identity.pool_map});
  if (!registry) return make_start_error(registry.error(), *server);
  const auto gateway =
      StreamGateway::start({.bind_addresses = *bind_addresses,
                            .registry_port = server->get_port(ServerPort::kRegistry),
                            .relay_port = server->get_port(ServerPort::kRelay),
                            .tls_port = server->tls_port,
                            .host = server->host,
                            .preface = encode_stream_preface(server->public_key),
                            .pool_secret = identity->pool_secret,
                            .report_version_mismatch = log_version_mismatch,
                            .record_refused_version = std::bind_front(
                                &RegistryService::record_refused_version, registry->get())});
  if (!gateway) return make_start_error(gateway.error(), *server);
  if (const std::string damage = (*registry)->get_storage_damage(); !damage.empty()) {
    spdlog::error("event=database_replaced error={}", format_json(damage));
  }
  const auto read_services = [&] {
    return ServerSnapshot{(*registry)->get_status(), (*relay)->get_stats(),
                          (*gateway)->get_connection_count(), (*registry)->get_pool_map()};
  };
  const PortMonitor ports(identity->server_id, read_services);
  const auto take_snapshot = [&] {
    ServerSnapshot snapshot = read_services();
    snapshot.is_registry_port_blocked = ports.is_registry_port_blocked();
    snapshot.is_relay_port_blocked = ports.is_relay_port_blocked();
    const ServerInfo* member = snapshot.pool_map->find_server(identity->server_id);
    snapshot.is_removed = member == nullptr || member->state == ServerState::kLost;
    return snapshot;
  };
  const auto monitoring = MonitoringServer::start(*metrics_address, take_snapshot);
  if (!monitoring) {
    // Servers with distinct addresses and one port may share a machine, and so the default address.
    if (!options.metrics_address.empty()) return tl::unexpected(monitoring.error());
    spdlog::warn("event=metrics_unavailable error={}", format_json(monitoring.error().message));
  }
  announce_start(*server, *relay_identity.pool_map, options.is_json);

  log_status_until_termination(take_snapshot, relay_identity, termination);
  spdlog::info("event=server_stopping name={}", server->name);
  return {};
}

}  // namespace roamlink
