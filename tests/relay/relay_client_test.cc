#include "directory/relay_client.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "crypto/hop_authentication.h"
#include "crypto/random_sources.h"
#include "directory/burst_timer.h"
#include "relay/relay_server.h"
#include "support/memory_state_cache.h"
#include "support/recording_sink.h"
#include "support/test_fleet.h"
#include "test_packets.h"
#include "wire/datagram_type.h"

namespace roamlink::test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr LinkId kLink{2};
constexpr std::size_t kIpv4HeaderSize = 28;

/// One device with one link behind a NAT, and three relays, in virtual time. The device forwards
/// packets to its own bindings.
class RelayClientTest : public ::testing::Test {
 protected:
  RelayClientTest() {
    for (std::size_t index = 0; index < 3; ++index) start_relay(static_cast<ServerId>(index));
    client_.set_pool_keys(keys_, now_);
    client_.add_route(ConnectionId{0}, RouteSecret{1}, now_);
    burst_timer_.set_has_sessions(true);
  }

  void start_relay(ServerId id) {
    relays_[id] = std::make_unique<RelayServer>(
        fleet_.get_server_identity(id), random_,
        [this, id](const BoundAddress& address) { reported_addresses_[id].push_back(address); });
  }

  void add_link(LinkKind kind = LinkKind::kCellular) {
    client_.add_link(kLink, {.kind = kind, .addresses = local_addresses_}, now_);
  }

  [[nodiscard]] SocketAddress translate_source(const SocketAddress& relay) const {
    if (relay.get_family() == AddressFamily::kIpv6) return local_addresses_.back();
    return public_address_.with_port(public_address_.get_port() +
                                     (has_symmetric_nat_ ? relay.get_ip().back() : 0));
  }

  [[nodiscard]] bool is_blocked(const SocketAddress& relay) const {
    return is_link_down_ || (is_ipv4_blocked_ && relay.get_family() == AddressFamily::kIpv4);
  }

  Duration get_delay(const SocketAddress& relay) {
    return one_way_delay_ + extra_delays_[context_.get_pool_map().find_relay(relay).value()];
  }

  void deliver_to_relay(const SocketAddress& relay_address, const SocketAddress& source,
                        const Bytes& datagram) {
    const auto& relay = relays_[context_.get_pool_map().find_relay(relay_address).value()];
    if (!relay) return;
    relay->handle_datagram({source, relay_address}, datagram, now_);
    transmit_output(*relay);
  }

  void transmit_output(RelayServer& relay) {
    relay.advance(now_);
    while (const auto output = relay.poll_datagram(now_)) {
      in_flight_.emplace(now_ + get_delay(output->flow.local),
                         [this, route = output->flow,
                          payload = Bytes(output->payload.begin(), output->payload.end())] {
                           deliver_to_device(route, payload);
                         });
    }
  }

  void deliver_to_device(const UdpFlow& route, const Bytes& datagram) {
    if (is_blocked(route.local) || route.remote != translate_source(route.local)) return;
    if (classify_datagram(datagram.front()) == DatagramProtocol::kRelay) {
      client_.handle_datagram({kLink, route.local}, datagram, now_);
    } else {
      ++received_packet_count_;
      report_packet(context_.get_pool_map().find_relay(route.local).value(), datagram);
    }
  }

  /// Answers the trailer of `datagram`, because a relay stops unanswered media.
  void report_packet(ServerId server, ByteView datagram) {
    const SymmetricKey* key = client_.find_hop_key(server);
    if (const auto trailer =
            key != nullptr ? open_hop_trailer(datagram, *key, kLink) : std::nullopt)
      client_.send_link_report(kLink, kLink, server, {.echo = trailer->fields.time});
  }

