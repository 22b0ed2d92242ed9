#include "relay/relay_server.h"

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/overloaded.h"
#include "base/paced_rounds.h"
#include "crypto/pool_key.h"
#include "crypto/relay_authentication.h"
#include "relay/address_cookies.h"
#include "relay/binding_table.h"
#include "relay/hold_queue.h"
#include "relay/send_queue.h"
#include "wire/packet_header.h"
#include "wire/stun_responder.h"

namespace roamlink {
namespace {

// Longer than a usual round trip, so that one proof answers a burst of packets.
constexpr Duration kProofRequestInterval = 150ms;
constexpr Duration kSweepInterval = 5s;
// With one proof in 25 s or less, each binding is reported within its lifetime.
constexpr Duration kReportPeriod = BindingTable::kLifetime / 2;
// The cache of senders' keys restarts at this size, about 40 MB.
constexpr std::size_t kMaxCachedKeyCount = 500'000;

bool is_newer_sequence(std::uint16_t sequence, std::uint16_t reference) {
  return static_cast<std::int16_t>(sequence - reference) > 0;
}

}  // namespace

class RelayServer::Implementation {
 public:
  Implementation(const ServerIdentity& identity, RandomSource& random,
                 AddressObserver observe_address)
      : pool_secret_(identity.pool_secret),
        pool_map_(identity.pool_map),
        cookies_(random),
        observe_address_(std::move(observe_address)) {}

  void set_pool_map(std::shared_ptr<const PoolMap> pool_map, TimePoint now) {
    const bool has_same_servers = pool_map->get_servers() == pool_map_->get_servers();
    pool_map_ = std::move(pool_map);
    forwarding_keys_.clear();
    bindings_.remove_revoked(*pool_map_);
    if (!has_same_servers) request_proofs(bindings_.list_addresses(), now);
  }

  void request_proofs(const std::vector<BoundAddress>& addresses, TimePoint now) {
    proof_rounds_.start_rounds(addresses, now);
  }

  void handle_datagram(RelayRoute route, ByteView datagram, TimePoint now, Duration queue_delay) {
    ++stats_.received_count;
    if (const ByteView response = stun_.answer_request(datagram, route.remote, now);
        !response.empty()) {
      ++stats_.stun_response_count;
      // No certificate has serial 0, so all such responses together get the share of one sender.
      enqueue_datagram(0, {route, TrafficClass::kCheck, response}, now);
      return;
    }
    if (const std::optional<GatewayEnvelope> envelope = decode_gateway_envelope(datagram)) {
      route.channel = envelope->channel;
      datagram = envelope->datagram;
    }
    const std::optional<RelayMessage> message = decode_relay_message(datagram);
    if (!message) {
      ++stats_.malformed_count;
      return;
    }
    const Arrival arrival{route, datagram, now, queue_delay};
    std::visit(
        Overloaded{[&](const ForwardRequest& request) { handle_request(request, arrival); },
                   [&](const BindRequest& request) { handle_request(request, arrival); },
                   [&](const CertificateRequest& request) { handle_request(request, arrival); },
                   [&](const auto& /*response*/) { ++stats_.malformed_count; }},
        *message);
  }

  std::optional<RelayOutput> poll_datagram(TimePoint now) {
    std::optional<RelayOutput> output = send_queue_.pop_datagram(now);
    if (output) {
      ++stats_.sent_count;
      stats_.sent_byte_count += output->payload.size();
    }
    return output;
  }

  [[nodiscard]] bool has_output() const { return !send_queue_.is_empty(); }

  void advance(TimePoint now) {
    while (const auto address = proof_rounds_.poll_recipient(now))
      send_proof_request(*address, now);
    if (now < sweep_time_) return;
    bindings_.remove_expired(now);
    hold_queue_.remove_expired(now);
    sweep_time_ = bindings_.get_binding_count() == 0 ? kNever : now + kSweepInterval;
  }

  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(sweep_time_, proof_rounds_.get_next_timeout());
  }

  [[nodiscard]] RelayStats get_stats() const {
    RelayStats stats = stats_;
    stats.device_count = bindings_.get_device_count();
    stats.binding_count = bindings_.get_binding_count();
    stats.undeliverable_count += hold_queue_.get_expired_count();
    stats.expired_count = send_queue_.get_expired_count();
    return stats;
  }

 private:
  struct Arrival {
    const RelayRoute& route;
    ByteView datagram;
    TimePoint time;
    Duration queue_delay;
  };

