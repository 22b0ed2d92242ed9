#pragma once

#include <optional>

#include "platform/control/json.h"
#include "roamlink/error.h"
#include "roamlink/types.h"

// A control message is a 4-byte big-endian size and a CBOR map. Unlike JSON text, CBOR carries file
// names that are not UTF-8 unchanged. See docs/formats/control.md.

namespace roamlink {

/// Above the status of a device with 10,000 peers of 36 paths each.
inline constexpr std::size_t kMaxControlMessageSize = 128 << 20;
/// Above a call to 10,000 peers. Decoding takes up to 50 bytes per byte, on the media thread.
inline constexpr std::size_t kMaxControlRequestSize = 1 << 20;

void append_control_message(const Json& message, Bytes& output);
/// Writes `message` to the blocking `socket`. A failure shows in the next read.
void send_control_message(int socket, const Json& message);

/// Splits a byte stream into messages.
class MessageReader {
 public:
  explicit MessageReader(std::size_t max_size = kMaxControlMessageSize) : max_size_(max_size) {}

  /// Appends the bytes of one read from `descriptor`. Returns false at the end of the stream.
  [[nodiscard]] bool read_descriptor(int descriptor);
  /// Returns the next complete message. After an error the stream is unusable.
  [[nodiscard]] Result<std::optional<Json>> poll_message();

 private:
  std::size_t max_size_;
  Bytes buffer_;
};

}  // namespace roamlink
