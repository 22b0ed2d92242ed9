#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "audio/playout_buffer.h"

namespace roamlink {

/// Mixes the frames of any number of speakers. Reads no clock. Not thread-safe.
class AudioMixer {
 public:
  /// A device's name, which is empty if it is unknown, and the call on which it speaks.
  using Source = std::pair<std::string, CallId>;

  /// A frame that one named device sends on several calls is played once.
  void add_frame(const Source& source, Duration deadline, EncodedFrame frame);
  /// Overwrites `output`. See PlayoutBuffer::mix_samples.
  void mix_samples(TimePoint start_time, std::span<float> output, Duration deadline_margin = {});
  void remove_call(CallId call);
  void remove_sources() { buffers_.clear(); }
  /// Returns the sources whose audio remains to be played.
  [[nodiscard]] std::vector<Source> list_sources() const;
  [[nodiscard]] bool is_idle() const { return buffers_.empty(); }

 private:
  /// Returns false if another call of the same device keeps its copy of `frame`.
  bool select_copy(const Source& source, Duration deadline, const EncodedFrame& frame);

  std::map<Source, PlayoutBuffer> buffers_;
};

}  // namespace roamlink
