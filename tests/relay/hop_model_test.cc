// Runs a relay between a speaker and a listener under random faults, and checks its output against
// who really owns each address.

#include <functional>
#include <set>

#include "hop_fixture.h"

namespace roamlink::test {
namespace {

constexpr int kSeedCount = 60;
// Longer than two periods of the hop time.
constexpr Duration kRunTime = 40s;
// An answer is as exact as a cookie's time.
constexpr Duration kMaxStrayTime = 301ms;
constexpr Duration kHopTimePeriod = 16'384ms;
constexpr std::array kLinks{kWifi, kCellular};

class HopModelTest : public HopFixture, public ::testing::WithParamInterface<int> {
 protected:
  /// What the test knows of an address, and the relay does not.
  struct AddressTruth {
    Duration delay{};  ///< One way.
    TimePoint proof_time = kDistantPast;
    TimePoint takeover_time = kNever;
    /// The send time of the first media that reaches the new owner, through any relay.
    TimePoint first_stray_time = kNever;
    std::size_t received_size = 0;  ///< By the relay.
    std::size_t sent_size = 0;
  };

  HopModelTest() {
    for (const LinkId link : kLinks) assign_address(link);
  }

  int draw_integer(int bound) { return static_cast<int>(model_random_() % bound); }
  bool draw_percent(int percent) { return draw_integer(100) < percent; }
  Duration draw_duration(Duration bound) { return Duration(model_random_() % bound.count()); }

  void schedule_event(Duration delay, std::function<void()> action) {
    events_.emplace(now_ + delay, std::move(action));
  }

  /// Runs `action` repeatedly. It returns the time to its next run.
  void repeat_event(Duration delay, const std::function<Duration()>& action) {
    schedule_event(delay, [this, action] { repeat_event(action(), action); });
  }

  void run_events() {
    for (const LinkId link : kLinks) {
      repeat_event({}, [this, link] {
        if (!is_idle_) send_proof(link);
        return 4s;
      });
    }
    repeat_event(500ms, [this] { return send_voice(); });
    for (const TimePoint end_time = now_ + kRunTime; now_ < end_time;) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
      relay_.advance(now_);
      if (now_ < stall_end_time_) continue;
      for (const SentDatagram& sent : poll_datagrams()) check_output(sent);
    }
  }

  void assign_address(LinkId link) {
    links_[link] = {links_[link].address.with_port(++last_port_), links_[link].rank};
    get_truth(links_[link].address).delay = 2ms + draw_duration(35ms);
  }

  AddressTruth& get_truth(const SocketAddress& address) { return truths_[address.get_port()]; }

  void send_to_relay(const SocketAddress& source, const Bytes& datagram, bool is_proof = false) {
    if (draw_percent(loss_percent_)) return;
    schedule_event(get_truth(source).delay, [=, this] {
      AddressTruth& truth = get_truth(source);
      truth.received_size += datagram.size();
      if (is_proof) truth.proof_time = now_;
      relay_.handle_datagram({source, local_address_}, datagram, now_);
    });
  }

  // The listener.

  void send_proof(LinkId link) {
    if (!silent_links_.contains(link))
      send_to_relay(links_[link].address, create_proof(link),
                    links_[link].cookie != AddressCookie::kNone);
  }

  void send_report(LinkId link, LinkId source, bool is_overdue) {
    if (silent_links_.contains(source) || !links_[link].trailer) return;
    const Bytes report = create_link_report(link, is_overdue, source != link);
    const SocketAddress address = links_[link].address;
    send_to_relay(links_[source].address, report);
    // The next owner of the address has recorded it.
    for (const Duration delay : {draw_duration(1s), kHopTimePeriod}) {
      schedule_event(delay, [=, this] {
        if (now_ >= get_truth(address).takeover_time) send_to_relay(address, report);
      });
    }
  }

  void receive_datagram(LinkId link, const Bytes& datagram) {
    if (const std::optional<RelayMessage> message = decode_relay_message(datagram)) {
      const auto* response = std::get_if<BindResponse>(&*message);
      links_[link].cookie = response ? response->cookie : std::get<ProofRequest>(*message).cookie;
      if (response == nullptr || response->status == BindStatus::kChallenge) send_proof(link);
      return;
    }
    const HopTrailer trailer = open_hop_trailer(datagram, bob_.hop_key, link).value();
    links_[link].trailer = trailer;
    links_[link].trailer_time = now_;
    unheard_packets_.erase(copy_bytes(ByteView(datagram).first(datagram.size() - kHopTrailerSize)));
    if (trailer.fields.requests_report) {
      send_report(link, link, false);
    } else if (unreported_links_.insert(link).second) {
      schedule_event(200ms, [=, this] {
        unreported_links_.erase(link);
        send_report(link, link, false);
      });
    }
    if (link != kWifi || trailer.fields.interval == Duration::zero()) return;
    schedule_event(trailer.fields.interval + 13ms, [=, this, time = now_] {
      if (links_[link].trailer_time != time) return;
      send_report(link, kCellular, true);
      send_report(link, link, true);
    });
  }

  // The speaker.

