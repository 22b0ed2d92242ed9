#include <forward_list>

#include "base/ids.h"
#include "c_api/boundary.h"

using namespace roamlink;         // NOLINT(google-build-using-namespace): C functions are global.
using namespace roamlink::c_api;  // NOLINT(google-build-using-namespace)

namespace {

/// The type of each event that has only members which several events share.
template <typename Specific>
constexpr roamlink_event_type kPlainEventType{};
template <>
constexpr auto kPlainEventType<CallConnectedEvent> = ROAMLINK_EVENT_CALL_CONNECTED;
template <>
constexpr auto kPlainEventType<FrameReadyEvent> = ROAMLINK_EVENT_FRAME_READY;
template <>
constexpr auto kPlainEventType<CallHeldEvent> = ROAMLINK_EVENT_CALL_HELD;
template <>
constexpr auto kPlainEventType<CallResumedEvent> = ROAMLINK_EVENT_CALL_RESUMED;
template <>
constexpr auto kPlainEventType<CallClosedEvent> = ROAMLINK_EVENT_CALL_CLOSED;
template <>
constexpr auto kPlainEventType<TalkspurtRefusedEvent> = ROAMLINK_EVENT_TALKSPURT_REFUSED;
template <>
constexpr auto kPlainEventType<TransferStartedEvent> = ROAMLINK_EVENT_TRANSFER_STARTED;
template <>
constexpr auto kPlainEventType<TransferProgressEvent> = ROAMLINK_EVENT_TRANSFER_PROGRESS;
template <>
constexpr auto kPlainEventType<TransferInterruptedEvent> = ROAMLINK_EVENT_TRANSFER_INTERRUPTED;
template <>
constexpr auto kPlainEventType<TransferDataLostEvent> = ROAMLINK_EVENT_TRANSFER_DATA_LOST;
template <>
constexpr auto kPlainEventType<TransferCompletedEvent> = ROAMLINK_EVENT_TRANSFER_COMPLETED;

/// A roamlink_event and the memory to which it points.
class OwnedEvent : public roamlink_event {
 public:
  explicit OwnedEvent(Event source) : roamlink_event{}, source_(std::move(source)) {
    peer = label = name = path = reason = message = priority = state = "";
    assign_variant(source_);
  }
  OwnedEvent(const OwnedEvent&) = delete;
  OwnedEvent& operator=(const OwnedEvent&) = delete;
  ~OwnedEvent() = default;

 private:
  template <typename Variant>
  void assign_variant(const Variant& variant) {
    std::visit(
        [this](const auto& event) {
          if constexpr (requires { event.call; }) {
            call = to_underlying(event.call);
          }
          if constexpr (requires { event.transfer; }) {
            transfer = to_underlying(event.transfer);
          }
          if constexpr (requires { event.peer; }) {
            peer = event.peer.c_str();
          }
          if constexpr (requires { event.reason; }) {
            reason = store_string(to_string(event.reason));
          }
          if constexpr (requires { event.size_bytes; }) {
            size_bytes = event.size_bytes;
          }
          if constexpr (requires { event.offset_bytes; }) {
            offset_bytes = event.offset_bytes;
          }
          if constexpr (requires { event.acknowledged_bytes; }) {
            acknowledged_bytes = event.acknowledged_bytes;
          }
          type = this->assign_specific_members(event);
        },
        variant);
  }

  // Each overload returns the event's type.

