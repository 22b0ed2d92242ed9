#include <gmock/gmock.h>

#include <deque>

#include "crypto/pool_key.h"
#include "crypto/random_sources.h"
#include "directory/route_registration.h"
#include "relay/relay_server.h"
#include "support/test_fleet.h"
#include "test_packets.h"

// Checks P1 at the real relay over every short sequence of events. A request that is never
// delivered is a lost one.

namespace roamlink::test {
namespace {

enum class Action : std::uint8_t {
  kSendRequest,
  kDeliverOldest,  ///< The request stays in flight, so it can also be duplicated.
  kDeliverNewest,
  kMove,  ///< The old address passes to the peer.
  kRestartRelay,
  kPauseRelay,  ///< Requests in flight wait in its receive buffer.
  kBindClone,   ///< Has every stored key of the device, and a connection of its own.
  kBindPeer,    ///< Registers the same connection id under its own name.
};
constexpr unsigned kActionCount = 8;
constexpr std::size_t kMaxActionCount = 6;
constexpr ConnectionId kConnection{0};

struct Fleet {
  SeededRandom random{1};
  FleetAuthority authority = create_test_fleet(random);
  ServerIdentity server = authority.get_server_identity(ServerId{0});
  DeviceIdentity device = authority.issue_device("device", random);
  DeviceIdentity peer = authority.issue_device("peer", random);
};

/// One process with one link.
struct Process {
  Process(const Fleet& fleet, const DeviceIdentity& identity, const RouteMap& routes)
      : keys(derive_pool_keys(fleet.server.pool_secret, identity.certificate.serial,
                              identity.device_id)),
        request{.device = identity.device_id,
                .serial = identity.certificate.serial,
                .features = kSupportedFeatures},
        registration(routes) {}

  PoolKeys keys;
  BindRequest request;
  RouteRegistration registration;
};

class Model {
 public:
  explicit Model(const Fleet& fleet) : fleet_(fleet) {
    relay_.emplace(fleet.server, random_);
    prove_device();
  }

  /// Returns false if `action` is impossible now.
  bool apply_action(Action action) {
    now_ += 1ms;
    switch (action) {
      case Action::kSendRequest:
        in_flight_.push_back(create_request(device_, address_));
        break;
      case Action::kDeliverOldest:
      case Action::kDeliverNewest:
        if (in_flight_.size() < (action == Action::kDeliverOldest ? 1 : 2)) return false;
        deliver_own_request(action == Action::kDeliverOldest ? in_flight_.front()
                                                             : in_flight_.back());
        break;
      case Action::kMove:
        peer_address_ = std::exchange(address_, address_.with_port(address_.get_port() + 1));
        break;
      case Action::kRestartRelay:
        relay_.emplace(fleet_.server, random_);
        proof_.reset();
        in_flight_.clear();
        break;
      case Action::kPauseRelay:
        now_ += 5s;
        break;
      case Action::kBindClone:
        bind_other(clone_, parse_address("203.0.113.9:9"));
        break;
      case Action::kBindPeer:
        bind_other(peer_, peer_address_);
    }
    return true;
  }

  /// Returns whether the relay forwards the route only to the address of the device's last proof,
  /// and only while that is recent and the relay has seen no later request from elsewhere.
  bool is_safe() {
    const std::optional<SocketAddress> recipient = find_recipient();
    return !recipient || (proof_ && *recipient == proof_->source && !has_left_ &&
                          now_ - proof_->send_time < kMediaLeaseDuration);
  }

  /// Returns whether the device gets its media again once its requests pass.
  bool recovers() {
    prove_device();
    return find_recipient() == address_;
  }

 private:
  struct Request {
    Bytes datagram;
    SocketAddress source;
    TimePoint send_time;
    std::uint32_t sequence = 0;
    std::uint32_t revision = 0;
  };

  Request create_request(Process& process, const SocketAddress& source) {
    process.registration.start_update(process.keys.binding_key, random_);
    ++process.request.sequence;
    BindRequest request = process.request;
    process.registration.sign_request(request);
    const ByteView datagram = seal_relay_message(request, process.keys.binding_key, buffer_);
    return {Bytes(datagram.begin(), datagram.end()), source, now_, request.sequence,
            process.registration.get_revision()};
  }

  std::optional<BindResponse> exchange_request(const Request& request) {
    relay_->handle_datagram({request.source}, request.datagram, now_, now_ - request.send_time);
    std::optional<BindResponse> response;
    while (const std::optional<RelayOutput> output = relay_->poll_datagram(now_)) {
      const std::optional<RelayMessage> message = decode_relay_message(output->payload);
      if (message && std::holds_alternative<BindResponse>(*message))
        response = std::get<BindResponse>(*message);
    }
    return response;
  }

