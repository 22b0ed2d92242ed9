#include "sim/workload/voice_source.h"

#include "sim/workload/frame_checker.h"
#include "sim/workload/frame_payload.h"

namespace roamlink::sim {
namespace {

/// The bitrate of frames of one byte.
constexpr std::uint32_t kBitratePerFrameByte = 8 * (1s / kFrameInterval);

}  // namespace

CallOptions make_call_options(const World& world, Index call) {
  const VoiceSettings& voice = world.scenario.voice;
  CallOptions options{.deadline = voice.deadline, .label = std::to_string(call)};
  if (voice.is_elastic()) {
    options.min_bitrate = static_cast<std::uint32_t>(voice.min_frame_size) * kBitratePerFrameByte;
    options.max_bitrate = static_cast<std::uint32_t>(voice.frame_size) * kBitratePerFrameByte;
  }
  if (world.calls[call].is_emergency) options.priority = CallPriority::kEmergency;
  return options;
}

void submit_stamped_frame(const ApplicationContext& context, CallId call,
                          std::span<const Index> streams, bool is_last_of_talkspurt,
                          const Instant& now) {
  const VoiceSettings& voice = context.world.scenario.voice;
  const std::size_t index = context.record.call_ends[streams.front()].submit_times.size();
  const FrameStamp stamp{get_stamped_stream(context.world, streams.front()),
                         static_cast<std::uint32_t>(index), now.time};
  const std::size_t size = std::clamp<std::size_t>(
      context.endpoint->get_target_bitrate(call, now.local).value_or(0) / kBitratePerFrameByte,
      voice.min_frame_size, voice.frame_size);
  std::array<std::uint8_t, 2 * kMaxFrameSize> buffer;  // NOLINT: only the filled parts are read.
  const MutableByteView payload(buffer.data(), size);
  write_frame_payload(stamp, payload);
  FrameOptions options{.ends_talkspurt = voice.marks_talkspurt_end && is_last_of_talkspurt};
  if (voice.supplies_fallback && size > voice.min_frame_size) {
    const MutableByteView fallback_payload(buffer.data() + size, voice.min_frame_size);
    write_frame_payload(stamp, fallback_payload);
    options.fallback_payload = fallback_payload;
  }
  for (const Index stream : streams) {
    CallEndRecord& record = context.record.call_ends[stream];
    record.submit_times.push_back(now.time);
    record.frame_sizes.push_back(static_cast<std::uint16_t>(size));
    context.add_trace(context.world.get_receiver(stream), now.time, "SUBMIT frame {} of {} B{}",
                      stamp.index, size, options.ends_talkspurt ? " (ends talkspurt)" : "");
  }
  // A refused frame counts as submitted and lost.
  std::ignore = context.endpoint->send_frame(call, payload, options, now.local);
}

}  // namespace roamlink::sim
