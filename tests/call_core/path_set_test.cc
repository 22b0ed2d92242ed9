#include "call_core/internal/path_set.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "call_core/path_set_device.h"

namespace roamlink::call_core {
namespace {

using test::parse_address;

/// Applies random events to a PathSet, and compares its permissions with a record of the events.
class LeaseModel {
 public:
  explicit LeaseModel(std::uint32_t seed) : generator_(seed) {
    device_.paths->set_activity(Activity::kTalking, kDefaultFrameDeadline, device_.now);
    move_peer();
  }

  void apply_random_event() {
    device_.now +=
        std::chrono::milliseconds(draw_index(50) == 0 ? draw_index(6000) : draw_index(30));
    const std::size_t kind = draw_index(100);
    if (kind < 15) {
      for (const PathId id : device_.list_due_challenges())
        challenges_.push_back(
            {device_.paths->create_challenge(id, device_.now), {id, device_.now}});
    } else if (kind < 30) {
      answer_challenge();
    } else if (kind < 45) {
      acknowledge_packet();
    } else if (kind < 46) {
      move_peer();
    } else if (kind < 47) {
      move_device();
    } else {
      send_media();
    }
  }

  [[nodiscard]] std::size_t get_media_count() const { return packets_.size(); }

 private:
  struct Record {
    TimePoint lease_time = kDistantPast;
    std::vector<TimePoint> unanswered_times;
  };

  std::size_t draw_index(std::size_t count) { return generator_() % count; }

  void move_peer() {
    const auto make_link = [this](std::uint8_t id) {
      return LinkCandidates{
          .id = LinkId{id},
          .kind = LinkKind::kWifi,
          .host_addresses = {
              parse_address(fmt::format("10.0.0.{}:1", 10 * id + 10 + draw_index(2))),
              parse_address(fmt::format("10.0.0.{}:2", 10 * id + 10))}};
    };
    device_.paths->set_peer_candidates({++version_, {make_link(0), make_link(1)}}, device_.now);
  }

  void move_device() {
    const std::string address = fmt::format("10.0.0.1:{}", ++version_);
    device_.links.update_link(kLink, PathSetDevice::make_config(address), device_.now);
    device_.paths->handle_link_update(kLink);
    move_time_ = device_.now;
  }

  void record_answer(const SentChallenge& sent) {
    const auto is_answered = [&](TimePoint time) { return time <= sent.send_time; };
    std::erase_if(records_[sent.path].unanswered_times, is_answered);
    if (const auto path = device_.paths->find_snapshot(sent.path, device_.now))
      std::erase_if(link_times_[*path->remote_link], is_answered);
  }

  /// Responses may be late, repeated, or forged.
  void answer_challenge() {
    if (challenges_.empty()) return;
    auto [token, sent] = challenges_[challenges_.size() - 1 -
                                     draw_index(std::min<std::size_t>(challenges_.size(), 4))];
    if (draw_index(8) == 0) {
      token = ChallengeToken{generator_()};
    } else if (sent.send_time >= move_time_) {
      records_[sent.path].lease_time = std::max(records_[sent.path].lease_time, sent.send_time);
      record_answer(sent);
    }
    device_.receive_payload(std::nullopt, {.responses = {{token}}});
  }

  void acknowledge_packet() {
    if (packets_.empty()) return;
    const std::size_t number =
        packets_.size() - 1 - draw_index(std::min<std::size_t>(packets_.size(), 8));
    record_answer(packets_[number]);
    device_.receive_payload(
        std::nullopt, {.feedback = Feedback{.largest_number = static_cast<std::uint16_t>(number),
                                            .missing_mask = (1U << kFeedbackWindowSize) - 1}});
  }

