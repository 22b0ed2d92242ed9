#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "call_core/internal/path_set.h"
#include "crypto/random_sources.h"
#include "support/memory_state_cache.h"
#include "support/recording_sink.h"
#include "support/test_fleet.h"

namespace roamlink::call_core {

inline constexpr LinkId kLink{0};

/// A PathSet on a device with one link, whose datagrams go nowhere.
class PathSetDevice final : public Channel::Owner {
 public:
  explicit PathSetDevice(std::string_view address) {
    links.add_link(kLink, make_config(address), /*has_sessions=*/true, now);
    std::ignore = links.advance(/*has_calls=*/true, now);
    paths.emplace(context, get_link_table(links), DeviceId{1}, *this, now);
  }

  static LinkConfig make_config(std::string_view address) {
    return {.name = "wlan0", .kind = LinkKind::kWifi, .addresses = {test::parse_address(address)}};
  }

  void request_advance() override {}

  void receive_payload(const std::optional<SocketAddress>& source, const RealtimePayload& payload) {
    paths->handle_payload({.link = kLink, .source = source}, payload, now);
    paths->advance(now);
  }

  /// Returns the due challenges of direct paths.
  std::vector<PathId> list_due_challenges() {
    paths->advance(now);
    std::vector<PathId> ids;
    for (const DueCheck& check : paths->get_due_checks()) {
      if (paths->find_snapshot(check.path, now)->kind != PathKind::kRelayed)
        ids.push_back(check.path);
    }
    return ids;
  }

  TimePoint now{1000s};
  SeededRandom random{1};
  std::shared_ptr<const DeviceIdentity> identity = std::make_shared<DeviceIdentity>(
      test::create_test_fleet(random).issue_device("alice", random, {}));
  Tuning tuning;
  InjectedDefects defects;
  InputClock input_clock;
  test::RecordingSink sink;
  test::MemoryStateCache cache;
  DropCounters drops;
  CoreContext context{identity->device_id, tuning, defects, random, input_clock, directory, links};
  LocalLinks links{context, {sink, sink}};
  DirectoryClient directory{identity, links.get_sink(), random, cache, defects, drops, now};
  std::optional<PathSet> paths;
};

}  // namespace roamlink::call_core
