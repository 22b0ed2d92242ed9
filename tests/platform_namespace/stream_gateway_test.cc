#include "server/stream_service/stream_gateway.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "crypto/pool_key.h"
#include "crypto/relay_authentication.h"
#include "namespace_test.h"
#include "platform/io/clock.h"
#include "platform/socket_helpers.h"
#include "platform/stream/tcp_socket.h"
#include "support/result_matchers.h"
#include "wire/relay_messages.h"

namespace roamlink::test {
namespace {

constexpr std::uint16_t kRegistryPort = 7400;
constexpr std::uint16_t kTlsPort = 7443;
// One write of a client is one segment, and so arrives in one read.
constexpr int kSegmentSize = 32'000;

SocketAddress make_address(std::uint16_t port) {
  return parse_address("127.0.0.1:0").with_port(port);
}

Bytes make_preface(std::uint8_t key_byte = 1) { return encode_stream_preface(Bytes(32, key_byte)); }

/// A device's end of a connection.
struct Client {
  explicit Client(bool uses_tls, Bytes preface = make_preface(),
                  std::string_view source = "127.0.0.1:0") {
    connection.emplace(
        loop,
        connect_tcp_socket(make_address(uses_tls ? kTlsPort : kRegistryPort), parse_address(source),
                           0, kSegmentSize)
            .value(),
        uses_tls ? std::optional(
                       TlsSession::create_client(create_tls_client_context().value(), "a.test"))
                 : std::nullopt,
        std::move(preface),
        StreamConnection::Listener{.on_frames =
                                       [this](std::span<const StreamFrame> frames) {
                                         for (const auto& [channel, payload] : frames) {
                                           received.emplace_back(
                                               channel, Bytes(payload.begin(), payload.end()));
                                         }
                                       },
                                   .on_close = [this] { connection.reset(); }});
  }

  /// Runs the loop until `is_done` or the timeout, and returns `is_done()`.
  bool run_until(const std::function<bool()>& is_done) {
    Timer timer(loop, [this] { loop.stop(); });
    for (const TimePoint end = read_clock() + kWaitTimeout; !is_done() && read_clock() < end;) {
      timer.set_deadline(read_clock() + 1ms);
      loop.run();
    }
    return is_done();
  }

  /// Returns whether the connection became established, as opposed to closed.
  bool wait_for_outcome() {
    EXPECT_TRUE(run_until([this] { return !connection || connection->is_established(); }));
    return connection.has_value();
  }

  void send_payload(StreamChannel channel, const Bytes& payload) {
    connection->queue_frame(channel, FramePriority::kControl, payload, read_clock());
    connection->flush();
  }

  /// Has a mock relay answer a request of this client with a BindResponse.
  void receive_bind_response(BindStatus status) {
    UdpSocket relay = UdpSocket::open({make_address(kRegistryPort + 1)}).value();
    send_payload(StreamChannel::kRelay, Bytes{1});
    ASSERT_TRUE(run_until([&] { return is_readable(relay.get_descriptor()); }));
    const SocketAddress remote = receive_datagrams(relay, 1).at(0).remote;
    Bytes response(kMaxDatagramSize);
    ByteWriter writer(response);
    encode_relay_message(BindResponse{.status = status, .observed_address = remote}, writer);
    response.resize(writer.get_size() + kRelayTagSize);
    relay.send_datagram(remote, response);
    ASSERT_TRUE(run_until([&] { return !received.empty(); }));
    received.clear();
  }

