#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "roamlink/transfer_manager.h"
#include "transfer/peer_channel.h"
#include "transfer/testbed/test_network.h"
#include "virtual_storage/virtual_transfer_storage.h"

namespace roamlink::test {

inline constexpr const char* kReceiveDirectory = "/inbox";
/// The IPv4, UDP and packet headers and the tag of a direct path.
inline constexpr std::size_t kTestOverheadSize = 53;

struct TestPath {
  TestRoute forward;
  TestRoute reverse;
  bool is_metered = false;
  /// The links at the two ends. By default, path n uses link n at both.
  std::optional<std::pair<LinkId, LinkId>> links;
};

/// A TransferManager with a virtual disk, whose connections are plain routes of a TestNetwork.
class TestDevice final : public PeerConnector {
 public:
  TestDevice(TestNetwork& network, std::string name);
  TestDevice(const TestDevice&) = delete;
  TestDevice& operator=(const TestDevice&) = delete;
  ~TestDevice() override;

  /// Adds a path to `peer` and its reverse.
  void add_path(TestDevice& peer, const TestPath& path);

  /// Takes the lease of one of this device's paths to `peer`.
  void remove_path(const TestDevice& peer, PathId path);

  /// Starts the process with the current settings.
  void start();
  /// Kills the process. Its peers see their connections close.
  void kill();
  /// Ends the process after its storage tasks, as Endpoint::close does.
  void close();
  /// Closes the connection, as when the hold expires.
  void disconnect(TestDevice& peer, CloseReason reason = CloseReason::kHoldExpired);
  /// Replaces the connection's keys, as a new handshake of `peer` does. This end stays retained.
  void renew_connection(const TestDevice& peer);
  [[nodiscard]] bool is_running() const { return manager_ != nullptr; }

  /// Returns the manager, and schedules an `advance` for whatever the caller does with it.
  TransferManager& get_manager();
  [[nodiscard]] VirtualTransferStorage& get_storage() { return storage_; }
  [[nodiscard]] VirtualFileSystem& get_disk() { return storage_.get_file_system(); }
  [[nodiscard]] TransferSettings& get_settings() { return settings_; }
  [[nodiscard]] Tuning& get_tuning() { return tuning_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] bool is_retaining_peer() const;

  /// Sets a function that sees each event when it is raised.
  void set_event_handler(std::function<void(const TransferEvent&)> handler) {
    event_handler_ = std::move(handler);
  }

  /// Returns the events of type `Event` since construction.
  template <typename Event>
  [[nodiscard]] std::vector<Event> get_events() const {
    std::vector<Event> events;
    for (const TransferEvent& event : events_[TransferEvent(Event{}).index()]) {
      events.push_back(std::get<Event>(event));
    }
    return events;
  }

  template <typename Event>
  [[nodiscard]] std::size_t count_events() const {
    return events_[TransferEvent(Event{}).index()].size();
  }

  [[nodiscard]] Result<void> validate_peer_name(std::string_view name) const override;
  Result<void> retain_peer(std::string_view peer, bool is_retry, TimePoint now) override;
  void release_peer(DeviceId peer, TimePoint now) override;
  [[nodiscard]] LinkLoad get_link_load() const override { return link_load_; }
  void set_link_load(const LinkLoad& load) { link_load_ = load; }

 private:
  class Channel;

  void connect(const std::string& peer);
  void schedule_advance(TimePoint time);
  void advance();

  TestNetwork& network_;
  std::string name_;
  TransferSettings settings_{.record_directory = "/state/transfers",
                             .receive_directory = kReceiveDirectory,
                             .accepts_streams = true};
  Tuning tuning_;
  LinkLoad link_load_;
  VirtualTransferStorage storage_;
  std::map<std::string, std::unique_ptr<Channel>, std::less<>> channels_;
  std::unique_ptr<TransferManager> manager_;
  TimePoint advance_time_ = kNever;
  std::array<std::vector<TransferEvent>, std::variant_size_v<TransferEvent>> events_;
  std::function<void(const TransferEvent&)> event_handler_;
};

}  // namespace roamlink::test
