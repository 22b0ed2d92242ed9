#pragma once

#include "sim/workload/application_context.h"

namespace roamlink::sim {

/// Returns the `FrameStamp::stream` of the frames of `stream`. All listeners of a group call get
/// the same frame, so it names the speaker.
[[nodiscard]] Index get_stamped_stream(const World& world, Index stream);
/// Returns when the application reads frames again, if it is stalled at `now`.
[[nodiscard]] std::optional<RunTime> find_reader_stall_end(const ApplicationContext& context,
                                                           RunTime now);

/// Checks that a frame that was delivered on `stream` is intact, belongs to it and is in order, and
/// then records it. Without `path`, as for a frame that a timer released, the path is that of the
/// previous frame.
void record_frame(const ApplicationContext& context, Index stream, const ReceivedFrame& frame,
                  const FramePath* path, RunTime now);

}  // namespace roamlink::sim
