#include "relay/relay_server.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "crypto/pool_key.h"
#include "wire/datagram_type.h"
#include "wire/packet_header.h"

namespace roamlink {
namespace {

// With one proof in 25 s or less, each binding is reported within its lifetime.
constexpr Duration kReportPeriod = BindingTable::kLifetime / 2;
// The cache of senders' keys restarts at this size, about 40 MB.
constexpr std::size_t kMaxCachedKeyCount = 500'000;

/// A request for a recent proof is a handover of every link.
Delivery make_delivery(const ForwardRequest& request, TimePoint now) {
  Delivery delivery;
  if (const auto* id = std::get_if<BindingId>(&request.destination))
    delivery.link = static_cast<LinkId>(to_underlying(*id) % kMaxLinkCount);
  if (request.needs_recent_proof)
    delivery.handover = {.unanswered_time = kDistantPast, .receive_time = now};
  return delivery;
}

bool withdraws_certificate(const BindRequest& request) {
  return std::ranges::equal(request.certificate, kWithdrawnCertificate);
}

std::int64_t get_report_period_index(TimePoint time) {
  return time.time_since_epoch() / kReportPeriod;
}

}  // namespace

RelayServer::RelayServer(const ServerIdentity& identity, RandomSource& random,
                         AddressObserver observe_address, ShardDispatcher dispatch_datagram)
    : server_id_(identity.server_id),
      pool_secret_(identity.pool_secret),
      pool_map_(identity.pool_map),
      cookies_(random),
      observe_address_(std::move(observe_address)),
      dispatch_datagram_(std::move(dispatch_datagram)) {}

void RelayServer::set_pool_map(std::shared_ptr<const PoolMap> pool_map, TimePoint now) {
  const bool has_same_servers = pool_map->get_servers() == pool_map_->get_servers();
  pool_map_ = std::move(pool_map);
  forwarding_keys_.clear();
  bindings_.remove_revoked(*pool_map_);
  flows_.remove_revoked(*pool_map_);
  if (has_same_servers) return;
  update_leases();
  request_proofs(bindings_.list_addresses(), now);
}

void RelayServer::request_proofs(const std::vector<BoundAddress>& addresses, TimePoint now) {
  proof_rounds_.start_rounds(addresses, now);
}

void RelayServer::handle_datagram(UdpFlow flow, ByteView datagram, TimePoint now,
                                  Duration queue_delay, TimePoint receive_time) {
  ++stats_.received_count;
  if (const ByteView response = stun_.answer_request(datagram, flow.remote, now);
      !response.empty()) {
    ++stats_.stun_response_count;
    // No certificate has serial 0, so all such responses together get the share of one sender.
    enqueue_datagram(0, {flow, TrafficClass::kCheck, response}, now - queue_delay);
    return;
  }
  if (const std::optional<GatewayEnvelope> envelope = decode_gateway_envelope(datagram)) {
    flow.channel = envelope->channel;
    datagram = envelope->datagram;
  }
  const Input input{flow, datagram, now - queue_delay, now, std::min(receive_time, now)};
  if (const std::optional<HopRequest> request = decode_hop_request(datagram)) {
    std::visit([&](const auto& each) { handle_request(each, input); }, *request);
    return;
  }
  const std::optional<RelayMessage> message = decode_relay_message(datagram);
  if (!message) {
    ++stats_.malformed_count;
    return;
  }
  std::visit(Overloaded{[&](const ForwardRequest& request) { handle_request(request, input); },
                        [&](const FanOutRequest& request) { handle_request(request, input); },
                        [&](const BindRequest& request) { handle_request(request, input); },
                        [&](const CertificateRequest& request) { handle_request(request, input); },
                        [&](const auto& /*response*/) { ++stats_.malformed_count; }},
             *message);
}

std::optional<RelayOutput> RelayServer::poll_datagram(TimePoint now) {
  std::optional<RelayOutput> output = send_queue_.pop_datagram(now);
  if (output) {
    ++stats_.sent_count;
    stats_.sent_byte_count += output->payload.size();
  }
  return output;
}

void RelayServer::advance(TimePoint now) {
  while (const auto address = proof_rounds_.poll_recipient(now)) send_proof_request(*address, now);
  if (now >= lease_time_) {
    lease_time_ = kNever;
    for (auto& [key, lease] : leases_) renew_lease(key.first, lease, now);
  }
  if (now < sweep_time_) return;
  bindings_.remove_expired(now);
  hold_queue_.remove_expired(now);
  flows_.remove_expired(now);
  absl::erase_if(downlinks_, [&](const auto& entry) { return entry.second.is_expired(now); });
  const bool is_empty =
      bindings_.get_binding_count() == 0 && flows_.get_flow_count() == 0 && downlinks_.empty();
  sweep_time_ = is_empty ? kNever : now + kSweepInterval;
}

TimePoint RelayServer::get_next_timeout() const {
  return std::min({sweep_time_, lease_time_, proof_rounds_.get_next_timeout()});
}

RelayStats RelayServer::get_stats() const {
  RelayStats stats = stats_;
  stats.device_count = bindings_.get_device_count();
  stats.binding_count = bindings_.get_binding_count();
  stats.route_count = bindings_.get_route_count();
  stats.flow_count = flows_.get_flow_count();
  stats.downlink_count = downlinks_.size();
  stats.undeliverable_count += hold_queue_.get_expired_count();
  stats.expired_count += send_queue_.get_expired_count();
  return stats;
}

const SymmetricKey* RelayServer::authenticate_sender(std::uint32_t serial, ByteView datagram) {
  if (const auto cached = forwarding_keys_.find(serial); cached != forwarding_keys_.end()) {
    if (verify_relay_tag(datagram, cached->second)) return &cached->second;
  } else if (const SymmetricKey key = derive_forwarding_key(pool_secret_, serial);
             verify_relay_tag(datagram, key) && !pool_map_->is_revoked(serial)) {
    if (forwarding_keys_.size() >= kMaxCachedKeyCount) forwarding_keys_.clear();
    return &forwarding_keys_.emplace(serial, key).first->second;
  }
  ++stats_.unauthenticated_count;
  return nullptr;
}

void RelayServer::handle_request(const ForwardRequest& request, const Input& input) {
  if (authenticate_sender(request.sender_serial, input.datagram) == nullptr) return;
  if (request.sender_serial == kRelaySerial) return handle_lease_message(request, input);
  accept_packet(request, input);
}

void RelayServer::accept_packet(const ForwardRequest& request, const Input& input) {
  // It would expire in the send queue, but first cause a request for a proof.
  if (input.now - input.arrival_time > kMaxRequestWait) {
    ++stats_.expired_count;
    return;
  }
  if (const auto* device = std::get_if<DeviceId>(&request.destination)) {
    forward_to_device(*device, request, input);
    return;
  }
  const BindingId id = std::get<BindingId>(request.destination);
  Binding* binding = bindings_.find_binding_or_sibling(id);
  const std::optional<PacketHeader> header =
      binding != nullptr ? decode_packet_header(request.packet) : std::nullopt;
  if (header) {
    const Downlink::Packet packet{request.packet,
                                  header,
                                  request.sender_serial,
                                  request.traffic_class,
                                  make_delivery(request, input.now),
                                  input.arrival_time};
    if (!forward_to_downlink(binding->device, packet, input.now))
      hold_packet(binding->device, packet, input.now);
    return;
  }
  if (binding != nullptr && make_binding_id(binding->device, binding->link) == id &&
      forward_to_binding(*binding, request, input)) {
    return;
  }
  if (!hold_queue_.hold_packet(request, make_delivery(request, input.now), input.arrival_time,
                               input.now))
    ++stats_.undeliverable_count;
}

void RelayServer::forward_to_device(DeviceId device, const ForwardRequest& request,
                                    const Input& input) {
  if (is_media_packet(request.packet)) {
    ++stats_.malformed_count;
    return;
  }
  for (const BindingId id : bindings_.get_device_bindings(device)) {
    forward_to_binding(*bindings_.find_binding(id), request, input);
  }
  // The device may be proving a new address at this moment.
  hold_queue_.hold_packet(request, {}, input.arrival_time, input.now);
}

bool RelayServer::forward_to_binding(Binding& binding, const ForwardRequest& request,
                                     const Input& input) {
  const TimePoint now = input.now;
  if (binding.has_moved) return false;
  // An idle device is then ready for the media that follows a handshake.
  if (now - binding.proof_time >= kMediaLeaseDuration &&
      now - binding.proof_request_time >= kProofRequestInterval) {
    binding.proof_request_time = now;
    send_proof_request(binding.get_address(), now);
  }
  send_to_binding(binding, request.sender_serial, request.traffic_class, request.packet,
                  input.arrival_time, now);
  return true;
}

void RelayServer::send_to_binding(const Binding& binding, std::uint32_t sender_serial,
                                  TrafficClass traffic_class, ByteView packet,
                                  TimePoint arrival_time, TimePoint now) {
  if (classify_datagram(packet.front()) != DatagramProtocol::kConnection) {
    enqueue_datagram(sender_serial, {binding.flow, traffic_class, packet}, arrival_time);
    return;
  }
  send_packet(binding,
              {.bytes = packet,
               .sender_serial = sender_serial,
               .traffic_class = traffic_class,
               .arrival_time = arrival_time},
              binding.hop->record_packet(/*has_media=*/false, /*requests_report=*/false, {}, now),
              kNever);
}

void RelayServer::send_proof_request(const BoundAddress& address, TimePoint now,
                                     bool requires_cookie) {
  const SymmetricKey key = derive_binding_key(pool_secret_, address.serial, address.device);
  const ProofRequest request{address.link, cookies_.issue_cookie(address.serial, address.flow, now),
                             requires_cookie};
  const ByteView datagram = seal_relay_message(request, key, buffer_);
  enqueue_datagram(address.serial, {address.flow, TrafficClass::kCheck, datagram}, now);
}

void RelayServer::handle_request(const BindRequest& request, const Input& input) {
  using Outcome = BindingTable::Outcome;
  const SymmetricKey key = derive_binding_key(pool_secret_, request.serial, request.device);
  if (!verify_relay_tag(input.datagram, key) || pool_map_->is_revoked(request.serial)) {
    ++stats_.unauthenticated_count;
    return;
  }
  if ((request.features & kHopFeature) == 0) {
    ++stats_.malformed_count;
    return;
  }
  const TimePoint now = input.now;
  const BindingId id = make_binding_id(request.device, request.link);
  const Binding* previous = bindings_.find_binding(id);
  const bool is_report_due = previous != nullptr && get_report_period_index(previous->proof_time) !=
                                                        get_report_period_index(input.arrival_time);
  const Outcome outcome = bindings_.apply_request(
      {request, key, input.flow,
       cookies_.verify_cookie(request.cookie, request.serial, input.flow, now), input.arrival_time,
       now});
  if (outcome == Outcome::kReplayed || outcome == Outcome::kFull) {
    ++(outcome == Outcome::kReplayed ? stats_.replayed_count : stats_.overflow_count);
    return;
  }
  BindResponse response{request.link, request.sequence, BindStatus::kChallenge,
                        cookies_.issue_cookie(request.serial, input.flow, now), input.flow.remote};
  response.features = request.features & kSupportedFeatures;
  if (outcome == Outcome::kChallenged) {
    send_reply(response, request.serial, key, input);
    return;
  }

  const Binding& binding = *bindings_.find_binding(id);
  ++stats_.proof_count;
  sweep_time_ = std::min(sweep_time_, now + kSweepInterval);
  if ((is_report_due || outcome == Outcome::kBound) && observe_address_) {
    observe_address_(binding.get_address());
  }
  response.time = {now.time_since_epoch() + wall_clock_offset_, max_wall_clock_error_};
  response.status =
      store_certificate(request) ? BindStatus::kProven : BindStatus::kProvenWithoutCertificate;
  // The process that stops may have run on a copy of an online device's identity.
  if (withdraws_certificate(request)) {
    for (const BoundAddress& address : bindings_.take_displaced_addresses(binding))
      send_proof_request(address, now);
  }
  response.pool_map_epoch = pool_map_->get_epoch();
  response.covers_routes = binding.route_revision > 0;
  enqueue_datagram(request.serial,
                   {input.flow, TrafficClass::kCheck, seal_relay_message(response, key, buffer_)},
                   input.arrival_time);
  release_packets(binding, outcome == Outcome::kBound, now);
}

bool RelayServer::store_certificate(const BindRequest& request) {
  // Recipients verify the signature, and a device can spoil only its own entry.
  const std::optional<Certificate> certificate =
      request.certificate.empty() ? std::nullopt : decode_certificate(request.certificate);
  if (certificate && certificate->serial == request.serial) {
    bindings_.store_certificate(request.device, request.certificate);
  } else if (withdraws_certificate(request)) {
    bindings_.store_certificate(request.device, {});
  }
  return !bindings_.find_certificate(request.device).empty();
}

void RelayServer::release_packets(const Binding& binding, bool is_new_address, TimePoint now) {
  release_to_downlink(binding, now);
  if (!is_new_address) return;
  for (const HeldPacket& held : hold_queue_.copy_packets(binding.device, now)) {
    send_to_binding(binding, held.sender_serial, held.traffic_class, held.packet, held.arrival_time,
                    now);
  }
}

void RelayServer::handle_request(const CertificateRequest& request, const Input& input) {
  const SymmetricKey* key = authenticate_sender(request.sender_serial, input.datagram);
  const ByteView certificate = bindings_.find_certificate(request.peer);
  if (key == nullptr || certificate.empty()) return;
  send_reply(CertificateResponse{certificate}, request.sender_serial, *key, input);
}

void RelayServer::send_reply(const RelayMessage& message, std::uint32_t serial,
                             const SymmetricKey& key, const Input& input) {
  const ByteView datagram = seal_relay_message(message, key, buffer_);
  if (datagram.size() > input.datagram.size()) {
    ++stats_.malformed_count;
    return;
  }
  const TrafficClass traffic_class = std::holds_alternative<CertificateResponse>(message)
                                         ? TrafficClass::kRegistration
                                         : TrafficClass::kCheck;
  enqueue_datagram(serial, {input.flow, traffic_class, datagram}, input.arrival_time);
}

void RelayServer::enqueue_datagram(std::uint32_t serial, RelayOutput output, TimePoint arrival_time,
                                   TimePoint expiry_time) {
  if (output.flow.channel != 0) {
    ByteWriter writer(envelope_buffer_);
    encode_gateway_envelope({output.flow.channel, output.payload}, writer);
    if (!writer.is_valid()) {
      ++stats_.malformed_count;
      return;
    }
    output.payload = writer.get_written();
  }
  if (!send_queue_.push_datagram(serial, output, arrival_time, expiry_time))
    ++stats_.overflow_count;
}

}  // namespace roamlink
