#pragma once

#include <map>
#include <memory>
#include <vector>

#include "daemon/conversation.h"
#include "daemon/daemon_options.h"

namespace roamlink {

/// Returns whether `peer` may take part in an answered call, as its caller or as a member.
[[nodiscard]] bool is_allowed_caller(const DaemonOptions& options, const std::string& peer);

/// What answered calls use for the life of the Daemon.
struct AnswerMedia {
  std::shared_ptr<Media> permanent_media;  ///< Serves all of them. Null if each opens its own.
  std::vector<std::shared_ptr<RtpPort>> rtp_ports;
};

/// Checks that answered calls can use `options`.
[[nodiscard]] Result<AnswerMedia> prepare_answer_media(const DaemonOptions& options);

/// Assigns every call of the Endpoint to a Conversation. Used on the main loop.
class CallManager {
 public:
  /// Events of answered calls go to `emit`.
  CallManager(const DaemonContext& context, const DaemonOptions& options, AnswerMedia media,
              EventSink emit);

  std::weak_ptr<Conversation> start_conversation(ConversationOptions options, EventSink emit);
  /// Does nothing if the conversation has ended.
  void hang_up(const std::weak_ptr<Conversation>& conversation);
  /// Closes the answered and the unanswered group calls without leaving them. It discards the
  /// Endpoint's events, so only closing the Endpoint may follow.
  void disconnect_groups();
  /// Ignores events that do not concern calls.
  void handle_event(const Event& event);

 private:
  struct RtpStream {
    std::shared_ptr<RtpPort> port;
    std::weak_ptr<Conversation> conversation;  ///< Expired while the stream is free.
    CallId call{};
    std::string peer;
  };

  template <typename SpecificEvent>
  void route_event(const SpecificEvent& event);
  /// Returns null for a call with no Conversation.
  [[nodiscard]] std::shared_ptr<Conversation> find_conversation(CallId call);
  void answer_call(const IncomingCallEvent& call);
  /// Gives the call the first free stream of the RTP bridge, defers it, or declines it.
  void answer_rtp_call(const IncomingCallEvent& call);
  /// Returns whether `stream` has a call that is about to end.
  [[nodiscard]] bool is_ending(const RtpStream& stream) const;
  /// Returns null if the call must be declined.
  [[nodiscard]] std::shared_ptr<Conversation> select_conversation(const IncomingCallEvent& call);
  std::shared_ptr<Conversation> create_conversation(ConversationOptions options, EventSink emit);
  void remove_finished_conversations();

  DaemonContext context_;
  const DaemonOptions& options_;
  EventSink emit_;
  ConversationList conversations_;
  /// Caches `find_conversation`, which runs for each frame of a dispatcher's thousands of calls.
  std::map<CallId, std::weak_ptr<Conversation>> routes_;
  /// Serves all answered calls if their Media is a bridge or silent. It lasts between calls.
  std::shared_ptr<Conversation> permanent_conversation_;
  /// Serves all answered calls if their Media is an audio device, which is open only during calls.
  std::weak_ptr<Conversation> device_conversation_;
  std::vector<RtpStream> rtp_streams_;
  /// The events of each call that waits for the stream of an ending one, from its first.
  std::map<CallId, std::vector<Event>> deferred_calls_;
};

}  // namespace roamlink
