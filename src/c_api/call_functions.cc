#include <algorithm>
#include <cstddef>

#include "base/ids.h"
#include "c_api/boundary.h"
#include "platform/driver/endpoint_driver.h"

using namespace roamlink;         // NOLINT(google-build-using-namespace): C functions are global.
using namespace roamlink::c_api;  // NOLINT(google-build-using-namespace)

namespace {

static_assert(ROAMLINK_MAX_FRAME_SIZE == kMaxFrameSize);

template <typename Function>
roamlink_status use_call(roamlink_endpoint* endpoint, uint64_t call, const Function& function) {
  return use_endpoint(endpoint,
                      [&](Endpoint& self) { return function(self.get_call(CallId{call})); });
}

CallOptions convert_call_options(const roamlink_call_options& options) {
  const std::optional<CallPriority> priority =
      options.priority == nullptr ? CallPriority::kNormal : parse_call_priority(options.priority);
  if (!priority) {
    throw std::invalid_argument("priority '" + std::string(options.priority) +
                                "' is not low, normal, high or emergency");
  }
  return {.deadline =
              options.deadline_us == 0 ? kDefaultFrameDeadline : to_duration(options.deadline_us),
          .label = to_string_or_empty(options.label),
          .min_bitrate = options.min_bitrate,
          .max_bitrate = options.max_bitrate,
          .priority = *priority};
}

}  // namespace

roamlink_status roamlink_open_call(roamlink_endpoint* endpoint, const char* peer, const char* label,
                                   int64_t deadline_us, uint64_t* call) {
  const roamlink_call_options options{
      .struct_size = sizeof(options), .label = label, .deadline_us = deadline_us};
  return roamlink_open_call_with_options(endpoint, peer, &options, call);
}

roamlink_status roamlink_open_call_with_options(roamlink_endpoint* endpoint, const char* peer,
                                                const roamlink_call_options* options,
                                                uint64_t* call) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    require_pointer(call, "call");
    const CallOptions converted = convert_call_options(require_struct(options, "options"));
    return self.open_call(require_pointer(peer, "peer"), converted).map([&](const Call& opened) {
      *call = to_underlying(opened.get_id());
    });
  });
}

roamlink_status roamlink_open_group_call(roamlink_endpoint* endpoint, const char* const* members,
                                         size_t member_count, const roamlink_call_options* options,
                                         uint64_t* call) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    require_pointer(call, "call");
    std::vector<std::string> names;
    for (const char* member :
         require_array<const char*>(static_cast<const void*>(members), member_count, "members"))
      names.emplace_back(require_pointer(member, "an element of members"));
    return self.open_group_call(names, convert_call_options(require_struct(options, "options")))
        .map([&](const Call& opened) { *call = to_underlying(opened.get_id()); });
  });
}

roamlink_status roamlink_add_member(roamlink_endpoint* endpoint, uint64_t call, const char* peer) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    return self.get_group_call(CallId{call}).add_member(require_pointer(peer, "peer"));
  });
}

roamlink_status roamlink_remove_member(roamlink_endpoint* endpoint, uint64_t call,
                                       const char* peer) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    return self.get_group_call(CallId{call}).remove_member(require_pointer(peer, "peer"));
  });
}

roamlink_status roamlink_list_members(roamlink_endpoint* endpoint, uint64_t call,
                                      void (*visit)(void* context, const roamlink_member* member),
                                      void* context) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    require_pointer(visit, "visit");
    return self.get_group_call(CallId{call})
        .list_members()
        .map([&](const std::vector<MemberStatus>& members) {
          for (const MemberStatus& member : members) {
            const std::string state(to_string(member.state));
            const std::string reason(member.reason ? to_string(*member.reason) : "");
            const roamlink_member output{member.name.c_str(), state.c_str(), reason.c_str(),
                                         member.can_hear};
            visit(context, &output);
          }
        });
  });
}

roamlink_status roamlink_get_target_bitrate(roamlink_endpoint* endpoint, uint64_t call,
                                            uint32_t* bitrate) {
  return use_call(endpoint, call, [&](const Call& self) {
    require_pointer(bitrate, "bitrate");
    return self.get_target_bitrate().map([&](std::uint32_t target) { *bitrate = target; });
  });
}

