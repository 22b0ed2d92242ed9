#include "platform/stream/stream_connection.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "platform/io/clock.h"
#include "platform/stream/tcp_socket.h"
#include "wire/datagram_type.h"

namespace roamlink {
namespace {

constexpr std::size_t kReadSize = 65536;
// About this much file data can be ahead of a voice frame: 3 ms at 10 Mbit/s.
constexpr std::size_t kWriteSize = 4096;

}  // namespace

StreamConnection::StreamConnection(EventLoop& loop, FileDescriptor socket,
                                   std::optional<TlsSession> tls, Bytes preface, Listener listener)
    : socket_(std::move(socket)),
      tls_(std::move(tls)),
      expected_preface_(std::move(preface)),
      listener_(std::move(listener)),
      watcher_(loop, socket_.get(), [this] { handle_readiness(); }) {
  append_output(expected_preface_);
  flush();
}

void StreamConnection::handle_readiness() {
  is_deferred_ = listener_.defer_input && listener_.defer_input();
  if (is_deferred_) {
    watcher_.set_interest(/*is_reading=*/false, /*is_writing=*/false);
  } else {
    process_input(kReadSize);
  }
}

void StreamConnection::process_input(std::size_t max_size) {
  is_deferred_ = false;
  if (read_socket(max_size)) {
    flush();
  } else {
    std::exchange(listener_.on_close, {})();  // The temporary outlives this object.
  }
}

bool StreamConnection::read_socket(std::size_t max_size) {
  std::array<std::uint8_t, kReadSize> buffer;  // NOLINT(*-member-init): output.
  const ssize_t size =
      recv(socket_.get(), buffer.data(), std::min(max_size, buffer.size()), MSG_DONTWAIT);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  const ByteView received = ByteView(buffer).first(size);
  if (tls_) {
    if (!tls_->decrypt_bytes(received, input_)) return false;
    append_output({});
    // A peer that provokes handshake messages and does not read them must not exhaust memory.
    if (output_.size() > kReadSize) return false;
  } else {
    input_.insert(input_.end(), received.begin(), received.end());
  }
  return deliver_frames();
}

bool StreamConnection::deliver_frames() {
  MutableByteView remaining(input_);
  const bool was_established = is_established();
  if (!was_established) {
    if (remaining.size() < expected_preface_.size()) return true;
    if (!std::equal(expected_preface_.begin(), expected_preface_.end(), remaining.begin())) {
      const std::optional<std::uint8_t> version = decode_preface_version(remaining);
      if (version && *version != kWireVersion && listener_.on_version_mismatch) {
        listener_.on_version_mismatch(*version);
      } else if (version == kWireVersion && listener_.on_key_mismatch) {
        listener_.on_key_mismatch(remaining.first(expected_preface_.size()));
      }
      flush();  // Over TLS, the own preface may still be unsent, and the peer needs it too.
      return false;
    }
    remaining = remaining.subspan(std::exchange(expected_preface_, {}).size());
  }
  std::vector<StreamFrame> frames;
  auto frame = decode_stream_frame(remaining);
  for (; frame; frame = decode_stream_frame(remaining)) frames.push_back(*frame);
  if (frame.error() == StreamDecodeError::kMalformed) return false;
  if (!was_established || !frames.empty()) listener_.on_frames(frames);
  input_.erase(input_.begin(), input_.end() - std::ssize(remaining));
  return true;
}

void StreamConnection::append_output(ByteView plaintext) {
  if (tls_) {
    tls_->encrypt_bytes(plaintext, output_);
  } else {
    output_.insert(output_.end(), plaintext.begin(), plaintext.end());
  }
}

void StreamConnection::flush() {
  const auto has_frames = [this] { return is_established() && !queue_.is_empty(); };
  while (!output_.empty() || (has_frames() && !has_unsent_bytes(socket_.get()))) {
    if (output_.empty()) append_output(queue_.pop_frames(kWriteSize, read_clock()));
    const ssize_t size =
        send(socket_.get(), output_.data(), output_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0) break;  // A failed socket becomes readable, and `read_socket` reports it.
    output_.erase(output_.begin(), output_.begin() + size);
  }
  if (is_deferred_) return;
  watcher_.set_interest(/*is_reading=*/true, /*is_writing=*/!output_.empty() || has_frames());
}

}  // namespace roamlink
