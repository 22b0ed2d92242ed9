#include "transfer/testbed/congestion_cases.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <numeric>
#include <set>

#include "transfer/testbed/test_device.h"

namespace roamlink::test {
namespace {

constexpr double kVoiceBitsPerSecond = 136 * 8 * 50;
constexpr Duration kChangeTime = 5s;
constexpr std::uint64_t kSourceSize = std::uint64_t{8} << 30;

TestLink make_link(double bits_per_second, Duration delay, double loss_ratio = 0,
                   Duration jitter = {}) {
  return {bits_per_second, delay, jitter, 300ms, loss_ratio};
}

TestLink set_queue_limit(TestLink link, Duration queue_limit) {
  link.queue_limit = queue_limit;
  return link;
}

double get_capacity(const TestLink& link) {
  return link.policed_bits_per_second > 0 ? link.policed_bits_per_second : link.bits_per_second;
}

TestLink make_policed_link(double bits_per_second) {
  TestLink link = make_link(20e6, 30ms);
  link.policed_bits_per_second = bits_per_second;
  return link;
}

std::vector<double> get_acknowledged_bits(const std::list<TestDevice>& senders) {
  std::vector<double> bit_counts;
  for (const TestDevice& sender : senders) {
    const auto events = sender.get_events<TransferProgressEvent>();
    bit_counts.push_back(
        events.empty() ? 0 : 8 * static_cast<double>(events.back().acknowledged_bytes));
  }
  return bit_counts;
}

std::vector<TestPath> add_paths(TestNetwork& network, const CongestionCase& scenario) {
  const auto add_links = [&] {
    std::vector<TestPath> paths;
    for (const TestLink& link : scenario.links) {
      paths.push_back({{&network.add_link(link)}, {&network.add_link(link)}});
    }
    return paths;
  };
  std::vector<TestPath> sender_links = add_links();
  if (!scenario.has_mobile_receiver) return sender_links;
  const std::vector<TestPath> receiver_links = add_links();
  std::vector<TestPath> paths;
  for (std::size_t local = 0; local < sender_links.size(); ++local) {
    for (std::size_t remote = 0; remote < receiver_links.size(); ++remote) {
      paths.push_back(
          {.forward = {sender_links[local].forward[0], receiver_links[remote].forward[0]},
           .reverse = {receiver_links[remote].reverse[0], sender_links[local].reverse[0]},
           .links = std::pair(static_cast<LinkId>(local), static_cast<LinkId>(remote))});
    }
  }
  return paths;
}

}  // namespace

std::vector<CongestionCase> list_congestion_cases() {
  const auto make_link_pair = [](double loss_ratio) {
    return std::vector{make_link(20e6, 15ms, loss_ratio), make_link(10e6, 30ms, loss_ratio)};
  };
  return {
      {.name = "two_links", .links = make_link_pair(0), .duration = 15s},
      {.name = "two_links_1_percent_loss", .links = make_link_pair(0.01), .duration = 15s},
      {.name = "two_links_5_percent_loss", .links = make_link_pair(0.05), .duration = 15s},
      {.name = "phone_to_phone",
       .links = {make_link(20e6, 5ms, 0.005), make_link(10e6, 25ms, 0.005)},
       .has_mobile_receiver = true,
       .duration = 15s},
      {.name = "phone_to_phone_with_jitter",
       .links = {make_link(20e6, 15ms, 0.005, 4ms), make_link(10e6, 30ms, 0.005, 4ms)},
       .has_mobile_receiver = true,
       .duration = 15s},
      {.name = "local_link", .links = {make_link(10e6, 6ms, 0, 4ms)}, .duration = 4s},
      {.name = "local_link_of_1_megabit", .links = {make_link(1e6, 2ms)}, .duration = 4s},
      {.name = "first_4_seconds", .links = {make_link(10e6, 50ms, 0.005, 4ms)}, .duration = 4s},
      {.name = "jitter_8_ms", .links = {make_link(20e6, 50ms, 0.005, 8ms)}, .warmup = 10s},
      {.name = "jitter_20_ms", .links = {make_link(20e6, 30ms, 0.005, 20ms)}, .warmup = 10s},
      {.name = "stalls_of_30_ms",
       .links = {{.bits_per_second = 20e6, .delay = 30ms, .max_stall = 30ms}}},
      {.name = "one_megabit", .links = {make_link(1e6, 30ms, 0.01)}, .duration = 40s},
      {.name = "rate_falls_tenfold",
       .links = {make_link(20e6, 15ms)},
       .warmup = kChangeTime + 1s,
       .change_link = [](TestLink& link) { link.bits_per_second = 2e6; }},
      {.name = "rate_falls_to_300_kbit",
       .links = {set_queue_limit(make_link(2e6, 30ms), 1s)},
       .warmup = kChangeTime + 2s,
       .change_link = [](TestLink& link) { link.bits_per_second = 300e3; }},
      {.name = "rate_rises_tenfold",
       .links = {make_link(2e6, 15ms)},
       .warmup = kChangeTime,
       .change_link = [](TestLink& link) { link.bits_per_second = 20e6; }},
      {.name = "route_grows_40_ms",
       .links = {make_link(10e6, 15ms)},
       .warmup = kChangeTime,
       .change_link = [](TestLink& link) { link.delay += 40ms; }},
      {.name = "ten_senders",
       .links = {make_link(5e6, 30ms, 0, 2ms)},
       .sender_count = 10,
       .duration = 60s},
      {.name = "ten_senders_together",
       .links = {make_link(5e6, 30ms)},
       .sender_count = 10,
       .start_interval = {},
       .duration = 20s},
      {.name = "twenty_senders_90_percent_voice",
       .links = {make_link(12e6, 60ms, 0.005, 4ms)},
       .sender_count = 20,
       .start_interval = 100ms,
       .voice_count = 198},
      {.name = "voice_rises_in_2_s",
       .links = {make_link(8e6, 50ms, 0.005, 4ms)},
       .sender_count = 15,
       .start_interval = 100ms,
       .intermittent_voice_count = 140,
       .surge_voice_count = 45,
       .surge_duration = 2s,
       .warmup = 15s,
       .duration = 8s},
      {.name = "voice_rises_in_50_ms",
       .links = {make_link(8e6, 50ms, 0.005, 4ms)},
       .sender_count = 15,
       .start_interval = 100ms,
       .intermittent_voice_count = 140,
       .surge_voice_count = 45,
       .surge_duration = 50ms,
       .warmup = 15s,
       .duration = 8s},
      {.name = "fifteen_senders_beside_voice",
       .links = {make_link(8e6, 50ms, 0.005, 4ms)},
       .sender_count = 15,
       .start_interval = 100ms,
       .intermittent_voice_count = 140},
      {.name = "three_megabits", .links = {make_link(3e6, 26ms)}, .warmup = 5s},
      {.name = "policer_of_1_megabit", .links = {make_policed_link(1e6)}},
      {.name = "policer_of_8_megabits", .links = {make_policed_link(8e6)}, .sender_count = 4},
      {.name = "beside_cubic",
       .links = {make_link(10e6, 20ms)},
       .warmup = kChangeTime,
       .duration = 60s,
       .has_cubic_flow = true},
      {.name = "start_beside_cubic",
       .links = {make_link(10e6, 20ms)},
       .start_delay = 10s,
       .warmup = 10s,
       .duration = 60s,
       .has_cubic_flow = true},
      {.name = "ten_senders_after_cubic",
       .links = {make_link(5e6, 20ms)},
       .sender_count = 10,
       .warmup = 40s,
       .has_cubic_flow = true,
       .stops_cubic_flow = true},
      {.name = "start_beside_cubic_which_ends",
       .links = {make_link(5e6, 20ms)},
       .sender_count = 10,
       .start_delay = 15s,
       .warmup = 35s,
       .has_cubic_flow = true,
       .stops_cubic_flow = true},
      {.name = "satellite", .links = {make_link(10e6, 300ms, 0.005)}, .duration = 60s},
      {.name = "queue_of_3_ms", .links = {set_queue_limit(make_link(20e6, 15ms), 3ms)}},
  };
}

CongestionResult run_congestion_case(const CongestionCase& scenario, std::uint64_t seed) {
  TestNetwork network(seed);
  const TimePoint start_time = network.get_time();
  const std::vector<TestPath> paths = add_paths(network, scenario);
  const TestRoute& first_route = paths.front().forward;
  TestDevice receiver(network, "receiver");
  receiver.start();
  std::list<TestDevice> senders;
  for (int index = 0; index < scenario.sender_count; ++index) {
    TestDevice& sender = senders.emplace_back(network, fmt::format("sender{}", index));
    for (const TestPath& path : paths) sender.add_path(receiver, path);
    sender.get_disk().put_file("/source", SparseContent(seed, kSourceSize));
    sender.start();
    network.schedule(start_time + scenario.start_delay + index * scenario.start_interval, [&] {
      sender.get_manager().send_file("receiver", "/source", {}, network.get_time()).value();
    });
  }
  std::list<VoiceProbe> voices;
  std::list<IntermittentVoice> intermittent_voices;
  const auto start_streams = [&](auto& streams, int count, TimePoint time, Duration spread) {
    for (int index = 0; index < count; ++index) {
      network.schedule(time + Duration(network.get_random()() % spread.count()),
                       [&] { streams.emplace_back(network, first_route); });
    }
  };
  start_streams(voices, scenario.voice_count, start_time, 20ms);
  start_streams(intermittent_voices, scenario.intermittent_voice_count, start_time, 20ms);
  start_streams(voices, scenario.surge_voice_count,
                start_time + scenario.warmup + scenario.duration / 4, scenario.surge_duration);
  std::optional<CubicFlow> cubic_flow;
  network.schedule(start_time + kChangeTime, [&] {
    if (scenario.change_link) scenario.change_link(*first_route.front());
    if (scenario.has_cubic_flow) cubic_flow.emplace(network, first_route, first_route[0]->delay);
  });
  if (scenario.stops_cubic_flow) {
    network.schedule(start_time + scenario.warmup - 5s, [&] { cubic_flow->stop(); });
  }

  network.run_for(scenario.warmup);
  for (VoiceProbe& voice : voices) voice.clear_samples();
  const std::vector<double> initial_bits = get_acknowledged_bits(senders);
  network.run_for(scenario.duration);
  std::vector<double> bits = get_acknowledged_bits(senders);
  std::ranges::transform(bits, initial_bits, bits.begin(), std::minus());

  double capacity =
      -kVoiceBitsPerSecond * (scenario.voice_count + 0.5 * scenario.intermittent_voice_count +
                              0.75 * scenario.surge_voice_count);
  std::set<const TestLink*> uplinks;
  for (const TestPath& path : paths) {
    if (uplinks.insert(path.forward.front()).second)
      capacity += get_capacity(*path.forward.front());
  }
  const double total_bits = std::reduce(bits.begin(), bits.end());
  return {total_bits / (capacity * to_seconds(scenario.duration)),
          std::ranges::min(bits) * scenario.sender_count / total_bits,
          voices.front().get_added_delay(0.5), voices.front().get_added_delay(0.99),
          voices.front().get_loss_ratio()};
}

}  // namespace roamlink::test
