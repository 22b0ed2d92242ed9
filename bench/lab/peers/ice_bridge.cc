// A UDP bridge over libwebrtc's ICE transport with its timers tuned for failover. No encryption.
// Usage: ice_bridge caller|callee STUN_ADDRESS LISTEN_PORT FORWARD_PORT
// Prints its candidates as an event, and reads the other end's from one line of stdin.

#include <p2p/base/basic_packet_socket_factory.h>
#include <p2p/base/p2p_transport_channel.h>
#include <p2p/client/basic_port_allocator.h>
#include <pc/webrtc_sdp.h>
#include <rtc_base/async_udp_socket.h>
#include <rtc_base/network.h>
#include <rtc_base/physical_socket_server.h>
#include <rtc_base/thread.h>

#include <iostream>
#include <memory>
#include <sstream>
#include <string>

namespace {

constexpr int kStunPort = 3478;
constexpr int kGatheringMs = 1000;
constexpr int kReceivingTimeoutMs = 60;
constexpr int kCheckIntervalMs = 20;
// The selected pair has priority, so at kCheckIntervalMs it would leave no check for the backups.
constexpr int kSelectedPairIntervalMs = 2 * kCheckIntervalMs;

class IceBridge : public sigslot::has_slots<> {
 public:
  IceBridge(rtc::SocketServer& sockets, bool is_caller, const std::string& stun_address,
            int listen_port, int forward_port)
      : network_manager_(&sockets),
        socket_factory_(&sockets),
        allocator_(&network_manager_, &socket_factory_, {{stun_address, kStunPort}}),
        channel_("voice", /*component=*/1, &allocator_),
        bridge_(rtc::AsyncUDPSocket::Create(&sockets, {"127.0.0.1", listen_port})),
        forward_address_("127.0.0.1", forward_port) {
    allocator_.Initialize();
    allocator_.set_flags(cricket::PORTALLOCATOR_DISABLE_TCP |
                         cricket::PORTALLOCATOR_ENABLE_SHARED_SOCKET);
    cricket::IceConfig config;
    config.continual_gathering_policy = cricket::GATHER_CONTINUALLY;
    config.receiving_timeout = kReceivingTimeoutMs;
    config.receiving_switching_delay = 0;
    config.stable_writable_connection_ping_interval = kSelectedPairIntervalMs;
    config.backup_connection_ping_interval = kCheckIntervalMs;
    config.ice_check_interval_strong_connectivity = kCheckIntervalMs;
    config.ice_check_interval_weak_connectivity = kCheckIntervalMs;
    channel_.SetIceConfig(config);
    const cricket::IceParameters caller("caller", std::string(24, 'a'), false);
    const cricket::IceParameters callee("callee", std::string(24, 'b'), false);
    channel_.SetIceRole(is_caller ? cricket::ICEROLE_CONTROLLING : cricket::ICEROLE_CONTROLLED);
    channel_.SetIceParameters(is_caller ? caller : callee);
    channel_.SetRemoteIceParameters(is_caller ? callee : caller);
    channel_.SignalCandidateGathered.connect(this, &IceBridge::handle_candidate);
    channel_.SignalWritableState.connect(this, &IceBridge::handle_writable_state);
    channel_.SignalReadPacket.connect(this, &IceBridge::handle_peer_packet);
    bridge_->SignalReadPacket.connect(this, &IceBridge::handle_bridge_packet);
    channel_.MaybeStartGathering();
  }

  void exchange_candidates() {
    std::cout << R"({"event":"description","text":")" << candidates_ << "\"}\n" << std::flush;
    std::string line;
    std::getline(std::cin, line);
    std::istringstream fields(line);
    for (std::string field; std::getline(fields, field, '|');) {
      cricket::Candidate candidate;
      if (webrtc::SdpDeserializeCandidate("voice", field, &candidate, nullptr)) {
        channel_.AddRemoteCandidate(candidate);
      }
    }
  }

 private:
  void handle_candidate(cricket::IceTransportInternal* /*transport*/,
                        const cricket::Candidate& candidate) {
    candidates_ += webrtc::SdpSerializeCandidate(candidate) + '|';
  }

  void handle_writable_state(rtc::PacketTransportInternal* /*transport*/) {
    std::cout << R"({"event":"connected"})" << '\n' << std::flush;
  }

  void handle_peer_packet(rtc::PacketTransportInternal* /*transport*/, const char* data,
                          size_t size, const int64_t& /*time*/, int /*flags*/) {
    bridge_->SendTo(data, size, forward_address_, {});
  }

  void handle_bridge_packet(rtc::AsyncPacketSocket* /*socket*/, const char* data, size_t size,
                            const rtc::SocketAddress& /*source*/, const int64_t& /*time*/) {
    channel_.SendPacket(data, size, {}, 0);
  }

  rtc::BasicNetworkManager network_manager_;
  rtc::BasicPacketSocketFactory socket_factory_;
  cricket::BasicPortAllocator allocator_;
  cricket::P2PTransportChannel channel_;
  std::unique_ptr<rtc::AsyncUDPSocket> bridge_;
  rtc::SocketAddress forward_address_;
  std::string candidates_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) {
    std::cerr << "usage: ice_bridge caller|callee STUN_ADDRESS LISTEN_PORT FORWARD_PORT\n";
    return 2;
  }
  rtc::PhysicalSocketServer sockets;
  rtc::AutoSocketServerThread thread(&sockets);
  IceBridge bridge(sockets, std::string(argv[1]) == "caller", argv[2], std::stoi(argv[3]),
                   std::stoi(argv[4]));
  thread.ProcessMessages(kGatheringMs);
  bridge.exchange_candidates();
  thread.Run();
}
