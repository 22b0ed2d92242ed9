#pragma once

#include <optional>

#include "common/output.h"
#include "roamlink/error.h"
#include "roamlink/types.h"

// A control message is a 4-byte big-endian size and a CBOR map. Unlike JSON text, CBOR carries file
// names that are not UTF-8 unchanged. See docs/formats/control.md.

namespace roamlink {

/// Above the status of a device with 10,000 peers of 36 paths each.
inline constexpr std::size_t kMaxControlMessageSize = 128 << 20;

void append_control_message(const Json& message, Bytes& output);

/// Splits a byte stream into messages.
class MessageReader {
 public:
  /// Appends the bytes of one read from `descriptor`. Returns false at the end of the stream.
  [[nodiscard]] bool read_descriptor(int descriptor);
  /// Returns the next complete message. After an error the stream is unusable.
  [[nodiscard]] Result<std::optional<Json>> poll_message();

 private:
  Bytes buffer_;
};

}  // namespace roamlink
