#pragma once

#include <string>

#include "common/output.h"

namespace roamlink {

/// Where the frames of a call come from and go to. Paths are absolute. Empty strings are unset.
struct MediaOptions {
  std::string udp_bridge;  ///< "LISTEN=FORWARD". Excludes all other members.
  std::string input_path;
  bool loops_input = false;
  std::string output_path;
  std::string microphone;
  std::string speaker;
  /// Makes an unusable `microphone` or `speaker` at the start a warning instead of an error.
  bool are_devices_optional = false;
};

inline Json to_json(const MediaOptions& options) {
  return {{"udp_bridge", options.udp_bridge},
          {"input_path", options.input_path},
          {"loops_input", options.loops_input},
          {"output_path", options.output_path},
          {"microphone", options.microphone},
          {"speaker", options.speaker},
          {"are_devices_optional", options.are_devices_optional}};
}

/// Throws `Json::exception` if a member is missing or has the wrong type.
inline MediaOptions parse_media_options(const Json& object) {
  return {.udp_bridge = object.at("udp_bridge"),
          .input_path = object.at("input_path"),
          .loops_input = object.at("loops_input"),
          .output_path = object.at("output_path"),
          .microphone = object.at("microphone"),
          .speaker = object.at("speaker"),
          .are_devices_optional = object.at("are_devices_optional")};
}

}  // namespace roamlink
