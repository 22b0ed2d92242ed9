#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "daemon/media_options.h"
#include "roamlink/endpoint_options.h"

namespace roamlink {

enum class DaemonRole : std::uint8_t {
  kPrivate,   ///< Serves only the short command that started it.
  kShared,    ///< Also serves other commands, through the control socket.
  kResident,  ///< `roamlink up`: also answers calls and resumes stored transfers.
};

struct DaemonOptions {
  DaemonRole role = DaemonRole::kPrivate;
  EndpointOptions endpoint;
  std::vector<std::pair<std::string, SocketAddress>> peer_addresses;
  /// A UDP bridge or an audio device serves all answered calls together; a file or an RTP stream
  /// serves one call.
  MediaOptions answer_media;
  /// Shell patterns of the devices whose calls are answered. If empty, every device of the fleet is
  /// answered unless `has_audio_source`, and none hears the bridge.
  std::vector<std::string> allowed_callers;
  /// The most answered calls that `answer_media.rtp_bridge` serves at once.
  int rtp_stream_count = 8;
  std::string record_directory;
  std::string trace_path;
  /// The system clock is the Endpoint's time reference, with `max_clock_error` or else the kernel's
  /// error bound.
  bool uses_time_reference = false;
  std::optional<Duration> max_clock_error;
};

[[nodiscard]] inline bool has_audio_source(const DaemonOptions& options) {
  return !options.answer_media.microphone.empty() || !options.answer_media.input_path.empty();
}

[[nodiscard]] inline bool uses_audio_device(const DaemonOptions& options) {
  return !options.answer_media.microphone.empty() || !options.answer_media.speaker.empty();
}

[[nodiscard]] inline bool uses_audio(const DaemonOptions& options) {
  return uses_audio_device(options) || !options.answer_media.input_path.empty() ||
         !options.record_directory.empty() || !options.answer_media.rtp_bridge.empty();
}

}  // namespace roamlink
