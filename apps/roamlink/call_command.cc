#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <set>

#include "audio/opus_codec.h"
#include "command.h"
#include "device_session.h"
#include "platform/control/protocol.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

constexpr std::uint32_t kBitsPerKilobit = 1000;
constexpr std::uint32_t kMinKilobitsPerSecond = kMinSpeechBitrate / kBitsPerKilobit;
constexpr std::uint32_t kMaxKilobitsPerSecond = kMaxSpeechBitrate / kBitsPerKilobit;

struct CallCommandOptions {
  DeviceOptions device;
  std::vector<std::string> peers;
  MediaOptions media;
  bool is_silent = false;
  std::int64_t deadline_ms = std::chrono::floor<milliseconds>(kDefaultFrameDeadline).count();
  double duration_seconds = 0;
  std::string priority{to_string(CallPriority::kNormal)};
  std::optional<std::uint32_t> min_kbit_s;
  std::optional<std::uint32_t> max_kbit_s;
};

Result<MediaOptions> select_media(const CallCommandOptions& options) {
  MediaOptions media = options.media;
  std::error_code error;
  if (!media.input_path.empty()) {
    // In the Endpoint's process, a path such as /dev/stdin names another file.
    media.input_path = std::filesystem::canonical(media.input_path, error);
    if (error) {
      return make_error(ErrorCode::kIo, fmt::format("cannot read audio file '{}': {}",
                                                    options.media.input_path, error.message()));
    }
  }
  if (std::filesystem::equivalent(media.input_path, media.output_path, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("--output '{}' would overwrite --input", media.output_path));
  }
  if (!options.is_silent && !has_bridge(media) && media.input_path.empty() &&
      media.output_path.empty()) {
    media.are_devices_optional = media.microphone.empty() && media.speaker.empty();
    select_default_audio_devices(media);
  }
  return media;
}

/// Returns the range in bit/s. A limit that is not given never conflicts with the other.
Result<std::pair<std::uint32_t, std::uint32_t>> select_bitrates(const CallCommandOptions& options) {
  if (!options.media.udp_bridge.empty()) {
    return std::pair(0U, 0U);  // The application behind the bridge chooses the frame size.
  }
  const std::uint32_t max_kbit_s = options.max_kbit_s.value_or(
      std::max(kDefaultMaxSpeechBitrate / kBitsPerKilobit, options.min_kbit_s.value_or(0)));
  const std::uint32_t min_kbit_s =
      options.min_kbit_s.value_or(std::min(kDefaultMinSpeechBitrate / kBitsPerKilobit, max_kbit_s));
  if (min_kbit_s > max_kbit_s) {
    return make_error(
        ErrorCode::kInvalidArgument,
        fmt::format("--min-bitrate {} exceeds --max-bitrate {}", min_kbit_s, max_kbit_s));
  }
  return std::pair(min_kbit_s * kBitsPerKilobit, max_kbit_s * kBitsPerKilobit);
}

/// Prints events until the conversation ends. Fails if any call ended other than by a hang-up.
Result<void> follow_conversation(DeviceSession& session, const std::vector<std::string>& peers,
                                 bool is_json) {
  std::vector<Json> failures;
  Json call_id = 0;  // Of the latest event.
  std::set<std::string> open_peers(peers.begin(), peers.end());
  while (true) {
    const Result<Json> event = session.receive_event();
    if (!event) {
      for (const std::string& peer : open_peers) {
        if (is_json && event.error().code == ErrorCode::kClosed) {
          print_line(format_json({{"event", "call_closed"},
                                  {"peer", peer},
                                  {"call", call_id},
                                  {"message", event.error().message},
                                  {"reason", "endpoint_stopped"}}));
        }
      }
      return tl::unexpected(event.error());
    }
    const std::string name = get_event_name(*event);
    if (name == "call_closed") {
      open_peers.erase(event->at("peer"));
    } else if (name == "call_connected" || name == "incoming_call") {
      open_peers.insert(event->at("peer").get<std::string>());
    }
    if (name == "call_connected") {
      // A member that joins later was only offline, or another command had its Endpoint.
      std::erase_if(failures, [&](const Json& failure) {
        const Json& reason = failure.at("reason");
        return failure.at("peer") == event->at("peer") &&
               (reason == "declined" || reason == "peer_unreachable" || reason == "unknown_peer");
      });
    }
    call_id = event->value("call", call_id);
    if (name == "interrupted") {
      session.send_request({{"command", "hang_up"}});
    } else if (name == "conversation_ended") {
      break;
    } else if (name == "call_closed" && event->at("is_failure")) {
      failures.push_back(*event);
      if (is_json || !event->at("is_last")) {
        print_event(is_json, *event);
      }
    } else {
      print_event(is_json, *event);
    }
  }
  if (!failures.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      absl::StrJoin(failures, "; ", [](std::string* text, const Json& failure) {
                        *text += failure.at("message").get<std::string>();
                      }));
  }
  return {};
}

