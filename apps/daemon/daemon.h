#pragma once

#include <map>
#include <memory>
#include <optional>

#include "daemon/client_handler.h"
#include "daemon/system_time_reference.h"
#include "daemon/trace_writer.h"
#include "daemon/transfer_json.h"
#include "platform/io/loop_thread.h"

namespace roamlink {

/// Takes the lock that a Daemon needs. Fails with `kUnavailable` if another process holds it.
[[nodiscard]] Result<FileDescriptor> lock_state_directory(const std::filesystem::path& directory);

/// Runs an Endpoint and the media of its calls on background threads, and serves commands. The
/// command that starts it is a client like any other, so no frame passes through a control
/// connection and no output of a command can delay one.
class Daemon {
 public:
  /// `lock` comes from `lock_state_directory`. `owner_socket` is the serving end of the first
  /// connection, which with `kResident` receives the events of the device as a whole.
  [[nodiscard]] static Result<std::unique_ptr<Daemon>> start(const DaemonOptions& options,
                                                             FileDescriptor lock,
                                                             FileDescriptor owner_socket = {});
  /// Closes all calls and connections, and completes the recordings.
  ~Daemon();
  Daemon(const Daemon&) = delete;
  Daemon& operator=(const Daemon&) = delete;

  /// If no client needs the Endpoint, stops accepting clients and returns true.
  [[nodiscard]] bool stop_if_unused();
  /// Stops serving, closes the Endpoint and waits until its transfers are stored. The destructor
  /// then waits only for audio. Does nothing the second time.
  void close();

 private:
  Daemon(DaemonOptions options, FileDescriptor lock, Endpoint endpoint, FileDescriptor listener,
         FileDescriptor owner_socket, AnswerMedia answer_media);

  std::shared_ptr<ClientHandler> add_client(FileDescriptor socket);
  void remove_client(int key);
  [[nodiscard]] bool is_transfer_followed(TransferId id) const;
  void watch_listener();
  void accept_clients();
  void stop_listening();
  [[nodiscard]] bool has_active_client() const;
  /// Returns true if further events may be queued.
  bool handle_events();
  void handle_transfer_event(const TransferEvent& event);
  void emit_device_event(const Json& event);

  DaemonOptions options_;
  FileDescriptor lock_;
  Endpoint endpoint_;
  std::unique_ptr<TraceWriter> trace_writer_;
  EventLoop loop_;
  EventLoop worker_;
  BackgroundTasks tasks_{worker_};
  DaemonContext context_{endpoint_,
                         loop_,
                         worker_,
                         tasks_,
                         trace_writer_ ? &trace_writer_->get_recorder() : nullptr,
                         [this] {
                           while (handle_events()) {
                           }
                         }};
  TransferDescriber transfer_describer_{endpoint_};
  std::weak_ptr<ClientHandler> owner_;
  CallManager calls_;
  std::map<int, std::shared_ptr<ClientHandler>> clients_;  ///< By descriptor.
  FileDescriptor listener_;
  std::optional<DescriptorWatcher> listener_watcher_;
  Timer accept_retry_timer_{loop_, [this] { watch_listener(); }};
  DescriptorWatcher event_watcher_;
  std::optional<SystemTimeReference> time_reference_;
  std::optional<LoopThread> worker_thread_;
  std::optional<LoopThread> loop_thread_;
};

}  // namespace roamlink
