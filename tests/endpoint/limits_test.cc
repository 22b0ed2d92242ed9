// The limits of docs/paths.md, at their exact values, through the public methods.

#include <gmock/gmock.h>

#include <set>

#include "endpoint/local_network.h"
#include "support/result_matchers.h"

namespace roamlink::test {
namespace {

using ::testing::SizeIs;

class LimitsTest : public ::testing::Test {
 protected:
  Result<CallId> open_call(std::string_view peer, const CallOptions& options = {}) {
    return alice.core->open_call(peer, options, network.now);
  }

  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_F(LimitsTest, DeadlineIsFrom40MsTo2S) {
  for (const Duration deadline : {40ms, 2000ms}) {
    EXPECT_THAT(open_call("bob", {.deadline = deadline}), IsOk());
  }
  const CallId call = network.connect(alice, bob);
  for (const Duration deadline : {39ms, 2001ms}) {
    EXPECT_THAT(open_call("bob", {.deadline = deadline}),
                IsError(ErrorCode::kInvalidArgument, "deadline"));
    EXPECT_THAT(alice.core->set_call_deadline(call, deadline, network.now),
                IsError(ErrorCode::kInvalidArgument, "deadline"));
  }
}

TEST_F(LimitsTest, LabelHasAtMost32Bytes) {
  EXPECT_THAT(open_call("bob", {.label = std::string(32, 'x')}), IsOk());
  EXPECT_FALSE(open_call("bob", {.label = std::string(33, 'x')}));
}

TEST_F(LimitsTest, RefusesFrameBeyond512WithinTheirDeadline) {
  const CallId call = network.connect(alice, bob);
  for (int index = 0; index < 512; ++index) {
    ASSERT_THAT(alice.core->send_frame(call, Bytes(80), {}, network.now), IsOk()) << index;
  }
  EXPECT_THAT(alice.core->send_frame(call, Bytes(80), {}, network.now),
              IsError(ErrorCode::kLimitExceeded, "512"));
  network.run_for(1s);
  EXPECT_THAT(bob.deliveries, SizeIs(512));
  EXPECT_THAT(alice.core->send_frame(call, Bytes(80), {}, network.now), IsOk());
}

TEST_F(LimitsTest, RefusesPeerBeyond16384) {
  for (int index = 0; index < 16'384; ++index) {
    ASSERT_THAT(open_call(fmt::format("peer{}", index)), IsOk()) << index;
  }
  EXPECT_THAT(open_call("bob"), IsError(ErrorCode::kLimitExceeded, "16384"));
  EXPECT_THAT(open_call("peer0"), IsOk());
}

TEST_F(LimitsTest, TriesTheNewest8AddedAddressesAndForgetsOldOnes) {
  network.connect(alice, bob);
  std::vector<SocketAddress> addresses;
  for (std::uint8_t host_number = 1; host_number <= 100; ++host_number) {
    addresses.emplace_back(Bytes{10, 0, 0, static_cast<std::uint8_t>(100 + host_number)}, 4000);
    ASSERT_THAT(alice.core->add_peer_candidate("bob", addresses.back(), network.now), IsOk());
  }
  // Without the network, Alice gets no answer and searches every address.
  std::set<std::ptrdiff_t> tried_indices;
  for (TimePoint now = network.now; now < network.now + 30s; now += 10ms) {
    alice.core->advance(now);
    for (const RecordedDatagram& datagram : alice.sink.take_datagrams()) {
      const auto& [link, destination] = datagram.route;
      const auto entry = std::ranges::find(addresses, destination);
      if (entry != addresses.end()) tried_indices.insert(entry - addresses.begin());
    }
  }
  EXPECT_THAT(tried_indices, ::testing::IsSupersetOf({92, 93, 94, 95, 96, 97, 98, 99}));
  EXPECT_THAT(tried_indices, ::testing::Each(::testing::Ge(80)));
}

}  // namespace
}  // namespace roamlink::test
