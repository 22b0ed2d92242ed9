#include "platform/registry_service/pool_query.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/random.h"
#include "crypto/random_sources.h"
#include "platform/registry_service/port_sockets.h"
#include "platform/registry_service/wait_for_input.h"
#include "registry/map_exchange.h"
#include "registry/tombstone.h"

namespace roamlink {
namespace {

constexpr Duration kRetryInterval = 50ms;
/// After the first reply, the timeout is at least this many round trips.
constexpr int kTimeoutRttCount = 3;
/// The replies of one round fit in a default socket buffer.
constexpr std::size_t kMaxRequestCountPerServer = 64;

/// An operator's exchange of replication messages with the servers of one map.
class PoolQuery {
 public:
  using MessageHandler = absl::FunctionRef<void(const ServerInfo&, const ReplicationHeader&,
                                                const ReplicationMessage&)>;

  /// `servers` must outlive the query. Those with the id `kAnyServerId` answer only map requests.
  PoolQuery(const ServerIdentity& identity, std::span<const ServerInfo> servers,
            PortSockets sockets, Duration timeout)
      : servers_(servers),
        sockets_(std::move(sockets)),
        pool_(std::make_shared<const ServerIdentity>(identity)),
        transport_(pool_, kOperatorId, sockets_, random_, drop_counters_),
        map_exchange_(pool_, transport_),
        timeout_(timeout),
        start_time_(read_clock()),
        deadline_(start_time_ + timeout) {}

  [[nodiscard]] std::uint64_t generate_request_id() {
    return generate_random<std::uint64_t>(random_);
  }

  void send_request(const ServerInfo& server, const ReplicationMessage& message) {
    transport_.send_reply({.remote = server.get_address(ServerPort::kReplication)}, server.id,
                          message);
  }

  /// Restarts the timeout, for an exchange of many steps.
  void record_progress() { deadline_ = read_clock() + timeout_; }

  /// Repeats `send_requests` for each server until `is_complete` holds for all, or the timeout.
  void run(absl::FunctionRef<void(const ServerInfo&)> send_requests, MessageHandler handle_message,
           absl::FunctionRef<bool(const ServerInfo&)> is_complete) {
    TimePoint retry_time = read_clock();
    while (read_clock() < deadline_ && !std::ranges::all_of(servers_, is_complete)) {
      if (read_clock() >= retry_time) {
        for (const ServerInfo& server : servers_) {
          if (!is_complete(server)) send_requests(server);
        }
        retry_time = read_clock() + kRetryInterval;
      }
      sockets_.flush_datagrams();
      wait_for_input(sockets_.get_descriptors(), std::min(retry_time, deadline_));
      sockets_.receive_datagrams(batch_,
                                 [&](const Route& route, MutableByteView payload, Duration) {
                                   handle_datagram(route, payload, handle_message);
                                 });
    }
  }

  /// Sends each server the request `make_request(request id, index)` for each of its `indexes`, a
  /// limited number at a time, until it has answered with a `Reply` or the timeout has passed.
  template <typename Reply>
  void run_requests(std::map<ServerId, std::vector<std::size_t>> indexes, const auto& make_request,
                    const auto& handle_reply) {
    std::map<ServerId, std::map<std::uint64_t, std::size_t>> in_flight;  // By request id.
    const auto fill_window = [&](const ServerInfo& server) {
      std::vector<std::size_t>& unsent = indexes[server.id];
      for (; !unsent.empty() && in_flight[server.id].size() < kMaxRequestCountPerServer;
           unsent.pop_back()) {
        const std::uint64_t request_id = generate_request_id();
        in_flight[server.id][request_id] = unsent.back();
        send_request(server, make_request(request_id, unsent.back()));
      }
    };
    run(
        [&](const ServerInfo& server) {
          for (const auto& [request_id, index] : in_flight[server.id]) {
            send_request(server, make_request(request_id, index));
          }
          fill_window(server);
        },
        [&](const ServerInfo& server, const auto&, const ReplicationMessage& message) {
          const auto* reply = std::get_if<Reply>(&message);
          if (reply == nullptr) return;
          const auto request = in_flight[server.id].extract(reply->request_id);
          if (!request) return;
          record_progress();
          handle_reply(request.mapped(), *reply);
          fill_window(server);
        },
        [&](const ServerInfo& server) {
          return indexes[server.id].empty() && in_flight[server.id].empty();
        });
  }

