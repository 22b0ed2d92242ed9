// P1's limit on unanswered media, measured at the new owner of an address. These tests use only the
// public interface and cleartext headers, so they apply to any call core.

#include <gmock/gmock.h>

#include <tuple>

#include "endpoint/local_network.h"
#include "endpoint/revocation_gate.h"
#include "roamlink/transfer_manager.h"
#include "wire/packet_header.h"

namespace roamlink::test {
namespace {

enum class Topology : std::uint8_t { kDirect, kRelayed, kDirectAndRelayed };

/// The available paths, and their one-way delay in ms. All RTTs are within the 220 ms up to which
/// the limit also applies to files and to calls with a long deadline.
using PathParameters = std::tuple<Topology, int>;

class UnansweredMediaTest : public testing::TestWithParam<PathParameters> {
 protected:
  /// The value of docs/promises.md. It must not be taken from the call core.
  static constexpr double kLimitMs = 300;

  UnansweredMediaTest() {
    const Topology kind = std::get<Topology>(GetParam());
    network.keeps_direct_routes = kind != Topology::kRelayed;
    if (kind != Topology::kDirect) network.start_pool();
    network.run_for(3s + kPoolConfirmationTimeout);
  }

  /// From now on, datagrams for bob's address reach a host that records when media arrives.
  void change_address_owner() {
    network.modify_transit = [this](LocalNetwork::Transit& transit) {
      if (transit.receiver != &bob) return;
      const auto header = decode_packet_header(transit.datagram.payload);
      if (header && header->has_media) stray_times.push_back(network.now);
      transit.datagram.payload.clear();
    };
  }

  /// Every path has the same constant delay, so the arrivals span as long as the transmissions.
  void expect_stray_media_within_limit() const {
    ASSERT_THAT(stray_times, testing::Not(testing::IsEmpty()));
    EXPECT_LE(to_milliseconds(stray_times.back() - stray_times.front()), kLimitMs);
  }

  /// Changes the owner during the talk of alice on `call`, which continues beyond a lease's 5 s.
  void check_voice(CallId call) {
    network.run_for(2s);
    network.talk(alice, call, 100);
    ASSERT_FALSE(bob.deliveries.empty());
    ASSERT_GE(bob.deliveries.back().time, network.now - 40ms);
    change_address_owner();
    network.talk(alice, call, 300);
    expect_stray_media_within_limit();
  }

  CallId open_call(const CallOptions& options = {}) {
    return alice.core->open_call("bob", options, network.now).value();
  }

  void start_transfer() {
    alice.storage.get_file_system().put_file("/map", SparseContent(1, 200'000'000));
    ASSERT_TRUE(alice.core->get_transfers().send_file("bob", "/map", {"map"}, network.now));
    const auto has_large_datagram = [this](const auto& sent) {
      return sent.first + 10ms >= network.now && sent.second.traffic_class == TrafficClass::kFile &&
             sent.second.payload.size() > 1000;
    };
    const TimePoint end_time = network.now + 10s;
    while (std::ranges::count_if(alice.sent_datagrams, has_large_datagram) < 2) {
      ASSERT_LT(network.now, end_time) << "the transfer did not start";
      network.run_for(10ms);
    }
    network.run_for(4 * network.segments.front().delay);
  }

  LocalNetwork network{{{LinkKind::kWifi, std::chrono::milliseconds(std::get<int>(GetParam()))}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  std::vector<TimePoint> stray_times;
};

TEST_P(UnansweredMediaTest, VoiceStopsWithin300Ms) { check_voice(open_call()); }

TEST_P(UnansweredMediaTest, ElasticVoiceStopsWithin300Ms) {
  check_voice(open_call({.min_bitrate = 8'000, .max_bitrate = 32'000}));
}

TEST_P(UnansweredMediaTest, VoiceWithALongDeadlineStopsWithin300Ms) {
  check_voice(open_call({.deadline = 1s}));
}

TEST_P(UnansweredMediaTest, GroupVoiceStopsWithin300Ms) {
  network.add_phone("carol");
  network.run_for(3s);
  const std::array<std::string, 2> members{"bob", "carol"};
  check_voice(alice.core->open_group_call(members, {}, network.now).value());
}

TEST_P(UnansweredMediaTest, SilenceDoesNotRestartTheLimit) {
  const CallId call = open_call();
  network.run_for(2s);
  network.talk(alice, call, 100);
  change_address_owner();
  for (int talkspurt_index = 0; talkspurt_index < 30; ++talkspurt_index) {
    network.talk(alice, call, 2);
    network.run_for(130ms);
  }
  expect_stray_media_within_limit();
}

TEST_P(UnansweredMediaTest, FileBytesStopWithin300Ms) {
  ASSERT_NO_FATAL_FAILURE(start_transfer());
  change_address_owner();
  network.run_for(6s);
  expect_stray_media_within_limit();
}

TEST_P(UnansweredMediaTest, VoiceAndFileBytesShareTheLimit) {
  const CallId call = open_call();
  network.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(start_transfer());
  change_address_owner();
  network.run_for(100ms);
  network.talk(alice, call, 300);
  expect_stray_media_within_limit();
}

std::string format_parameters(const testing::TestParamInfo<PathParameters>& info) {
  constexpr std::array kKindNames{"Direct", "Relayed", "DirectAndRelayed"};
  return fmt::format("{}{}Ms", kKindNames.at(to_underlying(std::get<Topology>(info.param))),
                     std::get<int>(info.param));
}

INSTANTIATE_TEST_SUITE_P(Paths, UnansweredMediaTest,
                         testing::Combine(testing::Values(Topology::kDirect, Topology::kRelayed,
                                                          Topology::kDirectAndRelayed),
                                          testing::Values(10, 45, 85)),
                         format_parameters);

}  // namespace
}  // namespace roamlink::test
