#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "audio/audio_mixer.h"
#include "audio/frame_assembler.h"
#include "audio/resampler.h"
#include "audio/sample_clock.h"
#include "roamlink/audio_types.h"

namespace roamlink {

/// The methods of Call that CallAudio uses, through either the C++ API or the C ABI.
class AudioCall {
 public:
  virtual ~AudioCall() = default;
  virtual void send_frame(ByteView payload, const FrameOptions& options) = 0;
  [[nodiscard]] virtual std::optional<Frame> receive_frame(Duration timeout) = 0;
  /// Returns nothing once the call has ended.
  [[nodiscard]] virtual std::optional<std::uint32_t> get_target_bitrate() = 0;
  virtual void reject_format() = 0;
};

/// The implementation of AudioSession, which documents the methods, and of roamlink_audio_session.
class CallAudio {
 public:
  [[nodiscard]] static Result<std::unique_ptr<CallAudio>> create(const AudioOptions& options);
  ~CallAudio();
  CallAudio(const CallAudio&) = delete;
  CallAudio& operator=(const CallAudio&) = delete;

  Result<void> add_call(CallId id, std::unique_ptr<AudioCall> call, AudioCallOptions options);
  void remove_call(CallId id);
  void write_samples(std::span<const std::int16_t> samples);
  void end_talkspurt();
  void read_samples(std::span<std::int16_t> samples);
  [[nodiscard]] std::vector<AudioSpeaker> list_speakers();

 private:
  struct AddedCall {
    std::unique_ptr<AudioCall> call;
    std::atomic<bool> is_listen_only = false;
    std::atomic<bool> is_receiving = true;
    std::thread receiver;
  };

  struct Talkspurt {
    Resampler resampler;
    SampleClock clock;
    FrameAssembler assembler;
  };

  explicit CallAudio(std::uint32_t sample_rate);
  [[nodiscard]] Duration get_duration(std::size_t sample_count) const;
  /// Runs on the call's own thread until the call ends or is removed.
  void receive_frames(CallId id, AddedCall& added);
  /// Unless `is_live`, the block follows its predecessor, also into the future.
  /// Precondition: `capture_mutex_` is locked.
  void capture_block(std::span<const std::int16_t> samples, bool is_live);
  /// Sends each complete frame at its capture time. Precondition: `capture_mutex_` is locked.
  void send_frames(bool ends_talkspurt);

  const std::uint32_t sample_rate_;

  std::mutex membership_mutex_;  ///< Serializes `add_call` and `remove_call`.
  std::mutex calls_mutex_;       ///< Never held during a wait.
  /// Changed only with both of these mutexes.
  std::map<CallId, std::shared_ptr<AddedCall>> calls_;

  std::mutex capture_mutex_;
  std::optional<Talkspurt> talkspurt_;

  std::mutex playback_mutex_;  ///< Guards the remaining members.
  AudioMixer mixer_;
  SampleClock playback_clock_;
  Resampler playback_resampler_;
  std::vector<float> playback_samples_;  ///< Mixed at `sample_rate_`, and not yet read.
};

}  // namespace roamlink
