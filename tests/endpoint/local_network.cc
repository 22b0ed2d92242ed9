#include "endpoint/local_network.h"

#include <gtest/gtest.h>

namespace roamlink::test {
namespace {

/// An IPv6 address ends with the four bytes of the IPv4 address.
SocketAddress get_address(const Phone& phone, LinkId link,
                          AddressFamily family = AddressFamily::kIpv4) {
  Bytes ip{0x20, 0x01,
           0x0d, 0xb8,
           0,    1,
           0,    0,
           0,    0,
           0,    0,
           10,   to_underlying(link),
           0,    phone.host_number};
  return {ByteView(ip).last(family == AddressFamily::kIpv4 ? 4 : ip.size()), 4000};
}

}  // namespace

Phone& LocalNetwork::add_phone(const std::string& name, DevicePermissions permissions) {
  Phone& phone = phones_.emplace_back();
  phone.identity =
      std::make_shared<DeviceIdentity>(fleet_.issue_device(name, random_, permissions));
  phone.host_number = static_cast<std::uint8_t>(phones_.size());
  phone.settings.tuning = tuning_;
  restart_phone(phone);
  return phone;
}

void LocalNetwork::restart_phone(Phone& phone) {
  phone.core.reset();
  phone.storage.discard_tasks();
  phone.core = std::make_unique<EndpointCore>(
      phone.identity, EndpointEnvironment{phone.sink, random_, phone.cache, phone.storage},
      phone.settings, now);
  for (std::size_t index = 0; index < segments.size(); ++index)
    add_link(phone, static_cast<LinkId>(index));
}

void LocalNetwork::add_link(Phone& phone, LinkId link) {
  const std::size_t index = to_underlying(link);
  LinkConfig config{
      fmt::format("link{}", index), segments.at(index).kind, {get_address(phone, link)}};
  if (phone.has_ipv6) config.addresses.push_back(get_address(phone, link, AddressFamily::kIpv6));
  ASSERT_TRUE(phone.core->add_link(link, config, now));
}

void LocalNetwork::revoke_phone(const Phone& phone) {
  ASSERT_TRUE(fleet_.revoke_serials(std::array{phone.identity->certificate.serial}));
  if (pool_) pool_->set_pool_map(fleet_.get_pool_map(), now);
}

void LocalNetwork::start_pool() {
  const auto send = [this](const SocketAddress& source, const SocketAddress& destination,
                           const Bytes& payload) {
    const ByteView ip = destination.get_ip().last(4);
    const LinkId link{ip[1]};
    Phone& receiver = phones_.at(ip[3] - 1);
    if (now < receiver.pool_return_time) return;
    const Transit transit{&receiver, {{link, source}, {}, payload}};
    transits_.emplace(now + segments.at(to_underlying(link)).delay + receiver.pool_delay +
                          get_route_delay(transit),
                      transit);
  };
  pool_.emplace(fleet_, random_, send, now);
}

void LocalNetwork::send_to_pool(const Phone& sender, const RecordedDatagram& datagram) {
  const std::optional<Duration> delay = find_uplink_delay(sender, datagram);
  if (!delay) return;
  const SocketAddress source =
      get_address(sender, datagram.route.link, datagram.route.remote.get_family());
  uplink_transits_.emplace(now + *delay, std::pair(source, datagram));
  deliver_uplink_transits();
}

void LocalNetwork::deliver_uplink_transits() {
  while (!uplink_transits_.empty() && uplink_transits_.begin()->first <= now) {
    const auto [source, datagram] = uplink_transits_.extract(uplink_transits_.begin()).mapped();
    pool_->handle_datagram(source, datagram.route.remote, datagram.payload, now);
  }
}

void LocalNetwork::route_datagram(const Phone& sender, const RecordedDatagram& datagram) {
  const auto& [link, destination] = datagram.route;
  const Segment& segment = segments.at(to_underlying(link));
  if (!sender.can_send || datagram.payload.size() > segment.max_datagram_size) return;
  if (pool_) {
    if (segment.is_up && now >= sender.pool_return_time) send_to_pool(sender, datagram);
    if (!keeps_direct_routes) return;
  }
  for (Phone& receiver : phones_) {
    const bool is_addressed = destination == get_address(receiver, link) ||
                              destination.get_scope() == AddressScope::kMulticast;
    if (!is_addressed || &receiver == &sender || !segment.is_up) continue;
    const Route route{link, get_address(sender, link)};
    transits_.emplace(now + segment.delay + sender.uplink_delay,
                      Transit{&receiver, {route, datagram.traffic_class, datagram.payload}});
  }
}

void LocalNetwork::advance_phone(Phone& phone) {
  for (auto& [arrival_time, datagram] : std::exchange(phone.socket_backlog, {}))
    phone.core->handle_datagram(datagram.route, datagram.payload, arrival_time, now);
  phone.core->advance(now);
  while (std::optional<Event> event = phone.core->poll_event()) {
    const auto* ready = std::get_if<FrameReadyEvent>(&*event);
    if (ready == nullptr) {
      phone.events.push_back(std::move(*event));
      continue;
    }
    while (const auto frame = phone.core->receive_frame(ready->call, now)) {
      phone.deliveries.push_back({ready->call, frame->sequence, now, frame->is_fallback,
                                  std::string(frame->speaker), frame->deadline});
    }
  }
  for (const RecordedDatagram& datagram : phone.sink.take_datagrams()) {
    phone.sent_datagrams.emplace_back(now, datagram);
    route_datagram(phone, datagram);
  }
}

void LocalNetwork::run_for(Duration duration) {
  const TimePoint end_time = now + duration;
  for (int step_count = 0;; ++step_count) {
    ASSERT_LT(step_count, 1'000'000) << "a timer does not advance";
    for (; !transits_.empty() && transits_.begin()->first <= now;
         transits_.erase(transits_.begin())) {
      Transit& transit = transits_.begin()->second;
      if (!transit.receiver->can_receive) continue;
      if (transit.receiver->is_paused) {
        transit.receiver->socket_backlog.emplace_back(now, transit.datagram);
        continue;
      }
      modify_transit(transit);
      history.push_back(transit);
      transit.receiver->core->handle_datagram(transit.datagram.route, transit.datagram.payload,
                                              now);
    }
    deliver_uplink_transits();
    TimePoint next_time = end_time;
    for (Phone& phone : phones_) {
      if (phone.is_paused) continue;
      advance_phone(phone);
      next_time = std::min(next_time, phone.core->get_next_timeout());
    }
    if (pool_) next_time = std::min(next_time, pool_->advance(now));
    if (now == end_time) return;
    if (!transits_.empty()) next_time = std::min(next_time, transits_.begin()->first);
    if (!uplink_transits_.empty()) next_time = std::min(next_time, uplink_transits_.begin()->first);
    now = std::max(now, next_time);
  }
}

void LocalNetwork::talk(Phone& phone, CallId call, int frame_count) {
  for (int index = 0; index < frame_count; ++index) {
    ASSERT_TRUE(phone.core->send_frame(call, Bytes(80), {}, now));
    run_for(20ms);
  }
}

CallId LocalNetwork::connect(Phone& caller, const Phone& callee) {
  const CallId call = caller.core->open_call(callee.identity->certificate.name, {}, now).value();
  run_for(5s);
  return call;
}

}  // namespace roamlink::test