  Duration send_voice() {
    const bool ends_talkspurt = draw_percent(2);
    flow_.fields = {draw_percent(50), ends_talkspurt ? 0ms : 20ms};
    const Duration delay = ends_talkspurt ? 20ms + draw_duration(1500ms) : 20ms;
    if (uses_other_relay_) {
      send_through_other_relay();
      return delay;
    }
    flow_.handover.reset();
    if (handover_time_ != kNever) flow_.handover = {.unanswered_age = now_ - handover_time_};
    const Bytes packet = make_voice();
    unheard_packets_.emplace(packet, now_);
    for (const HopId hop : {HopId{1}, HopId{0}}) {
      flow_.hop = hop;
      send_to_relay(alice_.address, seal_long_packet(packet, alice_));
    }
    return delay;
  }

  /// That relay dies without an answer, so the speaker hands over when it returns to this one.
  void send_through_other_relay() {
    handover_time_ = std::min(handover_time_, now_);
    for (const auto& [port, truth] : truths_) {
      if (now_ + truth.delay >= truth.takeover_time)
        truths_[port].first_stray_time = std::min(truth.first_stray_time, now_);
    }
  }

  // The network.

  void check_output(const SentDatagram& sent) {
    AddressTruth& truth = get_truth(sent.flow.remote);
    truth.sent_size += sent.payload.size();
    if (truth.proof_time == kDistantPast) EXPECT_LE(truth.sent_size, truth.received_size);
    const bool is_stray = now_ + truth.delay >= truth.takeover_time;
    if (is_media_packet(sent.payload)) {
      EXPECT_LE(now_ - truth.proof_time, kMediaLeaseDuration);
      const Bytes packet =
          copy_bytes(ByteView(sent.payload).first(sent.payload.size() - kHopTrailerSize));
      EXPECT_TRUE(sent_packets_.emplace(sent.flow.remote.get_port(), packet).second);
      if (is_stray) {
        truth.first_stray_time = std::min(truth.first_stray_time, now_);
        EXPECT_LE(now_ - truth.first_stray_time, kMaxStrayTime);
        ++stray_count_;
      }
    }
    if (is_stray || draw_percent(loss_percent_)) return;
    schedule_event(truth.delay, [this, sent] {
      for (const LinkId link : kLinks) {
        if (links_[link].address == sent.flow.remote && !silent_links_.contains(link))
          receive_datagram(link, sent.payload);
      }
    });
  }

  /// The link's address goes to a stranger, and the link gets a new one a while later.
  void take_over_address(LinkId link) {
    if (!silent_links_.insert(link).second) return;
    // Datagrams that the relay has already sent still reach the listener.
    AddressTruth& truth = get_truth(links_[link].address);
    truth.takeover_time = now_ + truth.delay;
    schedule_event(100ms + draw_duration(3s), [this, link] {
      silent_links_.erase(link);
      assign_address(link);
      send_proof(link);
    });
  }

  void inject_fault() {
    switch (draw_integer(5)) {
      case 0:
        loss_percent_ = draw_percent(50) ? 0 : draw_integer(30);
        break;
      case 1:
        stall_end_time_ = now_ + draw_duration(100ms);
        break;
      case 2:
        uses_other_relay_ = true;
        schedule_event(draw_duration(400ms), [this] { uses_other_relay_ = false; });
        [[fallthrough]];
      case 3:
        take_over_address(kLinks[draw_integer(kLinks.size())]);
        break;
      default:
        is_idle_ = draw_percent(30);
        report_.status.has_copy_standby = draw_percent(50);
    }
  }

  SeededRandom model_random_{static_cast<std::uint64_t>(GetParam())};
  std::multimap<TimePoint, std::function<void()>> events_;
  std::map<std::uint16_t, AddressTruth> truths_;  ///< By port.
  std::uint16_t last_port_ = 10'000;
  std::set<LinkId> silent_links_;
  std::set<LinkId> unreported_links_;
  std::set<std::pair<std::uint16_t, Bytes>> sent_packets_;
  std::map<Bytes, TimePoint> unheard_packets_;
  int loss_percent_ = 0;
  int stray_count_ = 0;
  bool is_idle_ = false;  ///< The listener proves only when it is asked.
  bool uses_other_relay_ = false;
  TimePoint handover_time_ = kNever;
  TimePoint stall_end_time_ = kDistantPast;
};

TEST_P(HopModelTest, KeepsP1AndNeitherAmplifiesNorDuplicates) {
  repeat_event(1s, [this] {
    inject_fault();
    // A new owner may be unknown for as long as the speaker's record lasts.
    if (silent_links_.empty() && !uses_other_relay_) handover_time_ = kNever;
    return draw_duration(1500ms);
  });
  run_events();
  EXPECT_GT(stray_count_, 0);
}

TEST_P(HopModelTest, LosesNothingAndRequestsNoProofWithoutFaults) {
  run_events();
  for (const auto& [packet, time] : unheard_packets_) EXPECT_LT(now_ - time, 40ms);
  EXPECT_LE(relay_.get_stats().proof_count, kLinks.size() * (kRunTime / 4s + 1));
}

TEST_P(HopModelTest, LosesAtMostOneFrameWhenThePreferredLinkFails) {
  const TimePoint failure_time = now_ + 5s + draw_duration(10s);
  schedule_event(failure_time - now_, [this] { silent_links_.insert(kWifi); });
  run_events();
  std::erase_if(unheard_packets_, [&](const auto& entry) { return now_ - entry.second < 40ms; });
  // The first lost packet is 13 ms and the two delays old when its retransmission is due.
  EXPECT_LE(unheard_packets_.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HopModelTest, ::testing::Range(0, kSeedCount));

}  // namespace
}  // namespace roamlink::test
