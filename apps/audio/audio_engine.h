#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

#include "audio/audio_stream.h"
#include "audio/playout_buffer.h"

namespace roamlink {

/// Encodes a source, and mixes the frames of any number of calls into a sink. Each direction has
/// its own thread, so a slow sink never delays the source. Thread-safe.
class AudioEngine {
 public:
  /// A call and, in a group call, the name of a member.
  using Speaker = std::pair<CallId, std::string>;

  /// Called on the engine's threads.
  struct Callbacks {
    std::function<void(ByteView packet, const CapturedFrame& frame)> send_packet;
    /// Reports that one direction stopped.
    std::function<void(const Error& error)> handle_error;
  };

  /// `source` and `sink` may be null.
  AudioEngine(std::unique_ptr<AudioSource> source, std::unique_ptr<AudioSink> sink,
              Callbacks callbacks);

  /// Precondition: called at most once.
  void start();
  /// Applies from the next frame that is encoded.
  void set_bitrate(std::uint32_t bitrate) { bitrate_ = bitrate; }
  void add_frame(const Speaker& speaker, Duration deadline, EncodedFrame frame);
  /// Returns at once. Frames that were already added are still played; the destructor waits for
  /// that, for about one deadline.
  void request_stop();

 private:
  Result<void> run_capture(const std::stop_token& stop_token);
  Result<void> run_playback(const std::stop_token& stop_token);
  /// Returns false if every call is idle.
  bool mix_calls(TimePoint start_time, std::span<float> output);

  std::unique_ptr<AudioSource> source_;
  std::unique_ptr<AudioSink> sink_;
  Callbacks callbacks_;
  std::atomic<std::uint32_t> bitrate_ = kDefaultMaxSpeechBitrate;
  std::mutex mutex_;
  std::map<Speaker, PlayoutBuffer> buffers_;  // Guarded by `mutex_`.
  std::jthread capture_thread_;
  std::jthread playback_thread_;
};

}  // namespace roamlink
