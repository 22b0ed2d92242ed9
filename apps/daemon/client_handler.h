#pragma once

#include <memory>
#include <set>

#include "daemon/call_manager.h"
#include "daemon/send_tracker.h"
#include "platform/driver/inspection_handler.h"

namespace roamlink {

/// Executes the requests of one connected command. Used on the main loop.
class ClientHandler final : public InspectionHandler {
 public:
  /// `on_close` must destroy the handler.
  ClientHandler(const DaemonContext& context, CallManager& calls, FileDescriptor socket,
                Callback on_close);
  /// Ends the client's calls. Its transfers continue.
  ~ClientHandler() override;
  ClientHandler(const ClientHandler&) = delete;
  ClientHandler& operator=(const ClientHandler&) = delete;

  /// Passes on the `description` of `event` if the client follows the transfer `id`.
  void handle_transfer_event(TransferId id, const TransferEvent& event, const Json& description);
  [[nodiscard]] bool follows_transfer(TransferId id) const {
    return sends_.follows_transfer(id) || cancelled_ids_.contains(id);
  }
  [[nodiscard]] SendTracker& get_sends() { return sends_; }

 private:
  Result<void> execute_other_request(const std::string& command, const Json& request) override;
  Result<void> start_call(const Json& request);
  Result<void> hang_up(const Json& request);
  Result<void> send_file(const Json& request);
  Result<void> sync_transfers(const Json& request);
  /// Replies with the result of `check`, which gets that of a sync of the transfers.
  void reply_after_sync(std::function<Result<void>(const Result<void>&)> check);
  Result<void> confirm_transfer(const Json& request);
  Result<void> confirm_failure(const Json& request);
  Result<void> confirm_sent_files(const Json& request);
  Result<void> cancel_transfer(const Json& request);

  DaemonContext context_;
  CallManager& calls_;
  SendTracker sends_;
  std::weak_ptr<Conversation> conversation_;
  std::set<TransferId> cancelled_ids_;
};

}  // namespace roamlink