  void transmit_datagrams() {
    for (const RecordedDatagram& datagram : sink_.take_datagrams()) {
      if (now_ - std::exchange(last_send_time_, now_) > mapping_timeout_)
        public_address_ = public_address_.with_port(public_address_.get_port() + 1);
      send_times_.push_back(now_);
      sent_byte_count_ += kIpv4HeaderSize + datagram.payload.size();
      if (is_blocked(datagram.route.remote)) continue;
      const ServerId server = context_.get_pool_map().find_relay(datagram.route.remote).value();
      in_flight_.emplace(now_ + get_delay(datagram.route.remote) + extra_uplink_delays_[server],
                         [this, datagram, source = translate_source(datagram.route.remote)] {
                           deliver_to_relay(datagram.route.remote, source, datagram.payload);
                         });
    }
  }

  void run_for(Duration duration) {
    const TimePoint end_time = now_ + duration;
    while (true) {
      transmit_datagrams();
      const TimePoint next_time =
          std::min({client_.get_next_timeout(), burst_timer_.get_next_timeout(),
                    in_flight_.empty() ? kNever : in_flight_.begin()->first});
      now_ = std::clamp(next_time, now_, end_time);
      if (next_time > end_time) return;
      if (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
        in_flight_.extract(in_flight_.begin()).mapped()();
      }
      client_.advance(now_);
      burst_timer_.set_idle_limit(client_.get_keepalive_interval());
      if (burst_timer_.poll_burst(now_)) client_.send_burst(now_);
    }
  }

  [[nodiscard]] const LinkReachability& get_reachability() const {
    return client_.get_reachability(kLink);
  }

  [[nodiscard]] std::set<ServerId> get_bound_servers() const {
    std::set<ServerId> servers;
    for (const RelayBinding& binding : get_reachability().bindings) servers.insert(binding.server);
    return servers;
  }

  [[nodiscard]] std::uint64_t count_relay_bindings() const {
    std::uint64_t count = 0;
    for (const auto& [id, relay] : relays_) count += relay ? relay->get_stats().binding_count : 0;
    return count;
  }

  /// Returns through how many of the advertised bindings media arrives.
  std::size_t count_working_bindings(ConnectionId connection = {}) {
    received_packet_count_ = 0;
    for (const RelayBinding& binding : get_reachability().bindings) {
      Bytes packet = make_packet(/*has_media=*/true, 100, connection);
      randomize_tag(packet, random_);
      client_.forward_packet(kLink, binding.server,
                             {.traffic_class = TrafficClass::kVoice,
                              .destination = make_binding_id(identity_->device_id, kLink),
                              .packet = packet});
    }
    run_for(2 * one_way_delay_);
    return received_packet_count_;
  }

  template <typename Event>
  std::vector<Event> take_events() {
    std::vector<Event> events;
    while (auto event = context_.poll_event()) {
      if (auto* matching = std::get_if<Event>(&*event)) events.push_back(*matching);
    }
    return events;
  }

  SeededRandom random_{7};
  FleetAuthority fleet_ = FleetAuthority::create(make_dual_stack_specs(3), random_).value();
  std::shared_ptr<const DeviceIdentity> identity_ =
      std::make_shared<DeviceIdentity>(fleet_.issue_device("alice", random_));
  PoolKeys keys_ = derive_pool_keys(fleet_.get_server_identity(ServerId{0}).pool_secret,
                                    identity_->certificate.serial, identity_->device_id);
  HomeServers homes_ = fleet_.get_pool_map()->get_home_servers(identity_->device_id);
  TimePoint now_{50s};
  RecordingSink sink_;
  DropCounters drops_;
  MemoryStateCache cache_;
  DirectoryContext context_{
      identity_, sink_,  random_,
      cache_,    drops_, [this]() -> const PoolMap& { return *fleet_.get_pool_map(); }};
  RelayClient client_{context_};
  BurstTimer burst_timer_{random_, now_};
  std::map<ServerId, std::unique_ptr<RelayServer>> relays_;
  std::map<ServerId, std::vector<BoundAddress>> reported_addresses_;

