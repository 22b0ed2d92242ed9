#include "endpoint/handshake_responder.h"

#include "call/call_table.h"

namespace roamlink {
namespace {

constexpr std::size_t kMaxEntryCount = 4096;
// The initiator sends from all its links at once. One response per link serves all those copies.
constexpr Duration kMinResponseInterval = 30ms;
// Bounds what replays of one initiation can make this device send.
constexpr std::size_t kMaxResponsesPerInitiation = 100;
constexpr std::string_view kCacheKey = "confirmed-initiations";

}  // namespace

HandshakeResponder::HandshakeResponder(const CoreContext& context, const HandshakeKeys& keys,
                                       DropCounters& drops, std::string& version_error,
                                       StateCache& cache)
    : context_(context),
      keys_(keys),
      drops_(drops),
      version_error_(version_error),
      confirmed_keys_(cache, kCacheKey, kMaxConfirmedKeyCount) {}

void HandshakeResponder::handle_initiation(const Route& route,
                                           const HandshakeInitiation& initiation,
                                           const Services& services, TimePoint now) {
  if (initiation.noise_message.size() < kNoiseInitiationOverhead ||
      initiation.fleet_tag != keys_.compute_fleet_tag(initiation.noise_message)) {
    ++drops_.unauthenticated_count;
    return;
  }
  if (context_.input_clock.is_request_expired()) {
    ++drops_.rate_limited_count;
    return;
  }
  const auto known =
      entries_by_key_.find(ByteReader(initiation.noise_message).read_array<sizeof(PublicKey)>());
  Entry* entry = known != entries_by_key_.end()
                     ? known->second
                     : accept_initiation(initiation.noise_message, services, now);
  if (entry == nullptr) return;
  if (entry->response.empty() || entry->response_count >= kMaxResponsesPerInitiation) {
    ++drops_.replayed_count;
    return;
  }
  send_response(*entry, route, now);
}

HandshakeResponder::Entry* HandshakeResponder::accept_initiation(ByteView noise_message,
                                                                 const Services& services,
                                                                 TimePoint now) {
  if (confirmed_keys_.contains_value(ByteReader(noise_message).read<std::uint64_t>())) {
    ++drops_.replayed_count;
    return nullptr;
  }
  if (!budget_.try_consume(1, now)) {
    ++drops_.rate_limited_count;
    return nullptr;
  }
  const DeviceIdentity& identity = keys_.get_identity();
  const std::optional<NoiseResponder> noise =
      NoiseResponder::read_initiation(identity.get_key_pair(), kPeerPrologue, noise_message);
  std::optional<HandshakePayload> payload =
      noise ? decode_handshake_payload(noise->get_payload()) : std::nullopt;
  std::optional<Certificate> certificate =
      payload ? decode_certificate(payload->certificate) : std::nullopt;
  if (!certificate || certificate->public_key != noise->get_remote_static_key() ||
      certificate->name == identity.certificate.name ||
      !is_trusted_certificate(*certificate, CertificateRole::kDevice, identity.authority_key,
                              context_.directory.get_pool_map())) {
    ++drops_.unauthenticated_count;
    return nullptr;
  }
  const DeviceId peer = compute_device_id(certificate->name);
  const std::optional<std::string> mismatch =
      describe_handshake_mismatch(certificate->name, *payload);
  if (mismatch) {
    version_error_ = *mismatch;
  } else if (services.has_precedence(peer, *payload)) {
    return nullptr;
  }

  const HomeServers homes = context_.directory.get_pool_map().get_home_servers(peer);
  const HomeOrder home_order = rank_home_servers(homes, payload->candidates);
  const ConnectionId local_id = services.allocate_connection_id();
  const CandidateSet& candidates = context_.links.get_candidate_set();
  const NoiseResponder::Completion completion = noise->write_response(
      encode_handshake_payload({.connection_id = local_id,
                                .reset_token = keys_.compute_reset_token(local_id),
                                .candidates = candidates,
                                .instance = keys_.get_instance(),
                                .features = kSupportedFeatures}),
      context_.random);
  if (entries_.size() == kMaxEntryCount) remove_oldest_entry();
  Entry& entry = *entries_.emplace_back(std::make_unique<Entry>(Entry{
      .ephemeral_key = noise->get_remote_ephemeral_key(),
      .peer = peer,
      .home_order = home_order,
      .expiry_time = now + kConnectTimeout,
      .handshake = std::make_unique<CompletedHandshake>(
          CompletedHandshake{.peer_certificate = std::move(*certificate),
                             .local_id = local_id,
                             .protector = PacketProtector(completion.keys, payload->connection_id),
                             .route_secret = derive_route_secret(completion.keys.receive_key),
                             .peer_reset_token = payload->reset_token,
                             .peer_instance = payload->instance,
                             .paths = {std::move(payload->candidates), candidates.version, now},
                             .features = payload->features & kSupportedFeatures}),
      .response =
          encode_peer_datagram(HandshakeResponse{payload->connection_id, completion.response})}));
  entry.response_times.fill(kDistantPast);
  entries_by_key_[entry.ephemeral_key] = &entry;
  if (mismatch) {
    entry.handshake.reset();  // The response only tells the initiator the versions and features.
    return &entry;
  }
  half_open_entries_[local_id] = &entry;
  // The initiator's first frames follow the response at once.
  context_.directory.add_route(local_id, entry.handshake->route_secret, now);
  context_.links.prepare_relays(entry.peer, now);
  return &entry;
}

void HandshakeResponder::send_response(Entry& entry, const Route& route, TimePoint now) {
  const bool is_relayed = context_.directory.find_relay(route.remote).has_value();
  TimePoint& response_time = entry.response_times.at(to_underlying(route.link));
  if (is_relayed && now - response_time < kMinResponseInterval) return;
  const std::size_t home_index = entry.home_order.at(entry.response_count++ % kHomeServerCount);
  if (is_relayed) {
    response_time = now;
    context_.directory.send_to_device(route.link, entry.peer, home_index, TrafficClass::kHandshake,
                                      entry.response, now);
    // The first response takes two homes, so that a dead one costs neither time nor the clock's
    // first round trip.
    if (entry.response_count == 1) {
      context_.directory.send_to_device(route.link, entry.peer,
                                        entry.home_order.at(entry.response_count++),
                                        TrafficClass::kHandshake, entry.response, now);
    }
  } else {
    if (entry.handshake) entry.handshake->has_direct_response = true;
    context_.links.get_sink().send_datagram(route, TrafficClass::kHandshake, entry.response);
  }
}

CompletedHandshake* HandshakeResponder::find_handshake(ConnectionId id) const {
  const auto entry = half_open_entries_.find(id);
  return entry == half_open_entries_.end() ? nullptr : entry->second->handshake.get();
}

CompletedHandshake HandshakeResponder::confirm_handshake(ConnectionId id) {
  Entry& entry = *half_open_entries_.extract(id).mapped();
  CompletedHandshake handshake = std::move(*std::exchange(entry.handshake, nullptr));
  entry.response = {};
  confirmed_keys_.add_value(ByteReader(entry.ephemeral_key).read<std::uint64_t>());
  confirmed_keys_.store_values();
  discard_handshakes(entry.peer);
  return handshake;
}

void HandshakeResponder::discard_handshakes(DeviceId peer) {
  absl::erase_if(half_open_entries_, [&](const auto& item) {
    if (item.second->peer != peer) return false;
    context_.directory.remove_route(item.first);
    item.second->handshake.reset();
    item.second->response = {};
    return true;
  });
}

void HandshakeResponder::remove_oldest_entry() {
  const Entry& entry = *entries_.front();
  if (entry.handshake != nullptr) {
    half_open_entries_.erase(entry.handshake->local_id);
    context_.directory.remove_route(entry.handshake->local_id);
  }
  entries_by_key_.erase(entry.ephemeral_key);
  entries_.pop_front();
}

void HandshakeResponder::advance(TimePoint now) {
  while (now >= get_next_timeout()) remove_oldest_entry();
}

TimePoint HandshakeResponder::get_next_timeout() const {
  return entries_.empty() ? kNever : entries_.front()->expiry_time;
}

}  // namespace roamlink
