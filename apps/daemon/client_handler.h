#pragma once

#include <memory>

#include "control/control_connection.h"
#include "daemon/call_manager.h"
#include "daemon/send_tracker.h"

namespace roamlink {

/// Executes the requests of one connected command. Used on the main loop.
class ClientHandler : public std::enable_shared_from_this<ClientHandler> {
 public:
  /// `on_close` must destroy the handler.
  ClientHandler(DaemonContext context, CallManager& calls, SendTracker& sends,
                FileDescriptor socket, Callback on_close);
  /// Ends the client's calls. Its transfers continue.
  ~ClientHandler();
  ClientHandler(const ClientHandler&) = delete;
  ClientHandler& operator=(const ClientHandler&) = delete;

  void send_event(const Json& event) { connection_.send_message(event); }
  void handle_lookup_result(const LookupCompletedEvent& event);

  [[nodiscard]] bool has_backlog() const { return connection_.has_backlog(); }
  [[nodiscard]] bool follows_transfer(TransferId id) const {
    return sends_.follows_transfer(*this, id);
  }
  /// Returns true for `status --watch`, which is no reason to keep an Endpoint running.
  [[nodiscard]] bool is_watching() const { return is_watching_; }

 private:
  void handle_request(const Json& request);
  Result<void> dispatch_request(const Json& request);
  Result<void> start_call(const Json& request);
  Result<void> hang_up(const Json& request);
  Result<void> start_probe(const Json& request);
  Result<void> send_mtu_probe(const Json& request);
  Result<void> start_lookup(const Json& request);
  Result<void> send_file(const Json& request);
  Result<void> confirm_transfer(const Json& request);
  Result<void> confirm_sent_files(const Json& request);
  Result<void> cancel_transfer(const Json& request);
  Result<void> report_status(const Json& request);
  Result<void> answer_ping(const Json& request);
  void send_reply(const Json& value);

  DaemonContext context_;
  CallManager& calls_;
  SendTracker& sends_;
  ControlConnection connection_;
  std::weak_ptr<Conversation> conversation_;
  std::optional<Call> probe_call_;
  std::optional<LookupId> lookup_;
  bool is_watching_ = false;
};

}  // namespace roamlink