  static void apply_response(Process& process, const Request& request,
                             const BindResponse& response) {
    process.request.cookie = response.cookie;
    if (response.status != BindStatus::kChallenge)
      process.registration.handle_answer(request.revision, response.covers_routes);
  }

  void deliver_own_request(const Request& request) {
    const std::optional<BindResponse> response = exchange_request(request);
    const bool is_newer = !proof_ || request.sequence > proof_->sequence;
    if (proof_ && is_newer && request.source != proof_->source && !is_displaced_ &&
        request.revision == proof_->revision) {
      has_left_ = true;
    }
    if (!response) return;
    // A cookie reaches the device only at an address that it has.
    if (response->covers_routes && (is_newer || is_displaced_) &&
        std::ranges::count(challenged_addresses_, request.source) > 0) {
      proof_ = request;
      has_left_ = is_displaced_ = false;
    }
    if (request.source != address_) return;
    challenged_addresses_.push_back(address_);
    apply_response(device_, request, *response);
  }

  /// A challenge, a proof that may show a lost table, and a proof with a new table.
  void prove_device() {
    for (int count = 0; count < 3; ++count) {
      now_ += 1ms;
      deliver_own_request(create_request(device_, address_));
    }
  }

  void bind_other(Process& process, const SocketAddress& source) {
    for (int count = 0; count < 3; ++count) {
      const Request request = create_request(process, source);
      if (const auto response = exchange_request(request))
        apply_response(process, request, *response);
      now_ += 1ms;
    }
    is_displaced_ |= &process == &clone_;
  }

  std::optional<SocketAddress> find_recipient() {
    randomize_tag(media_, random_);
    const ForwardRequest request{TrafficClass::kVoice, make_binding_id(fleet_.device.device_id, {}),
                                 peer_.request.serial, media_};
    relay_->handle_datagram({peer_address_},
                            seal_relay_message(request, peer_.keys.forwarding_key, buffer_), now_);
    std::optional<SocketAddress> recipient;
    while (const std::optional<RelayOutput> output = relay_->poll_datagram(now_)) {
      if (is_media_packet(output->payload)) recipient = output->flow.remote;
    }
    return recipient;
  }

  const Fleet& fleet_;
  SeededRandom random_{2};
  TimePoint now_{1000s};
  std::optional<RelayServer> relay_;
  RouteMap routes_{{kConnection, RouteSecret{1}}};
  RouteMap clone_routes_{{ConnectionId{7}, RouteSecret{2}}};
  Process device_{fleet_, fleet_.device, routes_};
  Process clone_{fleet_, fleet_.device, clone_routes_};
  Process peer_{fleet_, fleet_.peer, routes_};
  SocketAddress address_ = parse_address("198.51.100.1:1000");
  SocketAddress peer_address_ = parse_address("198.51.100.2:2000");
  std::vector<SocketAddress> challenged_addresses_;
  std::deque<Request> in_flight_;
  std::optional<Request> proof_;
  bool has_left_ = false;
  bool is_displaced_ = false;  ///< The clone has bound the link since `proof_`.
  Bytes media_ = make_packet(/*has_media=*/true);
  DatagramBuffer buffer_{};
};

/// Checks `actions` and every continuation. Returns the number of possible sequences among them.
// NOLINTNEXTLINE(misc-no-recursion): at most `kMaxActionCount` deep.
std::size_t check_sequences(const Fleet& fleet, std::vector<Action>& actions) {
  Model model(fleet);
  for (const Action action : actions) {
    if (!model.apply_action(action)) return 0;
  }
  EXPECT_TRUE(model.is_safe()) << testing::PrintToString(actions);
  EXPECT_TRUE(model.recovers()) << testing::PrintToString(actions);
  std::size_t count = 1;
  for (unsigned index = 0;
       index < kActionCount && actions.size() < kMaxActionCount && !testing::Test::HasFailure();
       ++index) {
    actions.push_back(static_cast<Action>(index));
    count += check_sequences(fleet, actions);
    actions.pop_back();
  }
  return count;
}

TEST(RouteModelTest, MediaGoesOnlyToTheDevicesProvenAddressAndResumes) {
  std::vector<Action> actions;
  EXPECT_GT(check_sequences(Fleet(), actions), 50'000);
}

}  // namespace
}  // namespace roamlink::test