Result<void> run_call(CallCommandOptions options) {
  if (std::set(options.peers.begin(), options.peers.end()).size() < options.peers.size()) {
    return make_error(ErrorCode::kInvalidArgument, "PEER lists a device more than once");
  }
  const Result<MediaOptions> media = select_media(options);
  if (!media) {
    return tl::unexpected(media.error());
  }
  const auto bitrates = select_bitrates(options);
  if (!bitrates) {
    return tl::unexpected(bitrates.error());
  }
  options.device.daemon.role = DaemonRole::kShared;
  return DeviceSession::open(options.device).and_then([&](const auto& session) {
    session->send_request(
        {{"command", "call"},
         {"peers", options.peers},
         {"media", to_json(*media)},
         {"deadline_ms", options.deadline_ms},
         {"priority", options.priority},
         {"min_bitrate", bitrates->first},
         {"max_bitrate", bitrates->second},
         {"duration_ms",
          std::chrono::ceil<milliseconds>(convert_seconds(options.duration_seconds)).count()}});
    return follow_conversation(*session, options.peers, options.device.is_json);
  });
}

}  // namespace

void add_call_command(CLI::App& app) {
  auto options = std::make_shared<CallCommandOptions>();
  CLI::App& command = add_command(
      app, {.name = "call",
            .description = "Call one or more devices; by default with the microphone and speaker.",
            .example = "roamlink call --state-dir fleet/devices/alice bob carol\n"
                       "roamlink call bob --input question.wav --output answer.wav\n"
                       "roamlink call bob --udp-bridge 127.0.0.1:5004=127.0.0.1:5006 --json"});
  command.add_option("PEER", options->peers, "The devices to call; their audio is mixed")
      ->required()
      ->type_name("")
      ->check(make_peer_validator());
  add_device_options(command, options->device);
  add_media_options(command, options->media);
  command
      .add_option("--output", options->media.output_path,
                  "Record the received audio as .wav, .flac, .ogg or .opus")
      ->type_name("FILE")
      ->transform(make_absolute_path_transformer())
      ->excludes("--udp-bridge", "--rtp-bridge", "--speaker");
  command.add_flag("--silent", options->is_silent, "Send no frames and discard received ones")
      ->excludes("--udp-bridge", "--rtp-bridge", "--input", "--output", "--microphone",
                 "--speaker");
  command
      .add_option("--deadline", options->deadline_ms,
                  "Drop frames that would take longer than this (default: 110)")
      ->type_name("MILLISECONDS")
      ->transform(make_range_validator(kMinFrameDeadline / milliseconds(1),
                                       kMaxFrameDeadline / milliseconds(1)));
  command
      .add_option("--duration", options->duration_seconds,
                  "Hang up this long after connecting (default: when --input ends, or never)")
      ->type_name("SECONDS")
      ->transform(make_range_validator(0.001, kMaxCallDuration.count()));
  command
      .add_option("--priority", options->priority,
                  "On a full link, speech of lower priority is refused first (default: normal)")
      ->type_name("LEVEL")
      ->check(CLI::IsMember({"low", "normal", "high", "emergency"}));
  const auto add_bitrate_option = [&](const char* name, auto& value, const char* description) {
    command.add_option(name, value, description)
        ->type_name("KBIT_S")
        ->transform(make_range_validator(kMinKilobitsPerSecond, kMaxKilobitsPerSecond))
        ->excludes("--udp-bridge");
  };
  add_bitrate_option("--min-bitrate", options->min_kbit_s,
                     "The bitrate of both ends on a congested link (default: 8)");
  add_bitrate_option("--max-bitrate", options->max_kbit_s,
                     "The bitrate of both ends on a link with room (default: 32)");
  set_action(command, [options] { return run_call(*options); });
}

}  // namespace roamlink
