#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "base/time_util.h"
#include "crypto/random_sources.h"
#include "namespace_test.h"
#include "platform/io/clock.h"
#include "platform/socket_helpers.h"
#include "platform/state/state_directory.h"
#include "roamlink/roamlink.hpp"
#include "server/registry_service/registry_service.h"
#include "server/relay_service/relay_service.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace roamlink::test {

/// Discards events until one of type `Expected`, which may be a transfer event. Throws on timeout.
template <typename Expected>
Expected wait_for_event(Endpoint& endpoint) {
  while (true) {
    const Event event = endpoint.wait_event(kWaitTimeout).value();
    const Expected* expected = nullptr;
    if constexpr (std::is_constructible_v<TransferEvent, Expected>) {
      expected = std::get_if<Expected>(std::get_if<TransferEvent>(&event));
    } else {
      expected = std::get_if<Expected>(&event);
    }
    if (expected != nullptr) return *expected;
  }
}

/// Sends `payload` every 20 ms until `receiver` takes it. Returns false after the timeout.
inline bool carry_frame(const Call& sender, const Call& receiver, const Bytes& payload) {
  for (const TimePoint end_time = read_clock() + kWaitTimeout; read_clock() < end_time;) {
    if (!sender.send_frame(payload)) return false;
    while (const std::optional<Frame> frame = receiver.receive_frame(20ms)) {
      if (frame->payload == payload) return true;
    }
  }
  return false;
}

/// A pool of one server on loopback, with the devices "alice" and "bob" enrolled.
class LocalPoolTest : public NamespaceTest {
 protected:
  void start_pool() {
    const ServerSpec spec{
        .name = "a", .host = "127.0.0.1", .addresses = {parse_address("127.0.0.1:7400")}};
    SystemRandom random;
    FleetAuthority fleet = FleetAuthority::create({&spec, 1}, random).value();
    for (const char* name : {"alice", "bob"}) {
      ASSERT_THAT(create_state_directory(get_path(name), fleet.issue_device(name, random)), IsOk());
    }
    const auto server = std::make_shared<const ServerIdentity>(fleet.get_server_identity({}));
    relay_ = RelayService::start(*server, {{parse_address("127.0.0.1:7401")}}).value();
    registry_ = RegistryService::start({server, get_path("data"), spec.addresses}).value();
  }

  [[nodiscard]] std::filesystem::path get_path(std::string_view name) const {
    return directory_.get_path() / name;
  }

  [[nodiscard]] Endpoint open_endpoint(std::string_view name, NetworkOptions network = {}) const {
    return Endpoint::open(
               {.state_directory = get_path(name),
                .transfer = {.receive_directory = get_path("received"), .accepts_streams = true},
                .network = std::move(network)})
        .value();
  }

  /// Sends a file of 1 MB, and returns whether an identical one arrived.
  bool carry_file(Endpoint& sender, Endpoint& receiver) const {
    std::string content;
    for (int index = 0; content.size() < 1'000'000; ++index) content += std::to_string(index);
    std::ofstream(get_path("map.bin")) << content;
    const Transfer transfer = sender.send_file(receiver.get_name(), get_path("map.bin")).value();
    std::ifstream received(wait_for_event<FileReceivedEvent>(receiver).path);
    return wait_for_event<TransferCompletedEvent>(sender).transfer == transfer.get_id() &&
           transfer.confirm() && std::string(std::istreambuf_iterator(received), {}) == content;
  }

  TemporaryDirectory directory_;
  std::unique_ptr<RelayService> relay_;
  std::unique_ptr<RegistryService> registry_;
};

}  // namespace roamlink::test
