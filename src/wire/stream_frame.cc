#include "wire/stream_frame.h"

#include <algorithm>
#include <cassert>

#include "roamlink/environment.h"
#include "wire/datagram_type.h"

namespace roamlink {
namespace {

constexpr std::string_view kPrefaceMagic = "roamlink";
// Tells servers apart. It authenticates nothing; the datagrams do that.
constexpr std::size_t kKeyPrefixSize = 7;
constexpr std::size_t kFrameHeaderSize = 3;

}  // namespace

Bytes encode_stream_preface(ByteView server_key) {
  Bytes preface(kPrefaceMagic.size() + sizeof(kWireVersion) + kKeyPrefixSize);
  ByteWriter writer(preface);
  writer.write_bytes(as_byte_view(kPrefaceMagic));
  writer.write(kWireVersion);
  writer.write_bytes(server_key.first(kKeyPrefixSize));
  return preface;
}

std::optional<std::uint8_t> decode_preface_version(ByteView preface) {
  if (preface.size() <= kPrefaceMagic.size() ||
      !std::ranges::equal(preface.first(kPrefaceMagic.size()), as_byte_view(kPrefaceMagic))) {
    return std::nullopt;
  }
  return preface[kPrefaceMagic.size()];
}

Bytes encode_stream_frame(StreamChannel channel, ByteView payload) {
  assert(!payload.empty() && payload.size() <= kMaxDatagramSize);
  Bytes frame(kFrameHeaderSize + payload.size());
  ByteWriter writer(frame);
  writer.write(channel);
  writer.write(static_cast<std::uint16_t>(payload.size()));
  writer.write_bytes(payload);
  return frame;
}

tl::expected<StreamFrame, StreamDecodeError> decode_stream_frame(MutableByteView& input) {
  ByteReader reader(input);
  const auto channel = reader.read<StreamChannel>();
  const std::size_t size = reader.read<std::uint16_t>();
  if (!reader.is_valid()) return tl::unexpected(StreamDecodeError::kIncomplete);
  if (channel > StreamChannel::kRelay || size == 0 || size > kMaxDatagramSize) {
    return tl::unexpected(StreamDecodeError::kMalformed);
  }
  if (reader.get_remaining_size() < size) return tl::unexpected(StreamDecodeError::kIncomplete);
  const StreamFrame frame{channel, input.subspan(kFrameHeaderSize, size)};
  input = input.subspan(kFrameHeaderSize + size);
  return frame;
}

}  // namespace roamlink
