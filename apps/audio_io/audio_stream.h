#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string>
#include <utility>

#include "audio/playout_buffer.h"
#include "audio/sample_format.h"
#include "roamlink/error.h"
#include "roamlink/types.h"

// Times are readings of std::chrono::steady_clock.

namespace roamlink {

struct CapturedFrame {
  TimePoint end_time;  ///< The capture time of the last sample.
  bool is_last = false;
  bool ends_talkspurt = false;
  bool has_samples = true;  ///< False if a source that has pauses returns to allow a stop.
};

/// A stream that can report a problem and go on.
class AudioStream {
 public:
  virtual ~AudioStream() = default;
  /// `handler` is called on the stream's thread. Call it before that starts.
  void set_warning_handler(std::function<void(const std::string&)> handler) {
    handle_warning_ = std::move(handler);
  }

 protected:
  void report_warning(const std::string& message) const {
    if (handle_warning_) {
      handle_warning_(message);
    }
  }

 private:
  std::function<void(const std::string&)> handle_warning_;
};

/// A microphone, an RTP stream or a file that is played in real time. Used by one thread.
class AudioSource : public AudioStream {
 public:
  /// Blocks until `samples` is full. The first call starts the capture.
  [[nodiscard]] virtual Result<CapturedFrame> read_frame(std::span<float> samples) = 0;
};

struct PlaybackBlock {
  BlockTiming timing;  ///< It never starts in the future.
  std::size_t sample_count = 0;
};

/// A speaker, an RTP stream or a file that is recorded in real time. Used by one thread.
class AudioSink : public AudioStream {
 public:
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
