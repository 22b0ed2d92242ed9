#include "control/message_codec.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstring>

namespace roamlink {
namespace {

constexpr std::size_t kHeaderSize = sizeof(std::uint32_t);
constexpr std::size_t kReadSize = 16 << 10;

}  // namespace

void append_control_message(const Json& message, Bytes& output) {
  const Bytes body = Json::to_cbor(message);
  const auto header = std::bit_cast<std::array<std::uint8_t, kHeaderSize>>(
      htonl(static_cast<std::uint32_t>(body.size())));
  output.insert(output.end(), header.begin(), header.end());
  output.insert(output.end(), body.begin(), body.end());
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
  if (size > kMaxControlMessageSize) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("a control message of {} bytes exceeds the limit of {}", size,
                                  kMaxControlMessageSize));
  }
  if (buffer_.size() - kHeaderSize < size) {
    return std::nullopt;
  }
  const auto body = buffer_.begin() + kHeaderSize;
  Json message = Json::from_cbor(body, body + size, /*strict=*/true, /*allow_exceptions=*/false);
  buffer_.erase(buffer_.begin(), body + size);
  if (!message.is_object()) {
    return make_error(ErrorCode::kCorruptData, "a control message is not a CBOR map");
  }
  return std::optional<Json>(std::in_place, std::move(message));
}

}  // namespace roamlink
