#include "wire/frame_payload.h"

#include <algorithm>
#include <cassert>
#include <span>

#include "base/time_util.h"

namespace roamlink {
namespace {

// The first three bytes hold the submit time above the layout and these flags.
constexpr std::size_t kPrefixSize = 3;
constexpr unsigned kTimeShift = 4;
constexpr unsigned kLayoutShift = 2;
constexpr unsigned kEndsTalkspurt = 2;
constexpr unsigned kHasNoPredecessor = 1;
/// Each frame has its offset and its size. A lower layout is the count of regular frames minus 1.
constexpr unsigned kIrregularLayout = 3;

constexpr Duration kRegularInterval = 20ms;
constexpr Duration kRegularTolerance = 1ms;
constexpr std::int64_t kMaxOffsetTicks = UINT16_MAX;

using Frames = std::span<const VoiceFrame>;

/// Returns the ticks from the submission of the first frame to that of frame `index`.
std::int64_t get_offset_ticks(Frames frames, std::size_t index) {
  return frames.front().age / kTimestampTick - frames[index].age / kTimestampTick;
}

/// Returns the least offset that frame `index` can have in a regular layout.
std::int64_t get_regular_offset_ticks(std::size_t index) {
  if (index == 0) return 0;
  return (static_cast<int>(index) * kRegularInterval - kRegularTolerance) / kTimestampTick;
}

unsigned select_layout(Frames frames) {
  for (std::size_t index = 1; index < frames.size(); ++index) {
    const std::int64_t excess = get_offset_ticks(frames, index) - get_regular_offset_ticks(index);
    if (excess < 0 || excess * kTimestampTick > 2 * kRegularTolerance ||
        frames[index].payload.size() != frames.front().payload.size()) {
      return kIrregularLayout;
    }
  }
  return frames.size() - 1;
}

// Until `decode_frame_payload` converts it, the `age` of a decoded frame holds its offset.
void decode_regular_frames(ByteReader& reader, std::size_t frame_count, RealtimePayload& payload) {
  const std::size_t frame_size = reader.get_remaining_size() / frame_count;
  if (frame_size > kMaxFrameSize) reader.invalidate();
  for (std::size_t index = 0; index < frame_count; ++index) {
    payload.frames.push_back({.age = get_regular_offset_ticks(index) * kTimestampTick,
                              .payload = reader.read_bytes(frame_size)});
  }
}

void decode_irregular_frames(ByteReader& reader, RealtimePayload& payload) {
  payload.frames.push_back({.payload = reader.read_sized_bytes(kMaxFrameSize)});
  while (reader.get_remaining_size() > 0 && payload.frames.size() < kMaxFramesPerFramePacket) {
    const std::uint64_t offset_ticks = reader.read_varint();
    const Duration offset = static_cast<std::uint16_t>(offset_ticks) * kTimestampTick;
    if (offset_ticks > kMaxOffsetTicks || offset < payload.frames.back().age) reader.invalidate();
    payload.frames.push_back({.age = offset, .payload = reader.read_sized_bytes(kMaxFrameSize)});
  }
}

}  // namespace

bool fits_frame_packet(const RealtimePayload& payload) {
  const Frames frames = payload.frames;
  if (frames.empty() || frames.size() > kMaxFramesPerFramePacket || payload.has_full_sequences ||
      std::ranges::any_of(frames, &VoiceFrame::is_fallback)) {
    return false;
  }
  const auto is_break = [](const VoiceFrame& frame, const VoiceFrame& next) {
    return next.call != frame.call || next.age > frame.age || frame.ends_talkspurt ||
           next.sequence != static_cast<std::uint16_t>(frame.sequence + 1) ||
           next.has_no_predecessor;
  };
  return std::ranges::adjacent_find(frames, is_break) == frames.end() &&
         get_offset_ticks(frames, frames.size() - 1) <= kMaxOffsetTicks;
}

void encode_frame_payload(const RealtimePayload& payload, ByteWriter& writer) {
  assert(fits_frame_packet(payload));
  const Frames frames = payload.frames;
  const unsigned layout = select_layout(frames);
  const auto submit_time =
      static_cast<std::uint32_t>(payload.timestamp - frames.front().age / kTimestampTick);
  writer.write(submit_time << kTimeShift | layout << kLayoutShift |
                   select_bit(frames.back().ends_talkspurt, kEndsTalkspurt) |
                   select_bit(frames.front().has_no_predecessor, kHasNoPredecessor),
               kPrefixSize);
  writer.write(frames.front().sequence);
  for (std::size_t index = 0; index < frames.size(); ++index) {
    if (layout == kIrregularLayout) {
      if (index > 0) writer.write_varint(get_offset_ticks(frames, index));
      writer.write_varint(frames[index].payload.size());
    }
    writer.write_bytes(frames[index].payload);
  }
}

std::optional<RealtimePayload> decode_frame_payload(ByteView encoded, CallNumber call) {
  ByteReader reader(encoded);
  const auto prefix = reader.read<std::uint32_t>(kPrefixSize);
  auto sequence = reader.read<std::uint16_t>();
  RealtimePayload payload;
  if (const unsigned layout = prefix >> kLayoutShift & kIrregularLayout;
      layout == kIrregularLayout) {
    decode_irregular_frames(reader, payload);
  } else {
    decode_regular_frames(reader, layout + 1, payload);
  }
  if (!reader.is_complete()) return std::nullopt;

  const Duration last_offset = payload.frames.back().age;
  payload.timestamp =
      ((prefix >> kTimeShift) + last_offset / kTimestampTick) % (1 << kTimestampBits);
  for (VoiceFrame& frame : payload.frames) {
    frame.call = call;
    frame.sequence = sequence++;
    frame.age = last_offset - frame.age;
  }
  payload.frames.front().has_no_predecessor = (prefix & kHasNoPredecessor) != 0;
  payload.frames.back().ends_talkspurt = (prefix & kEndsTalkspurt) != 0;
  return payload;
}

}  // namespace roamlink
