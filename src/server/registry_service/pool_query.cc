#include "server/registry_service/pool_query.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/random.h"
#include "platform/io/clock.h"
#include "registry/tombstone.h"
#include "server/registry_service/operator_exchange.h"

namespace roamlink {
namespace {

using Job = OperatorExchange::Job;
using JobStatus = OperatorExchange::JobStatus;

/// Verifies each distinct certificate once. Servers store certificates without verifying them.
std::vector<Certificate> decode_device_certificates(
    const std::set<std::string>& encoded_certificates, const AuthorityKey& authority_key) {
  std::vector<Certificate> certificates;
  for (const std::string& encoded : encoded_certificates) {
    const std::optional<Certificate> certificate = decode_certificate(as_byte_view(encoded));
    if (certificate && certificate->role == CertificateRole::kDevice &&
        verify_certificate(*certificate, authority_key)) {
      certificates.push_back(*certificate);
    }
  }
  return certificates;
}

Placement compute_placement(const PoolMap& map, std::string_view name) {
  const DeviceId id = compute_device_id(name);
  return {map.get_home_servers(id), map.get_next_home_servers(id)};
}

std::size_t find_server_index(const PoolMap& map, ServerId id) {
  return map.find_server(id) - map.get_servers().data();
}

/// Returns whether a server has stored `map` and has recovered the records of `placement`.
bool is_current_replica(const RegistryStatus& status, const PoolMap& map,
                        const Placement& placement) {
  return status.map_fingerprint == map.get_fingerprint() && status.is_map_durable &&
         status.unmerged_servers.size() < kMaxListedServerCount &&
         std::ranges::none_of(status.unmerged_servers,
                              [&](ServerId id) { return placement.has_replica(id); });
}

/// Adds a job with `index` for each of `servers` that has an entry in `statuses`.
void add_jobs(const PoolMap& map, const ServerStatuses& statuses, std::span<const ServerId> servers,
              std::size_t index, std::vector<Job>& jobs) {
  for (const ServerId id : servers) {
    const std::size_t server = find_server_index(map, id);
    if (statuses[server]) jobs.push_back({server, index});
  }
}

template <typename Function>
auto run_query(const ServerIdentity& identity, std::span<const ServerInfo> servers,
               Duration timeout, const Function& function) {
  return open_client_sockets(servers).map([&](PortSockets sockets) {
    OperatorExchange exchange(identity, servers, std::move(sockets), timeout);
    return function(exchange);
  });
}

/// Returns whether the server has stored `map`, or will not.
bool is_status_final(const RegistryStatus& status, const PoolMap& map) {
  if (status.map_fingerprint == map.get_fingerprint()) {
    return status.is_map_durable || !status.storage_error.empty();
  }
  return status.epoch >= map.get_epoch() || status.refused_map.fingerprint == map.get_fingerprint();
}

}  // namespace

Result<ServerStatuses> query_pool_status(const ServerIdentity& identity, Duration timeout) {
  const PoolMap& map = *identity.pool_map;
  return run_query(identity, map.get_servers(), timeout, [&](OperatorExchange& exchange) {
    ServerStatuses statuses(map.get_servers().size());
    SystemRandom random;
    const replication::StatusRequest request{generate_random<std::uint64_t>(random)};
    exchange.poll_servers(request, [&](std::size_t server, const ReplicationMessage& message) {
      const auto* reply = std::get_if<replication::StatusReply>(&message);
      if (reply == nullptr || reply->request_id != request.request_id) return false;
      std::optional<RegistryStatus>& status = statuses[server];
      if (!status || !is_status_final(*status, map)) status = decode_registry_status(reply->status);
      return status && is_status_final(*status, map);
    });
    return statuses;
  });
}

Result<std::vector<ServerId>> find_reachable_servers(const ServerIdentity& identity,
                                                     std::span<const ServerInfo> servers,
                                                     Duration timeout) {
  if (servers.empty()) return {};
  return run_query(identity, servers, timeout, [&](OperatorExchange& exchange) {
    std::vector<ServerId> ids;
    exchange.poll_servers(replication::StatusRequest{}, [&](std::size_t server, const auto&) {
      ids.push_back(servers[server].id);
      return true;
    });
    return ids;
  });
}

Result<std::vector<Bytes>> download_pool_maps(const ServerIdentity& identity,
                                              std::span<const ServerInfo> servers, Duration timeout,
                                              bool selects_other_maps) {
  return run_query(identity, servers, timeout, [&](OperatorExchange& exchange) {
    std::vector<PoolMapDownload> downloads(servers.size());
    std::vector<Job> jobs;
    while (jobs.size() < servers.size()) jobs.push_back({jobs.size()});
    std::vector<std::uint64_t> selectors(servers.size(), kFirstMapSelector);
    std::vector<Bytes> maps;
    exchange.run_jobs(
        jobs,
        [&](Job job, std::uint64_t) {
          PoolMapRange range = downloads[job.server].start_request(read_clock());
          if (selects_other_maps) range.base_fingerprint = selectors[job.server];
          return replication::MapRequest{range};
        },
        [&](Job job, const ReplicationHeader& header, const ReplicationMessage& message) {
          const auto* reply = std::get_if<replication::MapReply>(&message);
          if (reply == nullptr) return JobStatus::kUnanswered;
          if (reply->chunk.total_size == 0) return JobStatus::kComplete;
          const std::optional<std::uint64_t> fingerprint = reply->other_map_fingerprint;
          if ((fingerprint && *fingerprint < selectors[job.server]) ||
              !downloads[job.server].add_chunk(fingerprint.value_or(header.epoch), reply->chunk)) {
            return JobStatus::kUnanswered;
          }
          std::optional<Bytes> encoded = downloads[job.server].take_encoded_map();
          if (!encoded) return JobStatus::kAdvanced;
          maps.push_back(*std::move(encoded));
          if (!fingerprint) return JobStatus::kComplete;
          selectors[job.server] = *fingerprint + 1;
          return JobStatus::kAdvanced;
        });
    return maps;
  });
}

Result<RegisteredCertificates> find_registered_certificates(const ServerIdentity& identity,
                                                            const ServerStatuses& statuses,
                                                            std::span<const std::string> names,
                                                            Duration timeout) {
  const PoolMap& map = *identity.pool_map;
  return run_query(identity, map.get_servers(), timeout, [&](OperatorExchange& exchange) {
    std::vector<Job> jobs;
    std::vector<Placement> placements;
    for (std::size_t index = 0; index < names.size(); ++index) {
      placements.push_back(compute_placement(map, names[index]));
      add_jobs(map, statuses, placements.back().get_replicas(), index, jobs);
    }
    std::set<std::string> certificates;
    std::vector<ServerSet> current_servers(names.size());
    exchange.run_jobs(
        jobs,
        [&](Job job, std::uint64_t request_id) {
          return replication::Read{request_id, compute_device_id(names[job.index])};
        },
        [&](Job job, const ReplicationHeader&, const ReplicationMessage& message) {
          // The server is still recovering the record.
          if (std::holds_alternative<replication::Confirmation>(message))
            return JobStatus::kPending;
          const auto* reply = std::get_if<replication::ReadReply>(&message);
          if (reply == nullptr) return JobStatus::kUnanswered;
          if (is_current_replica(*statuses[job.server], map, placements[job.index])) {
            insert_server(current_servers[job.index], map.get_servers()[job.server].id);
          }
          if (const std::optional<RecordView>& record = reply->newer_record) {
            certificates.emplace(as_string_view(record->certificate));
            ByteReader overwritten(record->content);
            while (const std::optional<Certificate> certificate = decode_certificate(overwritten)) {
              certificates.emplace(as_string_view(encode_certificate(*certificate)));
            }
          }
          return JobStatus::kComplete;
        });
    RegisteredCertificates result{decode_device_certificates(certificates, identity.authority_key)};
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (!placements[index].is_quorum(current_servers[index])) {
        result.unanswered_names.push_back(names[index]);
      }
    }
    return result;
  });
}

