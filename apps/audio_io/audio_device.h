#pragma once

#include <memory>
#include <string>

#include "audio_io/audio_stream.h"

// `name` is an ALSA PCM name. "default" reaches PipeWire or PulseAudio where one runs.

namespace roamlink {

[[nodiscard]] Result<std::unique_ptr<AudioSource>> open_microphone(const std::string& name);
[[nodiscard]] Result<std::unique_ptr<AudioSink>> open_speaker(const std::string& name);

}  // namespace roamlink
