#include <algorithm>

#include "call_core/internal/local_links_implementation.h"
#include "crypto/hop_authentication.h"
#include "wire/datagram_type.h"

namespace roamlink {
namespace {

// A round trip to a relay with this much queue shows that answers of peers are being dropped.
constexpr Duration kOverloadQueueDelay = 120ms;
// After a link returns, its connections try the relays of their peers in turn.
constexpr Duration kReturnSearchDuration = 10s;

call_core::RelayStream::Content classify_content(const PacketHeader& header) {
  using enum call_core::RelayStream::Content;
  if (!header.has_media) return kControl;
  return header.space == PacketSpace::kRealtime ? kVoice : kFile;
}

}  // namespace

call_core::LinkTable& call_core::get_link_table(LocalLinks& links) {
  return links.get_implementation();
}

LocalLinks::LocalLinks(const CoreContext& context, const Sinks& sinks)
    : implementation_(std::make_unique<Implementation>(context, sinks)) {}

LocalLinks::~LocalLinks() = default;

void LocalLinks::add_link(LinkId id, const LinkConfig& config, bool has_sessions, TimePoint now) {
  implementation_->add_link(id, config, has_sessions, now);
  implementation_->candidates.mark_stale();
}

void LocalLinks::update_link(LinkId id, const LinkConfig& config, TimePoint now) {
  implementation_->update_link(id, config, now);
  implementation_->candidates.mark_stale();
}

void LocalLinks::remove_link(LinkId id, TimePoint now) {
  implementation_->remove_link(id, now);
  implementation_->candidates.mark_stale();
}

std::span<const LocalLink* const> LocalLinks::get_links() const {
  return implementation_->get_links();
}

const LocalLink* LocalLinks::find_link(LinkId id) const { return implementation_->find_link(id); }

LinkFeedback LocalLinks::get_feedback(LinkId id) const {
  return implementation_->get_monitor(id).get_feedback(implementation_->get_advance_time());
}

Duration LocalLinks::get_max_backlog() const {
  Duration backlog{};
  for (const call_core::LinkSnapshot& link : implementation_->get_snapshots()) {
    if (!find_link(link.id)->is_silent()) backlog = std::max(backlog, link.backlog);
  }
  return backlog;
}

const CandidateSet& LocalLinks::get_candidate_set() const {
  return implementation_->candidates.get_set();
}

ByteView LocalLinks::get_encoded_candidate_set() const {
  return implementation_->candidates.get_encoded_set();
}

bool LocalLinks::has_reached_pool() const {
  return std::ranges::any_of(
      get_links(), [](const LocalLink* link) { return link->candidates.pool_delay != Duration{}; });
}

TimePoint LocalLinks::get_rebind_time() const {
  return implementation_->candidates.get_rebind_time();
}

bool LocalLinks::has_overloaded_return(TimePoint time, TimePoint now) const {
  return std::ranges::any_of(get_links(), [&](const LocalLink* link) {
    const LinkId id = link->get_id();
    const LinkReachability& reachability = implementation_->context.directory.get_reachability(id);
    const call_core::MonitoredLink& monitored = *implementation_->find_link(id);
    // A full queue may drop every request, and then leaves no sample of its delay.
    return monitored.return_time > time && !link->is_silent() &&
           (implementation_->get_monitor(id).is_uplink_congested(now) ||
            reachability.queueing_delay > kOverloadQueueDelay ||
            (monitored.relay_receive_time >= monitored.return_time &&
             (!reachability.is_responsive || now - monitored.return_time < kReturnSearchDuration)));
  });
}

MutableByteView LocalLinks::handle_relay_datagram(const Route& route, ServerId relay,
                                                  MutableByteView datagram, TimePoint now) {
  implementation_->pending_trailer.reset();
  if (call_core::MonitoredLink* link = implementation_->find_link(route.link))
    link->relay_receive_time = now;
  if (is_hop_message(datagram)) {
    implementation_->handle_flow_report(route.link, relay, datagram, now);
    return {};
  }
  if (classify_datagram(datagram.front()) != DatagramProtocol::kConnection ||
      datagram.size() <= kHopTrailerSize) {
    return datagram;
  }
  if (const SymmetricKey* key = implementation_->context.directory.find_hop_key(relay)) {
    if (const std::optional<HopTrailer> trailer = open_hop_trailer(datagram, *key, route.link))
      implementation_->pending_trailer = {route.link, relay, *trailer};
  }
  return datagram.first(datagram.size() - kHopTrailerSize);
}

bool LocalLinks::accept_trailer(const PacketHeader& header, TimePoint now) {
  const auto pending = std::exchange(implementation_->pending_trailer, std::nullopt);
  if (pending) {
    implementation_->handle_trailer(pending->link, pending->relay, pending->trailer,
                                    classify_content(header), now);
  }
  return pending.has_value();
}

void LocalLinks::record_reception(LinkId id, TimePoint now) {
  implementation_->record_reception(id, now);
}

void LocalLinks::prepare_relays(DeviceId peer, TimePoint now) {
  for (const ServerId relay :
       implementation_->context.directory.get_pool_map().get_home_servers(peer)) {
    implementation_->get_leases().record_need(relay, call_core::FirstHopLeases::Need::kPrimary,
                                              now);
  }
}

void LocalLinks::handle_reachability_change() { implementation_->candidates.mark_stale(); }

void LocalLinks::set_connection_count(std::size_t connection_count, TimePoint now) {
  implementation_->set_connection_count(connection_count, now);
}

// Proofs, registrations and handshakes cannot wait, and their senders limit them.
DatagramSink& LocalLinks::get_sink() { return implementation_->sinks.routed; }

void LocalLinks::send_gateway_datagram(const Route& route, TrafficClass traffic_class,
                                       ByteView datagram) {
  call_core::MonitoredLink* link = implementation_->find_link(route.link);
  if (link != nullptr &&
      (traffic_class == TrafficClass::kVoice || traffic_class == TrafficClass::kFile))
    link->monitor.record_forwarded_media(implementation_->get_advance_time());
  implementation_->sinks.physical.send_datagram(route, traffic_class, datagram);
}

void LocalLinks::flush_packets(TimePoint now) { implementation_->flush_packets(now); }

CandidateChange LocalLinks::advance(bool has_calls, TimePoint now) {
  implementation_->advance(has_calls, now);
  return implementation_->candidates.update_set(*implementation_,
                                                implementation_->context.directory, now);
}

TimePoint LocalLinks::get_next_timeout() const { return implementation_->get_next_timeout(); }

}  // namespace roamlink
