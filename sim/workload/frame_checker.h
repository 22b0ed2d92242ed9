#pragma once

#include "sim/workload/application_context.h"

namespace roamlink::sim {

/// Checks that a frame that was delivered on `stream` is intact, belongs to it and is in order, and
/// then records it. Without `path`, as for a frame that a timer released, the path is that of the
/// previous frame.
void record_frame(const ApplicationContext& context, Index stream, const ReceivedFrame& frame,
                  const FramePath* path, RunTime now);

}  // namespace roamlink::sim
