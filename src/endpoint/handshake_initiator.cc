#include "endpoint/handshake_initiator.h"

#include <algorithm>
#include <array>
#include <utility>

#include "call_core/ip_overhead.h"
#include "call_core/pair_rules.h"

namespace roamlink {
namespace {

// The delay after each attempt. The second attempt does not wait for a response: it takes another
// home server, after the longest loss burst.
constexpr std::array<Duration, 7> kAttemptIntervals{42ms, 150ms, 42ms, 150ms, 250ms, 350ms, 450ms};
// These attempts of a call do not wait for a response.
constexpr std::size_t kUrgentAttemptCount = 2;
// From here on, handshakes take turns, so that newer ones do not hold back an older one.
constexpr std::size_t kMaxRankedAttemptCount = 4;
constexpr Duration kSearchInterval = 2s;
// The IP bytes of the requests to two servers, which are padded to the size of their answer.
constexpr std::size_t kCertificateRequestSize =
    2 * (kMaxCertificateSize + kRelayHeaderSize + kIpv4UdpHeaderSize);
// A known certificate is requested again now and then, because the device may have been replaced,
// and because the request also finds the peer on local links.
constexpr std::size_t kCertificateRefreshPeriod = 4;
// Wire version 1 answers only its own queries. About one is sent every 4 s.
constexpr std::size_t kVersion1QueryPeriod = 10;
constexpr std::size_t kMaxAddressCount = 16;

}  // namespace

HandshakeInitiator::HandshakeInitiator(const CoreContext& context, const HandshakeKeys& keys,
                                       HandshakePacer& pacer, DeviceId peer, ConnectionId local_id,
                                       std::function<void()> request_advance, TimePoint now)
    : context_(context),
      keys_(keys),
      peer_(peer),
      local_id_(local_id),
      attempt_time_(now),
      request_advance_(std::move(request_advance)),
      pacer_client_(pacer, [this](TimePoint time) { return send_attempt(time); }) {}

void HandshakeInitiator::set_certificate(const Certificate& certificate, TimePoint now) {
  if (certificate_ && certificate_->serial >= certificate.serial) return;
  certificate_ = certificate;
  noise_.reset();
  restart_attempts(now);
}

void HandshakeInitiator::add_address(const SocketAddress& address, std::optional<LinkId> link,
                                     TimePoint now) {
  const DirectAddress entry{address, link};
  if (std::ranges::find(addresses_, entry) != addresses_.end()) return;
  if (addresses_.size() == kMaxAddressCount) addresses_.erase(addresses_.begin());
  addresses_.push_back(entry);
  attempt_time_ = now;
}

void HandshakeInitiator::prefer_relay(ServerId relay) {
  if (attempt_count_ > 0) return;
  live_relay_ = relay;
  const HomeServers homes = context_.directory.get_pool_map().get_home_servers(peer_);
  first_home_index_ = static_cast<std::size_t>(std::ranges::find(homes, relay) - homes.begin());
}

void HandshakeInitiator::record_presence(TimePoint now) {
  if (std::exchange(is_peer_present_, true)) return;
  // A relay keeps the binding of a peer that has lost power, so only its first answer counts.
  pacer_client_.record_answer();
  if (demand_ == Demand::kRetry || attempt_count_ >= kAttemptIntervals.size())
    restart_attempts(now);
}

void HandshakeInitiator::restart_attempts(TimePoint now) {
  attempt_count_ = 0;
  attempt_time_ = now;
}

void HandshakeInitiator::create_initiation(TimePoint now) {
  const DeviceIdentity& identity = keys_.get_identity();
  const CandidateSet& candidates = context_.links.get_candidate_set();
  const Bytes payload = encode_handshake_payload(
      {kSupportedVersions, local_id_, encode_certificate(identity.certificate),
       keys_.compute_reset_token(local_id_), candidates, keys_.get_instance(), keys_.may_be_copy(),
       kSupportedFeatures});
  noise_ = NoiseInitiator::start_handshake(identity.get_key_pair(), certificate_->public_key,
                                           kPeerPrologue, payload, context_.random);
  if (!noise_) return;
  const ByteView message = noise_->get_initiation();
  initiation_ =
      encode_peer_datagram(HandshakeInitiation{keys_.compute_fleet_tag(message), message});
  announced_version_ = candidates.version;
  first_send_time_ = now;
}

bool HandshakeInitiator::should_use_gateways() const {
  return attempt_count_ > 0 ||
         std::ranges::none_of(context_.links.get_links(), [](const LocalLink* link) {
           return link->reaches_pool() && !link->is_silent() && !is_virtual_link(link->get_id());
         });
}

HandshakePacer::Priority HandshakeInitiator::get_priority() const {
  using enum HandshakePacer::Priority;
  const bool is_urgent = attempt_count_ < kUrgentAttemptCount;
  if (demand_ == Demand::kEmergencyCall) return is_urgent ? kEmergency : kEmergencyRepeat;
  if (demand_ == Demand::kCall) return is_urgent ? kCall : kCallRepeat;
  const bool may_be_online = demand_ == Demand::kTransfer || is_peer_present_;
  return may_be_online && attempt_count_ < kAttemptIntervals.size() ? kTransfer : kSearch;
}

std::size_t HandshakeInitiator::send_initiation(TimePoint now) {
  // A retry may make a single attempt, which must not always take the same home.
  const bool is_random = demand_ == Demand::kRetry && !live_relay_;
  const std::size_t first_index = is_random ? to_underlying(local_id_) : first_home_index_;
  if (demand_ <= Demand::kCall) context_.links.prepare_relays(peer_, now);
  std::size_t max_count = 0;
  for (const LocalLink* link : context_.links.get_links()) {
    if (is_gateway_link(link->get_id()) && !should_use_gateways()) continue;
    std::size_t count = 0;
    for (std::size_t index = 0; link->reaches_pool() && index < kHomeServerCount; ++index) {
      if (!uses_all_homes_ && index != (first_index + attempt_count_) % kHomeServerCount) continue;
      ++count;
      context_.directory.send_to_device(link->get_id(), peer_, index, TrafficClass::kHandshake,
                                        initiation_, now);
    }
    for (const DirectAddress& direct : addresses_) {
      if (direct.link.value_or(link->get_id()) == link->get_id() &&
          can_reach_address(*link, direct.address)) {
        context_.links.get_sink().send_datagram({link->get_id(), direct.address},
                                                TrafficClass::kHandshake, initiation_);
        ++count;
      }
    }
    max_count = std::max(max_count, count);
  }
  return max_count * (initiation_.size() + kRelayHeaderSize + kIpv4UdpHeaderSize);
}

void HandshakeInitiator::advance(Demand demand, TimePoint now) {
  if (demand < std::exchange(demand_, demand)) restart_attempts(now);
  if (now >= attempt_time_)
    pacer_client_.request_attempt(get_priority(), std::min(attempt_count_, kMaxRankedAttemptCount));
}

std::size_t HandshakeInitiator::send_attempt(TimePoint now) {
  std::size_t size = 0;
  const bool reaches_pool =
      std::ranges::any_of(context_.links.get_links(), &LocalLink::reaches_pool);
  if (!certificate_ || (!reaches_pool && addresses_.empty()) ||
      attempt_count_ % kCertificateRefreshPeriod == 2) {
    context_.directory.request_certificate(peer_, should_use_gateways(), now);
    size += reaches_pool ? kCertificateRequestSize : 0;
  }
  if (!reaches_pool && (attempt_count_ + 1) % kVersion1QueryPeriod == 0) {
    context_.directory.send_version_1_query(peer_, now);
  }
  if (certificate_ && !noise_) create_initiation(now);
  if (noise_) size += send_initiation(now);
  const Duration interval =
      is_searching() ? kSearchInterval
                     : kAttemptIntervals.at(std::min(attempt_count_, kAttemptIntervals.size() - 1));
  attempt_time_ = now + interval;
  ++attempt_count_;
  start_time_ = start_time_.value_or(now);
  request_advance_();
  return size;
}

std::optional<CompletedHandshake> HandshakeInitiator::handle_response(ByteView noise_message) {
  const auto completion = noise_ ? noise_->read_response(noise_message) : std::nullopt;
  auto payload = completion ? decode_handshake_payload(completion->payload) : std::nullopt;
  if (!payload) return std::nullopt;
  mismatch_ = describe_handshake_mismatch(certificate_->name, *payload);
  if (mismatch_) return std::nullopt;
  pacer_client_.record_answer();
  return CompletedHandshake{
      .peer_certificate = *certificate_,
      .local_id = local_id_,
      .protector = PacketProtector(completion->keys, payload->connection_id),
      .route_secret = derive_route_secret(completion->keys.receive_key),
      .peer_reset_token = payload->reset_token,
      .peer_instance = payload->instance,
      .paths = {std::move(payload->candidates), announced_version_, first_send_time_},
      .features = payload->features & kSupportedFeatures,
      .live_relay = live_relay_};
}

}  // namespace roamlink
