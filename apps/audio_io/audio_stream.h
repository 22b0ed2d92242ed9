#pragma once

#include <cstddef>
#include <span>

#include "audio/sample_format.h"
#include "roamlink/error.h"
#include "roamlink/types.h"

// Times are readings of std::chrono::steady_clock.

namespace roamlink {

struct CapturedFrame {
  TimePoint end_time;  ///< The capture time of the last sample.
  bool is_last = false;
};

/// A microphone or a file that is played in real time. Used by one thread.
class AudioSource {
 public:
  virtual ~AudioSource() = default;
  /// Blocks until `samples` is full. The first call starts the capture.
  [[nodiscard]] virtual Result<CapturedFrame> read_frame(std::span<float> samples) = 0;
};

struct PlaybackBlock {
  TimePoint start_time;  ///< Never in the future.
  std::size_t sample_count = 0;
  Duration deadline_margin{};  ///< No frame starts later than this before its deadline.
};

/// A speaker or a file that is recorded in real time. Used by one thread.
class AudioSink {
 public:
  virtual ~AudioSink() = default;
  /// Makes a recording begin at `time`, which may be in the past. Call it first.
  virtual void set_start_time(TimePoint /*time*/) {}
  /// While `is_deferred`, a recording keeps its samples in memory and does not replace its file.
  virtual void set_deferred(bool /*is_deferred*/) {}
  /// Returns whether the sink will replace a file that is not empty.
  [[nodiscard]] virtual bool replaces_file() const { return false; }
  /// Blocks until the sink needs samples. The first call starts the playback.
  [[nodiscard]] virtual Result<PlaybackBlock> wait_for_block() = 0;
  virtual Result<void> write_block(std::span<const float> samples) = 0;
  /// Completes a recording. Without it, a recording of a short silence is discarded.
  virtual Result<void> finish() { return {}; }
};

}  // namespace roamlink
