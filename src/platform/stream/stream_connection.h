#pragma once

#include <functional>
#include <optional>
#include <span>

#include "platform/io/event_loop.h"
#include "platform/stream/stream_queue.h"
#include "platform/stream/tls_session.h"

namespace roamlink {

/// Carries datagrams over one TCP or TLS connection. Used only on its loop's thread.
///
/// A frame is handed to the kernel only when the kernel has transmitted everything before it.
/// Behind a stalled connection, frames therefore wait in a StreamQueue, where they expire.
class StreamConnection {
 public:
  struct Listener {
    /// Runs when the peer's preface has arrived, with any frames behind it, and then for each batch
    /// of frames. The payloads are valid during the call. Must not destroy the connection.
    std::function<void(std::span<const StreamFrame> frames)> on_frames;
    /// Runs when the connection fails or ends. Must destroy the connection.
    Callback on_close;
    /// Optional. Runs when the socket is ready. After true, nothing happens until `process_input`.
    std::function<bool()> defer_input;
    /// Optional. Runs before `on_close` if the peer's preface names another wire version.
    std::function<void(std::uint8_t version)> on_version_mismatch;
    /// Optional. Runs before `on_close` if the peer's preface differs only in the server's key.
    std::function<void(ByteView preface)> on_key_mismatch;
  };

  /// `socket` may still be connecting. Both ends must have the same `preface`.
  StreamConnection(EventLoop& loop, FileDescriptor socket, std::optional<TlsSession> tls,
                   Bytes preface, Listener listener);

  /// Frames are sent only after the peer's preface has arrived.
  void queue_frame(StreamChannel channel, FramePriority priority, ByteView payload, TimePoint now) {
    queue_.push_frame(channel, priority, payload, now);
  }
  /// Writes what the connection can take now, and the rest later. Never calls the listener.
  void flush();
  /// Reads up to `max_size` bytes, calls the listener and flushes. May destroy the connection.
  void process_input(std::size_t max_size);

  [[nodiscard]] bool is_established() const { return expected_preface_.empty(); }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

 private:
  void handle_readiness();
  [[nodiscard]] bool read_socket(std::size_t max_size);
  [[nodiscard]] bool deliver_frames();
  void append_output(ByteView plaintext);

  FileDescriptor socket_;
  std::optional<TlsSession> tls_;
  Bytes expected_preface_;  // Empty once it has arrived.
  Listener listener_;
  StreamQueue queue_;
  Bytes input_;   // Plaintext that is not yet a whole frame.
  Bytes output_;  // Bytes that are committed to the stream.
  bool is_deferred_ = false;
  DescriptorWatcher watcher_;
};

}  // namespace roamlink
