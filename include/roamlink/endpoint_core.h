#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "roamlink/call_types.h"
#include "roamlink/environment.h"
#include "roamlink/events.h"
#include "roamlink/gateway_settings.h"
#include "roamlink/link.h"
#include "roamlink/status.h"
#include "roamlink/transfer_types.h"
#include "roamlink/tuning.h"

namespace roamlink {

struct DeviceIdentity;
struct InjectedDefects;
class PoolMap;
class TransferManager;
class TransferStorage;

/// Every reference must outlive the EndpointCore.
struct EndpointEnvironment {
  DatagramSink& sink;
  RandomSource& random;
  StateCache& cache;
  TransferStorage& transfer_storage;
};

struct EndpointSettings {
  TransferSettings transfer;
  Tuning tuning;
  GatewaySettings gateway;
  /// Null except in the project's simulations. The constructor of EndpointCore copies the value.
  const InjectedDefects* defects = nullptr;
  /// See EndpointOptions for these.
  bool keeps_existing_record = false;
  std::function<bool(const std::string& name)> is_allowed_member;
  bool keeps_invitations = false;
  /// The wall clock's time, if known. It orders the device's records after those of its lost or
  /// replaced state directories, even if the pool has lost them too.
  std::chrono::system_clock::time_point start_time;
};

/// The protocol state of one device. Performs no I/O and reads no clock. Not thread-safe.
///
/// The driver passes input to any methods, with a `now` that never decreases. After each batch of
/// input it calls `advance`, drains `poll_event`, and sets a timer for `get_next_timeout()`.
class EndpointCore {
 public:
  EndpointCore(const std::shared_ptr<const DeviceIdentity>& identity,
               EndpointEnvironment environment, const EndpointSettings& settings, TimePoint now);
  ~EndpointCore();

  /// Adds the link `id`, or replaces its configuration.
  Result<void> add_link(LinkId id, const LinkConfig& config, TimePoint now);
  void remove_link(LinkId id, TimePoint now);
  /// Adds an address at which `peer` may be reachable. It is challenged like any other candidate.
  Result<void> add_peer_candidate(std::string_view peer, const SocketAddress& address,
                                  TimePoint now);

  /// Processes one datagram, unicast or multicast. Decrypts `datagram` in place.
  void handle_datagram(const Route& route, MutableByteView datagram, TimePoint now);
  /// Likewise, for a datagram that has waited in its socket since `arrival_time`. The wait then
  /// does not count as the network's delay. An `arrival_time` after `now` counts as `now`.
  void handle_datagram(const Route& route, MutableByteView datagram, TimePoint arrival_time,
                       TimePoint now);
  /// Reports that `now` may have gained or lost time since the previous call, as in a system
  /// suspend. Call it before any other method gets that `now`. Waiting frames are dropped, and both
  /// ends of each connection deliver none until a round trip has measured the new clock offset.
  void handle_clock_discontinuity(TimePoint now);
  /// States that UTC is within `max_error` of `time` at `now`. See Endpoint::set_time_reference.
  Result<void> set_time_reference(UtcTime time, Duration max_error, TimePoint now);
  /// Runs due timers and sends everything that earlier input made ready.
  void advance(TimePoint now);
  /// Returns the time of the next required `advance`, or `kNever`. Valid after `advance`.
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] std::optional<Event> poll_event();

  /// Starts a call. Frames may be submitted at once; they are sent if a path appears in time.
  [[nodiscard]] Result<CallId> open_call(std::string_view peer, const CallOptions& options,
                                         TimePoint now);
  Result<void> send_frame(CallId call, ByteView payload, FrameOptions options, TimePoint now);
  /// Returns the next frame whose deadline has not passed at `now`.
  [[nodiscard]] std::optional<ReceivedFrame> receive_frame(CallId call, TimePoint now);
  /// Reports on the playout of the frames from `speaker`, which only a group call needs. A frame
  /// must be received `margin` before its deadline to start in time, so the speaker packs frames
  /// only that far. `late_frame_count` received frames were dropped, and count as late.
  void report_playout(CallId call, std::string_view speaker, Duration margin,
                      std::uint32_t late_frame_count);
  /// Returns whether the call has ended, or `peer` has hung up and only its last frames remain.
  [[nodiscard]] bool is_call_ending(CallId call, std::string_view peer) const;
  /// Returns the peer of an open call of two devices, else an empty name.
  [[nodiscard]] std::string_view get_call_peer(CallId call) const;
  /// Returns the bitrate, in bit/s, at which to encode the next frame; 0 if the call has no range.
  [[nodiscard]] Result<std::uint32_t> get_target_bitrate(CallId call, TimePoint now) const;
  Result<void> set_call_deadline(CallId call, Duration deadline, TimePoint now);
  void close_call(CallId call, TimePoint now);
  /// See Call::decline.
  Result<void> decline_call(CallId call, TimePoint now);
  /// See Call::reject_format.
  Result<void> reject_call_format(CallId call, TimePoint now);
  [[nodiscard]] Result<CallStats> get_call_stats(CallId call) const;

  /// See GroupCall. The methods above also take the id of a group call.
  [[nodiscard]] Result<CallId> open_group_call(std::span<const std::string> members,
                                               const CallOptions& options, TimePoint now);
  Result<void> add_member(CallId call, std::string_view peer, TimePoint now);
  Result<void> remove_member(CallId call, std::string_view peer, TimePoint now);
  /// With `decline_duration`, see GroupCall::decline_for.
  Result<void> disconnect_call(CallId call, TimePoint now,
                               std::optional<Duration> decline_duration = {});
  [[nodiscard]] Result<std::vector<MemberStatus>> list_members(CallId call) const;

  [[nodiscard]] Result<LookupId> start_lookup(std::string_view peer, TimePoint now);
  /// Sends one IP packet of `packet_size` bytes through a relay back to `link`. LinkStatus tells
  /// whether it returned. Fails with kUnavailable if the link has no relay binding.
  Result<void> send_mtu_probe(LinkId link, std::uint16_t packet_size, TimePoint now);

  /// Starts, lists and cancels transfers. Its events come from `poll_event` of this class.
  [[nodiscard]] TransferManager& get_transfers();

  /// Returns the newest pool map. The reference is valid until the next non-const call.
  [[nodiscard]] const PoolMap& get_pool_map() const;
  /// Returns `EndpointStatus::pool_error`, in constant time.
  [[nodiscard]] std::string_view get_pool_error() const;
  /// Returns `EndpointStatus::peer_version_error`, in constant time.
  [[nodiscard]] std::string_view get_peer_version_error() const;
  /// Returns `EndpointStatus::time_reference_conflict_count`, in constant time.
  [[nodiscard]] std::uint64_t get_time_reference_conflict_count() const;
  /// Returns whether the link `id` exists and persistently drops over 10% of its voice without
  /// building a queue, as where a carrier throttles UDP. A driver can then add a link over TCP.
  [[nodiscard]] bool is_link_lossy(LinkId id) const;
  [[nodiscard]] EndpointStatus get_status(TimePoint now) const;
  [[nodiscard]] std::optional<PeerStatus> get_peer_status(std::string_view peer,
                                                          TimePoint now) const;

  /// Closes all calls. `advance` repeats that to each peer until it is acknowledged.
  void close_calls(TimePoint now);
  /// Returns whether a peer that has answered recently has not acknowledged a change of the calls
  /// that the last `advance` announced.
  [[nodiscard]] bool has_unacknowledged_calls(TimePoint now) const;
  /// Tells every peer, once, that its connection ends, and closes all calls.
  void close_connections(TimePoint now);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roamlink
