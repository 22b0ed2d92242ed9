#include <algorithm>

#include "base/ids.h"
#include "c_api/boundary.h"

using namespace roamlink;         // NOLINT(google-build-using-namespace): C functions are global.
using namespace roamlink::c_api;  // NOLINT(google-build-using-namespace)

namespace {

static_assert(ROAMLINK_MAX_FRAME_SIZE == kMaxFrameSize);

template <typename Function>
roamlink_status use_call(roamlink_endpoint* endpoint, uint64_t call, const Function& function) {
  return use_endpoint(endpoint,
                      [&](Endpoint& self) { return function(self.get_call(CallId{call})); });
}

}  // namespace

roamlink_status roamlink_open_call(roamlink_endpoint* endpoint, const char* peer, const char* label,
                                   int64_t deadline_us, uint64_t* call) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    require_pointer(call, "call");
    const CallOptions options{
        .deadline = deadline_us == 0 ? kDefaultFrameDeadline : to_duration(deadline_us),
        .label = to_string_or_empty(label)};
    return self.open_call(require_pointer(peer, "peer"), options).map([&](const Call& opened) {
      *call = to_underlying(opened.get_id());
    });
  });
}

roamlink_status roamlink_send_frame(roamlink_endpoint* endpoint, uint64_t call, const void* payload,
                                    size_t size, int64_t age_us, bool ends_talkspurt) {
  return use_call(endpoint, call, [&](const Call& self) {
    return self.send_frame(require_array<std::uint8_t>(payload, size, "payload"),
                           {.ends_talkspurt = ends_talkspurt, .age = to_duration(age_us)});
  });
}

roamlink_status roamlink_receive_frame(roamlink_endpoint* endpoint, uint64_t call,
                                       int64_t timeout_us, roamlink_frame* frame) {
  return use_call(endpoint, call, [&](const Call& self) {
    roamlink_frame& output = require_struct(frame, "frame");
    const std::optional<Frame> received = self.receive_frame(to_timeout(timeout_us));
    if (!received) {
      return self.get_stats() ? record_failure(ROAMLINK_TIMEOUT, "no frame arrived in timeout_us")
                              : record_failure(ROAMLINK_CLOSED, "the call has ended");
    }
    output.sequence = received->sequence;
    output.age_us = to_microseconds(received->age);
    output.size = std::min(received->payload.size(), kMaxFrameSize);
    std::copy_n(received->payload.begin(), output.size, std::begin(output.payload));
    return ROAMLINK_OK;
  });
}

roamlink_status roamlink_set_call_deadline(roamlink_endpoint* endpoint, uint64_t call,
                                           int64_t deadline_us) {
  return use_call(endpoint, call,
                  [&](const Call& self) { return self.set_deadline(to_duration(deadline_us)); });
}

roamlink_status roamlink_get_call_stats(roamlink_endpoint* endpoint, uint64_t call,
                                        roamlink_call_stats* stats) {
  return use_call(endpoint, call, [&](const Call& self) {
    roamlink_call_stats& output = require_struct(stats, "stats");
    return self.get_stats().map([&](const CallStats& source) {
      output = {.struct_size = output.struct_size,
                .submitted_frame_count = source.submitted_frame_count,
                .unsent_frame_count = source.unsent_frame_count,
                .redundant_copy_count = source.redundant_copy_count,
                .delivered_frame_count = source.delivered_frame_count,
                .missed_frame_count = source.missed_frame_count,
                .late_copy_count = source.late_copy_count};
    });
  });
}

roamlink_status roamlink_close_call(roamlink_endpoint* endpoint, uint64_t call) {
  return use_call(endpoint, call, [](const Call& self) { self.close(); });
}

roamlink_status roamlink_decline_call(roamlink_endpoint* endpoint, uint64_t call) {
  return use_call(endpoint, call, [](const Call& self) { return self.decline(); });
}
