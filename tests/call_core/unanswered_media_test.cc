#include "call_core/internal/unanswered_media.h"

#include <gtest/gtest.h>

#include "support/test_fleet.h"

namespace roamlink::call_core {
namespace {

constexpr TimePoint kStart{100s};
constexpr ServerId kRelay{1};
constexpr ServerId kOtherRelay{2};
constexpr LinkId kLink{1};
const SocketAddress kHost = test::parse_address("10.0.0.1:7400");
const SocketAddress kPublic = test::parse_address("203.0.113.1:7400");

LeaseRtt make_rtt(Duration base_rtt) {
  LeaseRtt rtt;
  rtt.set_base_rtt(base_rtt);
  return rtt;
}

const LeaseRtt kRtt = make_rtt(50ms);

TEST(UnansweredMediaTest, LimitCountsFromTheNewestAnsweredPacket) {
  UnansweredMedia media;
  EXPECT_EQ(media.get_end_time(kRtt), kNever);
  for (const Duration offset : {0ms, 20ms, 40ms}) media.record_media(kStart + offset);
  EXPECT_EQ(media.get_end_time(kRtt), kStart + 300ms);
  media.record_answer(kStart + 20ms);
  EXPECT_EQ(media.get_end_time(kRtt), kStart + 320ms);
  media.record_answer(kStart);
  EXPECT_EQ(media.get_end_time(kRtt), kStart + 320ms);
  media.record_answer(kStart + 40ms);
  EXPECT_TRUE(media.is_empty());
}

TEST(UnansweredMediaTest, LongTimeoutNeedsASlowPathAndNoDefaultVoice) {
  UnansweredMedia media;
  media.record_media(kStart, LimitExtension::kBaseRtt);
  EXPECT_EQ(media.get_end_time(make_rtt(220ms)), kStart + 300ms);
  EXPECT_EQ(media.get_end_time(make_rtt(600ms)), kStart + 1500ms);
  media.record_media(kStart + 10ms, LimitExtension::kNone);
  EXPECT_EQ(media.get_end_time(make_rtt(600ms)), kStart + 300ms);
}

/// Returns the age that a third relay would be told 100 ms after the start.
std::optional<Duration> find_age(const MediaLedger& ledger) {
  const auto handover = ledger.make_handover(ServerId{3}, kDistantPast, kStart + 100ms);
  if (!handover) return std::nullopt;
  return std::chrono::round<std::chrono::milliseconds>(handover->unanswered_age);
}

void record_report(MediaLedger& ledger, ServerId relay, const Handover& unanswered,
                   TimePoint send_time, Duration transit_time = {}) {
  ledger.record_report(
      relay, {.arrival = make_hop_time(send_time + transit_time), .unanswered = unanswered},
      send_time);
}

TEST(MediaLedgerTest, AnswerAtOneAddressVouchesForNoOther) {
  MediaLedger ledger;
  ledger.record_media(kLink, kPublic, kStart);
  ledger.record_answer(kHost, kStart + 10ms);
  EXPECT_EQ(find_age(ledger), 100ms);
  ledger.record_answer(kPublic, kStart + 10ms);
  EXPECT_EQ(find_age(ledger), std::nullopt);
}

TEST(MediaLedgerTest, DirectAnswerDoesNotVouchForARelay) {
  MediaLedger ledger;
  ledger.record_media(kLink, kRelay, kStart);
  ledger.record_answer(kPublic, kStart + 10ms);
  EXPECT_EQ(find_age(ledger), 100ms);
}

TEST(MediaLedgerTest, HandsOverALinkThatOnlyTheRelayKnows) {
  MediaLedger ledger;
  ledger.record_media(kLink, kRelay, kStart);
  EXPECT_EQ(ledger.make_handover(kOtherRelay, kDistantPast, kStart + 1s).value().unanswered_age,
            1s);
  record_report(ledger, kRelay, {.suspended_links = 0b100}, kStart + 400ms);
  EXPECT_EQ(ledger.make_handover(kOtherRelay, kDistantPast, kStart + 1s),
            Handover{.suspended_links = 0b100});
}

TEST(MediaLedgerTest, PauseStartsASecondAfterTheLastMediaOfAnyOtherPath) {
  MediaLedger ledger;
  ledger.record_media(kLink, kRelay, kStart);
  ledger.record_media(kLink, kHost, kStart + 500ms);
  EXPECT_EQ(ledger.make_handover(kOtherRelay, kDistantPast, kStart + 1s).value().pause, 0s);
  EXPECT_EQ(ledger.make_handover(kOtherRelay, kDistantPast, kStart + 3s).value().pause, 1500ms);
}

TEST(MediaLedgerTest, ExcludedAddressHidesNoOtherMedia) {
  MediaLedger ledger;
  ledger.record_media(kLink, kHost, kStart);
  EXPECT_FALSE(ledger.make_handover(kRelay, kDistantPast, kStart + 100ms, &kHost));
  ledger.record_media(kLink, kOtherRelay, kStart + 20ms);
  EXPECT_EQ(ledger.make_handover(kRelay, kDistantPast, kStart + 100ms, &kHost),
            Handover{.unanswered_age = 80ms});
}

TEST(MediaLedgerTest, ReportDoesNotAnswerThePacketThatItEchoes) {
  MediaLedger ledger;
  ledger.record_media(kLink, kRelay, kStart);
  record_report(ledger, kRelay, {}, kStart);
  EXPECT_EQ(find_age(ledger), 100ms);
}

TEST(MediaLedgerTest, OnlyOtherRelaysNeedAHandover) {
  MediaLedger ledger;
  ledger.record_media(kLink, kRelay, kStart);
  EXPECT_FALSE(ledger.make_handover(kRelay, kDistantPast, kStart + 100ms));

  const auto early = ledger.make_handover(kOtherRelay, kDistantPast, kStart + 100ms);
  ASSERT_TRUE(early);
  EXPECT_EQ(early->suspended_links, 0);
  EXPECT_EQ(early->unanswered_age, 100ms);
  const auto late = ledger.make_handover(kOtherRelay, kDistantPast, kStart + 300ms);
  ASSERT_TRUE(late);
  EXPECT_EQ(late->suspended_links, 0b10);
  EXPECT_FALSE(ledger.make_handover(kOtherRelay, kStart, kStart + 300ms));
}

TEST(MediaLedgerTest, ReportAnswersOnlyTheMediaOfItsRelay) {
  MediaLedger ledger;
  for (const Duration offset : {0ms, 20ms}) ledger.record_media(kLink, kRelay, kStart + offset);
  record_report(ledger, kOtherRelay, {}, kStart + 40ms);
  record_report(ledger, kRelay, {.suspended_links = 0b10}, kStart + 40ms);
  EXPECT_EQ(find_age(ledger), 100ms);
  record_report(ledger, kRelay, {.unanswered_age = 30ms}, kStart + 40ms);
  EXPECT_EQ(find_age(ledger), 90ms);
  record_report(ledger, kRelay, {}, kStart + 101ms);
  EXPECT_EQ(find_age(ledger), std::nullopt);
}

TEST(MediaLedgerTest, ReportDoesNotAnswerMediaThatTheRelayMayHaveHeld) {
  MediaLedger ledger;
  ledger.record_media(kLink, kRelay, kStart);
  record_report(ledger, kRelay, {.unanswered_age = 52ms}, kStart + 100ms);
  EXPECT_EQ(find_age(ledger), 100ms);
}

TEST(MediaLedgerTest, ReportOverAFasterUplinkDoesNotShortenTheAge) {
  MediaLedger ledger;
  for (const Duration offset : {0ms, 320ms, 600ms})
    ledger.record_media(kLink, kRelay, kStart + offset);
  record_report(ledger, kRelay, {}, kStart, /*transit_time=*/310ms);
  record_report(ledger, kRelay, {.unanswered_age = 60ms}, kStart + 320ms, /*transit_time=*/50ms);
  EXPECT_EQ(find_age(ledger), 100ms);
  // The relay would have suspended the link by now, had the slow packet stayed unanswered.
  record_report(ledger, kRelay, {.unanswered_age = 60ms}, kStart + 600ms, /*transit_time=*/50ms);
  EXPECT_EQ(ledger.make_handover(kOtherRelay, kDistantPast, kStart + 640ms).value().unanswered_age,
            100ms + 1ns);
}

TEST(MediaLedgerTest, RelayWithoutADeliverableLinkEndsNoSuspension) {
  MediaLedger ledger;
  ledger.record_media(kLink, kRelay, kStart);
  record_report(ledger, kRelay, {.suspended_links = 0b10}, kStart + 400ms);
  ledger.record_report(kRelay, {.is_undeliverable = true}, kStart + 2s);
  EXPECT_EQ(find_age(ledger), 100ms);
}

TEST(MediaLedgerTest, MediaExpiresWithTheProofsOfRelays) {
  MediaLedger ledger;
  ledger.record_media(kLink, kPublic, kStart);
  ledger.remove_expired_records(kStart + 5s);
  EXPECT_EQ(find_age(ledger), 100ms);
  ledger.remove_expired_records(kStart + 5001ms);
  EXPECT_EQ(find_age(ledger), std::nullopt);
}

TEST(MediaLedgerTest, AgeOfRelayedMediaExcludesTheShorterHopToARelay) {
  const auto get_age = [](const MediaLedger::FarEnd& far_end, Duration first_delay,
                          Duration second_delay) {
    MediaLedger ledger;
    ledger.record_media(kLink, far_end, kStart, first_delay);
    return ledger
        .make_handover(kOtherRelay, kDistantPast, kStart + 100ms + second_delay, nullptr,
                       second_delay)
        .value()
        .unanswered_age;
  };
  EXPECT_EQ(get_age(kRelay, 30ms, 30ms), 100ms);
  EXPECT_EQ(get_age(kRelay, 5ms, 30ms), 125ms);
  EXPECT_EQ(get_age(kRelay, 30ms, 5ms), 100ms);
  EXPECT_EQ(get_age(kPublic, 0ms, 30ms), 130ms);
}

}  // namespace
}  // namespace roamlink::call_core