 private:
  void handle_datagram(const Route& route, MutableByteView payload, MessageHandler handle_message) {
    std::vector<ReplicationMessage> messages;
    const std::optional<ReplicationHeader> header = transport_.open_datagram(payload, messages);
    if (!header || messages.empty()) return;
    const auto server = std::ranges::find_if(servers_, [&](const ServerInfo& each) {
      return each.id == kAnyServerId ? each.get_address(ServerPort::kReplication) == route.remote
                                     : each.id == header->sender;
    });
    if (server == servers_.end()) return;
    if (!std::exchange(has_reply_, true)) {
      const Duration rtt = read_clock() - start_time_;
      timeout_ = std::max(timeout_, kTimeoutRttCount * rtt);
      record_progress();
    }
    if (const auto* request = std::get_if<replication::MapRequest>(&messages.front())) {
      const auto [entry, is_new] = max_offsets_.try_emplace(server->id, request->range.offset);
      if (is_new || request->range.offset > entry->second) record_progress();
      entry->second = std::max(entry->second, request->range.offset);
      std::ignore = map_exchange_.handle_datagram(route, *header, messages, read_clock());
    } else {
      handle_message(*server, *header, messages.front());
    }
  }

  std::span<const ServerInfo> servers_;
  SystemRandom random_;
  DropCounters drop_counters_;
  PortSockets sockets_;
  PoolView pool_;
  PeerTransport transport_;
  MapExchange map_exchange_;
  ReceiveBatch batch_;
  Duration timeout_;
  TimePoint start_time_;
  TimePoint deadline_;
  bool has_reply_ = false;
  std::map<ServerId, std::uint64_t> max_offsets_;  ///< Of each server's requests for the map.
};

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

bool has_status(const PoolMap& map, const ServerStatuses& statuses, ServerId server) {
  return statuses[map.find_server(server) - map.get_servers().data()].has_value();
}

template <typename Function>
auto run_query(const ServerIdentity& identity, std::span<const ServerInfo> servers,
               Duration timeout, const Function& function) {
  return open_client_sockets(servers).map([&](PortSockets sockets) {
    PoolQuery query(identity, servers, std::move(sockets), timeout);
    return function(query);
  });
}

template <typename Function>
auto run_query(const ServerIdentity& identity, Duration timeout, const Function& function) {
  return run_query(identity, identity.pool_map->get_servers(), timeout, function);
}

}  // namespace

Result<ServerStatuses> query_pool_status(const ServerIdentity& identity, Duration timeout) {
  const PoolMap& map = *identity.pool_map;
  return run_query(identity, timeout, [&](PoolQuery& query) {
    ServerStatuses statuses(map.get_servers().size());
    const auto get_status = [&](const ServerInfo& server) -> std::optional<RegistryStatus>& {
      return statuses[&server - map.get_servers().data()];
    };
    const replication::StatusRequest request{query.generate_request_id()};
    query.run([&](const ServerInfo& server) { query.send_request(server, request); },
              [&](const ServerInfo& server, const auto&, const ReplicationMessage& message) {
                const auto* reply = std::get_if<replication::StatusReply>(&message);
                if (reply == nullptr || reply->request_id != request.request_id) return;
                get_status(server) = decode_registry_status(reply->status);
              },
              [&](const ServerInfo& server) {
                const std::optional<RegistryStatus>& status = get_status(server);
                if (!status) return false;
                if (status->map_fingerprint == map.get_fingerprint()) {
                  return status->is_map_durable || !status->storage_error.empty();
                }
                return status->epoch >= map.get_epoch() ||
                       status->refused_map.fingerprint == map.get_fingerprint();
              });
    return statuses;
  });
}

Result<std::vector<Bytes>> download_pool_maps(const ServerIdentity& identity,
                                              std::span<const ServerInfo> servers,
                                              Duration timeout) {
  return run_query(identity, servers, timeout, [&](PoolQuery& query) {
    std::map<const ServerInfo*, PoolMapDownload> downloads;
    std::set<const ServerInfo*> finished_servers;
    std::vector<Bytes> maps;
    const auto request_chunk = [&](const ServerInfo& server) {
      query.send_request(server,
                         replication::MapRequest{downloads[&server].start_request(read_clock())});
    };
    query.run(
        request_chunk,
        [&](const ServerInfo& server, const auto& header, const ReplicationMessage& message) {
          const auto* reply = std::get_if<replication::MapReply>(&message);
          if (reply == nullptr || finished_servers.contains(&server) ||
              !downloads[&server].add_chunk(header.epoch, reply->chunk)) {
            return;
          }
          query.record_progress();
          std::optional<Bytes> encoded = downloads[&server].take_encoded_map();
          if (!encoded) return request_chunk(server);
          finished_servers.insert(&server);
          maps.push_back(*std::move(encoded));
        },
        [&](const ServerInfo& server) { return finished_servers.contains(&server); });
    return maps;
  });
}

Result<RegisteredCertificates> find_registered_certificates(const ServerIdentity& identity,
                                                            const ServerStatuses& statuses,
                                                            std::span<const std::string> names,
                                                            Duration timeout) {
  const PoolMap& map = *identity.pool_map;
  return run_query(identity, timeout, [&](PoolQuery& query) {
    std::map<ServerId, std::vector<std::size_t>> indexes;
    for (std::size_t index = 0; index < names.size(); ++index) {
      for (const ServerId home : map.get_home_servers(compute_device_id(names[index]))) {
        if (has_status(map, statuses, home)) indexes[home].push_back(index);
      }
    }
    std::set<std::string> certificates;
    std::vector<bool> is_answered(names.size());
    query.run_requests<replication::ReadReply>(
        std::move(indexes),
        [&](std::uint64_t request_id, std::size_t index) {
          return replication::Read{request_id, compute_device_id(names[index])};
        },
        [&](std::size_t index, const replication::ReadReply& reply) {
          is_answered[index] = true;
          if (const std::optional<RecordView>& record = reply.newer_record) {
            certificates.emplace(as_string_view(record->certificate));
            ByteReader overwritten(record->content);
            while (const std::optional<Certificate> certificate = decode_certificate(overwritten)) {
              certificates.emplace(as_string_view(encode_certificate(*certificate)));
            }
          }
        });
    RegisteredCertificates result{decode_device_certificates(certificates, identity.authority_key)};
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (!is_answered[index]) result.unanswered_names.push_back(names[index]);
    }
    return result;
  });
}

