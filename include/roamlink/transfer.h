#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "roamlink/error.h"
#include "roamlink/transfer_types.h"

namespace roamlink {

class EndpointDriver;

/// A handle of a file transfer or a stream. Thread-safe and cheap to copy. Destroying it does not
/// cancel the transfer, and it may outlive its Endpoint, after which its methods fail with kClosed.
/// No method waits for the network or the disk.
class Transfer {
 public:
  [[nodiscard]] TransferId get_id() const { return id_; }
  [[nodiscard]] Result<TransferStatus> get_status() const;

  /// Ends an unfinished transfer in either direction and deletes its partial data. A
  /// TransferFailedEvent follows when that is durable. A sender gets a TransferCompletedEvent
  /// instead if the receiver answers within 3 s that it has delivered the transfer, and the reason
  /// kPeerUnreachable if that is unknown. At the receiver, fails with kClosed during the delivery.
  /// Take that event before Endpoint::close; the next `open` does not repeat a failure.
  Result<void> cancel() const;
  /// Records that the application has handled a TransferCompletedEvent, a FileReceivedEvent or the
  /// end of an incoming stream. Until then, the event repeats after each restart.
  Result<void> confirm() const;

  /// Appends a prefix of `data` to an outgoing stream and returns its size, which is 0 until the
  /// next StreamWritableEvent if the buffer is full. `offset` is the count of bytes written before.
  [[nodiscard]] Result<std::size_t> write_stream(std::uint64_t offset, ByteView data) const;
  /// Fails with kClosed if bytes that `write_stream` accepted could not be stored.
  Result<void> finish_stream() const;
  /// Requests up to `max_size` bytes at `offset` of an incoming stream. A StreamDataEvent follows.
  Result<void> read_stream(std::uint64_t offset, std::size_t max_size) const;

 private:
  friend class Endpoint;
  Transfer(std::shared_ptr<EndpointDriver> driver, TransferId id)
      : driver_(std::move(driver)), id_(id) {}

  std::shared_ptr<EndpointDriver> driver_;
  TransferId id_;
};

}  // namespace roamlink
