// The part of RelayServer that sends to other relays, and proves their addresses.

#include "base/address_family.h"
#include "crypto/pool_key.h"
#include "relay/relay_server.h"

namespace roamlink {
namespace {

enum class LeaseMessageType : std::uint8_t { kChallenge = 1, kResponse = 2 };

}  // namespace

void RelayServer::lease_all_relays(const SocketAddress& local_address, std::uint8_t shard_byte) {
  lease_sources_.emplace_back(local_address, shard_byte);
  update_leases();
}

void RelayServer::update_leases() {
  std::erase_if(leases_, [this](const auto& entry) {
    const auto& [server, family] = entry.first;
    const ServerInfo* info = pool_map_->find_server(server);
    return info == nullptr ||
           info->find_address(family, ServerPort::kRelay) != entry.second.get_flow().remote;
  });
  for (const auto& [local_address, shard_byte] : lease_sources_) {
    for (const ServerInfo& info : pool_map_->get_servers()) {
      if (info.id != server_id_) open_lease(info.id, local_address, shard_byte);
    }
  }
  if (!leases_.empty()) lease_time_ = kDistantPast;
}

RelayLease* RelayServer::open_lease(ServerId server, const SocketAddress& local_address,
                                    std::uint8_t shard_byte) {
  const ServerInfo* info = pool_map_->find_server(server);
  if (info == nullptr) return nullptr;
  AddressFamily family = local_address.get_family();
  if (!info->find_address(family, ServerPort::kRelay)) family = get_other_family(family);
  if (const auto entry = leases_.find({server, family}); entry != leases_.end())
    return &entry->second;
  const std::optional<SocketAddress> address = info->find_address(family, ServerPort::kRelay);
  if (!address) return nullptr;
  // The request may have come over loopback, from a TCP tunnel, so the system selects the source.
  const std::array<std::uint8_t, 16> zeros{};
  const SocketAddress source(ByteView(zeros).first(address->get_ip().size()),
                             local_address.get_port());
  return &leases_.try_emplace({server, family}, UdpFlow{*address, source}, shard_byte)
              .first->second;
}

void RelayServer::send_to_relay(ServerId server, std::uint32_t sender_serial,
                                TrafficClass traffic_class, ByteView datagram,
                                LimitExtension extension, const Input& input) {
  RelayLease* lease = open_lease(server, input.flow.local, get_shard_byte(input.datagram));
  if (lease == nullptr) {
    ++stats_.undeliverable_count;
    return;
  }
  if (traffic_class == TrafficClass::kCheck) {
    enqueue_datagram(sender_serial, {lease->get_flow(), traffic_class, datagram},
                     input.arrival_time);
  } else if (!send_leased_media(*lease, sender_serial, datagram, extension, input.arrival_time,
                                input.now)) {
    lease->hold_datagram(
        {sender_serial, extension, input.arrival_time, {datagram.begin(), datagram.end()}});
  }
  renew_lease(server, *lease, input.now);
}

bool RelayServer::send_leased_media(RelayLease& lease, std::uint32_t sender_serial,
                                    ByteView datagram, LimitExtension extension,
                                    TimePoint arrival_time, TimePoint now) {
  const TimePoint expiry_time = lease.get_expiry_time(extension, now);
  if (now >= expiry_time) return false;
  lease.record_media(now);
  enqueue_datagram(sender_serial, {lease.get_flow(), TrafficClass::kVoice, datagram}, arrival_time,
                   expiry_time);
  return true;
}

void RelayServer::renew_lease(ServerId server, RelayLease& lease, TimePoint now) {
  if (now >= lease.get_challenge_time()) {
    lease.record_challenge(now);
    std::array<std::uint8_t, 1 + sizeof(ServerId) + kAddressCookieSize> message{};
    ByteWriter writer(message);
    writer.write(LeaseMessageType::kChallenge);
    writer.write(server);
    writer.write(cookies_.issue_cookie(kRelaySerial, lease.get_flow(), now), kAddressCookieSize);
    const BindingId shard{std::uint64_t{lease.get_shard_byte()} << 8 * (kBindingIdSize - 1)};
    send_lease_message({TrafficClass::kCheck, shard, kRelaySerial, message}, lease.get_flow(), now);
  }
  lease_time_ = std::min(lease_time_, lease.get_challenge_time());
}

void RelayServer::send_lease_message(const ForwardRequest& request, const UdpFlow& flow,
                                     TimePoint arrival_time) {
  const ByteView datagram =
      seal_relay_message(request, derive_forwarding_key(pool_secret_, kRelaySerial), buffer_);
  enqueue_datagram(kRelaySerial, {flow, TrafficClass::kCheck, datagram}, arrival_time);
}

void RelayServer::handle_lease_message(ForwardRequest request, const Input& input) {
  ByteReader reader(request.packet);
  const auto type = reader.read<LeaseMessageType>();
  const auto server = reader.read<ServerId>();
  const auto cookie = reader.read<AddressCookie>(kAddressCookieSize);
  if (type == LeaseMessageType::kChallenge && server == server_id_) {
    Bytes response(request.packet.begin(), request.packet.end());
    response.front() = to_underlying(LeaseMessageType::kResponse);
    request.packet = response;
    return send_lease_message(request, input.flow, input.arrival_time);
  }
  const auto entry = leases_.find({server, input.flow.local.get_family()});
  const std::optional<TimePoint> send_time =
      type == LeaseMessageType::kResponse && entry != leases_.end()
          ? cookies_.verify_cookie(cookie, kRelaySerial, entry->second.get_flow(), input.now)
          : std::nullopt;
  if (!send_time) {
    ++stats_.unauthenticated_count;
    return;
  }
  RelayLease& lease = entry->second;
  for (const RelayLease::HeldDatagram& held : lease.accept_response(*send_time, input.now)) {
    if (!send_leased_media(lease, held.sender_serial, held.payload, held.extension,
                           held.arrival_time, input.now)) {
      ++stats_.undeliverable_count;
    }
  }
  renew_lease(server, lease, input.now);
}

}  // namespace roamlink
