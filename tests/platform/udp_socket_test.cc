#include "platform/io/udp_socket.h"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "base/time_util.h"
#include "platform/io/clock.h"
#include "platform/socket_helpers.h"
#include "support/result_matchers.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;

class UdpSocketTest : public testing::Test {
 protected:
  void queue_payloads(const std::vector<Bytes>& payloads, std::uint8_t type_of_service = 0) {
    for (const Bytes& payload : payloads) {
      batch_.add_datagram({receiver_.get_local_address(), std::nullopt, type_of_service}, payload);
    }
  }

  UdpSocket sender_ = open_loopback_socket();
  UdpSocket receiver_ = open_loopback_socket();
  SendBatch batch_;
};

TEST(SharedPortTest, UnicastPortRefusesASocketWithOnlyReuseAddress) {
  const UdpSocket server =
      UdpSocket::open({.address = parse_address("127.0.0.1:0"), .shares_port = true}).value();
  EXPECT_TRUE(UdpSocket::open({.address = server.get_local_address(), .shares_port = true}));
  // Unlike SO_REUSEPORT, this option is not restricted to the user who has the port.
  const FileDescriptor other(socket(AF_INET, SOCK_DGRAM, 0));
  set_socket_option(other.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  const NativeAddress native = to_native_address(server.get_local_address(), AddressFamily::kIpv4);
  EXPECT_NE(bind(other.get(), &native.generic, native.get_size()), 0);
}

TEST_F(UdpSocketTest, PreservesBoundariesAndOrderOfRandomBatches) {
  std::mt19937 random(1);
  constexpr std::array<std::size_t, 4> kSizes{0, 1, 120, 1400};
  for (int round = 0; round < 50; ++round) {
    std::vector<Bytes> payloads;
    std::size_t size = kSizes.back();
    for (std::uint8_t index = 0; index < 100; ++index) {
      if (static_cast<int>(random() % 100) < round) size = kSizes.at(random() % kSizes.size());
      payloads.emplace_back(size, index);
    }
    queue_payloads(payloads);
    ASSERT_EQ(sender_.send_batch(batch_).sent_count, payloads.size());
    ASSERT_EQ(receive_payloads(receiver_, payloads.size()), payloads);
  }
  EXPECT_TRUE(sender_.uses_send_options());
}

TEST_F(UdpSocketTest, CoalescesEqualSizesAndOneShorterDatagram) {
  queue_payloads({Bytes(100), Bytes(100), Bytes(40), Bytes(40)});
  ASSERT_EQ(batch_.get_messages().size(), 2U);
  EXPECT_EQ(batch_.get_messages()[0].segment_count, 3U);
}

TEST_F(UdpSocketTest, DropsOnlyTheFailingDatagram) {
  sender_.set_send_function(make_failing_send_function(
      EPERM, [](const msghdr& header) { return header.msg_iov->iov_len == 2; }));
  queue_payloads({Bytes(1), Bytes(2), Bytes(3)});
  const SendReport report = sender_.send_batch(batch_);
  EXPECT_EQ(report.dropped_count, 1U);
  EXPECT_EQ(report.error_number, EPERM);
  EXPECT_THAT(receive_payloads(receiver_, 2), ElementsAre(Bytes(1), Bytes(3)));
}

TEST_F(UdpSocketTest, KeepsRestOfBlockedBatch) {
  sender_.set_send_function(make_failing_send_function(
      EAGAIN, [](const msghdr& header) { return header.msg_iov->iov_len == 2; }));
  const std::vector payloads{Bytes(1, 1), Bytes(2, 2), Bytes(3, 3)};
  queue_payloads(payloads);
  EXPECT_EQ(sender_.send_batch(batch_, BlockedSendPolicy::kKeep).sent_count, 1U);
  sender_.set_send_function(send_native_messages);
  EXPECT_EQ(sender_.send_batch(batch_, BlockedSendPolicy::kKeep).sent_count, 2U);
  EXPECT_EQ(receive_payloads(receiver_, 3), payloads);
}

TEST_F(UdpSocketTest, KeepsOptionsIfDatagramsFailWithoutThemToo) {
  for (const int error_number : {EINVAL, EMSGSIZE}) {
    sender_.set_send_function(make_failing_send_function(
        error_number, [](const msghdr& header) { return header.msg_iov->iov_len >= 1400; }));
    queue_payloads({Bytes(1400), Bytes(1400), Bytes(100)});
    EXPECT_EQ(sender_.send_batch(batch_).dropped_count, 2U);
    EXPECT_THAT(receive_payloads(receiver_, 1), ElementsAre(Bytes(100)));
    EXPECT_TRUE(sender_.uses_send_options());
  }
}

TEST_F(UdpSocketTest, ReportsPortInUse) {
  EXPECT_THAT(UdpSocket::open({.address = sender_.get_local_address()}),
              IsError(ErrorCode::kAlreadyExists, sender_.get_local_address().to_string()));
}

TEST_F(UdpSocketTest, RefusesToAdoptUnboundSocket) {
  EXPECT_THAT(UdpSocket::adopt(FileDescriptor(socket(AF_INET, SOCK_DGRAM, 0))),
              IsError(ErrorCode::kInvalidArgument, "not a bound UDP socket"));
}

TEST_F(UdpSocketTest, RefusesToAdoptConnectedSocket) {
  const NativeAddress peer = to_native_address(receiver_.get_local_address(), AddressFamily::kIpv4);
  ASSERT_EQ(connect(sender_.get_descriptor(), &peer.generic, peer.get_size()), 0);
  EXPECT_THAT(UdpSocket::adopt(FileDescriptor(dup(sender_.get_descriptor()))),
              IsError(ErrorCode::kInvalidArgument, "is connected"));
}

class RejectedOptionTest : public UdpSocketTest,
                           public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(RejectedOptionTest, ResendsAtOnceWithoutOptionOnThatSocketOnly) {
  const auto [error_number, uses_type_of_service] = GetParam();
  int rejection_count = 0;
  sender_.set_send_function(make_failing_send_function(error_number, [&](const msghdr& header) {
    rejection_count += header.msg_controllen > 0 ? 1 : 0;
    return header.msg_controllen > 0;
  }));
  const std::vector payloads{Bytes(90, 1), Bytes(uses_type_of_service ? 100 : 90, 2)};
  for (int round = 0; round < 2; ++round) {
    queue_payloads(payloads, uses_type_of_service ? 0xb8 : 0);
    EXPECT_EQ(sender_.send_batch(batch_).error_number, 0);
    EXPECT_EQ(receive_payloads(receiver_, 2), payloads);
  }
  EXPECT_EQ(rejection_count, 1);
  EXPECT_TRUE(receiver_.uses_send_options());
}

INSTANTIATE_TEST_SUITE_P(Errors, RejectedOptionTest,
                         testing::Combine(testing::Values(EIO, EINVAL), testing::Bool()));

TEST(ArrivalTimeTest, DatagramThatWaitedHasTheTimeOfItsArrival) {
  ReceiveBatch batch;
  UdpSocket socket =
      UdpSocket::open({.address = SocketAddress::parse("127.0.0.1:1")->with_port(0)}).value();
  socket.enable_arrival_times();
  // The kernel starts to take timestamps asynchronously.
  Duration wait_time{};
  for (int attempt = 0; attempt < 100 && wait_time < 40ms; ++attempt) {
    const TimePoint send_time = read_clock();
    ASSERT_EQ(socket.send_datagram(socket.get_local_address(), Bytes(1)), 0);
    std::this_thread::sleep_for(50ms);
    for (const ReceivedDatagram& datagram : socket.receive_batch(batch)) {
      EXPECT_GE(datagram.arrival_time, send_time - 1ms);
      wait_time = read_clock() - std::min(datagram.arrival_time, read_clock());
    }
  }
  EXPECT_GE(wait_time, 40ms);
}

}  // namespace
}  // namespace roamlink::test
