#include "platform/traversal/name_resolver.h"

#include <algorithm>
#include <future>

#include "platform/io/clock.h"
#include "platform/io/host_lookup.h"

namespace roamlink {
namespace {

constexpr std::string_view kCacheKey = "moved-servers";
constexpr std::uint8_t kCacheVersion = 1;
constexpr std::size_t kMaxEncodedAddressSize = 19;

constexpr Duration kRefreshInterval = 10min;
constexpr Duration kMinRetryInterval = 5s;
// Each check of the signed addresses costs a handshake with each server that has several.
constexpr Duration kMinAddressCheckInterval = 60s;
// Bounds the sockets that one answer can cause.
constexpr std::size_t kMaxTriedAddressCount = 8;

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

/// The current address of a server, by its signed address. Absent if it answers at none.
using AddressSearches = std::map<SocketAddress, std::future<std::optional<SocketAddress>>>;

MovedAddresses apply_searches(AddressSearches searches, MovedAddresses moved) {
  for (auto& [signed_address, search] : searches) {
    const std::optional<SocketAddress> address = search.get();
    if (address == signed_address) {
      moved.erase(signed_address);
    } else if (address) {
      moved[signed_address] = *address;
    }
  }
  return moved;
}

std::optional<SocketAddress> confirm_address(const ServerInfo& server, const SocketAddress& address,
                                             const NetworkSnapshot& network) {
  return find_authentic_address(server, {&address, 1}, Transports::kTcpAndUdp, network);
}

/// A host in `resolved` gets no data unless it accepts a connection. One that forwards to the
/// server authenticates too, so `known_address` stays while it works.
std::optional<SocketAddress> search_address(const ServerInfo& server,
                                            const SocketAddress& known_address,
                                            std::vector<SocketAddress> resolved,
                                            const NetworkSnapshot& network) {
  resolved.resize(std::min(resolved.size(), kMaxTriedAddressCount));
  const auto found = find_authentic_address(server, resolved, Transports::kTcp, network);
  return found && confirm_address(server, known_address, network) ? known_address : found;
}

/// Returns `moved` without the servers that answer at their signed address.
MovedAddresses remove_returned_servers(const ServerIndex& servers, const NetworkSnapshot& network,
                                       const MovedAddresses& moved) {
  AddressSearches searches;
  for (const auto& [signed_address, current_address] : moved) {
    const ServerIndex::Service* const service = servers.find_service(signed_address);
    if (service == nullptr) continue;
    searches[signed_address] = std::async(
        confirm_address, servers.get_servers()[service->server_index], signed_address, network);
  }
  return apply_searches(std::move(searches), moved);
}

/// Returns `moved` with another signed address for each server that does not answer at the first of
/// a family, which is the only one that the protocol uses.
MovedAddresses select_signed_addresses(const ServerIndex& servers, const NetworkSnapshot& network,
                                       const MovedAddresses& moved) {
  AddressSearches searches;
  for (const ServerInfo& server : servers.get_servers()) {
    for (const AddressFamily family : {AddressFamily::kIpv4, AddressFamily::kIpv6}) {
      const auto first = server.find_address(family, ServerPort::kRegistry);
      if (!first) continue;
      const SocketAddress current = moved.contains(*first) ? moved.at(*first) : *first;
      std::vector<SocketAddress> others = server.addresses;
      std::erase_if(others, [&](const SocketAddress& address) {
        return address.get_family() != family || address == *first || address == current;
      });
      if (others.empty()) continue;
      searches[*first] = std::async([=] {
        return confirm_address(server, current, network)
                   ? current
                   : find_authentic_address(server, others, Transports::kTcpAndUdp, network);
      });
    }
  }
  return apply_searches(std::move(searches), moved);
}

MovedAddresses follow_servers(const ServerIndex& servers, const NetworkSnapshot& network,
                              const MovedAddresses& moved) {
  AddressSearches searches;
  for (const ServerInfo& server : servers.get_servers()) {
    if (!has_host_name(server)) continue;
    const auto resolved = resolve_host_name(server.host, server.base_port);
    // DNS is down, and every further name would take as long to fail.
    if (!resolved && resolved.error().code == ErrorCode::kUnavailable) break;
    for (const AddressFamily family : {AddressFamily::kIpv4, AddressFamily::kIpv6}) {
      const auto original = server.find_address(family, ServerPort::kRegistry);
      if (!original || !resolved) continue;
      const SocketAddress current = moved.contains(*original) ? moved.at(*original) : *original;
      std::vector<SocketAddress> candidates = *resolved;
      std::erase_if(candidates,
                    [=](const auto& address) { return address.get_family() != family; });
      if (candidates.empty() || std::ranges::count(candidates, current) > 0) continue;
      searches[*original] =
          std::async(search_address, server, current, std::move(candidates), network);
    }
  }
  return apply_searches(std::move(searches), moved);
}

bool needs_nat64_prefix(const NetworkSnapshot& network) {
  return std::ranges::any_of(network.links, &OpenLink::uses_nat64);
}

}  // namespace

NameResolver::NameResolver(EventLoop& loop, StateCache& cache, const DeviceIdentity& identity,
                           Listener listener)
    : cache_(cache),
      listener_(std::move(listener)),
      moved_addresses_(decode_moved_addresses(cache.load_value(kCacheKey).value_or(Bytes()))),
      network_{std::make_shared<const DeviceIdentity>(identity)},
      nat64_discovery_(loop, network_.identity,
                       [this](const Nat64Prefix& prefix) {
                         network_.nat64_prefix = prefix;
                         publish_translator();
                       }),
      runner_(loop),
      timer_(loop, [this] { start_resolution(); }) {}

void NameResolver::set_servers(std::shared_ptr<const ServerIndex> servers) {
  servers_ = std::move(servers);
  address_check_time_ = kDistantPast;
  publish_translator();
  timer_.set_deadline(kDistantPast);
}

void NameResolver::set_links(std::vector<OpenLink> links) {
  if (links == network_.links) return;
  network_.links = std::move(links);
  nat64_discovery_.set_links(network_.links);
  timer_.set_deadline(kDistantPast);
}

void NameResolver::handle_unanswered_link(const OpenLink& link) {
  nat64_discovery_.handle_unanswered_link(link);
  const TimePoint now = read_clock();
  if (is_running_ || now - start_time_ <= kMinRetryInterval) return;
  address_check_time_ =
      std::min(address_check_time_, last_address_check_time_ + kMinAddressCheckInterval);
  start_resolution();
}

void NameResolver::start_resolution() {
  is_outdated_ = is_running_;
  if (is_running_ || (!needs_nat64_prefix(network_) &&
                      std::ranges::none_of(servers_->get_servers(), has_host_name))) {
    return;
  }
  nat64_discovery_.query_prefix();
  start_time_ = read_clock();
  timer_.set_deadline(start_time_ + kRefreshInterval);
  const bool checks_addresses = start_time_ >= address_check_time_ && !network_.links.empty();
  if (checks_addresses) {
    last_address_check_time_ = start_time_;
    address_check_time_ = start_time_ + kRefreshInterval;
  }
  is_running_ = runner_.start_task(
      [this, servers = servers_, network = network_, known = moved_addresses_, checks_addresses] {
        MovedAddresses moved = remove_returned_servers(*servers, network, known);
        if (checks_addresses) moved = select_signed_addresses(*servers, network, moved);
        return [this, moved] {
          set_moved_addresses(moved);
          start_lookups();
        };
      });
}

void NameResolver::start_lookups() {
  is_running_ =
      runner_.start_task([this, servers = servers_, network = network_, known = moved_addresses_] {
        return [this, moved = follow_servers(*servers, network, known)] {
          is_running_ = false;
          set_moved_addresses(moved);
          if (is_outdated_) start_resolution();
        };
      });
}

void NameResolver::set_moved_addresses(const MovedAddresses& moved) {
  if (std::exchange(moved_addresses_, moved) != moved) {
    cache_.store_value(kCacheKey, encode_moved_addresses(moved));
  }
  publish_translator();
}

void NameResolver::publish_translator() {
  AddressTranslator translator;
  translator.set_nat64_prefix(network_.nat64_prefix);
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
  nat64_discovery_.set_servers(servers_, translator);
  listener_(std::move(translator));
}

}  // namespace roamlink
