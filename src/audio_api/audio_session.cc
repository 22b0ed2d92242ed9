#include "audio_api/call_audio.h"
#include "platform/driver/endpoint_driver.h"
#include "roamlink/audio.h"

namespace roamlink {
namespace {

class HandleCall final : public AudioCall, private Call {
 public:
  explicit HandleCall(const Call& call) : Call(call) {}

  void send_frame(ByteView payload, const FrameOptions& options) override {
    (void)Call::send_frame(payload, options);  // Events report what the call cannot carry.
  }

  std::optional<std::uint32_t> get_target_bitrate() override {
    const Result<std::uint32_t> bitrate = Call::get_target_bitrate();
    return bitrate ? std::optional(*bitrate) : std::nullopt;
  }

  bool attach_playout(Playout& playout) override {
    return get_driver().get_core().attach_playout(get_id(), playout).has_value();
  }

  void detach_playout(Playout& playout) override {
    get_driver().get_core().detach_playout(get_id(), playout);
  }
};

}  // namespace

Result<AudioSession> AudioSession::create(const AudioOptions& options) {
  return CallAudio::create(options).map(
      [](std::unique_ptr<CallAudio> audio) { return AudioSession(std::move(audio)); });
}

AudioSession::AudioSession(std::unique_ptr<CallAudio> audio) : audio_(std::move(audio)) {}
AudioSession::AudioSession(AudioSession&& other) noexcept = default;
AudioSession& AudioSession::operator=(AudioSession&& other) noexcept = default;
AudioSession::~AudioSession() = default;

Result<void> AudioSession::add_call(const Call& call, AudioCallOptions options) {
  return audio_->add_call(call.get_id(), std::make_unique<HandleCall>(call), options);
}

void AudioSession::remove_call(CallId call) { audio_->remove_call(call); }

void AudioSession::write_samples(std::span<const std::int16_t> samples) {
  audio_->write_samples(samples);
}

void AudioSession::end_talkspurt() { audio_->end_talkspurt(); }

void AudioSession::read_samples(std::span<std::int16_t> samples) { audio_->read_samples(samples); }

std::vector<AudioSpeaker> AudioSession::list_speakers() const { return audio_->list_speakers(); }

}  // namespace roamlink