  EventLoop loop;
  std::optional<StreamConnection> connection;
  std::vector<std::pair<StreamChannel, Bytes>> received;
};

class StreamGatewayTest : public NamespaceTest, public testing::WithParamInterface<bool> {
 protected:
  static Result<std::unique_ptr<StreamGateway>> start_gateway(std::size_t max_count = 2) {
    return StreamGateway::start({.bind_addresses = {parse_address("0.0.0.0:0")},
                                 .registry_port = kRegistryPort,
                                 .relay_port = kRegistryPort + 1,
                                 .tls_port = kTlsPort,
                                 .host = "a.test",
                                 .preface = make_preface(),
                                 .max_connection_count = max_count});
  }
};

TEST_P(StreamGatewayTest, CarriesDatagramsOfBothServicesAndNoOthers) {
  const auto gateway = start_gateway().value();
  Client client(GetParam());
  ASSERT_TRUE(client.wait_for_outcome());
  for (const StreamChannel channel : {StreamChannel::kRegistry, StreamChannel::kRelay}) {
    UdpSocket service =
        UdpSocket::open({make_address(kRegistryPort + static_cast<int>(channel))}).value();
    client.send_payload(channel, Bytes(kMaxDatagramSize, 1));
    ASSERT_TRUE(client.run_until([&] { return is_readable(service.get_descriptor()); }));
    const CopiedDatagram request = receive_datagrams(service, 1).at(0);
    EXPECT_EQ(request.payload, Bytes(kMaxDatagramSize, 1));

    open_loopback_socket().send_datagram(request.remote, Bytes{2});
    service.send_datagram(request.remote, Bytes{3});
    ASSERT_TRUE(client.run_until([&] { return !client.received.empty(); }));
    EXPECT_THAT(std::exchange(client.received, {}),
                testing::ElementsAre(std::pair(channel, Bytes{3})));
  }
}

TEST_P(StreamGatewayTest, ClosesConnectionMeantForAnotherServer) {
  const auto gateway = start_gateway().value();
  EXPECT_FALSE(Client(GetParam(), make_preface(2)).wait_for_outcome());
}

TEST_P(StreamGatewayTest, RefusesConnectionsBeyondLimitUntilOneEnds) {
  const auto gateway = start_gateway().value();
  Client first(GetParam());
  Client second(GetParam());
  ASSERT_TRUE(first.wait_for_outcome() && second.wait_for_outcome());
  first.receive_bind_response(BindStatus::kProven);
  second.receive_bind_response(BindStatus::kProven);
  EXPECT_FALSE(Client(GetParam()).wait_for_outcome());
  second.connection.reset();
  ASSERT_TRUE(first.run_until([&] { return gateway->get_connection_count() == 1; }));
  EXPECT_TRUE(Client(GetParam()).wait_for_outcome());
}

TEST_P(StreamGatewayTest, UnauthenticatedHostDisplacesOnlyItsOwnConnections) {
  const auto gateway = start_gateway(4).value();
  Client authenticated(GetParam());
  Client other_host(GetParam(), make_preface(), "127.0.0.2:0");
  ASSERT_TRUE(authenticated.wait_for_outcome() && other_host.wait_for_outcome());
  authenticated.receive_bind_response(BindStatus::kProven);
  std::array<std::optional<Client>, 6> others;
  for (std::optional<Client>& client : others) {
    ASSERT_TRUE(client.emplace(GetParam()).wait_for_outcome());
    client->receive_bind_response(BindStatus::kChallenge);
  }
  EXPECT_TRUE(others[3]->run_until([&] { return !others[3]->connection; }));
  EXPECT_EQ(gateway->get_connection_count(), 4);
  for (Client* client : {&authenticated, &other_host}) {
    client->receive_bind_response(BindStatus::kProven);
  }
}

TEST_P(StreamGatewayTest, SurvivesClientOfAnotherProtocol) {
  const auto gateway = start_gateway().value();
  const FileDescriptor socket =
      connect_tcp_socket(make_address(GetParam() ? kTlsPort : kRegistryPort), make_address(0), 0)
          .value();
  const std::string_view request = "GET / HTTP/1.1\r\nHost: a.test\r\n\r\n";
  ASSERT_EQ(send(socket.get(), request.data(), request.size(), 0), std::ssize(request));
  std::array<char, 256> buffer{};
  ssize_t size = 1;
  while (size > 0 && is_readable(socket.get(), kWaitTimeout)) {
    size = recv(socket.get(), buffer.data(), buffer.size(), 0);
  }
  EXPECT_LE(size, 0) << "the gateway did not close the connection";
  EXPECT_TRUE(Client(GetParam()).wait_for_outcome());
}

TEST_P(StreamGatewayTest, DropsUnverifiedAndReplayedFramesButNoAuthenticOne) {
  constexpr std::uint32_t kSerial = 7;
  constexpr int kFrameCount = 180;
  const auto gateway = start_gateway().value();
  UdpSocket relay = UdpSocket::open({.address = make_address(kRegistryPort + 1)}).value();
  const auto seal_request = [](int index) {
    DatagramBuffer buffer;
    const ByteView sealed = seal_relay_message(CertificateRequest{DeviceId(index), kSerial},
                                               derive_forwarding_key({}, kSerial), buffer);
    return Bytes(sealed.begin(), sealed.end());
  };
  // The frames fill one write, and so arrive in one read.
  const auto count_forwarded_frames = [&](const std::function<Bytes(int)>& make_payload) {
    Client client(GetParam());
    EXPECT_TRUE(client.wait_for_outcome());
    for (int index = 0; index < kFrameCount; ++index) {
      client.connection->queue_frame(StreamChannel::kRelay, FramePriority::kControl,
                                     make_payload(index), read_clock());
    }
    client.connection->flush();
    EXPECT_TRUE(client.run_until([&] { return is_readable(relay.get_descriptor()); }));
    client.send_payload(StreamChannel::kRelay, {kStreamPing.begin(), kStreamPing.end()});
    EXPECT_TRUE(client.run_until([&] { return !client.received.empty(); }));
    ReceiveBatch batch(1);
    std::size_t count = 0;
    while (is_readable(relay.get_descriptor())) count += relay.receive_batch(batch).size();
    return count;
  };
  EXPECT_EQ(count_forwarded_frames(seal_request), kFrameCount);
  EXPECT_LT(count_forwarded_frames([](int) { return Bytes{0xff}; }), kFrameCount / 2);
  EXPECT_LT(count_forwarded_frames([&](int) { return seal_request(0); }), kFrameCount / 2);
}

TEST_P(StreamGatewayTest, ReportsClientOfAnotherWireVersion) {
  std::promise<std::string> report;
  const auto gateway = StreamGateway::start({.bind_addresses = {parse_address("0.0.0.0:0")},
                                             .registry_port = kRegistryPort,
                                             .tls_port = kTlsPort,
                                             .host = "a.test",
                                             .preface = make_preface(),
                                             .report_version_mismatch =
                                                 [&](const std::string& description) {
                                                   report.set_value(description);
                                                 }})
                           .value();
  Bytes preface = make_preface();
  preface.at(std::string_view("roamlink").size()) = 1;
  EXPECT_FALSE(Client(GetParam(), preface).wait_for_outcome());
  std::future<std::string> description = report.get_future();
  ASSERT_EQ(description.wait_for(kWaitTimeout), std::future_status::ready);
  EXPECT_THAT(description.get(), testing::HasSubstr("wire version 1"));
}

TEST_P(StreamGatewayTest, ReportsPortInUse) {
  const std::uint16_t port = GetParam() ? kTlsPort : kRegistryPort;
  const FileDescriptor other = listen_on_tcp_address(make_address(port)).value();
  EXPECT_THAT(start_gateway(), IsError(ErrorCode::kAlreadyExists, std::to_string(port)));
}

using StreamConnectionTest = NamespaceTest;

TEST_F(StreamConnectionTest, StalledConnectionKeepsNoBacklog) {
  constexpr std::size_t kFrameSize = 1000;
  constexpr int kReceiveBufferSize = 4096;
  const FileDescriptor listener = listen_on_tcp_address(make_address(kRegistryPort)).value();
  set_socket_option(listener.get(), SOL_SOCKET, SO_RCVBUF, kReceiveBufferSize);
  Client client(/*uses_tls=*/false);
  const FileDescriptor peer(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
  const Bytes preface = make_preface();
  ASSERT_EQ(send(peer.get(), preface.data(), preface.size(), 0), std::ssize(preface));
  ASSERT_TRUE(client.wait_for_outcome());

  for (int index = 0; index < 200; ++index) {
    client.connection->queue_frame(StreamChannel::kRelay, FramePriority::kVoice, Bytes(kFrameSize),
                                   read_clock());
    client.connection->flush();
  }
  std::this_thread::sleep_for(100ms);
  const Bytes marker{0xff};
  client.send_payload(StreamChannel::kRelay, marker);
  Bytes received;
  ASSERT_TRUE(client.run_until([&] {
    for (std::uint8_t byte = 0; recv(peer.get(), &byte, 1, 0) == 1;) received.push_back(byte);
    return !received.empty() && received.back() == marker.back();
  }));
  EXPECT_LT(received.size(), 4 * kReceiveBufferSize);
}

INSTANTIATE_TEST_SUITE_P(UsesTls, StreamGatewayTest, testing::Bool());

}  // namespace
}  // namespace roamlink::test
