// P1 on the hop between two relays.

#include <gmock/gmock.h>

#include "relay_fixture.h"

namespace roamlink::test {
namespace {

class RelayLeaseTest : public RelayFixture {
 protected:
  /// Sends a copy to relay 1 every 20 ms for `duration`. Returns how many leave for its address.
  int count_passed_copies(Duration duration, bool is_answering) {
    int count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 20ms) {
      std::vector<SentDatagram> sent =
          fan_out({BindingId{1}}, {.sequence = sequence_++}, ServerId{1});
      if (is_answering) sent = answer_relay_challenges(sent);
      count += static_cast<int>(std::ranges::count_if(sent, [](const SentDatagram& each) {
        return is_media_packet(decode_as<ForwardRequest>(each).packet);
      }));
    }
    return count;
  }

  void run_silence(Duration duration, bool is_answering) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 20ms) {
      relay_.advance(now_);
      const std::vector<SentDatagram> sent = poll_datagrams();
      if (is_answering) answer_relay_challenges(sent);
    }
  }

  std::uint32_t sequence_ = 0;
};

TEST_F(RelayLeaseTest, AddressThatNeverAnswersGetsNoMedia) {
  EXPECT_EQ(count_passed_copies(12s, /*is_answering=*/false), 0);
}

TEST_F(RelayLeaseTest, MediaStopsWithin300MsWithoutAnAnswerAndResumesWithOne) {
  EXPECT_EQ(count_passed_copies(1s, /*is_answering=*/true), 50);
  EXPECT_LE(count_passed_copies(2s, /*is_answering=*/false), 15);
  EXPECT_GE(count_passed_copies(1s, /*is_answering=*/true), 45);
}

TEST_F(RelayLeaseTest, LeaseOutlastsASilenceOnlyWhileTheRelayAnswers) {
  count_passed_copies(1s, /*is_answering=*/true);
  run_silence(20s, /*is_answering=*/true);
  EXPECT_EQ(count_passed_copies(20ms, /*is_answering=*/false), 1);
  run_silence(1s, /*is_answering=*/true);
  run_silence(5s, /*is_answering=*/false);
  EXPECT_EQ(count_passed_copies(1s, /*is_answering=*/false), 0);
}

TEST_F(RelayLeaseTest, RequestOverIpv6ReachesARelayWithOnlyIpv4) {
  alice_.address = parse_address("[2001:db8::2]:1000");
  local_address_ = parse_address("[2001:db8::1]:7401");
  const std::vector<SentDatagram> challenges = fan_out({BindingId{1}}, {}, ServerId{1});
  local_address_ = parse_address("192.0.2.1:7401");
  const std::vector<SentDatagram> sent = answer_relay_challenges(challenges);
  ASSERT_THAT(sent, testing::SizeIs(1));
  EXPECT_EQ(sent.front().flow.remote, parse_address("192.0.2.2:7401"));
  EXPECT_TRUE(is_media_packet(decode_as<ForwardRequest>(sent.front()).packet));
}

TEST_F(RelayLeaseTest, FirstCopyWaitsForNoLease) {
  relay_.lease_all_relays(local_address_, /*shard_byte=*/0);
  run_silence(100ms, /*is_answering=*/true);
  EXPECT_EQ(count_passed_copies(20ms, /*is_answering=*/false), 1);
}

TEST_F(RelayLeaseTest, ReflectedChallengeIsNoAnswer) {
  const SentDatagram challenge = fan_out({BindingId{1}}, {}, ServerId{1}).at(0);
  EXPECT_THAT(exchange_datagram(challenge.flow.remote, challenge.payload), testing::IsEmpty());
}

}  // namespace
}  // namespace roamlink::test
