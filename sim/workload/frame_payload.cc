#include "sim/workload/frame_payload.h"

#include <bit>
#include <cassert>

#include "crypto/random_sources.h"
#include "virtual_storage/synthetic_content.h"

namespace roamlink::sim {
namespace {

using StampBytes = std::array<std::uint8_t, sizeof(FrameStamp)>;

}  // namespace

void write_frame_payload(const FrameStamp& stamp, MutableByteView payload) {
  assert(payload.size() >= sizeof(FrameStamp));
  std::ranges::copy(std::bit_cast<StampBytes>(stamp), payload.begin());
  const std::uint64_t seed = mix_bits((std::uint64_t{stamp.stream} << 32) | stamp.index) +
                             static_cast<std::uint64_t>(stamp.submit_time.count()) +
                             mix_bits(payload.size());
  generate_synthetic_content(seed, 0, payload.subspan(sizeof(FrameStamp)));
}

std::optional<FrameStamp> read_frame_payload(ByteView payload) {
  if (payload.size() < sizeof(FrameStamp) || payload.size() > kMaxFrameSize) return std::nullopt;
  StampBytes stamp_bytes{};
  std::ranges::copy(payload.first(stamp_bytes.size()), stamp_bytes.begin());
  const auto stamp = std::bit_cast<FrameStamp>(stamp_bytes);
  std::array<std::uint8_t, kMaxFrameSize> buffer;  // NOLINT: the next line fills the part in use.
  const MutableByteView expected_payload(buffer.data(), payload.size());
  write_frame_payload(stamp, expected_payload);
  if (!std::ranges::equal(payload, expected_payload)) return std::nullopt;
  return stamp;
}

}  // namespace roamlink::sim