roamlink_status roamlink_send_frame(roamlink_endpoint* endpoint, uint64_t call, const void* payload,
                                    size_t size, int64_t age_us, bool ends_talkspurt) {
  const roamlink_frame_options options{
      .struct_size = sizeof(options), .age_us = age_us, .ends_talkspurt = ends_talkspurt};
  return roamlink_send_frame_with_options(endpoint, call, payload, size, &options);
}

roamlink_status roamlink_send_frame_with_options(roamlink_endpoint* endpoint, uint64_t call,
                                                 const void* payload, size_t size,
                                                 const roamlink_frame_options* options) {
  return use_call(endpoint, call, [&](const Call& self) {
    const roamlink_frame_options& input = require_struct(options, "options");
    return self.send_frame(
        require_array<std::uint8_t>(payload, size, "payload"),
        {.ends_talkspurt = input.ends_talkspurt,
         .age = to_duration(input.age_us),
         .fallback_payload = require_array<std::uint8_t>(
             input.fallback_payload, input.fallback_size, "options->fallback_payload")});
  });
}

roamlink_status roamlink_receive_frame(roamlink_endpoint* endpoint, uint64_t call,
                                       int64_t timeout_us, roamlink_frame* frame) {
  return use_call(endpoint, call, [&](const Call& self) {
    roamlink_frame& output = require_struct(frame, "frame", offsetof(roamlink_frame, is_fallback));
    const std::optional<Frame> received = self.receive_frame(to_timeout(timeout_us));
    if (!received) {
      return self.get_stats() ? record_failure(ROAMLINK_TIMEOUT, "no frame arrived in timeout_us")
                              : record_failure(ROAMLINK_CLOSED, "the call has ended");
    }
    output.sequence = received->sequence;
    output.age_us = to_microseconds(received->age);
    output.size = std::min(received->payload.size(), kMaxFrameSize);
    std::copy_n(received->payload.begin(), output.size, std::begin(output.payload));
    if (output.struct_size >= offsetof(roamlink_frame, deadline_us)) {
      output.is_fallback = received->is_fallback;
      std::ranges::fill(output.speaker, '\0');
      received->speaker.copy(std::data(output.speaker), ROAMLINK_MAX_NAME_SIZE);
    }
    if (output.struct_size >= offsetof(roamlink_frame, receive_time_us)) {
      output.deadline_us = to_microseconds(received->deadline);
      output.ends_talkspurt = received->ends_talkspurt;
    }
    if (output.struct_size >= sizeof(output)) {
      output.receive_time_us = to_microseconds(std::chrono::steady_clock::now().time_since_epoch());
      output.expiry_time_us = output.receive_time_us + to_microseconds(received->remaining_time);
    }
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
    require_struct(stats, "stats", offsetof(roamlink_call_stats, refused_frame_count));
    return self.get_stats().map([&](const CallStats& source) {
      const roamlink_call_stats output{.struct_size = stats->struct_size,
                                       .submitted_frame_count = source.submitted_frame_count,
                                       .unsent_frame_count = source.unsent_frame_count,
                                       .redundant_copy_count = source.redundant_copy_count,
                                       .delivered_frame_count = source.delivered_frame_count,
                                       .missed_frame_count = source.missed_frame_count,
                                       .late_copy_count = source.late_copy_count,
                                       .refused_frame_count = source.refused_frame_count,
                                       .peer_on_time_frame_count = source.peer_on_time_frame_count};
      std::memcpy(stats, &output, std::min(output.struct_size, sizeof(output)));
    });
  });
}

roamlink_status roamlink_close_call(roamlink_endpoint* endpoint, uint64_t call) {
  return use_call(endpoint, call, [](const Call& self) { self.close(); });
}

roamlink_status roamlink_decline_call(roamlink_endpoint* endpoint, uint64_t call) {
  return use_call(endpoint, call, [](const Call& self) { return self.decline(); });
}

roamlink_status roamlink_set_call_playout(roamlink_endpoint* endpoint, uint64_t call, void* playout,
                                          bool is_attached) {
  return use_endpoint(endpoint, [&](Endpoint& self) -> Result<void> {
    GuardedCore& core = EndpointDriver::get_driver(self).get_core();
    Playout& target = *require_pointer(static_cast<Playout*>(playout), "playout");
    if (is_attached) return core.attach_playout(CallId{call}, target);
    core.detach_playout(CallId{call}, target);
    return {};
  });
}

roamlink_status roamlink_reject_call_format(roamlink_endpoint* endpoint, uint64_t call) {
  return use_call(endpoint, call, [](const Call& self) { return self.reject_format(); });
}
