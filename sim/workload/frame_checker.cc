#include "sim/workload/frame_checker.h"

#include "sim/workload/frame_payload.h"

namespace roamlink::sim {
namespace {

using FrameDelay = decltype(DeliveredFrame::delay);

}  // namespace

Index get_stamped_stream(const World& world, Index stream) {
  if (world.calls[stream / 2].channel == kNoIndex) return stream;
  return static_cast<Index>(world.get_stream_count() + world.get_sender(stream));
}

std::optional<RunTime> find_reader_stall_end(const ApplicationContext& context, RunTime now) {
  for (const PhoneOutage& outage : context.get_phone().outages) {
    if (outage.kind == PhoneFaultKind::kReaderStall && outage.interval.contains(now))
      return outage.interval.end;
  }
  return std::nullopt;
}

void record_frame(const ApplicationContext& context, Index stream, const ReceivedFrame& frame,
                  const FramePath* path, RunTime now) {
  const Index sender = context.world.get_sender(stream);
  const std::optional<FrameStamp> stamp = read_frame_payload(frame.payload);
  if (!stamp) {
    context.add_violation(Check::kCorruptFrame, now, sender,
                          fmt::format("frame with sequence {}", frame.sequence));
    return;
  }
  if (stamp->stream != get_stamped_stream(context.world, stream)) {
    context.add_violation(
        Check::kWrongReceiver, now, sender,
        fmt::format("a frame of stream {} was delivered on stream {}", stamp->stream, stream));
    return;
  }
  std::vector<DeliveredFrame>& deliveries = context.record.call_ends[stream ^ 1U].deliveries;
  if (!deliveries.empty() && stamp->index <= deliveries.back().index) {
    context.add_violation(
        Check::kDuplicateOrReorderedFrame, now, sender,
        fmt::format("frame {} after frame {}", stamp->index, deliveries.back().index));
    return;
  }
  const Duration delay = std::min<Duration>(now - stamp->submit_time, FrameDelay::max());
  context.add_trace(sender, now, "DELIVER frame {} after {:.1f} ms (estimated {:.1f} ms)",
                    stamp->index, to_milliseconds(delay), to_milliseconds(frame.age));
  const FramePath previous_path = deliveries.empty() ? FramePath{} : deliveries.back().path;
  deliveries.push_back({stamp->index, std::chrono::duration_cast<FrameDelay>(delay),
                        path != nullptr ? *path : previous_path,
                        static_cast<std::uint16_t>(frame.payload.size())});
}

}  // namespace roamlink::sim
