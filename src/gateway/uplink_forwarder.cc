#include "gateway/uplink_forwarder.h"

#include <algorithm>
#include <tuple>

#include "base/random.h"
#include "crypto/relay_authentication.h"
#include "gateway/relay_request.h"
#include "wire/datagram_type.h"
#include "wire/hop_messages.h"
#include "wire/packet_header.h"

namespace roamlink {
namespace {

// Longer than a registry takes to answer or refuse.
constexpr Duration kRegistryReplyTimeout = 3s;
// A client repeats a bind request no sooner than this, except for its hedges.
constexpr Duration kBindRetryDelay = 110ms;
// While the gateway talks, it measures its uplink's queue this often.
constexpr Duration kAdaptationInterval = ForwardingLimiter::kAdaptationInterval;
// Bridges the pauses of a conversation, so that each talkspurt starts with the adapted limit.
// A refused talkspurt sends nothing for up to 8 s.
constexpr Duration kOwnVoiceMemory = 10s;
// A standby carries a few copies after each burst of loss, so it has only short pauses to move in.
constexpr Duration kMinVoicePause = 1s;
// While a client has voice and a choice of uplinks, each is measured at most this often.
constexpr Duration kMeasurementInterval = 1500ms;
// An uplink that has failed must work for this long before a client moves back by choice.
constexpr Duration kProbationDuration = 10s;
// Bridges the pauses of a client's conversation, so that its uplink does not change with each.
constexpr Duration kClientVoiceMemory = 10s;

/// Relays add no traffic class to what they forward, so it is read from the packet's header.
TrafficClass classify_relayed_packet(ByteView packet) {
  if (is_hop_message(packet)) return TrafficClass::kFeedback;
  if (is_file_packet(packet)) return TrafficClass::kFile;
  if (is_media_packet(packet)) return TrafficClass::kVoice;
  const std::optional<PacketHeader> header = decode_packet_header(packet);
  if (!header) return TrafficClass::kCheck;
  return header->space == PacketSpace::kRealtime ? TrafficClass::kFeedback : TrafficClass::kFile;
}

}  // namespace

UplinkForwarder::UplinkForwarder(const GatewayContext& context, TunnelTable& tunnels)
    : context_(context),
      tunnels_(tunnels),
      outbound_limiter_(get_forwarding_rate(context.settings)),
      inbound_limiter_(get_forwarding_rate(context.settings)) {}

UplinkForwarder::Client* UplinkForwarder::find_client(TunnelId tunnel) {
  const auto client = std::ranges::find(clients_, tunnel, &Client::tunnel);
  return client == clients_.end() ? nullptr : &*client;
}

std::uint16_t UplinkForwarder::generate_channel() const {
  while (true) {
    const auto channel = generate_random<std::uint16_t>(context_.random);
    if (channel != 0 && std::ranges::count(clients_, channel, &Client::channel) == 0)
      return channel;
  }
}

Uplinks UplinkForwarder::list_usable_uplinks(LinkId link) const {
  Uplinks usable;
  if (!context_.settings.forwards_for_neighbors) return usable;
  const LocalLink* carrier = context_.links.find_link(link);
  for (Uplink uplink : uplinks_) {
    uplink.offer.is_metered |= carrier != nullptr && carrier->config.is_metered;
    if (uplink.is_confirmed && uplink.id != link) usable.push_back(uplink);
  }
  // A dependent uplink may run over `link` itself.
  if (std::ranges::all_of(usable, &Uplink::is_dependent) &&
      std::ranges::count(uplinks_, link, &Uplink::id) > 0) {
    usable.clear();
  }
  return usable;
}

void UplinkForwarder::set_uplinks(const Uplinks& uplinks, TimePoint now) {
  for (const Uplink& uplink : uplinks_) {
    if (uplink.is_confirmed && std::ranges::count(uplinks, uplink.id, &Uplink::id) == 0)
      probation_end_times_[uplink.id] = kNever;
  }
  uplinks_ = uplinks;
  for (auto& [id, end_time] : probation_end_times_) {
    if (end_time == kNever && std::ranges::count(uplinks, id, &Uplink::id) > 0)
      end_time = now + kProbationDuration;
  }
  std::erase_if(clients_, [&](const Client& client) {
    return tunnels_.find_tunnel(client.tunnel) == nullptr;
  });
  for (Client& client : clients_) {
    if (assign_uplink(client, *tunnels_.find_tunnel(client.tunnel), now)) send_status(client, now);
  }
  publish_offers(now);
}

void UplinkForwarder::evict_spare_client(TimePoint now) {
  const auto spare = std::ranges::find_if(clients_, &Client::is_spare);
  if (spare == clients_.end()) return;
  tunnels_.send_message(spare->tunnel, tunnel::UplinkStatus{}, now);
  remove_client(spare->tunnel);
}

void UplinkForwarder::publish_offers(TimePoint now) {
  const bool has_slot =
      clients_.size() < kMaxClientCount || std::ranges::any_of(clients_, &Client::is_spare);
  for (const LocalLink* link : context_.links.get_links()) {
    UplinkOffers offers;
    for (const Uplink& uplink : list_usable_uplinks(link->get_id())) {
      if (offers.size() == kMaxUplinkOfferCount || !has_slot) break;
      offers.emplace_back(uplink.offer).is_slow = uplink.server_rtt > kMaxVoiceUplinkRtt;
    }
    context_.directory.set_offered_uplinks(link->get_id(), offers, now);
  }
}

bool UplinkForwarder::assign_uplink(Client& client, const Tunnel& tunnel, TimePoint now) {
  const Uplinks usable = list_usable_uplinks(tunnel.route.link);
  const std::optional<Uplink> previous = std::exchange(client.uplink, std::nullopt);
  if (usable.empty()) return previous.has_value();
  // A metered uplink carries no files, so it replaces a slow unmetered one only for voice.
  const auto is_slow = [&](const Uplink& uplink) {
    return std::ranges::any_of(usable, [&](const Uplink& other) {
      return (client.has_voice || uplink.offer.is_metered || !other.offer.is_metered) &&
             uplink.server_rtt > std::max(kMaxVoiceUplinkRtt, other.server_rtt + kMinUplinkRttGain);
    });
  };
  const bool keeps_previous = previous && (client.has_voice || !client.is_metered_for_voice);
  const bool has_files = client.purpose == tunnel::UplinkPurpose::kFiles;
  const auto may_flap = [&](const Uplink& uplink) {
    const auto probation = probation_end_times_.find(uplink.id);
    return previous && previous->id != uplink.id && probation != probation_end_times_.end() &&
           now < probation->second;
  };
  const Uplink& best = *std::ranges::min_element(usable, {}, [&](const Uplink& uplink) {
    // The client chose an uplink that does not fail with its other route.
    const bool returns_to_choice = now - client.voice_time > kMinVoicePause &&
                                   uplink.offer.kind == client.preferred.kind && !may_flap(uplink);
    return std::tuple(
        is_slow(uplink), client.has_voice && may_flap(uplink), has_files && uplink.offer.is_metered,
        !returns_to_choice, !keeps_previous || previous->id != uplink.id,
        uplink.offer != client.preferred, uplink.is_dependent, uplink.offer.is_metered);
  });
  client.is_metered_for_voice =
      best.offer.is_metered && std::ranges::any_of(usable, [&](const Uplink& uplink) {
        return !uplink.offer.is_metered && client.has_voice && is_slow(uplink);
      });
  client.uplink = best;
  if (previous && previous->id == best.id && previous->offer == best.offer) return false;
  ++client.generation;
  return true;
}

void UplinkForwarder::send_status(const Client& client, TimePoint now) {
  tunnel::UplinkStatus status{client.generation};
  if (client.uplink) status.uplink = client.uplink->offer;
  tunnels_.send_message(client.tunnel, status, now);
}

void UplinkForwarder::handle_request(const Tunnel& tunnel, const tunnel::UplinkRequest& request,
                                     TimePoint now) {
  Client* client = find_client(tunnel.id);
  if (client == nullptr) {
    // A neighbor has one gateway link, so its earlier tunnel is abandoned.
    std::erase_if(clients_, [&](const Client& other) {
      const Tunnel* other_tunnel = tunnels_.find_tunnel(other.tunnel);
      return other_tunnel == nullptr || other_tunnel->peer == tunnel.peer;
    });
    if (clients_.size() == kMaxClientCount && request.purpose != tunnel::UplinkPurpose::kSpare) {
      evict_spare_client(now);
    }
    if (clients_.size() == kMaxClientCount) {
      tunnels_.send_message(tunnel.id, tunnel::UplinkStatus{}, now);
      tunnels_.release_uplink(tunnel.id);
      return;
    }
    const ForwardingLimiter limiter(get_forwarding_rate(context_.settings) / 2);
    client = &clients_.emplace_back(Client{.tunnel = tunnel.id,
                                           .channel = generate_channel(),
                                           .preferred = request.preferred,
                                           .outbound_limiter = limiter,
                                           .inbound_limiter = limiter});
  }
  client->purpose = request.purpose;
  assign_uplink(*client, tunnel, now);
  publish_offers(now);
  send_status(*client, now);
}

void UplinkForwarder::remove_client(TunnelId tunnel) {
  if (find_client(tunnel) == nullptr) return;  // The device itself may be this tunnel's client.
  std::erase_if(clients_, [&](const Client& client) { return client.tunnel == tunnel; });
  tunnels_.release_uplink(tunnel);
}

void UplinkForwarder::record_own_datagram(const Route& route, TrafficClass traffic_class,
                                          TimePoint now) {
  if (traffic_class == TrafficClass::kRegistration) own_registration_time_ = now;
  const auto uses_link = [&](const Client& client) {
    return client.uplink && client.uplink->id == route.link;
  };
  if (traffic_class == TrafficClass::kVoice && std::ranges::any_of(clients_, uses_link)) {
    own_voice_time_ = now;
  }
}

void UplinkForwarder::protect_own_voice(LinkId uplink, TimePoint now) {
  if (context_.links.find_link(uplink) == nullptr) return;
  const LinkFeedback feedback = context_.links.get_feedback(uplink);
  const bool has_own_voice = now - own_voice_time_ <= kOwnVoiceMemory;
  if (has_own_voice) outbound_limiter_.follow_budget(feedback.decrease_time, now);
  const LinkReachability& reachability = context_.directory.get_reachability(uplink);
  const TimePoint cut_time = outbound_limiter_.get_provisional_cut_time();
  const bool awaits_sample = cut_time != kNever && reachability.sample_send_time < cut_time;
  // A request that is unanswered after one interval counts as a long delay.
  if (awaits_sample && now - cut_time < kAdaptationInterval) {
    adaptation_time_ = cut_time;
    context_.directory.refresh_bindings(uplink, now);
    return;
  }
  if (cut_time == kNever && now - adaptation_time_ < kAdaptationInterval) return;
  const bool has_recent_sample = now - adaptation_time_ < 2 * kAdaptationInterval;
  const bool has_timely_frames = feedback.timely_time > adaptation_time_;
  adaptation_time_ = now;
  if (!has_own_voice) {
    outbound_limiter_.restore_rate(now);
    return;
  }
  // A lower outbound rate cannot shorten the downlink's part of the delay.
  const Duration delay = awaits_sample
                             ? now - cut_time
                             : reachability.queueing_delay - reachability.min_downlink_queue;
  outbound_limiter_.adapt_rate(has_recent_sample ? std::max(delay, Duration{}) : Duration{},
                               has_timely_frames, now);
  context_.directory.refresh_bindings(uplink, now);
}

void UplinkForwarder::measure_uplinks(const Tunnel& tunnel, TimePoint now) {
  if (now - measurement_time_ < kMeasurementInterval) return;
  const Uplinks usable = list_usable_uplinks(tunnel.route.link);
  if (usable.size() < 2) return;
  measurement_time_ = now;
  for (const Uplink& uplink : usable) context_.directory.refresh_bindings(uplink.id, now);
}

void UplinkForwarder::watch_bind_request(Client& client, LinkId uplink, TimePoint now) {
  // An idle gateway would otherwise notice the loss of its uplink only at its next burst.
  if (client.unanswered_time != kNever && now - client.unanswered_time > kBindRetryDelay) {
    context_.directory.refresh_bindings(uplink, now);
  }
  client.unanswered_time = std::min(client.unanswered_time, now);
}

void UplinkForwarder::forward_to_server(const Tunnel& tunnel, const tunnel::ServerDatagram& carried,
                                        TimePoint now) {
  Client* client = find_client(tunnel.id);
  if (client != nullptr) {
    // No frame leaves on a path that is too slow, but the call's state does.
    if (carried.traffic_class == TrafficClass::kVoice ||
        carried.traffic_class == TrafficClass::kFeedback) {
      client->voice_time = now;
    }
    const bool has_voice = now - client->voice_time < kClientVoiceMemory;
    // The client's periodic checks apply the end of a probation.
    if ((std::exchange(client->has_voice, has_voice) != has_voice ||
         carried.traffic_class == TrafficClass::kCheck) &&
        assign_uplink(*client, tunnel, now))
      send_status(*client, now);
    if (has_voice) measure_uplinks(tunnel, now);
  }
  if (client == nullptr || !client->uplink) {
    tunnels_.send_message(tunnel.id, tunnel::UplinkStatus{}, now);
    return;
  }
  const Uplink uplink = *client->uplink;
  const std::optional<Route> route =
      find_server_route(context_.directory, uplink.id, {carried.server, carried.is_registry});
  const std::optional<RelayRequestKind> kind = classify_relay_request(carried.datagram);
  const bool is_registry =
      classify_datagram(carried.datagram.front()) == DatagramProtocol::kRegistry;
  if (!route || (carried.is_registry ? !is_registry : !kind)) {
    ++context_.drops.malformed_count;
    return;
  }
  const bool is_file = kind == RelayRequestKind::kFile;
  if (is_file || kind == RelayRequestKind::kVoice || outbound_limiter_.is_loaded(now))
    protect_own_voice(uplink.id, now);
  const TrafficClass traffic_class = carried.traffic_class;
  if (is_file) {
    const auto send = [this, relay = *route, channel = client->channel](ByteView datagram,
                                                                        TimePoint /*now*/) {
      send_to_relay(relay, TrafficClass::kFile, {channel, datagram});
    };
    if (uplink.offer.is_metered ||
        !outbound_limiter_.queue_file_datagram(carried.datagram, send, now)) {
      ++context_.drops.rate_limited_count;
    }
  } else if (!client->outbound_limiter.admit_datagram(traffic_class, carried.datagram.size(),
                                                      now) ||
             !outbound_limiter_.admit_datagram(traffic_class, carried.datagram.size(), now)) {
    ++context_.drops.rate_limited_count;
  } else if (kind) {
    if (kind == RelayRequestKind::kBind) watch_bind_request(*client, uplink.id, now);
    send_to_relay(*route, traffic_class, {client->channel, carried.datagram});
  } else {
    client->registry_request_times[carried.server] = now;
    context_.links.send_gateway_datagram(*route, traffic_class, carried.datagram);
  }
}

void UplinkForwarder::send_to_relay(const Route& route, TrafficClass traffic_class,
                                    const GatewayEnvelope& envelope) {
  DatagramBuffer buffer;
  ByteWriter writer(buffer);
  encode_gateway_envelope(envelope, writer);
  if (writer.is_valid() && context_.links.find_link(route.link) != nullptr) {
    context_.links.send_gateway_datagram(route, traffic_class, writer.get_written());
  }
}

void UplinkForwarder::send_to_client(Client& client, const tunnel::ServerDatagram& carried,
                                     TimePoint now) {
  const std::size_t size = carried.datagram.size();
  if (client.inbound_limiter.admit_datagram(carried.traffic_class, size, now) &&
      inbound_limiter_.admit_datagram(carried.traffic_class, size, now)) {
    tunnels_.send_message(client.tunnel, carried, now);
  } else {
    ++context_.drops.rate_limited_count;
  }
}

void UplinkForwarder::forward_from_relay(const Route& route, const GatewayEnvelope& envelope,
                                         TimePoint now) {
  const auto client = std::ranges::find(clients_, envelope.channel, &Client::channel);
  const std::optional<ServerId> server = context_.directory.find_relay(route.remote);
  if (client == clients_.end() || !server || !client->uplink || client->uplink->id != route.link) {
    ++context_.drops.unauthenticated_count;
    return;
  }
  client->unanswered_time = kNever;
  tunnel::ServerDatagram carried{/*is_outbound=*/false, classify_relayed_packet(envelope.datagram),
                                 *server,
                                 /*is_registry=*/false, envelope.datagram};
  if (carried.traffic_class == TrafficClass::kVoice) client->voice_time = now;
  if (!is_file_packet(envelope.datagram)) {
    send_to_client(*client, carried, now);
    return;
  }
  const auto send = [this, carried, id = client->tunnel](ByteView datagram,
                                                         TimePoint send_time) mutable {
    carried.datagram = datagram;
    tunnels_.send_message(id, carried, send_time);
  };
  if (client->uplink->offer.is_metered ||
      !inbound_limiter_.queue_file_datagram(envelope.datagram, send, now)) {
    ++context_.drops.rate_limited_count;
  }
}

void UplinkForwarder::advance(TimePoint now) {
  outbound_limiter_.advance(now);
  inbound_limiter_.advance(now);
}

TimePoint UplinkForwarder::get_next_timeout(TimePoint now) const {
  return std::min(outbound_limiter_.get_next_timeout(now), inbound_limiter_.get_next_timeout(now));
}

bool UplinkForwarder::forward_from_registry(const Route& route, ByteView reply, TimePoint now) {
  if (clients_.empty()) return false;
  const std::optional<ServerPortId> port = find_server_port(context_.directory, route.remote);
  if (!port || !port->is_registry) return false;
  bool is_forwarded = false;
  for (Client& client : clients_) {
    const auto request = client.registry_request_times.find(port->server);
    if (request != client.registry_request_times.end() &&
        now - request->second < kRegistryReplyTimeout) {
      send_to_client(client,
                     {/*is_outbound=*/false, TrafficClass::kRegistration, port->server,
                      /*is_registry=*/true, reply},
                     now);
      is_forwarded = true;
    }
  }
  return is_forwarded && now - own_registration_time_ >= kRegistryReplyTimeout;
}

}  // namespace roamlink