  std::multimap<TimePoint, std::function<void()>> in_flight_;
  Duration one_way_delay_ = 30ms;
  std::map<ServerId, Duration> extra_delays_;
  std::map<ServerId, Duration> extra_uplink_delays_;
  std::vector<SocketAddress> local_addresses_{parse_address("10.0.0.2:4000")};
  SocketAddress public_address_ = parse_address("198.51.100.1:5000");
  Duration mapping_timeout_ = 30s;
  TimePoint last_send_time_ = now_;
  bool has_symmetric_nat_ = false;
  bool is_link_down_ = false;
  bool is_ipv4_blocked_ = false;
  std::vector<TimePoint> send_times_;
  std::size_t sent_byte_count_ = 0;
  std::size_t received_packet_count_ = 0;
};

TEST_F(RelayClientTest, AsymmetryCoversEveryRelay) {
  add_link();
  run_for(10min);  // The bound includes the drift of both clocks, which this measures.
  extra_uplink_delays_[ServerId{1}] = 40ms;
  run_for(5s);
  EXPECT_NEAR(get_reachability().asymmetry.max_uplink_excess.count(), 40, 1);
  EXPECT_EQ(get_reachability().asymmetry.max_downlink_excess.count(), 0);
}

TEST_F(RelayClientTest, AdvertisesEveryHomeRelayAtOnceAndProvesThemInThreeOneWayDelays) {
  add_link();
  const auto announced = get_reachability().bindings;
  EXPECT_EQ(get_bound_servers(), (std::set{homes_[0], homes_[1], homes_[2]}));
  run_for(90ms);
  EXPECT_EQ(count_relay_bindings(), 3);
  EXPECT_EQ(count_working_bindings(), 3);
  EXPECT_EQ(get_reachability().bindings, announced);
  EXPECT_THAT(get_reachability().reflexive_addresses, ElementsAre(public_address_));
  EXPECT_FALSE(get_reachability().has_symmetric_nat);
  EXPECT_EQ(get_reachability().server_rtt, 60ms);
}

TEST_F(RelayClientTest, DetectsASymmetricNat) {
  has_symmetric_nat_ = true;
  add_link();
  run_for(1s);
  EXPECT_TRUE(get_reachability().has_symmetric_nat);
  EXPECT_EQ(count_working_bindings(), 3);
}

class LossBurstTest : public RelayClientTest, public ::testing::WithParamInterface<int> {};

TEST_P(LossBurstTest, DelaysTheFirstBindingBy100MsAtMost) {
  const std::chrono::milliseconds burst_start(GetParam());
  is_link_down_ = burst_start == 0ms;
  add_link();
  run_for(burst_start);
  is_link_down_ = true;
  run_for(40ms);
  is_link_down_ = false;
  run_for(90ms + 100ms - 40ms - burst_start);
  EXPECT_GE(count_relay_bindings(), 1);
}

INSTANTIATE_TEST_SUITE_P(StartTimes, LossBurstTest, ::testing::Values(0, 10, 30, 50, 59, 61, 90));

TEST_F(RelayClientTest, KeepsMediaFlowingWithOneSmallProofPerBindingAndInterval) {
  add_link();
  run_for(5s);
  take_events<directory_event::ReachabilityChanged>();
  send_times_.clear();
  sent_byte_count_ = 0;
  run_for(400s);
  EXPECT_THAT(send_times_, SizeIs(300));
  EXPECT_THAT(std::set(send_times_.begin(), send_times_.end()), SizeIs(100));
  EXPECT_EQ(sent_byte_count_, 300 * 64);
  for (int count = 0; count < 200; ++count) ASSERT_EQ(count_working_bindings(), 3);
  EXPECT_THAT(take_events<directory_event::ReachabilityChanged>(), IsEmpty());
}

TEST_F(RelayClientTest, IdleDeviceSendsOneBurstPerTwentySecondsAndProvesOnRequest) {
  burst_timer_.set_has_sessions(false);
  add_link();
  run_for(1s);
  send_times_.clear();
  run_for(600s);
  const std::set<TimePoint> burst_times(send_times_.begin(), send_times_.end());
  EXPECT_GE(burst_times.size(), 600 / 25);
  EXPECT_LE(burst_times.size(), 600 / 20);

  run_for(burst_timer_.get_next_timeout() - now_ + 10s);
  EXPECT_EQ(count_working_bindings(), 0);
  run_for(60ms);
  EXPECT_EQ(received_packet_count_, 3);
}

