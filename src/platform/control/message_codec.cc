#include "platform/control/message_codec.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstring>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::size_t kHeaderSize = sizeof(std::uint32_t);
constexpr std::size_t kReadSize = 16 << 10;
/// A status, the deepest message, has about 8 levels.
constexpr unsigned kMaxNestingDepth = 32;

/// Skips one CBOR item (RFC 8949). Invalidates `reader` at an indefinite length, a tag, a length
/// beyond the input or more than `max_depth` levels. `Json::from_cbor` recurses without a limit on
/// such input, or throws even if exceptions are not allowed.
void skip_item(ByteReader& reader, unsigned max_depth) {
  enum class MajorType : std::uint8_t { kBytes = 2, kText, kArray, kMap, kTag };
  constexpr unsigned kFirstSizeCode = 24;
  constexpr unsigned kLastSizeCode = 27;
  const auto head = reader.read<std::uint8_t>();
  const auto type = static_cast<MajorType>(head >> 5);
  const unsigned code = head & 0x1f;
  if (max_depth == 0 || code > kLastSizeCode || type == MajorType::kTag) {
    reader.invalidate();
    return;
  }
  const std::uint64_t length =
      code < kFirstSizeCode ? code : reader.read<std::uint64_t>(1U << (code - kFirstSizeCode));
  if (type == MajorType::kBytes || type == MajorType::kText) {
    reader.read_bytes(length);
  } else if (type == MajorType::kArray || type == MajorType::kMap) {
    for (std::uint64_t index = 0; index < length && reader.is_valid(); ++index) {
      if (type == MajorType::kMap) skip_item(reader, max_depth - 1);
      skip_item(reader, max_depth - 1);
    }
  }
}

/// Returns a value that is not an object if `body` is malformed.
Json decode_message(ByteView body) {
  ByteReader reader(body);
  skip_item(reader, kMaxNestingDepth);
  if (!reader.is_complete()) return nullptr;
  // As text, because libc++ has no std::char_traits<unsigned char>.
  return Json::from_cbor(std::string(body.begin(), body.end()), /*strict=*/true,
                         /*allow_exceptions=*/false);
}

}  // namespace

void append_control_message(const Json& message, Bytes& output) {
  const Bytes body = Json::to_cbor(message);
  const auto header = std::bit_cast<std::array<std::uint8_t, kHeaderSize>>(
      htonl(static_cast<std::uint32_t>(body.size())));
  output.insert(output.end(), header.begin(), header.end());
  output.insert(output.end(), body.begin(), body.end());
}

void send_control_message(int socket, const Json& message) {
  Bytes bytes;
  append_control_message(message, bytes);
  for (ByteView unsent = bytes; !unsent.empty();) {
    const ssize_t size = send(socket, unsent.data(), unsent.size(), MSG_NOSIGNAL);
    if (size < 0) {
      return;
    }
    unsent = unsent.subspan(static_cast<std::size_t>(size));
  }
}

bool MessageReader::read_descriptor(int descriptor) {
  std::array<std::uint8_t, kReadSize> chunk{};
  const ssize_t size = read(descriptor, chunk.data(), chunk.size());
  if (size < 0) {
    return errno == EAGAIN || errno == EINTR;
  }
  buffer_.insert(buffer_.end(), chunk.begin(), chunk.begin() + size);
  return size > 0;
}

Result<std::optional<Json>> MessageReader::poll_message() {
  if (buffer_.size() < kHeaderSize) {
    return std::nullopt;
  }
  std::uint32_t size = 0;
  std::memcpy(&size, buffer_.data(), kHeaderSize);
  size = ntohl(size);
  if (size > max_size_) {
    return make_error(
        ErrorCode::kLimitExceeded,
        fmt::format("a control message of {} bytes exceeds the limit of {}", size, max_size_));
  }
  if (buffer_.size() - kHeaderSize < size) {
    return std::nullopt;
  }
  Json message = decode_message(ByteView(buffer_).subspan(kHeaderSize, size));
  buffer_.erase(buffer_.begin(), buffer_.begin() + kHeaderSize + size);
  if (!message.is_object()) {
    return make_error(ErrorCode::kCorruptData, "a control message is not a CBOR map");
  }
  return std::optional<Json>(std::in_place, std::move(message));
}

}  // namespace roamlink
