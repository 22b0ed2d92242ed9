#include "platform/traversal/server_authentication.h"

#include <list>
#include <system_error>

#include "base/time_util.h"
#include "crypto/noise.h"
#include "crypto/pool_key.h"
#include "crypto/random_sources.h"
#include "platform/io/clock.h"
#include "platform/stream/stream_connection.h"
#include "platform/stream/tcp_socket.h"
#include "wire/registry_messages.h"

namespace roamlink {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr int kAttemptCount = 4;

/// One handshake with one address on one link.
class HandshakeAttempt {
 public:
  HandshakeAttempt(EventLoop& loop, NoiseInitiator initiator, const SocketAddress& remote,
                   Callback on_success)
      : loop_(loop),
        initiator_(std::move(initiator)),
        remote_(remote),
        on_success_(std::move(on_success)) {}

  void open_udp_socket(const SocketAddress& source, const OpenLink& link) {
    if (auto socket = UdpSocket::open({.address = source.with_port(0),
                                       .interface_index = link.interface_index,
                                       .hook = link.get_socket_hook()})) {
      udp_socket_ = std::move(*socket);
      watcher_.emplace(loop_, udp_socket_->get_descriptor(), [this] {
        for (const ReceivedDatagram& datagram : udp_socket_->receive_batch(batch_)) {
          handle_reply(datagram.payload, udp_cookie_);
        }
      });
    }
  }

  void open_connection(const SocketAddress& source, const OpenLink& link, Bytes preface) {
    if (auto socket = connect_tcp_socket(remote_, source, link.interface_index, kDefaultSegmentSize,
                                         link.get_socket_hook())) {
      const auto handle_frames = [this](std::span<const StreamFrame> frames) {
        for (const StreamFrame& frame : frames) handle_reply(frame.payload, tcp_cookie_);
      };
      connection_.emplace(
          loop_, std::move(*socket), std::nullopt, std::move(preface),
          StreamConnection::Listener{handle_frames, [this] { connection_.reset(); }});
    }
  }

  void send_requests() {
    if (udp_socket_) udp_socket_->send_datagram(remote_, encode_request(udp_cookie_));
    if (!connection_) return;
    connection_->queue_frame(StreamChannel::kRegistry, FramePriority::kControl,
                             encode_request(tcp_cookie_), read_clock());
    connection_->flush();
  }

 private:
  [[nodiscard]] Bytes encode_request(std::uint64_t cookie) const {
    return encode_unsealed_datagram({.type = RegistryDatagramType::kHandshakeRequest,
                                     .cookie = cookie,
                                     .noise_message = initiator_.get_initiation()});
  }

  void handle_reply(ByteView datagram, std::uint64_t& cookie) {
    const std::optional<UnsealedRegistryDatagram> reply = decode_unsealed_datagram(datagram);
    if (!reply) return;
    if (reply->type == RegistryDatagramType::kCookie) {
      cookie = reply->cookie;
    } else if (initiator_.read_response(reply->noise_message)) {
      on_success_();
    }
  }

  EventLoop& loop_;
  NoiseInitiator initiator_;
  SocketAddress remote_;
  Callback on_success_;
  std::uint64_t udp_cookie_ = 0;
  std::uint64_t tcp_cookie_ = 0;
  ReceiveBatch batch_{1};
  std::optional<UdpSocket> udp_socket_;
  std::optional<DescriptorWatcher> watcher_;
  std::optional<StreamConnection> connection_;
};

}  // namespace

std::optional<SocketAddress> find_authentic_address(const ServerInfo& server,
                                                    std::span<const SocketAddress> addresses,
                                                    Transports transports,
                                                    const NetworkSnapshot& network) try {
  EventLoop loop;
  SystemRandom random;
  AddressTranslator translator;
  translator.set_nat64_prefix(network.nat64_prefix);
  std::optional<SocketAddress> result;
  std::list<HandshakeAttempt> attempts;
  for (const SocketAddress& address : addresses) {
    // A separate handshake for each address, so that one cannot present the response of another.
    const std::optional<NoiseInitiator> initiator = NoiseInitiator::start_handshake(
        network.identity->get_key_pair(), server.public_key, as_byte_view(kPoolHandshakePrologue),
        encode_pool_key_request({network.identity->certificate}), random);
    const auto record_success = [&] {
      result = result.value_or(address);
      loop.stop();
    };
    for (const OpenLink& link : network.links) {
      const auto remote = translator.to_wire_address(address, link.uses_nat64());
      const auto source = remote ? link.find_address(remote->get_family()) : std::nullopt;
      if (!initiator || !remote || !source) continue;
      HandshakeAttempt& attempt = attempts.emplace_back(loop, *initiator, *remote, record_success);
      attempt.open_connection(*source, link, encode_stream_preface(server.public_key));
      if (transports == Transports::kTcpAndUdp) attempt.open_udp_socket(*source, link);
    }
  }
  Timer timer(loop, [&] { loop.stop(); });
  for (int count = 0; count < kAttemptCount && !result && !attempts.empty(); ++count) {
    for (HandshakeAttempt& attempt : attempts) attempt.send_requests();
    timer.set_deadline(read_clock() + kRetryInterval);
    loop.run();
  }
  return result;
} catch (const std::system_error&) {
  return std::nullopt;  // The process has no descriptors left.
}

}  // namespace roamlink
