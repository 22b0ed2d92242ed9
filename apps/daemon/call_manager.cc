#include "daemon/call_manager.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/overloaded.h"
#include "daemon/rtp_bridge.h"
#include "platform/driver/endpoint_driver.h"

namespace roamlink {
namespace {

template <typename SpecificEvent>
concept ConversationEvent = requires(Conversation& conversation, const SpecificEvent& event) {
  conversation.handle_event(event);
};

}  // namespace

bool is_allowed_caller(const DaemonOptions& options, const std::string& peer) {
  if (options.allowed_callers.empty()) {
    return !has_audio_source(options);
  }
  return std::ranges::any_of(options.allowed_callers, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), peer.c_str(), 0) == 0;
  });
}

Result<AnswerMedia> prepare_answer_media(const DaemonOptions& options) {
  const MediaOptions& answer = options.answer_media;
  if (!answer.rtp_bridge.empty()) {
    return RtpPort::open_ports(answer.rtp_bridge, answer.rtp_payload_type, options.rtp_stream_count)
        .map([](auto ports) { return AnswerMedia{.rtp_ports = std::move(ports)}; });
  }
  return open_media(answer).map([&](const std::shared_ptr<Media>& media) {
    return AnswerMedia{options.role == DaemonRole::kResident && !uses_audio(options) ? media
                                                                                     : nullptr};
  });
}

CallManager::CallManager(const DaemonContext& context, const DaemonOptions& options,
                         AnswerMedia media, EventSink emit)
    : context_(context), options_(options), emit_(std::move(emit)) {
  for (std::shared_ptr<RtpPort>& port : media.rtp_ports) {
    rtp_streams_.push_back({std::move(port)});
  }
  if (media.permanent_media) {
    permanent_conversation_ = conversations_.emplace_back(std::make_shared<Conversation>(
        context_,
        ConversationOptions{.media = options.answer_media,
                            .is_receive_only = options.allowed_callers.empty()},
        emit_));
    permanent_conversation_->set_media(std::move(media.permanent_media));
  }
}

std::weak_ptr<Conversation> CallManager::start_conversation(ConversationOptions options,
                                                            EventSink emit) {
  return create_conversation(std::move(options), std::move(emit));
}

void CallManager::hang_up(const std::weak_ptr<Conversation>& conversation) {
  if (const auto target = conversation.lock()) {
    target->hang_up();
  }
  remove_finished_conversations();
}

void CallManager::disconnect_groups() {
  for (const auto& conversation : conversations_) {
    conversation->disconnect_groups();
  }
  for (const auto& [call, deferred] : std::exchange(deferred_calls_, {})) {
    if (std::get<IncomingCallEvent>(deferred.front()).is_group) {
      (void)context_.endpoint.get_group_call(call).disconnect();
    }
  }
  // Endpoint::poll_event would take transfer failures, which must repeat at the next start.
  BlockingEventQueue& events =
      EndpointDriver::get_driver(context_.endpoint).get_core().get_events();
  while (const std::optional<Event> event = events.pop_event({})) {
    const auto* incoming = std::get_if<IncomingCallEvent>(&*event);
    if (incoming != nullptr && incoming->is_group) {
      (void)context_.endpoint.get_group_call(incoming->call).disconnect();
    } else if (incoming != nullptr) {
      (void)context_.endpoint.get_call(incoming->call).decline();
    }
  }
}

std::shared_ptr<Conversation> CallManager::find_conversation(CallId call) {
  std::weak_ptr<Conversation>& route = routes_[call];
  if (auto cached = route.lock(); cached && cached->has_call(call)) {
    return cached;
  }
  const auto match = std::ranges::find_if(
      conversations_, [&](const auto& candidate) { return candidate->has_call(call); });
  route = match != conversations_.end() ? *match : nullptr;
  return route.lock();
}

template <typename SpecificEvent>
void CallManager::route_event(const SpecificEvent& event) {
  if (const auto deferred = deferred_calls_.find(event.call); deferred != deferred_calls_.end()) {
    deferred->second.emplace_back(event);
    return;
  }
  if (const auto conversation = find_conversation(event.call)) {
    conversation->handle_event(event);
  }
  if constexpr (std::is_same_v<SpecificEvent, CallClosedEvent>) {
    routes_.erase(event.call);
    remove_finished_conversations();
  }
  if constexpr (std::is_same_v<SpecificEvent, CallClosedEvent> ||
                std::is_same_v<SpecificEvent, GroupMemberEvent>) {
    for (const auto& [call, events] : std::exchange(deferred_calls_, {})) {
      for (const Event& deferred : events) {
        handle_event(deferred);
      }
    }
  }
}

void CallManager::handle_event(const Event& event) {
  std::visit(Overloaded{[this](const IncomingCallEvent& call) { answer_call(call); },
                        [this](const ConversationEvent auto& specific) { route_event(specific); },
                        [](const auto& /*other*/) {}},
             event);
}

