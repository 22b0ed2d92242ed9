#pragma once

// The optional audio library, `roamlink::audio` in CMake. See docs/audio.md.

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "roamlink/audio_types.h"  // IWYU pragma: export
#include "roamlink/call.h"

namespace roamlink {

class CallAudio;

/// One microphone and one loudspeaker for any number of calls of one Endpoint. Samples are mono.
///
/// Thread-safe, and writing never delays reading. It may outlive the Endpoint. It starts no thread.
class AudioSession {
 public:
  [[nodiscard]] static Result<AudioSession> create(const AudioOptions& options = {});

  AudioSession(AudioSession&& other) noexcept;
  AudioSession& operator=(AudioSession&& other) noexcept;
  AudioSession(const AudioSession&) = delete;
  AudioSession& operator=(const AudioSession&) = delete;
  /// Closes no call. Blocks for up to 100 ms.
  ~AudioSession();

  /// Plays a call or a group call until it ends, and sends to it. The session takes all of its
  /// frames, so ignore its FrameReadyEvent. Adding a call again only changes its options. A call
  /// that has already ended is ignored.
  Result<void> add_call(const Call& call, AudioCallOptions options = {});
  /// Leaves the call open. Blocks for up to 100 ms.
  void remove_call(CallId call);

  /// Encodes samples that were just captured, and sends them to the calls. Without a call, they are
  /// discarded. Up to 100 ms of samples never wait; 10 or 20 ms give the least delay. More than
  /// 100 ms are a recording, which is sent in real time while the method blocks.
  void write_samples(std::span<const std::int16_t> samples);
  /// Sends the remaining samples and marks the end of the talkspurt. Blocks for up to 40 ms.
  void end_talkspurt();
  /// Fills `samples` with the mix of all speakers, or with silence. Never waits: call it at the
  /// pace of the sound device.
  void read_samples(std::span<std::int16_t> samples);
  /// Returns the speakers whose audio waits for `read_samples`.
  [[nodiscard]] std::vector<AudioSpeaker> list_speakers() const;

 private:
  explicit AudioSession(std::unique_ptr<CallAudio> audio);

  std::unique_ptr<CallAudio> audio_;
};

}  // namespace roamlink
