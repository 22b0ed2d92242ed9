#include "platform/registry_service/pool_query.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/random.h"
#include "crypto/random_sources.h"
#include "platform/registry_service/port_sockets.h"
#include "platform/registry_service/wait_for_input.h"
#include "registry/map_exchange.h"

namespace roamlink {
namespace {

constexpr Duration kRetryInterval = 50ms;
/// The replies of one round fit in a default socket buffer.
constexpr std::size_t kMaxReadCountPerServer = 64;

/// An operator's exchange of replication messages with the servers of one map.
class PoolQuery {
 public:
  using MessageHandler = absl::FunctionRef<void(const ServerInfo&, const ReplicationHeader&,
                                                const ReplicationMessage&)>;

  PoolQuery(const ServerIdentity& identity, PortSockets sockets, Duration timeout)
      : sockets_(std::move(sockets)),
        pool_(std::make_shared<const ServerIdentity>(identity)),
        transport_(pool_, kOperatorId, sockets_, random_, drop_counters_),
        map_exchange_(pool_, transport_),
        timeout_(timeout),
        deadline_(read_clock() + timeout) {}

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
    const std::vector<ServerInfo>& servers = pool_.get_map()->get_servers();
    TimePoint retry_time = read_clock();
    while (read_clock() < deadline_ && !std::ranges::all_of(servers, is_complete)) {
      if (read_clock() >= retry_time) {
        for (const ServerInfo& server : servers) {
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

 private:
  void handle_datagram(const Route& route, MutableByteView payload, MessageHandler handle_message) {
    std::vector<ReplicationMessage> messages;
    const std::optional<ReplicationHeader> header = transport_.open_datagram(payload, messages);
    const ServerInfo* server = header ? pool_.get_map()->find_server(header->sender) : nullptr;
    if (server == nullptr || messages.empty()) return;
    if (std::holds_alternative<replication::MapRequest>(messages.front())) {
      std::ignore = map_exchange_.handle_datagram(route, *header, messages, read_clock());
    } else {
      handle_message(*server, *header, messages.front());
    }
  }

  SystemRandom random_;
  DropCounters drop_counters_;
  PortSockets sockets_;
  PoolView pool_;
  PeerTransport transport_;
  MapExchange map_exchange_;
  ReceiveBatch batch_;
  Duration timeout_;
  TimePoint deadline_;
};

template <typename Function>
auto run_query(const ServerIdentity& identity, Duration timeout, const Function& function) {
  return open_client_sockets(*identity.pool_map).map([&](PortSockets sockets) {
    PoolQuery query(identity, std::move(sockets), timeout);
    return function(query);
  });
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
                return status && (status->epoch >= map.get_epoch() ||
                                  status->refused_map.fingerprint == map.get_fingerprint());
              });
    return statuses;
  });
}

Result<std::vector<Bytes>> download_pool_maps(const ServerIdentity& identity, Duration timeout) {
  return run_query(identity, timeout, [&](PoolQuery& query) {
    std::map<ServerId, PoolMapDownload> downloads;
    std::set<ServerId> finished_servers;
    std::vector<Bytes> maps;
    const auto request_chunk = [&](const ServerInfo& server) {
      query.send_request(server, replication::MapRequest{downloads[server.id].get_offset()});
    };
    query.run(
        request_chunk,
        [&](const ServerInfo& server, const auto& header, const ReplicationMessage& message) {
          const auto* reply = std::get_if<replication::MapReply>(&message);
          if (reply == nullptr || finished_servers.contains(server.id) ||
              !downloads[server.id].add_chunk(header.epoch, reply->chunk)) {
            return;
          }
          query.record_progress();
          std::optional<Bytes> encoded = downloads[server.id].take_encoded_map();
          if (!encoded) return request_chunk(server);
          finished_servers.insert(server.id);
          maps.push_back(*std::move(encoded));
        },
        [&](const ServerInfo& server) { return finished_servers.contains(server.id); });
    return maps;
  });
}

Result<std::vector<Certificate>> find_registered_certificates(const ServerIdentity& identity,
                                                              std::span<const std::string> names,
                                                              Duration timeout) {
  return run_query(identity, timeout, [&](PoolQuery& query) {
    std::map<ServerId, std::map<std::uint64_t, DeviceId>> pending_reads;  // By request id.
    for (const std::string& name : names) {
      const DeviceId device = compute_device_id(name);
      for (const ServerId home : identity.pool_map->get_home_servers(device)) {
        pending_reads[home].emplace(query.generate_request_id(), device);
      }
    }
    std::vector<Certificate> certificates;
    query.run(
        [&](const ServerInfo& server) {
          const auto& reads = pending_reads[server.id];
          std::for_each_n(reads.begin(), std::min(reads.size(), kMaxReadCountPerServer),
                          [&](const auto& read) {
                            query.send_request(server, replication::Read{read.first, read.second});
                          });
        },
        [&](const ServerInfo& server, const auto&, const ReplicationMessage& message) {
          const auto* reply = std::get_if<replication::ReadReply>(&message);
          if (reply == nullptr) return;
          const auto read = pending_reads[server.id].extract(reply->request_id);
          if (!read) return;
          query.record_progress();
          const std::optional<Certificate> certificate =
              reply->newer_record ? decode_certificate(reply->newer_record->certificate)
                                  : std::nullopt;
          if (certificate && compute_device_id(certificate->name) == read.mapped() &&
              is_trusted_certificate(*certificate, CertificateRole::kDevice, identity.authority_key,
                                     *identity.pool_map)) {
            certificates.push_back(*certificate);
          }
        },
        [&](const ServerInfo& server) { return pending_reads[server.id].empty(); });
    return certificates;
  });
}

}  // namespace roamlink
