#pragma once

#include <memory>
#include <string>

#include "common/output.h"

namespace roamlink {

class RtpPort;

/// That of most WebRTC stacks.
inline constexpr int kDefaultRtpPayloadType = 111;

/// Where the frames of a call come from and go to. Paths are absolute. Empty strings are unset.
struct MediaOptions {
  std::string udp_bridge;  ///< "LISTEN=FORWARD". Excludes all other members.
  std::string rtp_bridge;  ///< "LISTEN=FORWARD". Excludes the files and devices.
  int rtp_payload_type = kDefaultRtpPayloadType;
  /// The stream of `rtp_bridge` that an answered call has. It is not part of the JSON.
  std::shared_ptr<RtpPort> rtp_port;
  std::string input_path;
  bool loops_input = false;
  std::string output_path;
  std::string microphone;
  std::string speaker;
  /// Makes an unusable `microphone` or `speaker` at the start a warning instead of an error.
  bool are_devices_optional = false;
};

[[nodiscard]] inline bool has_bridge(const MediaOptions& options) {
  return !options.udp_bridge.empty() || !options.rtp_bridge.empty();
}

inline Json to_json(const MediaOptions& options) {
  return {{"udp_bridge", options.udp_bridge},
          {"rtp_bridge", options.rtp_bridge},
          {"rtp_payload_type", options.rtp_payload_type},
          {"input_path", options.input_path},
          {"loops_input", options.loops_input},
          {"output_path", options.output_path},
          {"microphone", options.microphone},
          {"speaker", options.speaker},
          {"are_devices_optional", options.are_devices_optional}};
}

/// Throws `Json::exception` if a required member is missing or has the wrong type.
inline MediaOptions parse_media_options(const Json& object) {
  return {.udp_bridge = object.at("udp_bridge"),
          .rtp_bridge = object.value("rtp_bridge", ""),
          .rtp_payload_type = object.value("rtp_payload_type", kDefaultRtpPayloadType),
          .input_path = object.at("input_path"),
          .loops_input = object.at("loops_input"),
          .output_path = object.at("output_path"),
          .microphone = object.at("microphone"),
          .speaker = object.at("speaker"),
          .are_devices_optional = object.at("are_devices_optional")};
}

}  // namespace roamlink
