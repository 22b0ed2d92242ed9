#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "roamlink/call_types.h"
#include "roamlink/error.h"

namespace roamlink {

class EndpointDriver;

/// A received frame that owns its payload.
struct Frame {
  /// Counts the frames that the peer submitted, from 0. A skipped value is a lost frame.
  std::uint64_t sequence = 0;
  /// The estimated time since the peer submitted the frame.
  Duration age{};
  Bytes payload;
  /// `payload` is the sender's `FrameOptions::fallback_payload`.
  bool is_fallback = false;
  /// The member that sent the frame of a group call, else empty.
  std::string speaker;
  /// The call's deadline, which either end may have changed.
  Duration deadline{};
  /// See `ReceivedFrame::ends_talkspurt`.
  bool ends_talkspurt = false;
  /// See `ReceivedFrame::remaining_time`.
  Duration remaining_time{};
};

/// A handle of a call. Thread-safe and cheap to copy. Destroying it does not close the call, and it
/// may outlive its Endpoint, after which its methods fail with kClosed.
class Call {
 public:
  [[nodiscard]] CallId get_id() const { return id_; }

  /// Submits a frame of at most `kMaxFrameSize` bytes. It is encrypted and written to the sockets
  /// on the calling thread, which never waits for the network or the disk.
  Result<void> send_frame(ByteView payload, FrameOptions options = {}) const;
  /// Returns the next frame whose deadline has not passed, waiting up to `timeout` for one.
  /// Returns `std::nullopt` after the timeout, and at once if the call is closed.
  [[nodiscard]] std::optional<Frame> receive_frame(Duration timeout = {}) const;

  /// Returns the bitrate, in bit/s, at which to encode the next frame; 0 if the call has no range.
  /// It does no I/O, so call it before each frame.
  [[nodiscard]] Result<std::uint32_t> get_target_bitrate() const;

  /// Changes the longest time from `send_frame` to delivery. A shorter deadline also applies to the
  /// frames that are already queued. The change applies in both directions, and the later change
  /// wins. If neither end could have seen the other's change, the shorter deadline wins.
  Result<void> set_deadline(Duration deadline) const;
  [[nodiscard]] Result<CallStats> get_stats() const;
  /// Ends the call. A CallClosedEvent follows.
  void close() const;
  /// Ends an incoming call with the reason kDeclined at both ends. Does nothing if the call is
  /// closed, and fails with kInvalidArgument if this device opened it.
  Result<void> decline() const;
  /// Ends a call of either direction with the reason kUnsupportedFormat at both ends, because this
  /// application cannot use the peer's frames. For a group call, it is the same as `decline`.
  Result<void> reject_format() const;

 protected:
  friend class Endpoint;
  Call(std::shared_ptr<EndpointDriver> driver, CallId id) : driver_(std::move(driver)), id_(id) {}
  [[nodiscard]] EndpointDriver& get_driver() const { return *driver_; }

 private:
  std::shared_ptr<EndpointDriver> driver_;
  CallId id_;
};

}  // namespace roamlink
