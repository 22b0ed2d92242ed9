#pragma once

#include <functional>

#include "platform/control/message_codec.h"
#include "platform/io/event_loop.h"

namespace roamlink {

/// The serving end of a control connection. Never blocks. Used on its loop's thread.
class ControlConnection {
 public:
  /// `on_close` reports the end of the stream or a protocol error, and must destroy the connection.
  /// `on_message` must not destroy it.
  ControlConnection(EventLoop& loop, FileDescriptor descriptor,
                    std::function<void(const Json&)> on_message, Callback on_close);

  /// Queues `message`. Disconnects a client whose backlog exceeds `kMaxControlMessageSize`.
  void send_message(const Json& message);
  /// Like `send_message`, for the output of `append_control_message`.
  void send_encoded_message(ByteView message);
  /// Returns true while the client reads more slowly than messages are sent.
  [[nodiscard]] bool has_backlog() const { return !output_.empty(); }

 private:
  void handle_readiness();
  [[nodiscard]] bool read_messages();
  void flush_output();

  FileDescriptor descriptor_;
  std::function<void(const Json&)> on_message_;
  Callback on_close_;
  MessageReader reader_{kMaxControlRequestSize};
  Bytes output_;
  std::size_t sent_size_ = 0;  ///< The prefix of `output_` that was sent.
  DescriptorWatcher watcher_;
};

}  // namespace roamlink