bool is_quorum_recovering(const PoolMap& map, const ServerStatuses& statuses,
                          std::string_view name) {
  const Placement placement = compute_placement(map, name);
  ServerSet answering_servers;
  ServerSet current_servers;
  for (const ServerId id : placement.get_replicas()) {
    const std::optional<RegistryStatus>& status = statuses[find_server_index(map, id)];
    if (!status) continue;
    answering_servers.push_back(id);
    if (is_current_replica(*status, map, placement)) current_servers.push_back(id);
  }
  return placement.is_quorum(answering_servers) && !placement.is_quorum(current_servers);
}

Result<std::vector<std::string>> store_tombstones(const ServerIdentity& identity,
                                                  const ServerStatuses& statuses,
                                                  std::span<const Certificate> certificates,
                                                  Duration timeout) {
  const PoolMap& map = *identity.pool_map;
  return run_query(identity, map.get_servers(), timeout, [&](OperatorExchange& exchange) {
    std::vector<Tombstone> tombstones;
    std::vector<Placement> placements;
    std::vector<Job> jobs;
    for (const Certificate& certificate : certificates) {
      const DeviceId id = compute_device_id(certificate.name);
      const Placement& placement =
          placements.emplace_back(compute_placement(map, certificate.name));
      add_jobs(map, statuses, placement.get_replicas(), tombstones.size(), jobs);
      tombstones.emplace_back(id, certificate.serial, encode_certificate(certificate),
                              TombstoneVersion::kFromOperator);
    }
    std::vector<ServerSet> confirming_servers(certificates.size());
    exchange.run_jobs(
        jobs,
        [&](Job job, std::uint64_t request_id) {
          return replication::Forward{request_id, tombstones[job.index].get_view()};
        },
        [&](Job job, const ReplicationHeader&, const ReplicationMessage& message) {
          const auto* confirmation = std::get_if<replication::Confirmation>(&message);
          if (confirmation == nullptr) return JobStatus::kUnanswered;
          if (confirmation->version == 0) return JobStatus::kPending;
          insert_server(confirming_servers[job.index], map.get_servers()[job.server].id);
          return JobStatus::kComplete;
        });
    std::vector<std::string> names;
    for (std::size_t index = 0; index < certificates.size(); ++index) {
      if (!placements[index].is_quorum(confirming_servers[index])) {
        names.push_back(certificates[index].name);
      }
    }
    return names;
  });
}

