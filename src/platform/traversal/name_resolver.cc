#include "platform/traversal/name_resolver.h"

#include <algorithm>

#include "platform/io/clock.h"
#include "platform/io/host_lookup.h"
#include "platform/io/native_address.h"
#include "platform/stream/stream_connection.h"
#include "platform/stream/tcp_socket.h"

namespace roamlink {
namespace {

constexpr std::string_view kCacheKey = "moved-servers";
constexpr std::uint8_t kCacheVersion = 1;
constexpr std::size_t kMaxEncodedAddressSize = 19;
constexpr const char* kNat64DiscoveryName = "ipv4only.arpa";  // RFC 7050.

constexpr Duration kRefreshInterval = 10min;
constexpr Duration kMinRetryInterval = 5s;
constexpr Duration kIdentificationTimeout = 2s;

using MovedAddresses = NameResolver::MovedAddresses;

Bytes encode_moved_addresses(const MovedAddresses& moved) {
  Bytes buffer(sizeof(kCacheVersion) + 2 * kMaxEncodedAddressSize * moved.size());
  ByteWriter writer(buffer);
  writer.write(kCacheVersion);
  for (const auto& [signed_address, current_address] : moved) {
    writer.write_address(signed_address);
    writer.write_address(current_address);
  }
  buffer.resize(writer.get_size());
  return buffer;
}

MovedAddresses decode_moved_addresses(ByteView encoded) {
  ByteReader reader(encoded);
  if (reader.read<std::uint8_t>() != kCacheVersion) return {};
  MovedAddresses moved;
  while (reader.get_remaining_size() > 0) {
    const SocketAddress signed_address = reader.read_address();
    moved[signed_address] = reader.read_address();
  }
  return reader.is_complete() ? moved : MovedAddresses();
}

bool is_server_at_address(const ServerInfo& server, const SocketAddress& address) try {
  Result<FileDescriptor> socket =
      connect_tcp_socket(address, make_wildcard_address(address.get_family(), 0), 0);
  if (!socket) return false;
  EventLoop loop;
  Timer timeout(loop, [&] { loop.stop(); });
  timeout.set_deadline(read_clock() + kIdentificationTimeout);
  std::optional<StreamConnection> connection;
  connection.emplace(loop, std::move(*socket), std::nullopt,
                     encode_stream_preface(server.public_key),
                     StreamConnection::Listener{.on_frames = [&](auto /*frames*/) { loop.stop(); },
                                                .on_close =
                                                    [&] {
                                                      connection.reset();
                                                      loop.stop();
                                                    }});
  loop.run();
  return connection && connection->is_established();
} catch (const std::system_error&) {
  return false;  // The process has no descriptors left.
}

void follow_server(const ServerInfo& server, const std::vector<SocketAddress>& resolved,
                   MovedAddresses& moved) {
  for (const AddressFamily family : {AddressFamily::kIpv4, AddressFamily::kIpv6}) {
    const std::optional<SocketAddress> original =
        server.find_address(family, ServerPort::kRegistry);
    if (!original) continue;
    const SocketAddress current = moved.contains(*original) ? moved.at(*original) : *original;
    if (std::ranges::count(resolved, current) > 0) continue;
    const auto confirmed = std::ranges::find_if(resolved, [&](const SocketAddress& address) {
      return address.get_family() == family && is_server_at_address(server, address);
    });
    if (confirmed != resolved.end()) moved[*original] = *confirmed;
  }
}

MovedAddresses follow_servers(const ServerIndex& servers, MovedAddresses moved) {
  for (const ServerInfo& server : servers.get_servers()) {
    if (!has_host_name(server)) continue;
    const auto resolved = resolve_host_name(server.host, server.base_port);
    if (resolved) follow_server(server, *resolved, moved);
    // DNS is down, and every further name would take as long to fail.
    if (!resolved && resolved.error().code == ErrorCode::kUnavailable) break;
  }
  return moved;
}

std::optional<Nat64Prefix> discover_nat64_prefix() {
  for (const SocketAddress& address :
       resolve_host_name(kNat64DiscoveryName, 0).value_or(std::vector<SocketAddress>())) {
    if (auto prefix = Nat64Prefix::find_in_discovery_answer(address)) return prefix;
  }
  return std::nullopt;
}

}  // namespace

NameResolver::NameResolver(EventLoop& loop, StateCache& cache, Listener listener)
    : cache_(cache),
      listener_(std::move(listener)),
      moved_addresses_(decode_moved_addresses(cache.load_value(kCacheKey).value_or(Bytes()))),
      runner_(loop),
      timer_(loop, [this] { start_resolution(); }) {}

void NameResolver::set_servers(std::shared_ptr<const ServerIndex> servers) {
  servers_ = std::move(servers);
  publish_translator();
  timer_.set_deadline(kDistantPast);
}

void NameResolver::handle_link_change(bool needs_nat64_prefix) {
  needs_nat64_prefix_ = needs_nat64_prefix;
  timer_.set_deadline(kDistantPast);
}

void NameResolver::handle_unanswered_link() {
  if (!is_running_ && read_clock() - start_time_ > kMinRetryInterval) start_resolution();
}

void NameResolver::start_resolution() {
  is_outdated_ = is_running_;
  if (is_running_ ||
      (!needs_nat64_prefix_ && std::ranges::none_of(servers_->get_servers(), has_host_name))) {
    return;
  }
  start_time_ = read_clock();
  timer_.set_deadline(start_time_ + kRefreshInterval);
  is_running_ = runner_.start_task(
      [this, servers = servers_, known = moved_addresses_, needs_prefix = needs_nat64_prefix_] {
        const auto prefix = needs_prefix ? discover_nat64_prefix() : std::nullopt;
        return [this, prefix, moved = follow_servers(*servers, known)] {
          is_running_ = false;
          nat64_prefix_ = prefix.value_or(nat64_prefix_);
          if (std::exchange(moved_addresses_, moved) != moved) {
            cache_.store_value(kCacheKey, encode_moved_addresses(moved));
          }
          publish_translator();
          if (is_outdated_) start_resolution();
        };
      });
}

void NameResolver::publish_translator() {
  AddressTranslator translator;
  translator.set_nat64_prefix(nat64_prefix_);
  for (const auto& [signed_address, current_address] : moved_addresses_) {
    const ServerIndex::Service* const service = servers_->find_service(signed_address);
    if (service == nullptr) continue;  // A newer pool map has replaced the address.
    const ServerInfo& server = servers_->get_servers()[service->server_index];
    if (!has_host_name(server)) continue;
    for (const StreamChannel channel : {StreamChannel::kRegistry, StreamChannel::kRelay}) {
      const std::uint16_t port = get_channel_port(server, channel);
      translator.add_moved_address(signed_address.with_port(port), current_address.with_port(port));
    }
  }
  listener_(std::move(translator));
}

}  // namespace roamlink