class MappingTimeoutTest : public RelayClientTest, public ::testing::WithParamInterface<int> {};

TEST_P(MappingTimeoutTest, IdleDeviceKeepsItsMappingAfter50Seconds) {
  mapping_timeout_ = std::chrono::seconds(GetParam());
  burst_timer_.set_has_sessions(false);
  add_link();
  run_for(50s);
  const SocketAddress address = public_address_;
  run_for(600s);
  EXPECT_EQ(public_address_, address);
  EXPECT_GE(client_.get_keepalive_interval(), mapping_timeout_ / 2 - 100ms);
  mapping_timeout_ = 30s;
  run_for(2h);
  EXPECT_EQ(client_.get_keepalive_interval(), BurstTimer::kMaxIdleInterval);
}

INSTANTIATE_TEST_SUITE_P(Seconds, MappingTimeoutTest, ::testing::Values(5, 10, 15, 30));

TEST_F(RelayClientTest, RoutesFollowANatRebindInThreeOneWayDelays) {
  add_link();
  run_for(1s);
  const auto bindings = get_reachability().bindings;
  public_address_ = parse_address("198.51.100.1:6000");
  client_.refresh_bindings(kLink, now_);
  run_for(60ms);
  EXPECT_EQ(get_reachability().bindings, bindings);
  EXPECT_THAT(get_reachability().reflexive_addresses, ElementsAre(public_address_));
  EXPECT_FALSE(get_reachability().has_symmetric_nat);
  EXPECT_EQ(count_working_bindings(), 3);
}

TEST_F(RelayClientTest, MoveCostsTheSameWithThousandsOfRoutes) {
  for (std::uint32_t id = 1; id < 2200; ++id) client_.add_route(ConnectionId{id}, {}, now_);
  add_link();
  run_for(3s);
  client_.remove_link(kLink);
  public_address_ = parse_address("203.0.113.1:6000");
  sent_byte_count_ = 0;
  add_link();
  run_for(100ms);
  EXPECT_EQ(sent_byte_count_, 6 * 64) << "two requests per relay";
  EXPECT_EQ(count_working_bindings(ConnectionId{2199}), 3);
}

TEST_F(RelayClientTest, RemovingMostRoutesInterruptsNoOther) {
  for (std::uint32_t id = 1; id < 2200; ++id) client_.add_route(ConnectionId{id}, {}, now_);
  add_link();
  run_for(3s);
  for (std::uint32_t id = 400; id < 2200; ++id) client_.remove_route(ConnectionId{id});
  for (const TimePoint end_time = now_ + 12s; now_ < end_time;) {
    for (const std::uint32_t id : {1, 200, 399})
      ASSERT_EQ(count_working_bindings(ConnectionId{id}), 3) << id;
  }
  for (const auto& [id, relay] : relays_) EXPECT_EQ(relay->get_stats().route_count, 400);
}

TEST_F(RelayClientTest, RestartedRelaysRegainTheRoutesInUseFirst) {
  for (std::uint32_t id = 1; id < 2200; ++id) client_.add_route(ConnectionId{id}, {}, now_);
  add_link();
  run_for(3s);
  client_.record_route_use(ConnectionId{1100}, now_);
  for (std::size_t index = 0; index < 3; ++index) start_relay(static_cast<ServerId>(index));
  client_.refresh_bindings(kLink, now_);
  run_for(250ms);
  EXPECT_EQ(count_working_bindings(ConnectionId{1100}), 3);
}

