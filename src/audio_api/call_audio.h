#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "audio/frame_assembler.h"
#include "audio/resampler.h"
#include "audio/sample_clock.h"
#include "audio_api/session_playout.h"
#include "roamlink/audio_types.h"

namespace roamlink {

/// The methods of Call that CallAudio uses, through either the C++ API or the C ABI.
class AudioCall {
 public:
  virtual ~AudioCall() = default;
  virtual void send_frame(ByteView payload, const FrameOptions& options) = 0;
  /// Returns nothing once the call has ended.
  [[nodiscard]] virtual std::optional<std::uint32_t> get_target_bitrate() = 0;
  /// Returns false if the call has ended. See GuardedCore.
  [[nodiscard]] virtual bool attach_playout(Playout& playout) = 0;
  virtual void detach_playout(Playout& playout) = 0;
};

/// The implementation of AudioSession, which documents the methods, and of roamlink_audio_session.
class CallAudio final : private SessionPlayout {
 public:
  [[nodiscard]] static Result<std::unique_ptr<CallAudio>> create(const AudioOptions& options);
  ~CallAudio() override;
  CallAudio(const CallAudio&) = delete;
  CallAudio& operator=(const CallAudio&) = delete;

  Result<void> add_call(CallId id, std::unique_ptr<AudioCall> call, AudioCallOptions options);
  void remove_call(CallId id);
  void write_samples(std::span<const std::int16_t> samples);
  void end_talkspurt();
  using SessionPlayout::list_speakers;
  using SessionPlayout::read_samples;

 private:
  struct AddedCall {
    std::shared_ptr<AudioCall> call;
    bool is_listen_only = false;
    bool is_open = true;
  };

  struct Talkspurt {
    Resampler resampler;
    SampleClock clock;
    FrameAssembler assembler;
    bool has_live_block = false;  ///< The last block came from a microphone.
  };

  explicit CallAudio(std::uint32_t sample_rate);
  void handle_closure(CallId call) override;
  /// Returns whether a long block is what the microphone has captured since the last one, during a
  /// stall of the application. Precondition: `capture_mutex_` is locked.
  [[nodiscard]] bool is_backlog(Duration duration) const;
  /// Sends each block of 20 ms at its time, and holds `capture_mutex_` only meanwhile.
  void write_recording(std::span<const std::int16_t> samples);
  /// Unless `is_live`, the block follows its predecessor, also into the future.
  /// Precondition: `capture_mutex_` is locked.
  Talkspurt& capture_block(std::span<const std::int16_t> samples, bool is_live);
  /// Sends each complete frame at its capture time. Precondition: `capture_mutex_` is locked.
  void send_frames(bool ends_talkspurt);

  const std::uint32_t sample_rate_;

  std::mutex membership_mutex_;  ///< Serializes `add_call` and `remove_call`.
  std::mutex calls_mutex_;  ///< Locked under the Endpoint's lock, so never held while using a call.
  std::map<CallId, AddedCall> calls_;

  std::mutex recording_mutex_;  ///< Serializes recordings.
  std::mutex capture_mutex_;
  std::optional<Talkspurt> talkspurt_;
};

}  // namespace roamlink