  roamlink_event_type assign_specific_members(const RegisteredEvent& event) {
    version = event.version;
    return ROAMLINK_EVENT_REGISTERED;
  }
  roamlink_event_type assign_specific_members(const IncomingCallEvent& event) {
    label = event.options.label.c_str();
    deadline_us = to_microseconds(event.options.deadline);
    priority = store_string(to_string(event.options.priority));
    min_bitrate = event.options.min_bitrate;
    max_bitrate = event.options.max_bitrate;
    is_group = event.is_group;
    return ROAMLINK_EVENT_INCOMING_CALL;
  }
  roamlink_event_type assign_specific_members(const GroupMemberEvent& event) {
    peer = event.member.name.c_str();
    state = store_string(to_string(event.member.state));
    if (event.member.reason) reason = store_string(to_string(*event.member.reason));
    can_hear = event.member.can_hear;
    return ROAMLINK_EVENT_GROUP_MEMBER;
  }
  roamlink_event_type assign_specific_members(const TargetBitrateEvent& event) {
    bitrate = event.bitrate;
    return ROAMLINK_EVENT_TARGET_BITRATE;
  }
  roamlink_event_type assign_specific_members(const ReceptionReportEvent& event) {
    on_time_ratio = event.on_time_ratio;
    return ROAMLINK_EVENT_RECEPTION_REPORT;
  }
  roamlink_event_type assign_specific_members(const DeadlineUnreachableEvent& event) {
    deadline_us = to_microseconds(event.required_deadline);
    return ROAMLINK_EVENT_DEADLINE_UNREACHABLE;
  }
  roamlink_event_type assign_specific_members(const LookupCompletedEvent& event) {
    lookup = to_underlying(event.lookup);
    if (event.record) {
      assign_record(*event.record);
    } else {
      status = to_status(event.record.error().code);
      message = event.record.error().message.c_str();
    }
    return ROAMLINK_EVENT_LOOKUP_COMPLETED;
  }
  roamlink_event_type assign_specific_members(const TransferEvent& event) {
    assign_variant(event);
    return type;
  }
  roamlink_event_type assign_specific_members(const TransferFailedEvent& event) {
    message = event.message.c_str();
    return ROAMLINK_EVENT_TRANSFER_FAILED;
  }
  roamlink_event_type assign_specific_members(const FileReceivedEvent& event) {
    path = event.path.c_str();
    is_directory = event.is_directory;
    return ROAMLINK_EVENT_FILE_RECEIVED;
  }
  roamlink_event_type assign_specific_members(const StreamWritableEvent& event) {
    offset_bytes = event.stored_bytes;
    return ROAMLINK_EVENT_STREAM_WRITABLE;
  }
  roamlink_event_type assign_specific_members(const IncomingStreamEvent& event) {
    name = event.name.c_str();
    return ROAMLINK_EVENT_INCOMING_STREAM;
  }
  roamlink_event_type assign_specific_members(const StreamDataEvent& event) {
    data = event.data.data();
    data_size = event.data.size();
    is_end = event.is_end;
    return ROAMLINK_EVENT_STREAM_DATA;
  }
  template <typename Specific>
  static roamlink_event_type assign_specific_members(const Specific& /*event*/) {
    static_assert(kPlainEventType<Specific> != 0, "the event needs a type in roamlink.h");
    return kPlainEventType<Specific>;
  }

  void assign_record(const PeerRecord& record) {
    version = record.version;
    is_stale = record.is_stale;
    age_us = to_microseconds(record.age);
    for (const CandidateStatus& candidate : record.candidates) {
      candidates_.push_back({.kind = store_string(to_string(candidate.kind)),
                             .address = store_string(candidate.address.to_string())});
    }
    candidates = candidates_.data();
    candidate_count = candidates_.size();
  }

  const char* store_string(std::string_view text) { return strings_.emplace_front(text).c_str(); }

  Event source_;
  std::forward_list<std::string> strings_;
  std::vector<roamlink_candidate> candidates_;
};

}  // namespace

roamlink_status roamlink_wait_event(roamlink_endpoint* endpoint, int64_t timeout_us,
                                    const roamlink_event** event) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    *require_pointer(event, "event") = nullptr;
    std::optional<Event> received = self.wait_event(to_timeout(timeout_us));
    if (!received) {
      const roamlink_status status = check_is_open(*endpoint);
      return status != ROAMLINK_OK
                 ? status
                 : record_failure(ROAMLINK_TIMEOUT, "no event arrived in timeout_us");
    }
    *event = std::make_unique<OwnedEvent>(std::move(*received)).release();
    return ROAMLINK_OK;
  });
}

void roamlink_free_event(const roamlink_event* event) {
  // NOLINTNEXTLINE(*-static-cast-downcast): every event is an OwnedEvent.
  std::default_delete<const OwnedEvent>()(static_cast<const OwnedEvent*>(event));
}

roamlink_status roamlink_get_event_descriptor(roamlink_endpoint* endpoint, int* descriptor) {
  return use_endpoint(endpoint, [&](Endpoint& self) {
    *require_pointer(descriptor, "descriptor") = self.get_event_descriptor();
  });
}
