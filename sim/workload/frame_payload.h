#pragma once

#include <optional>

#include "sim/world/world.h"

namespace roamlink::sim {

/// What a frame says about itself. The rest of its payload is a function of these fields and its
/// size.
struct FrameStamp {
  Index stream = 0;
  std::uint32_t index = 0;
  RunTime submit_time{};
};

/// Precondition: `payload` has at least `sizeof(FrameStamp)` bytes.
void write_frame_payload(const FrameStamp& stamp, MutableByteView payload);
/// Returns nothing unless `payload` is an unchanged frame.
[[nodiscard]] std::optional<FrameStamp> read_frame_payload(ByteView payload);

}  // namespace roamlink::sim
