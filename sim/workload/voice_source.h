#pragma once

#include <span>

#include "sim/workload/application_context.h"

namespace roamlink::sim {

[[nodiscard]] CallOptions make_call_options(const World& world, Index call);

/// Submits the next frame of `streams` on `call`, and records it. A group call has several.
void submit_stamped_frame(const ApplicationContext& context, CallId call,
                          std::span<const Index> streams, bool is_last_of_talkspurt,
                          const Instant& now);

}  // namespace roamlink::sim
