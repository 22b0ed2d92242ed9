#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "audio/audio_mixer.h"
#include "audio_io/audio_stream.h"
#include "platform/io/clock_monitors.h"

namespace roamlink {

/// One direction of an AudioEngine.
template <typename Stream>
struct AudioChannel {
  std::unique_ptr<Stream> stream;  ///< Null if the direction is unused, or its device is missing.
  /// Set for a device. After an error, it is called every second until it succeeds.
  std::function<Result<std::unique_ptr<Stream>>()> reopen;
};

/// Encodes a source, and mixes the frames of any number of calls into a sink. Each direction has
/// its own thread, so a slow sink never delays the source. Thread-safe.
class AudioEngine {
 public:
  /// Called on the engine's threads.
  struct Callbacks {
    std::function<void(ByteView packet, const CapturedFrame& frame)> send_packet;
    /// Reports that one direction stopped.
    std::function<void(const Error& error)> handle_error;
    /// Reports that a device failed and will be opened again.
    std::function<void(const Error& error)> handle_device_loss;
    std::function<void(const std::string& message)> handle_warning;
    std::function<void(const AudioMixer::Report& report)> handle_report;
  };

  AudioEngine(AudioChannel<AudioSource> source, AudioChannel<AudioSink> sink, Callbacks callbacks);

  /// Precondition for both: called at most once, and not after `request_stop`.
  void start_capture();
  void start_playback(TimePoint start_time);
  /// Applies from the next frame that is encoded.
  void set_bitrate(std::uint32_t bitrate) { bitrate_ = bitrate; }
  /// See AudioSink::set_deferred.
  void set_recording_deferred(bool is_deferred) { is_recording_deferred_ = is_deferred; }
  void add_frame(const AudioMixer::Source& source, Duration deadline, EncodedFrame frame);
  /// Returns at once. Frames that were already added are still played; the destructor waits for
  /// that, for about one deadline.
  void request_stop();
  /// Stops, waits for both directions and completes the recording, if it has started.
  Result<void> finish();

 private:
  template <typename Stream>
  std::jthread start_channel(AudioChannel<Stream>& channel,
                             Result<void> (AudioEngine::*run)(const std::stop_token&));
  void set_playing(bool is_playing);
  Result<void> run_capture(const std::stop_token& stop_token);
  Result<void> run_playback(const std::stop_token& stop_token);
  Result<void> play_blocks(const std::stop_token& stop_token);
  /// Returns false if every call is idle.
  bool mix_calls(const PlaybackBlock& block, std::span<float> output);

  AudioChannel<AudioSource> source_;
  AudioChannel<AudioSink> sink_;
  Callbacks callbacks_;
  std::atomic<std::uint32_t> bitrate_ = kDefaultMaxSpeechBitrate;
  std::atomic<bool> is_recording_deferred_ = false;
  std::mutex mutex_;
  SuspendDetector suspend_detector_;           // Guarded by `mutex_`.
  AudioMixer mixer_;                           // Guarded by `mutex_`.
  bool is_playing_ = sink_.stream != nullptr;  // Guarded by `mutex_`.
  std::optional<Error> playback_error_;
  std::jthread capture_thread_;
  std::jthread playback_thread_;
};

}  // namespace roamlink
