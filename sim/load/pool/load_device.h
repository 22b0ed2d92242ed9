#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "directory/registry_client.h"
#include "sim/analysis/summary.h"
#include "sim/load/pool/device_network.h"
#include "sim/load/pool/history/pool_history.h"

namespace roamlink::load {

/// What one worker observed.
struct PoolObservations {
  std::vector<sim::Sample> start_latencies;         ///< From power-on to the first acknowledgement.
  std::vector<sim::Sample> registration_latencies;  ///< From a change to an acknowledgement.
  std::vector<sim::Sample> lookup_latencies;
  /// From an acknowledgement to the end of a lookup that began then and returned the update.
  std::vector<sim::Sample> visibility_latencies;
  std::vector<std::pair<sim::Index, ReadEvent>> reads;  ///< With the phone that was looked up.
};

/// What the devices of one worker share.
struct DeviceContext {
  const sim::World& world;
  DeviceNetwork& network;
  RandomSource& random;
  sim::Sampler& sampler;
  PoolObservations& observations;
  DropCounters drop_counters;
  sim::RunTime now{};
};

/// Returns the name under which a phone of a scenario registers. No real device should have it.
[[nodiscard]] std::string make_device_name(const sim::Phone& phone);

/// One phone that runs only a RegistryClient, and publishes at every change of its addresses.
class LoadDevice final : private DatagramSink, private StateCache {
 public:
  /// With `cached_keys`, the device needs no handshake.
  LoadDevice(DeviceContext& context, sim::Index phone, DeviceIdentity identity,
             const std::optional<PoolKeys>& cached_keys);

  [[nodiscard]] sim::Index get_phone() const { return phone_; }
  [[nodiscard]] const std::vector<WriteEvent>& get_writes() const { return writes_; }
  [[nodiscard]] bool has_pending_request() const {
    return !change_times_.empty() || !lookups_.empty();
  }
  /// Returns whether a quorum answered `start_audit`, or nothing was ever acknowledged.
  [[nodiscard]] bool is_audited() const { return is_audited_; }

  /// Brings the power and the links to their state at `time`, which latencies count from.
  void apply_changes(sim::RunTime time);
  /// Publishes new content if the device is running.
  void start_update(sim::RunTime time);
  void start_lookup(sim::Index target, sim::RunTime time);
  /// Gives up pending requests, and looks up the device's own record, also if it is powered off.
  /// The device gets `pool_map`, because all servers of its own map may be gone.
  void start_audit(const std::shared_ptr<const PoolMap>& pool_map);

  void handle_reply(const Route& route, MutableByteView datagram);
  void advance();
  [[nodiscard]] sim::RunTime get_next_timeout() const;

 private:
  enum class LookupPurpose : std::uint8_t { kScenario, kVisibility, kAudit };
  struct PendingLookup {
    sim::Index target = 0;
    DeviceId peer{};
    LookupPurpose purpose{};
    sim::RunTime scheduled_time{};
    sim::RunTime start_time{};
  };

  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;
  [[nodiscard]] std::optional<Bytes> load_value(std::string_view key) override;
  void store_value(std::string_view key, ByteView value) override;

  [[nodiscard]] TimePoint get_now() const { return TimePoint(context_.now); }
  void power_on();
  void power_off();
  /// Returns whether an address changed.
  bool update_links(sim::RunTime time, bool is_start);
  void begin_lookup(sim::Index target, LookupPurpose purpose, sim::RunTime time);
  void poll_events();
  void record_acknowledgement(std::uint64_t version);
  void record_lookup(const directory_event::LookupCompleted& completed);

  DeviceContext& context_;
  sim::Index phone_;
  std::shared_ptr<const DeviceIdentity> identity_;
  std::map<std::string, Bytes, std::less<>> cache_;
  std::unique_ptr<RegistryClient> client_;  ///< Null while the device is off.
  bool is_retired_ = false;  ///< Off for good, so that no later update can hide a lost one.
  bool is_starting_ = false;
  bool is_audited_ = true;
  std::vector<sim::RunTime> change_times_;  ///< Of the changes that are not acknowledged.
  std::vector<WriteEvent> writes_;
  std::vector<PendingLookup> lookups_;
};

}  // namespace roamlink::load
