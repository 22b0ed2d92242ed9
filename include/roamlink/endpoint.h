#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "roamlink/call.h"
#include "roamlink/endpoint_options.h"
#include "roamlink/events.h"
#include "roamlink/group_call.h"
#include "roamlink/status.h"
#include "roamlink/transfer.h"

namespace roamlink {

/// One device: its sockets, its timers and the background threads that serve them.
///
/// Every method of Endpoint, Call and Transfer may be called from any thread at any time, except
/// during the destruction or assignment of that same object. Only `open`, `close`,
/// `sync_transfers`, leaving a GroupCall, and `wait_event` and Call::receive_frame with a timeout
/// block. The library calls nothing of the application but the log function, and installs no signal
/// handler. A child of fork() must not use the Endpoint.
class Endpoint {
 public:
  /// Loads the device's identity, locks the state directory, opens the links and starts to
  /// register. Fails with kAlreadyExists if another Endpoint has the directory open; the kernel
  /// releases that lock when its process ends.
  [[nodiscard]] static Result<Endpoint> open(const EndpointOptions& options);

  Endpoint(Endpoint&& other) noexcept = default;
  Endpoint& operator=(Endpoint&& other) noexcept;
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;
  /// Calls `close`.
  ~Endpoint();

  /// Closes all calls, waits up to 1 s for the peers to acknowledge that, waits for pending disk
  /// writes and unlocks the state directory. Waiting threads return, and later operations fail with
  /// kClosed. Unfinished transfers resume after the next `open`.
  void close();

  /// Starts a call. Frames may be submitted at once; they are sent if a path appears in time.
  [[nodiscard]] Result<Call> open_call(std::string_view peer, const CallOptions& options = {});
  /// Returns a handle of the call that an event names, such as an IncomingCallEvent.
  [[nodiscard]] Call get_call(CallId id) const { return {driver_, id}; }
  /// Starts a call among this device and `members`, who are invited.
  [[nodiscard]] Result<GroupCall> open_group_call(std::span<const std::string> members,
                                                  const CallOptions& options = {});
  /// Returns a handle of the group call that an event names.
  [[nodiscard]] GroupCall get_group_call(CallId id) const { return {driver_, id}; }

  /// Sends a file, or creates an empty directory if `path` is one. If a stored transfer has the
  /// same peer, path and name, resumes that one and repeats its TransferStartedEvent. Instead of
  /// withdrawing a TransferCompletedEvent twice in a row, blocks while it compares the source.
  [[nodiscard]] Result<Transfer> send_file(std::string_view peer, const std::filesystem::path& path,
                                           const SendOptions& options = {});
  /// Opens an outgoing stream, or resumes the stored one with the same peer and name.
  [[nodiscard]] Result<Transfer> open_stream(std::string_view peer, std::string_view name);
  /// Returns a handle of the transfer that an event names.
  [[nodiscard]] Transfer get_transfer(TransferId id) const { return {driver_, id}; }
  /// Confirms those of `ids` that are complete, as Transfer::confirm does. A crash leaves either
  /// all or none of the outgoing files among them confirmed.
  void confirm_transfers(std::span<const TransferId> ids);
  /// Blocks until all earlier submissions, cancellations and confirmations are durable, and each
  /// submission with an unusable source has raised its TransferFailedEvent. Fails with kIo if a
  /// change could not be stored. A new submission has then failed; any other change is retried.
  Result<void> sync_transfers();
  /// Returns the unfinished and the unconfirmed transfers.
  [[nodiscard]] std::vector<TransferStatus> list_transfers() const;

  /// Asks the pool for the addresses of `peer`. One LookupCompletedEvent follows.
  [[nodiscard]] Result<LookupId> start_lookup(std::string_view peer);
  /// Sends one IP packet of `packet_size` bytes through a relay back to `link`. LinkStatus tells
  /// whether it returned. Fails with kUnavailable if the link has no relay binding.
  Result<void> send_mtu_probe(LinkId link, std::uint16_t packet_size);

  /// Returns the oldest event. After a FrameReadyEvent, call `receive_frame` until it has no frame.
  /// The queue holds one FrameReadyEvent per call and the newest progress event per transfer.
  [[nodiscard]] std::optional<Event> poll_event();
  /// Like `poll_event`, but waits up to `timeout` for an event. `Duration::max()` has no limit.
  [[nodiscard]] std::optional<Event> wait_event(Duration timeout);
  /// Returns a descriptor that is readable while `poll_event` has an event. It is for poll() or an
  /// event loop; do not read or close it. Valid until the Endpoint is destroyed.
  [[nodiscard]] int get_event_descriptor() const;

  /// Adds a link, or replaces the one that an earlier call added under `config.name`.
  ///
  /// Without `sockets`, binds a socket to each of `config.addresses`; port 0 selects a free port.
  /// Otherwise `sockets` has one bound, unconnected UDP socket per address family, which the
  /// application has tied to its network. They are duplicated, so the caller may close them. For a
  /// socket on a wildcard address, `config.addresses` supplies the IP address that peers may use.
  Result<LinkId> add_link(const LinkConfig& config, std::span<const int> sockets = {});
  /// Removes a link that `add_link` returned.
  Result<void> remove_link(LinkId id);
  /// Adds an address at which `peer` may be reachable. It is challenged like any other candidate.
  Result<void> add_peer_candidate(std::string_view peer, const SocketAddress& address);

  /// States that UTC is now within `max_error` of `time`, as from a GNSS receiver. `max_error` must
  /// include the time that the reading took to reach this call. Repeat the call about once per
  /// second: the bound grows by 0.1 ms per second, and a suspend discards it. Between two devices
  /// with a reference, the deadline is exact on any route. Fails with kInvalidArgument, and
  /// discards the reference, if it contradicts the round trips to synchronized servers.
  Result<void> set_time_reference(UtcTime time, Duration max_error);

  /// Returns the name in the device's certificate.
  [[nodiscard]] const std::string& get_name() const;
  /// After `close`, has no links and no peers.
  [[nodiscard]] EndpointStatus get_status() const;
  /// Returns `std::nullopt` if there is no connection to `peer`.
  [[nodiscard]] std::optional<PeerStatus> get_peer_status(std::string_view peer) const;

 private:
  friend class EndpointDriver;
  explicit Endpoint(std::shared_ptr<EndpointDriver> driver) : driver_(std::move(driver)) {}

  std::shared_ptr<EndpointDriver> driver_;
};

}  // namespace roamlink
