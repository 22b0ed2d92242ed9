#include <future>
#include <thread>

#include "local_pool_test.h"

namespace roamlink::test {
namespace {

class EndpointTest : public LocalPoolTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LocalPoolTest::SetUp());
    start_pool();
    alice_ = open_endpoint("alice");
    bob_ = open_endpoint("bob");
    wait_for_event<RegisteredEvent>(*bob_);
  }

  std::pair<Call, Call> connect_call(const CallOptions& options = {}) {
    const Call caller = alice_->open_call("bob", options).value();
    return {caller, bob_->get_call(wait_for_event<IncomingCallEvent>(*bob_).call)};
  }

  std::optional<Endpoint> alice_;
  std::optional<Endpoint> bob_;
};

TEST_F(EndpointTest, CarriesCallAndFileAndLooksUpPeer) {
  const auto [caller, callee] = connect_call();
  EXPECT_TRUE(carry_frame(caller, callee, {1}));
  EXPECT_TRUE(carry_frame(callee, caller, Bytes(kMaxFrameSize, 2)));
  EXPECT_GE(callee.get_stats().value().delivered_frame_count, 1U);
  EXPECT_TRUE(carry_file(*alice_, *bob_));
  EXPECT_EQ(alice_->get_peer_status("bob").value().handshake_count, 1U);

  ASSERT_THAT(alice_->start_lookup("bob"), IsOk());
  EXPECT_FALSE(wait_for_event<LookupCompletedEvent>(*alice_).record.value().candidates.empty());
}

TEST_F(EndpointTest, CarriesStream) {
  const Bytes content{1, 2, 3};
  const Transfer writer = alice_->open_stream("bob", "log").value();
  wait_for_event<StreamWritableEvent>(*alice_);
  ASSERT_EQ(writer.write_stream(0, content), content.size());
  ASSERT_THAT(writer.finish_stream(), IsOk());
  const Transfer reader = bob_->get_transfer(wait_for_event<IncomingStreamEvent>(*bob_).transfer);
  ASSERT_THAT(reader.read_stream(0, 100), IsOk());
  EXPECT_EQ(wait_for_event<StreamDataEvent>(*bob_).data, content);
}

TEST_F(EndpointTest, DropsFrameThatExpiredBeforeItWasTaken) {
  const auto [caller, callee] = connect_call();
  ASSERT_TRUE(carry_frame(caller, callee, {1}));
  ASSERT_THAT(caller.send_frame(Bytes{2}), IsOk());
  std::this_thread::sleep_for(2 * kDefaultFrameDeadline);
  EXPECT_FALSE(callee.receive_frame());
  EXPECT_TRUE(carry_frame(caller, callee, {3}));
}

TEST_F(EndpointTest, LocksStateDirectoryUntilClosed) {
  EXPECT_THAT(Endpoint::open({.state_directory = get_path("bob")}),
              IsError(ErrorCode::kAlreadyExists, get_path("bob").string()));
  bob_->close();
  EXPECT_THAT(Endpoint::open({.state_directory = get_path("bob")}), IsOk());
  EXPECT_THAT(Endpoint::open({.state_directory = get_path("carol")}),
              IsError(ErrorCode::kNotFound, "carol"));
}

TEST_F(EndpointTest, CloseEndsWaitsAtBothEndsAndHandlesStaySafe) {
  const auto [caller, callee] = connect_call();
  ASSERT_TRUE(carry_frame(caller, callee, {1}));
  const auto drain_frames = [](const Call& call) {
    while (call.receive_frame(Duration::max())) {
    }
  };
  std::future<void> caller_wait = std::async(std::launch::async, drain_frames, caller);
  std::future<void> callee_wait = std::async(std::launch::async, drain_frames, callee);
  const Transfer transfer = alice_->get_transfer(TransferId{1});
  alice_.reset();
  caller_wait.get();
  callee_wait.get();
  EXPECT_EQ(wait_for_event<CallClosedEvent>(*bob_).reason, CloseReason::kPeerClose);
  EXPECT_THAT(caller.send_frame(Bytes{1}), IsError(ErrorCode::kClosed, "closed"));
  EXPECT_THAT(transfer.cancel(), IsError(ErrorCode::kClosed, "closed"));
}

TEST_F(EndpointTest, ToleratesConcurrentUseFromManyThreads) {
  std::vector<std::future<bool>> results;
  for (std::uint8_t index = 0; index < 4; ++index) {
    results.push_back(std::async(std::launch::async, [this, index, calls = connect_call()] {
      const LinkConfig config{.name = fmt::format("extra{}", index),
                              .addresses = {parse_address("127.0.0.2:0")}};
      bool is_working = true;
      for (std::uint8_t round = 0; round < 20; ++round) {
        const LinkId link = alice_->add_link(config).value();
        is_working &= carry_frame(calls.first, calls.second, {index, round}) &&
                      !alice_->get_status().peers.empty() && alice_->remove_link(link);
      }
      return is_working;
    }));
  }
  EXPECT_TRUE(carry_file(*alice_, *bob_));
  for (std::future<bool>& result : results) EXPECT_TRUE(result.get());
}

TEST_F(EndpointTest, RefusesToRemoveLinkThatItDidNotAdd) {
  for (const LinkId id : {alice_->get_status().links.at(0).id, LinkId{200}}) {
    EXPECT_THAT(alice_->remove_link(id), IsError(ErrorCode::kNotFound, "add_link"));
  }
}

}  // namespace
}  // namespace roamlink::test
