#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "platform/io/loop_thread.h"
#include "roamlink/error.h"

namespace roamlink {

class EndpointDriver;
class InspectionHandler;

/// Serves the control socket of an application's Endpoint, on a thread of its own.
class InspectionServer {
 public:
  /// Further connections wait in the listener's queue.
  static constexpr std::size_t kMaxClientCount = 16;

  /// `listener` comes from `listen_on_control_socket`. `driver` must outlive this object.
  InspectionServer(EndpointDriver& driver, std::filesystem::path state_directory,
                   FileDescriptor listener);
  InspectionServer(const InspectionServer&) = delete;
  InspectionServer& operator=(const InspectionServer&) = delete;
  /// Precondition: the driver's core is closed, and it still holds the state directory's lock.
  ~InspectionServer();

 private:
  void accept_client();

  EndpointDriver& driver_;
  std::filesystem::path state_directory_;
  FileDescriptor listener_;
  EventLoop loop_;
  std::map<int, std::shared_ptr<InspectionHandler>> clients_;  // By descriptor.
  DescriptorWatcher watcher_;
  Timer retry_timer_;
  std::optional<LoopThread> thread_;
};

}  // namespace roamlink