Result<std::vector<std::string>> store_tombstones(const ServerIdentity& identity,
                                                  const ServerStatuses& statuses,
                                                  std::span<const Certificate> certificates,
                                                  Duration timeout) {
  const PoolMap& map = *identity.pool_map;
  return run_query(identity, timeout, [&](PoolQuery& query) {
    std::vector<Tombstone> tombstones;
    std::map<ServerId, std::vector<std::size_t>> indexes;
    for (const Certificate& certificate : certificates) {
      const DeviceId id = compute_device_id(certificate.name);
      const Placement placement{map.get_home_servers(id), map.get_next_home_servers(id)};
      for (const ServerId replica : placement.get_replicas()) {
        if (has_status(map, statuses, replica)) indexes[replica].push_back(tombstones.size());
      }
      tombstones.emplace_back(id, certificate.serial, encode_certificate(certificate),
                              TombstoneVersion::kFromOperator);
    }
    std::vector<std::size_t> copy_counts(certificates.size());
    query.run_requests<replication::Confirmation>(
        std::move(indexes),
        [&](std::uint64_t request_id, std::size_t index) {
          return replication::Forward{request_id, tombstones[index].get_view()};
        },
        [&](std::size_t index, const replication::Confirmation&) { ++copy_counts[index]; });
    const std::size_t home_count = map.get_home_servers(DeviceId{}).size();
    std::vector<std::string> names;
    for (std::size_t index = 0; index < certificates.size(); ++index) {
      if (2 * copy_counts[index] <= home_count) names.push_back(certificates[index].name);
    }
    return names;
  });
}

Result<RegisteredCertificates> list_registered_certificates(const ServerIdentity& identity,
                                                            Duration timeout) {
  return run_query(identity, timeout, [&](PoolQuery& query) {
    const std::uint64_t request_id = query.generate_request_id();
    std::map<ServerId, replication::CertificatePageRequest> requests;
    std::set<ServerId> finished_servers;
    std::set<std::string> certificates;
    const auto request_pages = [&](const ServerInfo& server) {
      requests[server.id].request_id = request_id;
      query.send_request(server, requests[server.id]);
    };
    const auto is_complete = [&](const ServerInfo& server) {
      return server.state == ServerState::kLost || finished_servers.contains(server.id);
    };
    query.run(
        request_pages,
        [&](const ServerInfo& server, const auto&, const ReplicationMessage& message) {
          const auto* page = std::get_if<replication::CertificatePage>(&message);
          if (page == nullptr || page->request_id != request_id) return;
          replication::CertificatePageRequest& request = requests[server.id];
          if (page->begin_cursor != (page->start_id == request.start_id ? request.cursor : 0)) {
            return;
          }
          query.record_progress();
          request = {request_id, page->start_id, page->end_cursor};
          for (const ByteView certificate : page->certificates) {
            certificates.emplace(as_string_view(certificate));
          }
          if (page->end == replication::PageEnd::kLog) finished_servers.insert(server.id);
          if (page->end == replication::PageEnd::kBurst) request_pages(server);
        },
        is_complete);
    RegisteredCertificates result{decode_device_certificates(certificates, identity.authority_key)};
    for (const ServerInfo& server : identity.pool_map->get_servers()) {
      if (!is_complete(server)) result.unanswered_names.push_back(server.name);
    }
    return result;
  });
}

}  // namespace roamlink
