#include "bench_phone.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "base/ids.h"

namespace roamlink {
namespace {

constexpr std::array kLinkKinds{LinkKind::kWifi, LinkKind::kMesh};
constexpr std::uint8_t kNetworkPrefix = 10;

void require_success(const Result<void>& result) {
  if (!result) throw std::runtime_error(result.error().message);
}

}  // namespace

SocketAddress get_phone_address(std::size_t phone_index, LinkId link) {
  return {std::array<std::uint8_t, 4>{kNetworkPrefix, to_underlying(link), 0, 1},
          static_cast<std::uint16_t>(phone_index + 1)};
}

BenchPhone::BenchPhone(const Identities& identities, std::size_t index, SendFunction send)
    : identities_(identities),
      send_(std::move(send)),
      random_(index),
      core_(identities[index], {*this, random_, cache_, storage_}, {}, kStartTime) {
  for (std::size_t link_index = 0; link_index < kLinkKinds.size(); ++link_index) {
    const auto link = static_cast<LinkId>(link_index);
    require_success(core_.add_link(
        link, {"link", kLinkKinds.at(link_index), {get_phone_address(index, link)}}, kStartTime));
  }
}

TimePoint BenchPhone::handle_input(const PhoneInput& input) {
  const TimePoint now = input.time;
  if (input.kind == PhoneInput::Kind::kDatagram) {
    std::copy_n(input.datagram.begin(), input.datagram_size, buffer_.begin());
    core_.handle_datagram(input.route, MutableByteView(buffer_).first(input.datagram_size), now);
  } else if (input.kind == PhoneInput::Kind::kFrame) {
    require_success(
        core_.send_frame(calls_.at(input.index), ByteView(buffer_).first(kFrameSize), {}, now));
  } else if (input.kind == PhoneInput::Kind::kOpenCall) {
    open_call(input.index, now);
  }
  core_.advance(now);
  while (const std::optional<Event> event = core_.poll_event()) {
    if (const auto* ready = std::get_if<FrameReadyEvent>(&*event)) {
      while (core_.receive_frame(ready->call, now)) ++delivered_count_;
    } else if (const auto* incoming = std::get_if<IncomingCallEvent>(&*event)) {
      calls_.push_back(incoming->call);
    }
  }
  return core_.get_next_timeout();
}

void BenchPhone::send_datagram(const Route& route, TrafficClass /*traffic_class*/,
                               ByteView payload) {
  if (route.remote.get_ip().front() == kNetworkPrefix) send_(route, payload);
}

void BenchPhone::open_call(std::size_t peer_index, TimePoint now) {
  const DeviceIdentity& peer = *identities_[peer_index];
  // Stands in for the peer's beacon, which would reach every phone on the link.
  cache_.store_value(fmt::format("peer-{:016x}", to_underlying(peer.device_id)),
                     encode_certificate(peer.certificate));
  require_success(core_.add_peer_candidate(peer.certificate.name,
                                           get_phone_address(peer_index, LinkId{0}), now));
  calls_.push_back(core_.open_call(peer.certificate.name, {}, now).value());
}

}  // namespace roamlink
