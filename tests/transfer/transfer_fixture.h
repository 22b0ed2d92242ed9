#pragma once

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "transfer/partial_path.h"
#include "transfer/stored_rows.h"
#include "transfer/testbed/test_device.h"

namespace roamlink::test {

/// Alice and Bob on a Wi-Fi path and an LTE path. Checks, at every progress event of a file from
/// `send_file`, that Bob's disk would keep the acknowledged bytes in a power loss.
class TransferWorld {
 public:
  explicit TransferWorld(std::uint64_t seed = 1, bool is_lte_metered = false) : network(seed) {
    alice.add_path(bob, {{&wifi}, {&wifi_reverse}});
    alice.add_path(bob, {{&lte}, {&lte_reverse}, is_lte_metered});
    alice.set_event_handler([this](const TransferEvent& event) {
      if (const auto* progress = std::get_if<TransferProgressEvent>(&event)) {
        check_progress(*progress);
      } else if (const auto* started = std::get_if<TransferStartedEvent>(&event)) {
        EXPECT_GE(started->offset_bytes, acknowledged_sizes_[started->transfer])
            << "the transfer restarted instead of resuming";
      } else if (const auto* lost = std::get_if<TransferDataLostEvent>(&event)) {
        acknowledged_sizes_[lost->transfer] = lost->offset_bytes;
      }
    });
    alice.start();
    bob.start();
  }

  [[nodiscard]] TimePoint get_time() const { return network.get_time(); }

  /// Creates Alice's file "/outbox/`name`", whose content seed is its size.
  void create_source(const std::string& name, std::uint64_t size) {
    alice.get_disk().put_file("/outbox/" + name, SparseContent(size, size));
  }

  TransferId send_file(const std::string& name) {
    const TransferId id =
        alice.get_manager().send_file("bob", "/outbox/" + name, {name}, get_time()).value();
    names_[id] = name;
    return id;
  }

  TransferId create_and_send(const std::string& name, std::uint64_t size) {
    create_source(name, size);
    return send_file(name);
  }

  template <typename Event>
  bool wait_for_events(const TestDevice& device, std::size_t count = 1, Duration timeout = 120s) {
    return network.run_until([&] { return device.count_events<Event>() >= count; }, timeout);
  }

  bool wait_for_completion(std::size_t count = 1) {
    return wait_for_events<TransferCompletedEvent>(alice, count);
  }

  bool wait_for_progress(std::uint64_t size, Duration timeout = 120s) {
    return network.run_until([&] { return acknowledged_size >= size; }, timeout);
  }

  /// Returns whether Bob durably has exactly the content of `create_source(name, size)`.
  bool has_received(const std::string& name, std::uint64_t size) {
    const std::string path = "/inbox/" + name;
    const auto* node = bob.get_disk().find_node(path);
    return node != nullptr && node->content.get_size() == size &&
           bob.get_disk().get_durable_matching_size(path, size) == size;
  }

  std::vector<std::string> list_inbox() {
    return bob.get_disk().list_directory(kReceiveDirectory).value_or(std::vector<std::string>());
  }

  static void restart_device(TestDevice& device,
                             const std::function<void(TransferSettings&)>& change_settings = {}) {
    device.kill();
    if (change_settings) change_settings(device.get_settings());
    device.start();
  }

  void set_links_down(bool is_down) {
    for (TestLink* link : {&wifi, &wifi_reverse, &lte, &lte_reverse}) link->is_down = is_down;
  }

  TestNetwork network;
  TestLink& wifi = network.add_link({10e6, 10ms});
  TestLink& wifi_reverse = network.add_link(wifi);
  TestLink& lte = network.add_link({10e6, 30ms});
  TestLink& lte_reverse = network.add_link(lte);
  TestDevice alice{network, "alice"};
  TestDevice bob{network, "bob"};
  std::uint64_t acknowledged_size = 0;  ///< Of the latest progress event.
  bool checks_progress = true;

 private:
  void check_progress(const TransferProgressEvent& event) {
    acknowledged_sizes_[event.transfer] = acknowledged_size = event.acknowledged_bytes;
    if (!checks_progress || !names_.contains(event.transfer)) return;
    std::uint64_t durable_size = 0;
    for (const std::string& path : {get_partial_path(kReceiveDirectory, event.transfer),
                                    "/inbox/" + names_.at(event.transfer)}) {
      durable_size =
          std::max(durable_size, bob.get_disk().get_durable_matching_size(path, event.size_bytes));
    }
    EXPECT_GE(durable_size, event.acknowledged_bytes) << "acknowledged bytes are not durable";
  }

  std::map<TransferId, std::string> names_;
  std::map<TransferId, std::uint64_t> acknowledged_sizes_;
};

class TransferFixture : public TransferWorld, public testing::Test {};

inline std::vector<TransferFailure> list_failures(const TestDevice& device) {
  std::vector<TransferFailure> reasons;
  for (const auto& event : device.get_events<TransferFailedEvent>())
    reasons.push_back(event.reason);
  return reasons;
}

}  // namespace roamlink::test
