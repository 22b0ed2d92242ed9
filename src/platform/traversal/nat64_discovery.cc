#include "platform/traversal/nat64_discovery.h"

#include <algorithm>

#include "platform/io/clock.h"
#include "platform/io/host_lookup.h"

namespace roamlink {
namespace {

constexpr const char* kNat64DiscoveryName = "ipv4only.arpa";  // RFC 7050.

// The system may learn a network's resolver after its address, and a query to the previous resolver
// blocks for seconds. Queries therefore overlap, at intervals that grow by half.
constexpr Duration kFirstRetryInterval = 50ms;
constexpr Duration kDiscoveryDuration = 5s;
constexpr std::size_t kMaxRunningQueryCount = 16;

std::optional<Nat64Prefix> discover_nat64_prefix() {
  for (const SocketAddress& address :
       resolve_host_name(kNat64DiscoveryName, 0).value_or(std::vector<SocketAddress>())) {
    if (auto prefix = Nat64Prefix::find_in_discovery_answer(address)) return prefix;
  }
  return std::nullopt;
}

bool has_same_ipv6_address(const OpenLink& first, const OpenLink& second) {
  return first.find_address(AddressFamily::kIpv6) == second.find_address(AddressFamily::kIpv6);
}

}  // namespace

Nat64Discovery::Nat64Discovery(EventLoop& loop, std::shared_ptr<const DeviceIdentity> identity,
                               Listener listener)
    : listener_(std::move(listener)),
      network_{std::move(identity)},
      runner_(loop),
      retry_timer_(loop, [this] { retry_query(); }) {}

void Nat64Discovery::set_servers(std::shared_ptr<const ServerIndex> servers,
                                 AddressTranslator translator) {
  servers_ = std::move(servers);
  translator_ = std::move(translator);
}

void Nat64Discovery::set_links(std::vector<OpenLink> links) {
  std::erase_if(links, std::not_fn(&OpenLink::uses_nat64));
  if (links == network_.links) return restart_queries();
  if (std::ranges::find_first_of(links, network_.links, has_same_ipv6_address) == links.end()) {
    doubt_time_ = read_clock();
  }
  network_.links = std::move(links);
  ++link_generation_;
  comparison_.reset();
  restart_queries();
}

void Nat64Discovery::handle_unanswered_link(const OpenLink& link) {
  if (link.uses_nat64() && network_.links.size() == 1) doubt_time_ = read_clock();
}

void Nat64Discovery::restart_queries() {
  retry_interval_ = kFirstRetryInterval;
  retry_timer_.set_deadline(network_.links.empty() ? kNever : kDistantPast);
}

void Nat64Discovery::retry_query() {
  query_prefix();
  if (retry_interval_ > kDiscoveryDuration / 2) return;
  retry_timer_.set_deadline(read_clock() + retry_interval_);
  retry_interval_ += retry_interval_ / 2;
}

void Nat64Discovery::query_prefix() {
  if (network_.links.empty() || running_query_count_ == kMaxRunningQueryCount) return;
  const bool is_started = runner_.start_task([this, generation = link_generation_] {
    return [this, generation, prefix = discover_nat64_prefix()] {
      --running_query_count_;
      if (prefix && generation == link_generation_) handle_answer(*prefix);
    };
  });
  if (is_started) ++running_query_count_;
}

void Nat64Discovery::handle_answer(const Nat64Prefix& prefix) {
  retry_timer_.set_deadline(kNever);
  if (comparison_ && prefix != comparison_->candidate) comparison_->next_candidate = prefix;
  if (prefix == network_.nat64_prefix || comparison_) return;
  std::vector<std::pair<const ServerInfo*, SocketAddress>> targets;
  for (const ServerInfo& server : servers_->get_servers()) {
    const auto address = server.find_address(AddressFamily::kIpv4, ServerPort::kRegistry);
    if (!address) continue;
    targets.emplace(servers_->is_home_server(server.id) ? targets.begin() : targets.end(), &server,
                    translator_.to_wire_address(*address, /*uses_nat64=*/false).value_or(*address));
  }
  comparison_ = {network_.nat64_prefix, prefix, read_clock() - doubt_time_ < kDiscoveryDuration};
  for (std::size_t index = 0; index < std::min(targets.size(), kHomeServerCount); ++index) {
    const auto& [server, address] = targets[(server_offset_ + index) % targets.size()];
    start_handshake(*server, address, network_.nat64_prefix);
    start_handshake(*server, address, prefix);
  }
  if (comparison_->pending_count == 0) comparison_.reset();
}

void Nat64Discovery::start_handshake(const ServerInfo& server, const SocketAddress& address,
                                     const Nat64Prefix& prefix) {
  NetworkSnapshot network = network_;
  network.nat64_prefix = prefix;
  const bool is_started =
      runner_.start_task([this, server, address, network, generation = link_generation_] {
        const auto found =
            find_authentic_address(server, {&address, 1}, Transports::kTcpAndUdp, network);
        return [this, generation, prefix = network.nat64_prefix, found] {
          if (generation == link_generation_) handle_handshake(prefix, found.has_value());
        };
      });
  if (is_started && comparison_) ++comparison_->pending_count;
}

void Nat64Discovery::handle_handshake(const Nat64Prefix& prefix, bool is_authentic) {
  if (!comparison_) return;
  Comparison& comparison = *comparison_;
  (prefix == comparison.previous ? comparison.has_previous_answered
                                 : comparison.has_candidate_answered) |= is_authentic;
  const bool is_complete = --comparison.pending_count == 0;
  const bool adopts_candidate = comparison.has_candidate_answered &&
                                !comparison.has_previous_answered &&
                                (is_complete || comparison.is_previous_in_doubt);
  const Nat64Prefix selected = adopts_candidate ? comparison.candidate : comparison.previous;
  if (std::exchange(network_.nat64_prefix, selected) != selected) listener_(selected);
  if (!is_complete) return;
  const bool has_answer = comparison.has_candidate_answered || comparison.has_previous_answered;
  if (!has_answer) server_offset_ += kHomeServerCount;
  // A prefix that has answered on this network is no longer that of another one.
  if (has_answer) doubt_time_ = kDistantPast;
  const std::optional<Nat64Prefix> next_candidate = comparison.next_candidate;
  comparison_.reset();
  if (next_candidate) handle_answer(*next_candidate);
}

}  // namespace roamlink
