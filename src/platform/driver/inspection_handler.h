#pragma once

#include <memory>
#include <optional>
#include <string>

#include "platform/control/control_connection.h"
#include "roamlink/events.h"

namespace roamlink {

class EndpointDriver;

/// Executes the requests of `roamlink status`, `lookup` and `doctor` on one control connection.
/// The application gets no event from them. Used on its loop's thread, in a shared_ptr.
class InspectionHandler : public std::enable_shared_from_this<InspectionHandler> {
 public:
  /// A status is computed on `worker`, which may be `loop`. The loops must exist until the driver
  /// is closed. `on_close` must destroy the handler.
  InspectionHandler(EndpointDriver& driver, EventLoop& loop, EventLoop& worker,
                    FileDescriptor socket, Callback on_close);
  InspectionHandler(const InspectionHandler&) = delete;
  InspectionHandler& operator=(const InspectionHandler&) = delete;
  virtual ~InspectionHandler() { close_probe_call(); }

  void send_event(const Json& event) { connection_.send_message(event); }
  [[nodiscard]] bool has_backlog() const { return connection_.has_backlog(); }
  /// Returns true for `status --watch`, which is no reason to keep an Endpoint running.
  [[nodiscard]] bool is_watching() const { return is_watching_; }

 protected:
  /// Receives each request that is no inspection. May throw if `request` is malformed.
  virtual Result<void> execute_other_request(const std::string& command, const Json& request);
  void send_reply(const Json& value);

 private:
  void handle_request(const Json& request);
  Result<void> dispatch_request(const Json& request);
  Result<void> start_probe(const Json& request);
  Result<void> send_probe_frame(const Json& request);
  Result<void> send_mtu_probe(const Json& request);
  Result<void> start_lookup(const Json& request);
  Result<void> report_status(const Json& request);
  Result<void> answer_ping(const Json& request);
  void handle_lookup_result(const LookupCompletedEvent& event);
  void close_probe_call();

  EndpointDriver& driver_;
  EventLoop& loop_;
  EventLoop& worker_;
  ControlConnection connection_;
  std::optional<CallId> probe_call_;
  bool is_watching_ = false;
};

}  // namespace roamlink
