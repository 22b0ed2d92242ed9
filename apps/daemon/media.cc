#include "daemon/media.h"

#include <vector>

#include "audio_io/audio_device.h"
#include "audio_io/audio_engine.h"
#include "audio_io/audio_file.h"
#include "daemon/rtp_bridge.h"
#include "daemon/udp_bridge.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

struct AudioStreams {
  AudioChannel<AudioSource> source;
  AudioChannel<AudioSink> sink;
  std::vector<std::string> warnings;
  bool is_source_live = false;  ///< It starts with the Media, unlike a file.
};

/// Carries 20 ms Opus packets, one per frame.
class AudioMedia final : public Media {
 public:
  explicit AudioMedia(AudioStreams streams)
      : warnings_(std::move(streams.warnings)),
        is_source_live_(streams.is_source_live),
        replaces_file_(streams.sink.stream && streams.sink.stream->replaces_file()),
        engine_(std::move(streams.source), std::move(streams.sink),
                {.send_packet = std::bind_front(&AudioMedia::post_packet, this),
                 .handle_error = std::bind_front(&AudioMedia::post_error, this),
                 .handle_device_loss = std::bind_front(&AudioMedia::post_device_loss, this),
                 .handle_warning = std::bind_front(&AudioMedia::post_warning, this),
                 .handle_report = std::bind_front(&AudioMedia::post_report, this)}) {}

  void start(EventLoop& loop, MediaObserver& observer, TimePoint start_time) override {
    loop_ = &loop;
    *observer_ = &observer;
    for (const std::string& warning : warnings_) {
      observer.handle_media_warning(warning);
    }
    // The loop's clock is ahead of the engine's by the time that the system was suspended.
    engine_.start_playback(std::chrono::steady_clock::now() - (read_clock() - start_time));
    if (is_source_live_) {
      engine_.start_capture();
    }
  }

  void start_input() override {
    if (!is_source_live_) {
      engine_.start_capture();
    }
  }

  void set_recording_deferred(bool is_deferred) override {
    engine_.set_recording_deferred(is_deferred);
  }

  [[nodiscard]] bool replaces_file() const override { return replaces_file_; }

  Result<void> finish() override { return engine_.finish(); }

  void stop() override {
    *observer_ = nullptr;
    engine_.request_stop();
  }

  void deliver_frame(CallId call, const Frame& frame) override {
    engine_.add_frame({frame.speaker, call}, frame.deadline,
                      to_encoded_frame(frame, std::chrono::steady_clock::now()));
  }

  void set_bitrate(std::uint32_t bitrate) override { engine_.set_bitrate(bitrate); }

 private:
  void post_packet(ByteView packet, const CapturedFrame& frame) {
    post_to_observer([payload = Bytes(packet.begin(), packet.end()), frame](MediaObserver& target) {
      target.send_frame(payload, {.ends_talkspurt = frame.is_last || frame.ends_talkspurt,
                                  .age = std::chrono::steady_clock::now() - frame.end_time});
      if (frame.is_last) {
        target.handle_input_end();
      }
    });
  }

  void post_report(const AudioMixer::Report& report) {
    post_to_observer([report](MediaObserver& target) {
      target.handle_playout_report(
          {report.source.call, report.source.name, report.margin, report.late_frame_count});
    });
  }

  void post_error(const Error& error) {
    post_to_observer([error](MediaObserver& target) { target.handle_media_error(error); });
  }

  void post_device_loss(const Error& error) {
    post_warning(error.message + "; the call goes on, and uses it once it returns");
  }

  void post_warning(const std::string& message) {
    post_to_observer([message](MediaObserver& target) { target.handle_media_warning(message); });
  }

  void post_to_observer(std::function<void(MediaObserver&)> notify) {
    loop_->post([observer = observer_, notify_observer = std::move(notify)] {
      if (*observer != nullptr) {
        notify_observer(**observer);
      }
    });
  }

  std::vector<std::string> warnings_;
  bool is_source_live_;
  bool replaces_file_;
  EventLoop* loop_ = nullptr;
  /// Shared with posted tasks, which may run after `stop`.
  std::shared_ptr<MediaObserver*> observer_ = std::make_shared<MediaObserver*>(nullptr);
  AudioEngine engine_;
};

/// Moves an opened stream into `stream`. If `warnings` is not null, it receives the error instead.
template <typename Stream>
Result<void> assign_stream(Stream& stream, Result<Stream> result,
                           std::vector<std::string>* warnings = nullptr) {
  if (result) {
    stream = std::move(*result);
  } else if (warnings != nullptr) {
    warnings->push_back(result.error().message);
  } else {
    return tl::unexpected(result.error());
  }
  return {};
}

Result<AudioStreams> open_audio_streams(const MediaOptions& options) {
  AudioStreams streams;
  std::vector<std::string>* warnings = options.are_devices_optional ? &streams.warnings : nullptr;
  Result<void> result;
  if (!options.input_path.empty()) {
    result = assign_stream(streams.source.stream,
                           open_audio_file_source(options.input_path, options.loops_input));
  } else if (!options.microphone.empty()) {
    streams.is_source_live = true;
    streams.source.reopen = std::bind_front(open_microphone, options.microphone);
    result = assign_stream(streams.source.stream, streams.source.reopen(), warnings);
  }
  if (result && !options.output_path.empty()) {
    result = assign_stream(streams.sink.stream, open_audio_file_sink(options.output_path));
  } else if (result && !options.speaker.empty()) {
    streams.sink.reopen = std::bind_front(open_speaker, options.speaker);
    result = assign_stream(streams.sink.stream, streams.sink.reopen(), warnings);
  }
  return result.map([&] { return std::move(streams); });
}

Result<AudioStreams> open_rtp_streams(const MediaOptions& options) {
  Result<RtpPort::Streams> streams =
      options.rtp_port ? options.rtp_port->open_streams()
                       : RtpPort::open_ports(options.rtp_bridge, options.rtp_payload_type, 1)
                             .and_then([](const auto& ports) { return ports[0]->open_streams(); });
  return streams.map([](RtpPort::Streams& opened) {
    return AudioStreams{.source = {std::move(opened.source)},
                        .sink = {std::move(opened.sink)},
                        .is_source_live = true};
  });
}

}  // namespace

Result<std::shared_ptr<Media>> open_media(const MediaOptions& options) {
  if (!options.udp_bridge.empty()) {
    return open_udp_bridge(options.udp_bridge);
  }
  return (options.rtp_bridge.empty() ? open_audio_streams(options) : open_rtp_streams(options))
      .map([](AudioStreams streams) -> std::shared_ptr<Media> {
        return std::make_shared<AudioMedia>(std::move(streams));
      });
}

}  // namespace roamlink