TEST_F(RelayClientTest, RegistersARouteInOneOneWayDelayAndRepeatsALostUpdate) {
  add_link();
  run_for(1s);
  client_.add_route(ConnectionId{1}, {}, now_);
  EXPECT_EQ(count_working_bindings(ConnectionId{1}), 3);

  is_link_down_ = true;
  client_.add_route(ConnectionId{2}, {}, now_);
  client_.add_route(ConnectionId{3}, {}, now_);
  client_.remove_route(ConnectionId{1});
  run_for(40ms);
  is_link_down_ = false;
  run_for(140ms);
  EXPECT_EQ(count_working_bindings(ConnectionId{3}), 3);
  EXPECT_EQ(count_working_bindings(ConnectionId{2}), 3);
  EXPECT_EQ(count_working_bindings(ConnectionId{1}), 0);
}

TEST_F(RelayClientTest, AdvertisesHowMuchFartherEachRelayIsThanTheNearest) {
  extra_delays_ = {{homes_[0], 150ms}, {homes_[2], 40ms}};
  add_link();
  run_for(5s);
  EXPECT_EQ(get_reachability().server_rtt, 60ms);
  std::vector<Duration> delays;
  for (const RelayBinding& binding : get_reachability().bindings)
    delays.emplace_back(binding.extra_delay);
  EXPECT_THAT(delays, ElementsAre(144ms, 0ms, 40ms));
}

TEST_F(RelayClientTest, WithdrawsADeadRelay) {
  add_link();
  run_for(1s);
  relays_[homes_[0]].reset();
  run_for(5s);
  EXPECT_EQ(get_bound_servers(), (std::set{homes_[1], homes_[2]}));
  EXPECT_EQ(count_working_bindings(), 2);
  EXPECT_TRUE(get_reachability().is_responsive);

  client_.remove_link(kLink);
  add_link();
  EXPECT_EQ(get_bound_servers(), (std::set{homes_[1], homes_[2]}));
}

TEST_F(RelayClientTest, NewLinkAdvertisesEveryRelayIfAllHaveFailed) {
  const RouteMap routes;
  PoolAccess pool{.keys = keys_};
  for (const ServerId server : homes_)
    pool.relays.push_back({{server}, RouteRegistration(routes), /*has_failed=*/true});
  const LinkBindings link(kLink, {.kind = LinkKind::kWifi, .addresses = local_addresses_}, context_,
                          pool, now_);
  EXPECT_THAT(link.get_reachability().bindings, SizeIs(3));
}

TEST_F(RelayClientTest, BindsToTheOnlyLiveHomeServer) {
  relays_[homes_[0]].reset();
  relays_[homes_[1]].reset();
  add_link();
  run_for(3s);
  EXPECT_EQ(get_bound_servers(), std::set{homes_[2]});
  start_relay(homes_[1]);
  run_for(10s);
  EXPECT_EQ(count_working_bindings(), 2);
}

TEST_F(RelayClientTest, ThirdHomeServerForwardsAtOnceWhenTwoDie) {
  add_link();
  run_for(1s);
  relays_[homes_[0]].reset();
  relays_[homes_[1]].reset();
  EXPECT_EQ(count_working_bindings(), 1);
}

TEST_F(RelayClientTest, RebindsAndResendsItsCertificateAfterARelayRestart) {
  add_link();
  run_for(1s);
  for (const ServerId server : homes_) start_relay(server);
  run_for(4500ms);
  EXPECT_EQ(count_working_bindings(), 3);
  for (int count = 0; count < 3; ++count) {
    client_.request_certificate(identity_->device_id, /*uses_gateways=*/true);
    run_for(60ms);
    EXPECT_EQ(take_events<directory_event::CertificateFound>().at(0).certificate,
              identity_->certificate);
  }
}

TEST_F(RelayClientTest, IdleDeviceIsReachableThroughItsThirdHomeServerAlone) {
  burst_timer_.set_has_sessions(false);
  add_link();
  run_for(110s);
  run_for(burst_timer_.get_next_timeout() - now_ + 5s);
  relays_[homes_[0]].reset();
  relays_[homes_[1]].reset();

  client_.send_to_device(kLink, identity_->device_id, 2, TrafficClass::kHandshake,
                         make_packet(false));
  run_for(60ms);
  EXPECT_EQ(received_packet_count_, 1);
  run_for(1500ms);
  EXPECT_EQ(count_working_bindings(), 1);
}

