#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "wire/byte_io.h"

// Datagrams on a TCP or TLS stream between a device and a server (docs/formats/stream.md).

namespace roamlink {

/// The UDP service of the server that a datagram is for, or from.
enum class StreamChannel : std::uint8_t { kRegistry, kRelay };

struct StreamFrame {
  StreamChannel channel{};
  MutableByteView payload;  ///< 1 to `kMaxDatagramSize` bytes.
};

/// The payload of a frame that the server returns, and forwards to no service.
inline constexpr std::array<std::uint8_t, 1> kStreamPing{0};

enum class StreamDecodeError : std::uint8_t { kIncomplete, kMalformed };

/// Returns the bytes with which both ends start a stream to the server that has `server_key`.
[[nodiscard]] Bytes encode_stream_preface(ByteView server_key);

/// Returns the wire version that `preface` names, or nothing if it is of another protocol.
[[nodiscard]] std::optional<std::uint8_t> decode_preface_version(ByteView preface);

/// Precondition: `payload` has 1 to `kMaxDatagramSize` bytes.
[[nodiscard]] Bytes encode_stream_frame(StreamChannel channel, ByteView payload);
/// Removes the first frame from `input`, which the payload points into. Errors remove nothing.
[[nodiscard]] tl::expected<StreamFrame, StreamDecodeError> decode_stream_frame(
    MutableByteView& input);

}  // namespace roamlink
