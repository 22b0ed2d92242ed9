#include "platform/stream/tcp_socket.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>

namespace roamlink::test {
namespace {

TEST(TcpSocketTest, DoesNotUseBbrEvenIfThatIsTheDefault) {
  const FileDescriptor listener =
      listen_on_tcp_address(SocketAddress::parse("127.0.0.1:1")->with_port(0)).value();
  std::array<char, 16> name{};
  socklen_t size = name.size();
  ASSERT_EQ(getsockopt(listener.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
  EXPECT_THAT(name.data(), testing::Not(testing::StartsWith("bbr")));
}

}  // namespace
}  // namespace roamlink::test