  /// Returns the forwarding key of `serial` if that unrevoked member sent `datagram`, else null.
  const SymmetricKey* authenticate_sender(std::uint32_t serial, ByteView datagram) {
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

  void handle_request(const ForwardRequest& request, const Arrival& arrival) {
    const SymmetricKey* key = authenticate_sender(request.sender_serial, arrival.datagram);
    if (key == nullptr) return;
    if (const auto* device = std::get_if<DeviceId>(&request.destination)) {
      forward_to_device(*device, request, arrival.time);
      return;
    }
    const BindingId id = std::get<BindingId>(request.destination);
    Binding* binding = bindings_.find_binding(id);
    if (binding != nullptr) {
      if (!forward_to_binding(id, *binding, request, arrival.time)) {
        hold_packet(request, arrival.time);
      }
    } else if (is_media_packet(request.packet)) {
      // Media follows an answered challenge, so this binding is not one whose proof is in flight.
      ++stats_.undeliverable_count;
      send_reply(UnknownBinding{id}, request.sender_serial, *key, arrival);
    } else {
      hold_packet(request, arrival.time);
    }
  }

  void forward_to_device(DeviceId device, const ForwardRequest& request, TimePoint now) {
    if (is_media_packet(request.packet)) {
      ++stats_.malformed_count;
      return;
    }
    for (const BindingId id : bindings_.get_device_bindings(device)) {
      forward_to_binding(id, *bindings_.find_binding(id), request, now);
    }
    // The device may be proving a new address at this moment.
    hold_queue_.hold_packet(request, now);
  }

  /// Returns false if the packet is media and the binding's proof is too old for that.
  bool forward_to_binding(BindingId id, Binding& binding, const ForwardRequest& request,
                          TimePoint now) {
    if (now >= binding.media_expiry_time) {
      // Also after a handshake, so that an idle device is ready for the media that follows.
      request_proof(id, binding, now);
      if (is_media_packet(request.packet)) return false;
    }
    enqueue_datagram(request.sender_serial, {binding.route, request.traffic_class, request.packet},
                     now);
    return true;
  }

  void hold_packet(const ForwardRequest& request, TimePoint now) {
    if (!hold_queue_.hold_packet(request, now)) ++stats_.undeliverable_count;
  }

  void request_proof(BindingId id, Binding& binding, TimePoint now) {
    if (now - binding.proof_request_time < kProofRequestInterval) return;
    binding.proof_request_time = now;
    send_proof_request(binding.get_address(id), now);
  }

  void send_proof_request(const BoundAddress& address, TimePoint now) {
    const SymmetricKey key = derive_binding_key(pool_secret_, address.serial, address.device);
    const ByteView datagram = seal_relay_message(ProofRequest{address.binding}, key, buffer_);
    enqueue_datagram(address.serial, {address.route, TrafficClass::kCheck, datagram}, now);
  }

  void handle_request(const BindRequest& request, const Arrival& arrival) {
    const SymmetricKey key = derive_binding_key(pool_secret_, request.serial, request.device);
    Binding* binding = bindings_.find_binding(request.binding);
    if (!verify_relay_tag(arrival.datagram, key) || pool_map_->is_revoked(request.serial) ||
        (binding != nullptr &&
         (binding->serial != request.serial || binding->device != request.device))) {
      ++stats_.unauthenticated_count;
      return;
    }
    if (binding != nullptr && !is_newer_sequence(request.sequence, binding->sequence)) {
      ++stats_.replayed_count;
      return;
    }
    const bool is_new = binding == nullptr;
    const std::optional<BindStatus> status = apply_bind_request(request, binding, arrival);
    if (!status) return;
    const SocketAddress& source = arrival.route.remote;
    BindResponse response{request.binding, request.sequence, *status,
                          cookies_.issue_cookie(request.serial, arrival.route, arrival.time),
                          source};
    if (*status == BindStatus::kChallenge) {
      send_reply(response, request.serial, key, arrival);
      return;
    }
    response.pool_map_epoch = pool_map_->get_epoch();
    const ByteView datagram = seal_relay_message(response, key, buffer_);
    enqueue_datagram(request.serial, {arrival.route, TrafficClass::kCheck, datagram}, arrival.time);
    release_packets(hold_queue_.take_packets(request.binding, arrival.time), arrival.route);
    if (is_new) {
      release_packets(hold_queue_.copy_packets(request.device, arrival.time), arrival.route);
    }
  }

  /// Returns the status to report, or `std::nullopt` if the table is full.
  std::optional<BindStatus> apply_bind_request(const BindRequest& request, Binding* binding,
                                               const Arrival& arrival) {
    if (binding != nullptr && (binding->route.remote != arrival.route.remote ||
                               binding->route.channel != arrival.route.channel)) {
      // The device has lost the bound address, which may already belong to another.
      binding->media_expiry_time = kDistantPast;
      return BindStatus::kChallenge;
    }
    const std::optional<TimePoint> cookie_time =
        cookies_.verify_cookie(request.cookie, request.serial, arrival.route, arrival.time);
    if (!cookie_time) return BindStatus::kChallenge;

    const Binding proven{
        .route = arrival.route,
        .media_expiry_time = arrival.time - arrival.queue_delay + kMediaLeaseDuration,
        .proof_time = arrival.time,
        .cookie_time = *cookie_time,
        .device = request.device,
        .serial = request.serial,
        .sequence = request.sequence,
        .link = binding != nullptr ? binding->link : request.link};
    const bool is_report_due =
        binding == nullptr || binding->proof_time.time_since_epoch() / kReportPeriod !=
                                  arrival.time.time_since_epoch() / kReportPeriod;
    if (binding != nullptr) {
      *binding = proven;
    } else {
      const BindingTable::InsertResult result = bindings_.insert_binding(request.binding, proven);
      if (result == BindingTable::InsertResult::kSuperseded) return BindStatus::kChallenge;
      if (result == BindingTable::InsertResult::kFull) {
        ++stats_.overflow_count;
        return std::nullopt;
      }
      sweep_time_ = std::min(sweep_time_, arrival.time + kSweepInterval);
    }
    ++stats_.proof_count;
    if (is_report_due && observe_address_) observe_address_(proven.get_address(request.binding));
    store_certificate(request);
    return bindings_.find_certificate(request.device).empty()
               ? BindStatus::kProvenWithoutCertificate
               : BindStatus::kProven;
  }

  /// Recipients verify the signature, and a device can spoil only its own entry.
  void store_certificate(const BindRequest& request) {
    if (request.certificate.empty()) return;
    const std::optional<Certificate> certificate = decode_certificate(request.certificate);
    if (certificate && certificate->serial == request.serial) {
      bindings_.store_certificate(request.device, request.certificate);
    }
  }

  void release_packets(const std::vector<HeldPacket>& packets, const RelayRoute& route) {
    for (const HeldPacket& held : packets) {
      enqueue_datagram(held.sender_serial, {route, held.traffic_class, held.packet},
                       held.arrival_time);
    }
  }

  void handle_request(const CertificateRequest& request, const Arrival& arrival) {
    const SymmetricKey* key = authenticate_sender(request.sender_serial, arrival.datagram);
    const ByteView certificate = bindings_.find_certificate(request.peer);
    if (key == nullptr || certificate.empty()) return;
    send_reply(CertificateResponse{certificate}, request.sender_serial, *key, arrival);
  }

  /// Answers an unproven source address, unless the answer is larger than the request.
  void send_reply(const RelayMessage& message, std::uint32_t serial, const SymmetricKey& key,
                  const Arrival& arrival) {
    const ByteView datagram = seal_relay_message(message, key, buffer_);
    if (datagram.size() > arrival.datagram.size()) {
      ++stats_.malformed_count;
      return;
    }
    const TrafficClass traffic_class = std::holds_alternative<CertificateResponse>(message)
                                           ? TrafficClass::kRegistration
                                           : TrafficClass::kCheck;
    enqueue_datagram(serial, {arrival.route, traffic_class, datagram}, arrival.time);
  }

  void enqueue_datagram(std::uint32_t serial, RelayOutput output, TimePoint arrival_time) {
    if (output.route.channel != 0) {
      ByteWriter writer(envelope_buffer_);
      encode_gateway_envelope({output.route.channel, output.payload}, writer);
      output.payload = writer.get_written();
    }
    if (!send_queue_.push_datagram(serial, output, arrival_time)) ++stats_.overflow_count;
  }

  SymmetricKey pool_secret_;
  std::shared_ptr<const PoolMap> pool_map_;
  AddressCookies cookies_;
  AddressObserver observe_address_;
  PacedRounds<BoundAddress> proof_rounds_;
  /// By serial, for unrevoked members that have sent an authentic datagram.
  absl::flat_hash_map<std::uint32_t, SymmetricKey> forwarding_keys_;
  StunResponder stun_;
  BindingTable bindings_;
  HoldQueue hold_queue_;
  SendQueue send_queue_;
  TimePoint sweep_time_ = kNever;
  RelayStats stats_;
  DatagramBuffer buffer_{};
  /// An envelope is smaller than the header that the relay removes from a packet.
  DatagramBuffer envelope_buffer_{};
};

RelayServer::RelayServer(const ServerIdentity& identity, RandomSource& random,
                         AddressObserver observe_address)
    : implementation_(
          std::make_unique<Implementation>(identity, random, std::move(observe_address))) {}

RelayServer::~RelayServer() = default;

void RelayServer::set_pool_map(std::shared_ptr<const PoolMap> pool_map, TimePoint now) {
  implementation_->set_pool_map(std::move(pool_map), now);
}

void RelayServer::request_proofs(const std::vector<BoundAddress>& addresses, TimePoint now) {
  implementation_->request_proofs(addresses, now);
}

void RelayServer::handle_datagram(const RelayRoute& route, ByteView datagram, TimePoint now,
                                  Duration queue_delay) {
  implementation_->handle_datagram(route, datagram, now, queue_delay);
}

std::optional<RelayOutput> RelayServer::poll_datagram(TimePoint now) {
  return implementation_->poll_datagram(now);
}

bool RelayServer::has_output() const { return implementation_->has_output(); }

void RelayServer::advance(TimePoint now) { implementation_->advance(now); }

TimePoint RelayServer::get_next_timeout() const { return implementation_->get_next_timeout(); }

RelayStats RelayServer::get_stats() const { return implementation_->get_stats(); }

}  // namespace roamlink