void CallManager::answer_call(const IncomingCallEvent& call) {
  if (!is_allowed_caller(options_, call.peer)) {
    emit_({{"event", "call_declined"},
           {"peer", call.peer},
           {"message",
            fmt::format("Declined a call from {}, which no --allow-caller matches", call.peer)}});
  } else if (!rtp_streams_.empty()) {
    answer_rtp_call(call);
    return;
  } else if (const auto conversation = select_conversation(call)) {
    conversation->add_incoming_call(call);
    return;
  }
  const auto decline = [handle = context_.endpoint.get_call(call.call)] {
    (void)handle.decline();  // Fails only for an outgoing call.
  };
  if (call.is_group && options_.role == DaemonRole::kResident) {
    context_.tasks.start_task(decline);  // Leaving a group waits for the disk.
  } else {
    decline();
  }
}

bool CallManager::is_ending(const RtpStream& stream) const {
  const auto read_state = [&](EndpointCore& core, TimePoint /*now*/) -> Result<bool> {
    return core.is_call_ending(stream.call, stream.peer);
  };
  const auto conversation = stream.conversation.lock();
  return conversation && conversation->has_call(stream.call) &&
         EndpointDriver::get_driver(context_.endpoint)
             .get_core()
             .read_core(read_state)
             .value_or(false);
}

void CallManager::answer_rtp_call(const IncomingCallEvent& call) {
  // A call can overtake the end of its peer's previous one, whose stream it should take.
  const auto stream = std::ranges::find_if(rtp_streams_, [&](const RtpStream& each) {
    return each.conversation.expired() || (each.peer == call.peer && is_ending(each));
  });
  if (stream == rtp_streams_.end()
          ? std::ranges::any_of(rtp_streams_, std::bind_front(&CallManager::is_ending, this))
          : !stream->conversation.expired()) {
    deferred_calls_[call.call].emplace_back(call);
    return;
  }
  if (stream == rtp_streams_.end()) {
    emit_(make_warning_event(
        fmt::format("declined a call from {}: every stream of --rtp-bridge has a call; raise "
                    "--rtp-streams, which is {}",
                    call.peer, rtp_streams_.size())));
    (void)(call.is_group
               ? context_.endpoint.get_group_call(call.call).decline_for(kMediaRetryInterval)
               : context_.endpoint.get_call(call.call).decline());
    return;
  }
  ConversationOptions options{.media = options_.answer_media,
                              .is_receive_only = options_.allowed_callers.empty()};
  options.media.rtp_port = stream->port;
  stream->port->revoke_streams();
  const auto conversation = create_conversation(std::move(options), emit_);
  *stream = {stream->port, conversation, call.call, call.peer};
  conversation->add_incoming_call(call);
  const std::string listen = stream->port->get_addresses().listen.to_string();
  const std::string forward = stream->port->get_addresses().forward.to_string();
  emit_({{"event", "rtp_stream"},
         {"peer", call.peer},
         {"call", call.call},
         {"listen", listen},
         {"forward", forward},
         {"ssrc", stream->port->get_ssrc()},
         {"message",
          fmt::format("The call from {} has the RTP stream {}={}", call.peer, listen, forward)}});
}

std::shared_ptr<Conversation> CallManager::select_conversation(const IncomingCallEvent& call) {
  if (!uses_audio(options_) && options_.answer_media.udp_bridge.empty()) {
    const auto crew_call = std::ranges::find_if(conversations_, [&](const auto& candidate) {
      return candidate->can_answer_bridge(call) ||
             (candidate->can_merge(call.peer, call.options.label) &&
              (candidate->has_media() || !permanent_conversation_));
    });
    return crew_call != conversations_.end() ? *crew_call : permanent_conversation_;
  }
  if (permanent_conversation_) {
    return permanent_conversation_;
  }
  if (auto shared = device_conversation_.lock(); shared && !shared->is_ending()) {
    return shared;
  }
  ConversationOptions options{.media = options_.answer_media};
  if (!options_.record_directory.empty()) {
    // A certificate admits only names that are safe in a path.
    options.recording_prefix = std::filesystem::path(options_.record_directory) / call.peer;
  }
  auto conversation = create_conversation(std::move(options), emit_);
  if (uses_audio_device(options_)) {
    device_conversation_ = conversation;
  }
  return conversation;
}

std::shared_ptr<Conversation> CallManager::create_conversation(ConversationOptions options,
                                                               EventSink emit) {
  auto conversation = conversations_.emplace_back(
      std::make_shared<Conversation>(context_, std::move(options), std::move(emit)));
  conversation->set_release_target(conversations_, permanent_conversation_,
                                   [this] { remove_finished_conversations(); });
  conversation->load_media([this, &loaded = *conversation] {
    // Only now, so that a command with an unusable file hangs up no answered call.
    if (permanent_conversation_ && options_.answer_media.udp_bridge.empty()) {
      loaded.merge_calls(*permanent_conversation_);
    }
    remove_finished_conversations();
  });
  return conversation;
}

void CallManager::remove_finished_conversations() {
  conversations_.remove_if([this](const auto& conversation) {
    return conversation != permanent_conversation_ && conversation->is_finished();
  });
}

}  // namespace roamlink
