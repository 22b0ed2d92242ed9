#include "endpoint/peer_directory.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamlink {
namespace {

constexpr std::size_t kMaxAddressesPerPeer = 8;
constexpr std::size_t kMaxPeersWithAddresses = 16384;
constexpr std::size_t kMaxLookupCount = 4096;
// These cover the members of the largest group, until its list has arrived.
constexpr std::size_t kMaxNeighborCount = 128;
constexpr Duration kNeighborLifetime = 10s;

std::string make_certificate_key(DeviceId peer) {
  return fmt::format("peer-{:016x}", to_underlying(peer));
}

}  // namespace

std::vector<CandidateStatus> list_candidates(const LinkCandidates& link, const PoolMap& pool_map) {
  std::vector<CandidateStatus> candidates;
  if (link.id == kCrewLinkId) return candidates;  // Its address is not that of any socket.
  for (const SocketAddress& address : link.host_addresses) {
    candidates.push_back({CandidateKind::kHost, address, link.kind});
  }
  for (const SocketAddress& address : link.reflexive_addresses) {
    if (std::ranges::find(link.host_addresses, address) != link.host_addresses.end()) continue;
    candidates.push_back({CandidateKind::kReflexive, address, link.kind});
  }
  for (const RelayBinding& binding : link.bindings) {
    if (const ServerInfo* server = pool_map.find_server(binding.server)) {
      candidates.push_back(
          {CandidateKind::kRelay, server->get_address(ServerPort::kRelay), link.kind});
    }
  }
  return candidates;
}

std::optional<Certificate> PeerDirectory::load_certificate(DeviceId peer) {
  const std::optional<Bytes> encoded = cache_.load_value(make_certificate_key(peer));
  std::optional<Certificate> certificate = encoded ? decode_certificate(*encoded) : std::nullopt;
  const bool is_trusted =
      certificate && compute_device_id(certificate->name) == peer &&
      is_trusted_certificate(*certificate, CertificateRole::kDevice, identity_.authority_key,
                             directory_.get_pool_map());
  if (!is_trusted) return std::nullopt;
  revocation_times_ms_[certificate->serial] = certificate->last_revocation_time_ms;
  return certificate;
}

bool PeerDirectory::is_revoked(DeviceId peer, std::uint32_t serial) const {
  const RevocationSet& revocations = directory_.get_pool_map().get_revocations();
  const auto entry = revocation_times_ms_.find(serial);
  return revocations.has_serial(serial) ||
         (entry != revocation_times_ms_.end() &&
          entry->second < revocations.get_revocation_time_ms(peer));
}

bool PeerDirectory::is_revoked(DeviceId peer) const {
  if (revoked_peers_.contains(peer)) return true;
  const std::optional<Bytes> encoded = cache_.load_value(make_certificate_key(peer));
  const std::optional<Certificate> cached = encoded ? decode_certificate(*encoded) : std::nullopt;
  return cached && directory_.get_pool_map().is_revoked(*cached);
}

void PeerDirectory::store_certificate(DeviceId peer, const Certificate& certificate) {
  revoked_peers_.erase(peer);
  revocation_times_ms_[certificate.serial] = certificate.last_revocation_time_ms;
  const std::string key = make_certificate_key(peer);
  const Bytes encoded = encode_certificate(certificate);
  if (cache_.load_value(key) != encoded) cache_.store_value(key, encoded);
}

Result<void> PeerDirectory::add_address(DeviceId peer, const SocketAddress& address) {
  if (addresses_.size() >= kMaxPeersWithAddresses && !addresses_.contains(peer)) {
    return make_error(
        ErrorCode::kLimitExceeded,
        fmt::format("candidates were added for {} peers, which is the limit", addresses_.size()));
  }
  std::vector<SocketAddress>& addresses = addresses_[peer];
  std::erase(addresses, address);
  if (addresses.size() == kMaxAddressesPerPeer) addresses.erase(addresses.begin());
  addresses.push_back(address);
  return {};
}

std::span<const SocketAddress> PeerDirectory::get_addresses(DeviceId peer) const {
  const auto entry = addresses_.find(peer);
  if (entry == addresses_.end()) return {};
  return entry->second;
}

void PeerDirectory::record_neighbor(Neighbor neighbor) {
  std::erase_if(neighbors_, [&](const Neighbor& each) {
    return each.peer == neighbor.peer ||
           neighbor.receive_time - each.receive_time > kNeighborLifetime;
  });
  if (neighbors_.size() == kMaxNeighborCount) neighbors_.erase(neighbors_.begin());
  neighbors_.push_back(std::move(neighbor));
}

const PeerDirectory::Neighbor* PeerDirectory::find_neighbor(DeviceId peer, TimePoint now) const {
  const auto neighbor = std::ranges::find(neighbors_, peer, &Neighbor::peer);
  const bool is_valid = neighbor != neighbors_.end() &&
                        now - neighbor->receive_time <= kNeighborLifetime &&
                        !directory_.get_pool_map().is_revoked(neighbor->certificate);
  return is_valid ? &*neighbor : nullptr;
}

Result<LookupId> PeerDirectory::start_reported_lookup(std::string_view peer, TimePoint now) {
  if (reported_lookup_count_ >= kMaxLookupCount) {
    return make_error(
        ErrorCode::kLimitExceeded,
        fmt::format("{} lookups are in progress, which is the limit", kMaxLookupCount));
  }
  ++reported_lookup_count_;
  const LookupId id{++last_lookup_id_};
  const DeviceId device = compute_device_id(peer);
  lookups_[device].push_back({id, std::string(peer)});
  directory_.start_lookup(device, now);
  return id;
}

void PeerDirectory::start_lookup(DeviceId peer, bool is_background, TimePoint now) {
  if (lookups_.try_emplace(peer, 1).second) directory_.start_lookup(peer, now, is_background);
}

Result<PeerRecord> PeerDirectory::describe_record(const DirectoryRecord& record) const {
  PeerRecord description{record.version, record.is_stale, record.age};
  // A device writes an empty record when it starts.
  if (record.content.empty()) return description;
  const std::optional<CandidateSet> set = decode_candidate_set(record.content);
  if (!set) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the peer's record has an unknown format; upgrade this device");
  }
  for (const LinkCandidates& link : set->links) {
    std::ranges::move(list_candidates(link, directory_.get_pool_map()),
                      std::back_inserter(description.candidates));
  }
  return description;
}

void PeerDirectory::handle_lookup(const directory_event::LookupCompleted& completed) {
  if (completed.is_peer_revoked) revoked_peers_.insert(completed.peer);
  if (completed.record) revoked_peers_.erase(completed.peer);
  const auto entry = lookups_.find(completed.peer);
  if (entry == lookups_.end()) return;
  PendingLookup lookup = std::move(entry->second.front());
  entry->second.erase(entry->second.begin());
  if (entry->second.empty()) lookups_.erase(entry);
  if (!lookup.id) return;
  --reported_lookup_count_;
  events_.emplace_back(LookupCompletedEvent{
      *lookup.id, std::move(lookup.peer_name),
      completed.record.and_then([this](const auto& record) { return describe_record(record); })});
}

}  // namespace roamlink