TEST_F(RelayClientTest, IdleDeviceBindsAgainWhenRestartedRelaysAsk) {
  burst_timer_.set_has_sessions(false);
  add_link();
  run_for(1s);
  for (const ServerId server : homes_) {
    start_relay(server);
    relays_[server]->request_proofs(reported_addresses_[server], now_);
    transmit_output(*relays_[server]);
  }
  run_for(200ms);
  EXPECT_EQ(count_relay_bindings(), 3);
  EXPECT_EQ(count_working_bindings(), 3);
}

TEST_F(RelayClientTest, RelayReportsARenewedBindingInEveryMinute) {
  burst_timer_.set_has_sessions(false);
  add_link();
  for (int minute = 0; minute < 20; ++minute) {
    reported_addresses_.clear();
    run_for(60s);
    EXPECT_THAT(reported_addresses_, SizeIs(3));
  }
}

TEST_F(RelayClientTest, IdleDeviceLearnsOfAChangeOfServersAtOnce) {
  burst_timer_.set_has_sessions(false);
  add_link();
  run_for(1s);
  PoolMapContents contents = fleet_.get_pool_map()->get_contents();
  contents.servers.front().state = ServerState::kLeaving;
  ASSERT_TRUE(fleet_.publish_pool_map(contents));
  relays_[homes_[0]]->set_pool_map(fleet_.get_pool_map(), now_);
  transmit_output(*relays_[homes_[0]]);
  run_for(90ms);
  EXPECT_EQ(client_.poll_reported_epoch(), fleet_.get_pool_map()->get_epoch());
}

TEST_F(RelayClientTest, KeepsItsBindingsThroughAnOutageOfThirtySeconds) {
  add_link();
  run_for(1s);
  const auto bindings = get_reachability().bindings;
  is_link_down_ = true;
  run_for(30s);
  EXPECT_FALSE(get_reachability().is_responsive);
  is_link_down_ = false;
  client_.refresh_bindings(kLink, now_);
  run_for(200ms);
  EXPECT_TRUE(get_reachability().is_responsive);
  EXPECT_EQ(get_reachability().bindings, bindings);
  EXPECT_EQ(count_working_bindings(), 3);
}

TEST_F(RelayClientTest, WithdrawsBindingsThatWereNeverProvenAndRestoresThem) {
  is_link_down_ = true;
  add_link(LinkKind::kWifi);
  run_for(2400ms);
  EXPECT_THAT(get_reachability().bindings, IsEmpty());
  run_for(60s);
  is_link_down_ = false;
  run_for(5s);
  EXPECT_EQ(count_working_bindings(), 3);
}

TEST_F(RelayClientTest, MeshLinkWithNoRouteAdvertisesNothingAndSendsAlmostNothing) {
  is_link_down_ = true;
  add_link(LinkKind::kMesh);
  run_for(600s);
  EXPECT_THAT(take_events<directory_event::ReachabilityChanged>(), IsEmpty());
  EXPECT_LE(send_times_.size(), 40);
  is_link_down_ = false;
  run_for(70s);
  EXPECT_EQ(count_working_bindings(), 3);
}

TEST_F(RelayClientTest, BindsOverEachFamilyAndLearnsBothReflexiveAddresses) {
  local_addresses_.push_back(parse_address("[2001:db8:1::2]:4000"));
  add_link();
  run_for(5s);
  EXPECT_THAT(get_reachability().reflexive_addresses,
              ElementsAre(public_address_, local_addresses_.back()));
  sink_.take_datagrams();
  client_.send_burst(now_);
  ASSERT_THAT(sink_.get_datagrams(), SizeIs(3));
  EXPECT_EQ(sink_.get_datagrams()[0].route.remote.get_family(), AddressFamily::kIpv4);
  EXPECT_EQ(sink_.get_datagrams()[1].route.remote.get_family(), AddressFamily::kIpv6);
}

