#pragma once

#include <functional>
#include <memory>
#include <string>

#include "daemon/media_options.h"
#include "platform/driver/playout.h"
#include "platform/io/event_loop.h"
#include "roamlink/call.h"

namespace roamlink {

/// Receives the output of a Media, on the loop's thread.
class MediaObserver {
 public:
  virtual ~MediaObserver() = default;
  virtual void send_frame(ByteView payload, FrameOptions options) = 0;
  virtual void handle_playout_report(const PlayoutReport& report) = 0;
  virtual void handle_input_end() = 0;
  virtual void handle_media_warning(const std::string& message) = 0;
  virtual void handle_media_error(const Error& error) = 0;
};

/// The source and the destination of the frames of some calls. Its methods run on the loop's thread
/// and never block. Opening and destroying it may block, so both happen on another thread.
class Media {
 public:
  virtual ~Media() = default;
  /// Precondition: called at most once. `observer` must stay valid until `stop`. A recording
  /// begins at `start_time`, which may be in the past.
  virtual void start(EventLoop& loop, MediaObserver& observer, TimePoint start_time) = 0;
  /// Starts to play the input file, if there is one. Precondition: called once, after `start`.
  virtual void start_input() {}
  /// While `is_deferred`, a recording stays in memory.
  virtual void set_recording_deferred(bool /*is_deferred*/) {}
  /// Returns whether the recording replaces a file that is not empty.
  [[nodiscard]] virtual bool replaces_file() const { return false; }
  /// Ends all use of the loop and the observer.
  virtual void stop() = 0;
  /// Completes the recording. Blocks. Precondition: called after `stop`.
  virtual Result<void> finish() { return {}; }
  /// `frame.speaker` must be set, also outside a group call.
  virtual void deliver_frame(CallId call, const Frame& frame) = 0;
  /// Sets the bitrate, in bit/s, of the next frames. A source that does not encode ignores it.
  virtual void set_bitrate(std::uint32_t /*bitrate*/) {}
};

/// Opens a bridge, or audio files and devices. With no option set, the Media is silent.
[[nodiscard]] Result<std::shared_ptr<Media>> open_media(const MediaOptions& options);

}  // namespace roamlink
