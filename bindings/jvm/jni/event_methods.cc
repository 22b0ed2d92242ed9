#include <memory>

#include "methods.h"
#include "native_method.h"

namespace roamlink::jni {
namespace {

using EndpointObject = Object<"roamlink/Endpoint">;

jobject convert_candidate(const roamlink_candidate& candidate) {
  return create_object<"roamlink/Candidate">(candidate.kind, candidate.address);
}

List list_candidates(const roamlink_event& event) {
  return ListBuilder<roamlink_candidate, convert_candidate>::collect_elements(
      [&](auto visit, void* context) {
        for (const auto& candidate : std::span(event.candidates, event.candidate_count)) {
          visit(context, &candidate);
        }
        return ROAMLINK_OK;
      });
}

jobject convert_event(EndpointObject owner, const roamlink_event& event) {
  switch (event.type) {
    case ROAMLINK_EVENT_REGISTERED:
      return create_object<"roamlink/Event$Registered">(event.version);
    case ROAMLINK_EVENT_INCOMING_CALL:
      return create_object<"roamlink/Event$IncomingCall">(
          owner, event.call, event.peer, event.label, event.deadline_us, event.priority,
          event.min_bitrate, event.max_bitrate, event.is_group);
    case ROAMLINK_EVENT_CALL_CONNECTED:
      return create_object<"roamlink/Event$CallConnected">(owner, event.call);
    case ROAMLINK_EVENT_FRAME_READY:
      return create_object<"roamlink/Event$FrameReady">(owner, event.call);
    case ROAMLINK_EVENT_CALL_HELD:
      return create_object<"roamlink/Event$CallHeld">(owner, event.call);
    case ROAMLINK_EVENT_CALL_RESUMED:
      return create_object<"roamlink/Event$CallResumed">(owner, event.call);
    case ROAMLINK_EVENT_DEADLINE_UNREACHABLE:
      return create_object<"roamlink/Event$DeadlineUnreachable">(owner, event.call,
                                                                 event.deadline_us);
    case ROAMLINK_EVENT_TARGET_BITRATE:
      return create_object<"roamlink/Event$TargetBitrate">(owner, event.call, event.bitrate);
    case ROAMLINK_EVENT_TALKSPURT_REFUSED:
      return create_object<"roamlink/Event$TalkspurtRefused">(owner, event.call);
    case ROAMLINK_EVENT_RECEPTION_REPORT:
      return create_object<"roamlink/Event$ReceptionReport">(owner, event.call,
                                                             event.on_time_ratio);
    case ROAMLINK_EVENT_GROUP_MEMBER:
      return create_object<"roamlink/Event$GroupMember">(
          owner, event.call,
          Object<"roamlink/Member">{create_object<"roamlink/Member">(
              event.peer, event.state, event.reason, event.can_hear)});
    case ROAMLINK_EVENT_CALL_CLOSED:
      return create_object<"roamlink/Event$CallClosed">(owner, event.call, event.reason);
    case ROAMLINK_EVENT_LOOKUP_COMPLETED:
      return create_object<"roamlink/Event$LookupCompleted">(
          event.lookup, event.peer, static_cast<int>(event.status), event.message, event.version,
          event.is_stale, event.age_us, list_candidates(event));
    case ROAMLINK_EVENT_TRANSFER_STARTED:
      return create_object<"roamlink/Event$TransferStarted">(owner, event.transfer,
                                                             event.offset_bytes, event.size_bytes);
    case ROAMLINK_EVENT_TRANSFER_PROGRESS:
      return create_object<"roamlink/Event$TransferProgress">(
          owner, event.transfer, event.acknowledged_bytes, event.size_bytes);
    case ROAMLINK_EVENT_TRANSFER_INTERRUPTED:
      return create_object<"roamlink/Event$TransferInterrupted">(owner, event.transfer);
    case ROAMLINK_EVENT_TRANSFER_DATA_LOST:
      return create_object<"roamlink/Event$TransferDataLost">(
          owner, event.transfer, event.acknowledged_bytes, event.offset_bytes);
    case ROAMLINK_EVENT_TRANSFER_COMPLETED:
      return create_object<"roamlink/Event$TransferCompleted">(owner, event.transfer,
                                                               event.size_bytes);
    case ROAMLINK_EVENT_TRANSFER_FAILED:
      return create_object<"roamlink/Event$TransferFailed">(owner, event.transfer, event.reason,
                                                            event.message);
    case ROAMLINK_EVENT_FILE_RECEIVED:
      return create_object<"roamlink/Event$FileReceived">(
          owner, event.transfer, event.peer, event.path, event.size_bytes, event.is_directory);
    case ROAMLINK_EVENT_STREAM_WRITABLE:
      return create_object<"roamlink/Event$StreamWritable">(owner, event.transfer,
                                                            event.offset_bytes);
    case ROAMLINK_EVENT_INCOMING_STREAM:
      return create_object<"roamlink/Event$IncomingStream">(owner, event.transfer, event.peer,
                                                            event.name);
    case ROAMLINK_EVENT_STREAM_DATA:
      return create_object<"roamlink/Event$StreamData">(owner, event.transfer, event.offset_bytes,
                                                        Bytes(event.data, event.data_size),
                                                        event.is_end);
  }
  return create_object<"roamlink/Event$Unknown">();
}

Object<"roamlink/Event"> wait_event(roamlink_endpoint* endpoint, EndpointObject owner,
                                    std::int64_t timeout_us) {
  const roamlink_event* event = nullptr;
  const roamlink_status status = roamlink_wait_event(endpoint, timeout_us, &event);
  if (status == ROAMLINK_TIMEOUT) return {};
  check_status(status);
  const std::unique_ptr<const roamlink_event, void (*)(const roamlink_event*)> owned_event(
      event, roamlink_free_event);
  return {convert_event(owner, *event)};
}

int get_event_descriptor(roamlink_endpoint* endpoint) {
  int descriptor = -1;
  check_status(roamlink_get_event_descriptor(endpoint, &descriptor));
  return descriptor;
}

}  // namespace

void register_event_methods(jclass owner) {
  register_method<wait_event>(owner, "waitEvent");
  register_method<get_event_descriptor>(owner, "getEventDescriptor");
}

}  // namespace roamlink::jni