TEST_F(RelayClientTest, DualStackLinkDetectsASymmetricNatAndSurvivesItsRebind) {
  local_addresses_.push_back(parse_address("[2001:db8:1::2]:4000"));
  has_symmetric_nat_ = true;
  add_link();
  run_for(5s);
  EXPECT_TRUE(get_reachability().has_symmetric_nat);
  public_address_ = parse_address("198.51.100.1:6000");
  EXPECT_EQ(count_working_bindings(), 1);
}

TEST_F(RelayClientTest, KeepsABindingInEachFamilyAfterARelayDies) {
  local_addresses_.push_back(parse_address("[2001:db8:1::2]:4000"));
  add_link();
  run_for(1s);
  relays_[homes_[1]].reset();
  run_for(20s);
  EXPECT_EQ(count_working_bindings(), 2);
  public_address_ = parse_address("198.51.100.1:6000");
  EXPECT_EQ(count_working_bindings(), 1);
}

TEST_F(RelayClientTest, MovesToIpv6WhenIpv4StopsWorking) {
  local_addresses_.push_back(parse_address("[2001:db8:1::2]:4000"));
  add_link();
  run_for(1s);
  is_ipv4_blocked_ = true;
  client_.refresh_bindings(kLink, now_);
  run_for(700ms);
  EXPECT_EQ(count_working_bindings(), 3);
}

TEST_F(RelayClientTest, BindsOverAGeostationaryLink) {
  one_way_delay_ = 320ms;
  add_link();
  const auto announced = get_reachability().bindings;
  run_for(3s);
  for (int count = 0; count < 50; ++count) ASSERT_EQ(count_working_bindings(), 3);
  EXPECT_EQ(get_reachability().bindings, announced);
}

TEST_F(RelayClientTest, AdvertisesJoiningRelayInPlaceOfLeavingOneOnceItAnswers) {
  PoolMapContents contents = fleet_.get_pool_map()->get_contents();
  const auto publish_map = [&] {
    ASSERT_TRUE(fleet_.publish_pool_map(contents));
    client_.handle_pool_map_change(now_);
  };
  contents.servers[2].state = ServerState::kPending;
  publish_map();
  add_link();
  run_for(1s);
  contents.servers[0].state = ServerState::kLeaving;
  contents.servers[2].state = ServerState::kJoining;
  publish_map();
  EXPECT_THAT(get_bound_servers(), ElementsAre(ServerId{0}, ServerId{1}));
  run_for(1s);
  EXPECT_THAT(get_bound_servers(), ElementsAre(ServerId{1}, ServerId{2}));
  relays_[ServerId{2}].reset();
  run_for(10s);
  EXPECT_THAT(get_bound_servers(), ElementsAre(ServerId{0}, ServerId{1}));
}

TEST_F(RelayClientTest, KeepsAdvertisingOneLeavingRelayIfAllOthersAreJoining) {
  PoolMapContents contents = fleet_.get_pool_map()->get_contents();
  contents.servers[0].state = contents.servers[1].state = ServerState::kLeaving;
  contents.servers[2].state = ServerState::kJoining;
  ASSERT_TRUE(fleet_.publish_pool_map(contents));
  client_.handle_pool_map_change(now_);
  add_link();
  run_for(1s);
  EXPECT_THAT(get_bound_servers(), ElementsAre(testing::Ne(ServerId{2}), ServerId{2}));
}

TEST_F(RelayClientTest, LeavesAServerThatIsRemovedFromThePool) {
  add_link();
  run_for(1s);
  PoolMapContents contents = fleet_.get_pool_map()->get_contents();
  std::erase_if(contents.servers, [&](const ServerInfo& server) { return server.id == homes_[0]; });
  ASSERT_TRUE(fleet_.publish_pool_map(contents));
  relays_[homes_[1]]->set_pool_map(fleet_.get_pool_map(), now_);
  client_.handle_pool_map_change(now_);
  run_for(5s);
  EXPECT_EQ(get_bound_servers(), (std::set{homes_[1], homes_[2]}));
  EXPECT_EQ(client_.poll_reported_epoch(), fleet_.get_pool_map()->get_epoch());
}

}  // namespace
}  // namespace roamlink::test
