#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "audio/playout_buffer.h"

namespace roamlink {

/// Mixes the frames of any number of speakers. Reads no clock. Not thread-safe.
class AudioMixer {
 public:
  /// A device, and the call on which it speaks.
  struct Source {
    std::string name;
    CallId call{};
    bool is_group = false;

    auto operator<=>(const Source& other) const = default;
  };

  /// See EndpointCore::report_playout.
  struct Report {
    Source source;
    Duration margin{};
    std::uint32_t late_frame_count = 0;
  };

  /// A frame that one device sends on several calls is played once.
  void add_frame(const Source& source, Duration deadline, EncodedFrame frame);
  /// Overwrites `output`. See PlayoutBuffer::mix_samples.
  void mix_samples(const BlockTiming& timing, std::span<float> output);
  /// A source has a report once its talkspurt has begun, and after each late frame.
  [[nodiscard]] std::optional<Report> take_report();
  void remove_call(CallId call);
  void remove_sources() { buffers_.clear(); }
  /// Returns the sources whose audio remains to be played.
  [[nodiscard]] std::vector<Source> list_sources() const;
  [[nodiscard]] bool is_idle() const { return buffers_.empty(); }

 private:
  /// Returns false if another call of the same device keeps its copy of `frame`.
  bool select_copy(const Source& source, Duration deadline, const EncodedFrame& frame);

  std::map<Source, PlayoutBuffer> buffers_;
  std::map<Source, std::uint32_t> unreported_late_counts_;
  Duration margin_{};
};

}  // namespace roamlink
