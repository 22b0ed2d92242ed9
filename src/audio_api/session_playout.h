#pragma once

#include <map>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "audio/frame_format.h"
#include "audio/playback_stream.h"
#include "platform/driver/playout.h"
#include "roamlink/audio_types.h"

namespace roamlink {

/// The receiving half of an audio session. Thread-safe. The methods of Playout never wait for the
/// decoding in `read_samples`, which would delay every call of the Endpoint.
class SessionPlayout : public Playout {
 public:
  explicit SessionPlayout(std::uint32_t sample_rate) : stream_(sample_rate) {}

  bool handle_frame(CallId call, std::string_view peer, const ReceivedFrame& frame,
                    TimePoint now) override;
  void handle_disconnection(CallId call, std::string_view member) override;
  void handle_closure(CallId call) override;
  std::optional<PlayoutReport> take_report() override;

  /// Discards the audio of a call that is detached.
  void discard_call(CallId call);
  void read_samples(std::span<std::int16_t> samples);
  [[nodiscard]] std::vector<AudioSpeaker> list_speakers();

 private:
  struct PendingFrame {
    AudioMixer::Source source;
    Duration deadline{};
    EncodedFrame frame;
  };

  /// Returns the mixer with all frames so far. Precondition: `stream_mutex_` is locked.
  AudioMixer& update_mixer();

  std::mutex input_mutex_;  ///< Guards the next two members.
  std::map<CallId, std::map<std::string, FrameFormatChecker>> formats_;
  std::vector<PendingFrame> pending_frames_;

  std::mutex stream_mutex_;  ///< Guards the remaining members. Locked before `input_mutex_`.
  PlaybackStream stream_;
  std::optional<AudioMixer::Report> report_;  ///< Owns the name of the last one that was taken.
};

}  // namespace roamlink
