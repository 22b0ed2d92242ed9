#include "methods.h"
#include "native_method.h"

namespace roamlink::jni {
namespace {

/// The Java code has checked that it is direct, and the range that a method accesses.
using DirectBuffer = Object<"java/nio/ByteBuffer">;

std::uint8_t* get_address(DirectBuffer buffer, int offset) {
  void* address = get_environment().GetDirectBufferAddress(buffer.reference);
  return static_cast<std::uint8_t*>(address) + offset;
}

/// `peers` has one element unless `is_group`.
std::uint64_t open_call(roamlink_endpoint* endpoint, const TextList& peers, bool is_group,
                        const char* label, const char* priority, std::int64_t deadline_us,
                        std::uint32_t min_bitrate, std::uint32_t max_bitrate) {
  const roamlink_call_options options{.struct_size = sizeof(options),
                                      .label = label,
                                      .priority = priority,
                                      .deadline_us = deadline_us,
                                      .min_bitrate = min_bitrate,
                                      .max_bitrate = max_bitrate};
  std::uint64_t call = 0;
  check_status(is_group
                   ? roamlink_open_group_call(endpoint, peers.data(), peers.size(), &options, &call)
                   : roamlink_open_call_with_options(endpoint, *peers.data(), &options, &call));
  return call;
}

roamlink_status send_frame(roamlink_endpoint* endpoint, std::uint64_t call, DirectBuffer payload,
                           int offset, int size, std::int64_t age_us, bool ends_talkspurt,
                           Bytes fallback_payload) {
  const roamlink_frame_options options{.struct_size = sizeof(options),
                                       .age_us = age_us,
                                       .fallback_payload = fallback_payload.data(),
                                       .fallback_size = fallback_payload.size(),
                                       .ends_talkspurt = ends_talkspurt};
  return roamlink_send_frame_with_options(endpoint, call, get_address(payload, offset), size,
                                          &options);
}

Object<"roamlink/Frame"> receive_frame(roamlink_endpoint* endpoint, std::uint64_t call,
                                       std::int64_t timeout_us, DirectBuffer destination,
                                       int offset) {
  roamlink_frame frame{.struct_size = sizeof(frame)};
  const roamlink_status status = roamlink_receive_frame(endpoint, call, timeout_us, &frame);
  if (status == ROAMLINK_TIMEOUT) return {};
  check_status(status);
  std::copy_n(frame.payload, frame.size, get_address(destination, offset));
  const char* speaker = frame.speaker[0] != '\0' ? frame.speaker : nullptr;
  return {create_object<"roamlink/Frame">(
      frame.sequence, frame.receive_time_us - frame.age_us, frame.expiry_time_us, frame.deadline_us,
      static_cast<int>(frame.size), frame.is_fallback, frame.ends_talkspurt, speaker)};
}

std::uint32_t get_target_bitrate(roamlink_endpoint* endpoint, std::uint64_t call) {
  std::uint32_t bitrate = 0;
  check_status(roamlink_get_target_bitrate(endpoint, call, &bitrate));
  return bitrate;
}

Object<"roamlink/CallStats"> get_call_stats(roamlink_endpoint* endpoint, std::uint64_t call) {
  roamlink_call_stats stats{.struct_size = sizeof(stats)};
  check_status(roamlink_get_call_stats(endpoint, call, &stats));
  return {create_object<"roamlink/CallStats">(
      stats.submitted_frame_count, stats.unsent_frame_count, stats.redundant_copy_count,
      stats.delivered_frame_count, stats.missed_frame_count, stats.late_copy_count,
      stats.refused_frame_count, stats.peer_on_time_frame_count)};
}

jobject convert_member(const roamlink_member& member) {
  return create_object<"roamlink/Member">(member.name, member.state, member.reason,
                                          member.can_hear);
}

List list_members(roamlink_endpoint* endpoint, std::uint64_t call) {
  return ListBuilder<roamlink_member, convert_member>::collect_elements(roamlink_list_members,
                                                                        endpoint, call);
}

}  // namespace

void register_call_methods(jclass owner) {
  register_method<open_call>(owner, "openCall");
  register_method<send_frame>(owner, "sendFrame");
  register_method<receive_frame>(owner, "receiveFrame");
  register_method<get_target_bitrate>(owner, "getTargetBitrate");
  register_method<roamlink_set_call_deadline>(owner, "setCallDeadline");
  register_method<get_call_stats>(owner, "getCallStats");
  register_method<roamlink_close_call>(owner, "closeCall");
  register_method<roamlink_decline_call>(owner, "declineCall");
  register_method<roamlink_reject_call_format>(owner, "rejectCallFormat");
  register_method<roamlink_add_member>(owner, "addMember");
  register_method<roamlink_remove_member>(owner, "removeMember");
  register_method<list_members>(owner, "listMembers");
}

}  // namespace roamlink::jni
