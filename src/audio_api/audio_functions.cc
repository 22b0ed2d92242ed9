#include "audio_api/call_audio.h"
#include "c_api/guards.h"
#include "roamlink/roamlink_audio.h"

using namespace roamlink;         // NOLINT(google-build-using-namespace): C functions are global.
using namespace roamlink::c_api;  // NOLINT(google-build-using-namespace)

struct roamlink_audio_session {  // NOLINT(readability-identifier-naming): the name of the C ABI.
  roamlink_endpoint* endpoint;
  std::unique_ptr<CallAudio> audio;
};

namespace {

using std::chrono::microseconds;

static_assert(ROAMLINK_AUDIO_LABEL == kAudioLabel &&
              ROAMLINK_AUDIO_MIN_BITRATE == kDefaultMinSpeechBitrate &&
              ROAMLINK_AUDIO_MAX_BITRATE == kDefaultMaxSpeechBitrate);

class AbiCall final : public AudioCall {
 public:
  AbiCall(roamlink_endpoint* endpoint, uint64_t call) : endpoint_(endpoint), call_(call) {}

  void send_frame(ByteView payload, const FrameOptions& options) override {
    roamlink_send_frame(endpoint_, call_, payload.data(), payload.size(),
                        std::chrono::floor<microseconds>(options.age).count(),
                        options.ends_talkspurt);
  }

  std::optional<std::uint32_t> get_target_bitrate() override {
    std::uint32_t bitrate = 0;
    const bool is_open = roamlink_get_target_bitrate(endpoint_, call_, &bitrate) == ROAMLINK_OK;
    return is_open ? std::optional(bitrate) : std::nullopt;
  }

  bool attach_playout(Playout& playout) override {
    return roamlink_set_call_playout(endpoint_, call_, &playout, true) == ROAMLINK_OK;
  }

  void detach_playout(Playout& playout) override {
    roamlink_set_call_playout(endpoint_, call_, &playout, false);
  }

 private:
  roamlink_endpoint* endpoint_;
  uint64_t call_;
};

template <typename Function>
roamlink_status use_session(roamlink_audio_session* session, const Function& function) {
  return run_guarded([&] { return function(*require_pointer(session, "session")->audio); });
}

}  // namespace

roamlink_status roamlink_create_audio_session(roamlink_endpoint* endpoint,
                                              const roamlink_audio_options* options,
                                              roamlink_audio_session** session) {
  return run_guarded([&] {
    require_pointer(endpoint, "endpoint");
    *require_pointer(session, "session") = nullptr;
    const std::uint32_t sample_rate = require_struct(options, "options").sample_rate;
    return CallAudio::create(sample_rate == 0 ? AudioOptions{} : AudioOptions{sample_rate})
        .map([&](std::unique_ptr<CallAudio> audio) {
          *session = std::make_unique<roamlink_audio_session>(
                         roamlink_audio_session{endpoint, std::move(audio)})
                         .release();
        });
  });
}

void roamlink_free_audio_session(roamlink_audio_session* session) {
  const std::unique_ptr<roamlink_audio_session> owner(session);
}

roamlink_status roamlink_add_audio_call(roamlink_audio_session* session, uint64_t call,
                                        bool is_listen_only) {
  return use_session(session, [&](CallAudio& audio) {
    return audio.add_call(CallId{call}, std::make_unique<AbiCall>(session->endpoint, call),
                          {is_listen_only});
  });
}

roamlink_status roamlink_remove_audio_call(roamlink_audio_session* session, uint64_t call) {
  return use_session(session, [&](CallAudio& audio) { audio.remove_call(CallId{call}); });
}

roamlink_status roamlink_write_samples(roamlink_audio_session* session, const int16_t* samples,
                                       size_t sample_count) {
  return use_session(session, [&](CallAudio& audio) {
    audio.write_samples(require_array<int16_t>(samples, sample_count, "samples"));
  });
}

roamlink_status roamlink_end_talkspurt(roamlink_audio_session* session) {
  return use_session(session, [](CallAudio& audio) { audio.end_talkspurt(); });
}

roamlink_status roamlink_read_samples(roamlink_audio_session* session, int16_t* samples,
                                      size_t sample_count) {
  return use_session(session, [&](CallAudio& audio) {
    audio.read_samples({samples, require_array<int16_t>(samples, sample_count, "samples").size()});
  });
}

roamlink_status roamlink_list_speakers(roamlink_audio_session* session,
                                       void (*visit)(void* context,
                                                     const roamlink_speaker* speaker),
                                       void* context) {
  return use_session(session, [&](CallAudio& audio) {
    require_pointer(visit, "visit");
    for (const AudioSpeaker& speaker : audio.list_speakers()) {
      const roamlink_speaker output{static_cast<uint64_t>(speaker.call), speaker.name.c_str()};
      visit(context, &output);
    }
  });
}
