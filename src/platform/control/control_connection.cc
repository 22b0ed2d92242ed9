#include "platform/control/control_connection.h"

#include <sys/socket.h>

namespace roamlink {

ControlConnection::ControlConnection(EventLoop& loop, FileDescriptor descriptor,
                                     std::function<void(const Json&)> on_message, Callback on_close)
    : descriptor_(std::move(descriptor)),
      on_message_(std::move(on_message)),
      on_close_(std::move(on_close)),
      watcher_(loop, descriptor_.get(), [this] { handle_readiness(); }) {}

void ControlConnection::send_message(const Json& message) {
  Bytes encoded_message;
  append_control_message(message, encoded_message);
  send_encoded_message(encoded_message);
}

void ControlConnection::send_encoded_message(ByteView message) {
  if (output_.size() > kMaxControlMessageSize) {
    shutdown(descriptor_.get(), SHUT_RDWR);  // The watcher then reads the end of the stream.
    return;
  }
  output_.insert(output_.end(), message.begin(), message.end());
  flush_output();
}

void ControlConnection::handle_readiness() {
  flush_output();
  if (!read_messages()) {
    const Callback on_close = std::move(on_close_);  // Outlives this object.
    on_close();
  }
}

bool ControlConnection::read_messages() {
  if (!reader_.read_descriptor(descriptor_.get())) {
    return false;
  }
  while (true) {
    const Result<std::optional<Json>> message = reader_.poll_message();
    if (!message || !message->has_value()) {
      return message.has_value();
    }
    on_message_(**message);
  }
}

void ControlConnection::flush_output() {
  if (output_.empty()) {
    return;
  }
  const ByteView unsent = ByteView(output_).subspan(sent_size_);
  const ssize_t size = send(descriptor_.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  sent_size_ += static_cast<std::size_t>(std::max<ssize_t>(size, 0));
  if (sent_size_ == output_.size() || (size < 0 && errno != EAGAIN)) {
    output_.clear();
    sent_size_ = 0;
  }
  watcher_.set_interest(/*is_reading=*/true, /*is_writing=*/has_backlog());
}

}  // namespace roamlink