  void send_media() {
    const TimePoint now = device_.now;
    std::vector<PathSnapshot> paths;
    for (const PathSnapshot& path : device_.paths->get_snapshots(now)) {
      if (path.kind == PathKind::kRelayed || !device_.paths->may_send_media(path.id, now)) continue;
      const Record& record = records_[path.id];
      ASSERT_LT(now - record.lease_time, 5s);
      ASSERT_GE(record.lease_time, move_time_);
      for (const TimePoint time : record.unanswered_times) ASSERT_LT(now - time, 300ms);
      for (const TimePoint time : link_times_[*path.remote_link]) ASSERT_LT(now - time, 300ms);
      paths.push_back(path);
    }
    if (paths.empty()) return;
    const PathSnapshot& path = paths[draw_index(paths.size())];
    device_.paths->record_packet(path.id, packets_.size(), /*has_media=*/true,
                                 device_.paths->needs_report(path.id, true, now), now);
    packets_.push_back({path.id, now});
    records_[path.id].unanswered_times.push_back(now);
    link_times_[*path.remote_link].push_back(now);
  }

  std::mt19937 generator_;
  PathSetDevice device_{"10.0.0.1:7400"};
  std::uint32_t version_ = 0;
  TimePoint move_time_ = kDistantPast;
  std::vector<std::pair<ChallengeToken, SentChallenge>> challenges_;
  std::vector<SentChallenge> packets_;  ///< By packet number.
  std::map<PathId, Record> records_;
  std::map<LinkId, std::vector<TimePoint>> link_times_;  ///< Unanswered, over all paths.
};

TEST(PathSetTest, NoMediaWithoutALeaseUnderRandomEvents) {
  std::size_t media_count = 0;
  for (std::uint32_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    LeaseModel model(seed);
    for (int step = 0; step < 3000; ++step) ASSERT_NO_FATAL_FAILURE(model.apply_random_event());
    media_count += model.get_media_count();
  }
  EXPECT_GT(media_count, 10'000);
}

TEST(PathSetTest, DelayedChallengeOfThePeerTriggersOneInSpiteOfTheBackoff) {
  PathSetDevice device("198.51.100.1:7400");
  const SocketAddress peer_address = parse_address("203.0.113.1:7400");
  device.paths->set_peer_candidates(
      {1, {{.kind = LinkKind::kWifi, .reflexive_addresses = {peer_address}}}}, device.now);
  device.paths->set_activity(Activity::kTalking, kDefaultFrameDeadline, device.now);
  // The peer's NAT drops these.
  for (const TimePoint end_time = device.now + 12s; device.now < end_time; device.now += 10ms) {
    for (const PathId id : device.list_due_challenges())
      std::ignore = device.paths->create_challenge(id, device.now);
  }
  ASSERT_TRUE(device.list_due_challenges().empty());

  device.receive_payload(peer_address, {.challenge = ChallengeToken{1}});
  const std::vector<PathId> due = device.list_due_challenges();
  ASSERT_EQ(due.size(), 1);
  const ChallengeToken token = device.paths->create_challenge(due[0], device.now);
  EXPECT_FALSE(device.paths->may_send_media(due[0], device.now));
  device.now += 40ms;
  device.receive_payload(peer_address, {.responses = {{token}}});
  EXPECT_TRUE(device.paths->may_send_media(due[0], device.now));
}

TEST(PathSetTest, RenewalOfALanLeaseIsNotRationedByTheBacklogToThePool) {
  PathSetDevice device("10.0.0.1:1");
  device.paths->set_activity(Activity::kTalking, kDefaultFrameDeadline, device.now);
  device.paths->set_peer_candidates(
      {1, {{.kind = LinkKind::kWifi, .host_addresses = {parse_address("10.0.0.2:1")}}}},
      device.now);
  const PathId path = device.list_due_challenges().at(0);
  const ChallengeToken token = device.paths->create_challenge(path, device.now);
  device.now += 10ms;
  device.receive_payload(parse_address("10.0.0.2:1"), {.responses = {{token}}});
  device.now += 4500ms;
  ASSERT_EQ(device.list_due_challenges(), std::vector{path});
  const std::span<const DueCheck> checks = device.paths->get_due_checks();
  EXPECT_EQ(std::ranges::find(checks, path, &DueCheck::path)->priority, Priority::kResponse);
}

}  // namespace
}  // namespace roamlink::call_core