Result<RegisteredCertificates> list_registered_certificates(const ServerIdentity& identity,
                                                            Duration timeout) {
  const std::vector<ServerInfo>& servers = identity.pool_map->get_servers();
  return run_query(identity, servers, timeout, [&](OperatorExchange& exchange) {
    std::vector<Job> jobs;
    std::vector<replication::CertificatePageRequest> requests;
    std::vector<std::size_t> incomplete_counts(servers.size());
    for (std::size_t server = 0; server < servers.size(); ++server) {
      if (servers[server].state == ServerState::kLost) continue;
      incomplete_counts[server] = kCertificateStripeCount;
      for (std::uint8_t stripe = 0; stripe < kCertificateStripeCount; ++stripe) {
        jobs.push_back({server, requests.size()});
        requests.push_back({.stripe = stripe});
      }
    }
    std::set<std::string> certificates;
    exchange.run_jobs(
        jobs,
        [&](Job job, std::uint64_t request_id) {
          requests[job.index].request_id = request_id;
          return requests[job.index];
        },
        [&](Job job, const ReplicationHeader&, const ReplicationMessage& message) {
          const auto* page = std::get_if<replication::CertificatePage>(&message);
          replication::CertificatePageRequest& request = requests[job.index];
          if (page == nullptr ||
              page->begin_cursor != (page->start_id == request.start_id ? request.cursor : 0)) {
            return JobStatus::kUnanswered;
          }
          request.start_id = page->start_id;
          request.cursor = page->end_cursor;
          for (const ByteView certificate : page->certificates) {
            certificates.emplace(as_string_view(certificate));
          }
          if (page->end != replication::PageEnd::kLog) return JobStatus::kAdvanced;
          --incomplete_counts[job.server];
          return JobStatus::kComplete;
        });
    RegisteredCertificates result{decode_device_certificates(certificates, identity.authority_key)};
    for (std::size_t server = 0; server < servers.size(); ++server) {
      if (incomplete_counts[server] > 0) result.unanswered_names.push_back(servers[server].name);
    }
    return result;
  });
}

}  // namespace roamlink
