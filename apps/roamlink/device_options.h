#pragma once

#include "common/program.h"
#include "daemon/daemon_options.h"

namespace roamlink {

/// The options that every command of a device accepts.
struct DeviceOptions {
  bool is_json = false;
  bool has_endpoint_options = false;  ///< One was given that only a starting Endpoint can apply.
  /// Apart from the state directory, applies only if this process runs the Endpoint.
  DaemonOptions daemon;
};

void add_device_options(CLI::App& command, DeviceOptions& options);
/// Adds the options that `up` and `call` share.
void add_media_options(CLI::App& command, MediaOptions& options);
/// Sets each of the microphone and the speaker that is not set.
void select_default_audio_devices(MediaOptions& options);

[[nodiscard]] Result<DaemonOptions> resolve_daemon_options(const DeviceOptions& options);

/// Accepts a device name.
[[nodiscard]] CLI::Validator make_peer_validator();
/// Makes a path absolute, because the Endpoint's process has another working directory.
[[nodiscard]] CLI::Validator make_absolute_path_transformer();
/// Converts a size such as 500MB to bytes.
[[nodiscard]] CLI::Validator make_size_transformer();
/// Accepts a decimal number from `min_value` to `max_value`. Unlike CLI::Range, it rejects NaN. As
/// a transformer, it also removes leading zeros.
[[nodiscard]] CLI::Validator make_range_validator(double min_value, double max_value);

[[nodiscard]] inline Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace roamlink
