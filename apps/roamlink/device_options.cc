#include "device_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "crypto/certificate.h"
#include "daemon/bridge_socket.h"
#include "rtp/rtp_receiver.h"

namespace roamlink {
namespace {

constexpr std::string_view kDefaultAudioDevice = "default";
// One neighbor's calls get half of the rate, and one voice stream takes about 70 kbit/s.
constexpr double kMinGatewayRate = 160'000;
constexpr double kMaxGatewayRate = 1e9;

/// Adapts a function that returns a Result for a value.
template <typename Check>
CLI::Validator make_validator(Check check) {
  return {[check](const std::string& value) {
            const auto result = check(value);
            return result ? std::string() : result.error().message;
          },
          ""};
}

std::pair<std::string, std::string> split_assignment(const std::string& text) {
  return absl::StrSplit(text, absl::MaxSplits('=', 1));
}

Result<void> apply_link_kind(const std::string& text, DaemonOptions& options) {
  const auto [name, kind_name] = split_assignment(text);
  const std::optional<LinkKind> kind = parse_link_kind(kind_name);
  if (name.empty() || !kind) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("'{}' is not NAME=KIND with a KIND of wifi, cellular, mesh or "
                                  "wired",
                                  text));
  }
  options.endpoint.network.link_kinds[name] = *kind;
  return {};
}

Result<void> apply_peer_address(const std::string& text, DaemonOptions& options) {
  const std::pair<std::string, std::string> parts = split_assignment(text);
  return validate_device_name(parts.first)
      .and_then([&] { return SocketAddress::parse(parts.second); })
      .map([&](const SocketAddress& address) {
        options.peer_addresses.emplace_back(parts.first, address);
      });
}

/// The extension guards other files, because the page is replaced.
Result<void> validate_trace_path(const std::string& path) {
  if (!path.ends_with(".html")) {
    return make_error(ErrorCode::kInvalidArgument, fmt::format("'{}' does not end in .html", path));
  }
  return {};
}

/// Makes an option take one value per occurrence, so that it never consumes PEER or FILE.
CLI::Option* allow_repetition(CLI::Option* option) {
  return option->expected(1)->allow_extra_args(false)->take_all();
}

CLI::Option* add_disabling_flag(CLI::App& command, const std::string& name, bool& is_enabled,
                                const std::string& description) {
  return command.add_flag_callback(
      name, [&is_enabled] { is_enabled = false; }, description);
}

void add_endpoint_options(CLI::App& command, DeviceOptions& device) {
  DaemonOptions& options = device.daemon;
  NetworkOptions& network = options.endpoint.network;
  GatewaySettings& gateway = options.endpoint.gateway;
  const std::vector<CLI::Option*> endpoint_options{
      allow_repetition(
          command.add_option("--link", "Set a link's kind: wifi, cellular, mesh, wired"))
          ->type_name("NAME=KIND")
          ->check(make_validator(
              [&options](const std::string& text) { return apply_link_kind(text, options); })),
      allow_repetition(command.add_option("--metered", network.metered_links,
                                          "Keep files off these links while another works"))
          ->type_name("PATTERN"),
      allow_repetition(
          command.add_option("--exclude-link", network.excluded_links, "Never use these links"))
          ->type_name("PATTERN"),
      allow_repetition(command.add_option("--peer-address", "Also try this address of a peer"))
          ->type_name("PEER=IP:PORT")
          ->check(make_validator(
              [&options](const std::string& text) { return apply_peer_address(text, options); })),
      command
          .add_option("--trace", options.trace_path,
                      "Keep a timeline of links, paths and frame delays in this page")
          ->type_name("FILE.html")
          ->check(make_validator(validate_trace_path))
          ->transform(make_absolute_path_transformer()),
      add_disabling_flag(command, "--no-tcp-fallback", network.uses_tcp_fallback,
                         "Never reach the servers over TCP or TLS"),
      add_disabling_flag(command, "--no-port-mapping", network.uses_port_mapping,
                         "Never ask a router to forward a port"),
      add_disabling_flag(command, "--no-gateway", gateway.forwards_for_neighbors,
                         "Never forward for nearby phones of the fleet"),
      command.add_flag("--gateway-cellular-files", gateway.forwards_files_over_cellular,
                       "Also forward nearby phones' files over cellular links"),
      command
          .add_option("--gateway-rate", gateway.rate_limit_bits_per_s,
                      "Forward at most this much for nearby phones (default: 4000000)")
          ->type_name("BITS_PER_S")
          ->transform(make_range_validator(kMinGatewayRate, kMaxGatewayRate)),
      command.add_option("--port", network.port, "The UDP port of every link (default: any)")
          ->type_name("PORT")
          ->transform(make_range_validator(0, UINT16_MAX))};
  for (CLI::Option* option : endpoint_options) {
    option->group("Endpoint options (ignored if an Endpoint is already running)");
    option->each([&device](const std::string& /*value*/) { device.has_endpoint_options = true; });
  }
}

/// CLI11 would read an integer with a leading zero as octal.
void remove_leading_zeros(std::string& text) {
  while (text.starts_with('0') && absl::ascii_isdigit(static_cast<unsigned char>(text[1]))) {
    text.erase(0, 1);
  }
}

void log_endpoint_message(LogLevel level, std::string_view message) {
  spdlog::log(level == LogLevel::kWarning ? spdlog::level::warn : spdlog::level::debug, "{}",
              escape_text(message));
}

}  // namespace

void add_device_options(CLI::App& command, DeviceOptions& options) {
  command
      .add_option_function<std::string>(
          "--state-dir",
          [&options](const std::string& path) { options.daemon.endpoint.state_directory = path; },
          "The directory from 'fleet enroll' (default: $ROAMLINK_STATE_DIR, else "
          "$XDG_STATE_HOME/roamlink)")
      ->type_name("DIR")
      ->transform(make_absolute_path_transformer());
  add_json_flag(command, options.is_json);
  add_endpoint_options(command, options);
}

void add_media_options(CLI::App& command, MediaOptions& options) {
  command
      .add_option("--udp-bridge", options.udp_bridge,
                  "Send each datagram at LISTEN as a frame, and each received frame to FORWARD")
      ->type_name("LISTEN=FORWARD")
      ->check(make_validator(std::bind_front(parse_bridge_addresses, kUdpBridgeOption)));
  command
      .add_option(
          "--rtp-bridge", options.rtp_bridge,
          "Play the Opus RTP at LISTEN to a call, and send its audio as Opus RTP to FORWARD")
      ->type_name("LISTEN=FORWARD")
      ->check(make_validator(std::bind_front(parse_bridge_addresses, kRtpBridgeOption)))
      ->excludes("--udp-bridge");
  command
      .add_option("--rtp-payload-type", options.rtp_payload_type,
                  "The payload type of the RTP to FORWARD (default: 111)")
      ->type_name("NUMBER")
      ->transform(make_range_validator(kMinDynamicPayloadType, kMaxDynamicPayloadType))
      ->needs("--rtp-bridge");
  command.add_option("--input", options.input_path, "Play this audio file to the peer")
      ->type_name("FILE")
      ->transform(make_absolute_path_transformer())
      ->excludes("--udp-bridge", "--rtp-bridge");
  command.add_flag("--loop", options.loops_input, "Repeat --input")->needs("--input");
  command.add_option("--microphone", options.microphone, "Capture from this ALSA device")
      ->type_name("DEVICE")
      ->excludes("--udp-bridge", "--rtp-bridge", "--input");
  command.add_option("--speaker", options.speaker, "Play on this ALSA device")
      ->type_name("DEVICE")
      ->excludes("--udp-bridge", "--rtp-bridge");
}

void select_default_audio_devices(MediaOptions& options) {
  for (std::string* device : {&options.microphone, &options.speaker}) {
    if (device->empty()) {
      *device = kDefaultAudioDevice;
    }
  }
}

Result<DaemonOptions> resolve_daemon_options(const DeviceOptions& options) {
  DaemonOptions daemon = options.daemon;
  daemon.endpoint.log = log_endpoint_message;
  if (!daemon.endpoint.state_directory.empty()) {
    return daemon;
  }
  return find_default_state_directory().map([&](const std::filesystem::path& directory) {
    daemon.endpoint.state_directory = absolute(directory);
    return daemon;
  });
}

CLI::Validator make_peer_validator() { return make_validator(validate_device_name); }

CLI::Validator make_absolute_path_transformer() {
  return {[](std::string& path) {
            if (path.empty()) {
              return std::string("the path is empty");
            }
            path = std::filesystem::absolute(path);
            return std::string();
          },
          ""};
}

CLI::Validator make_size_transformer() {
  return {[](std::string& text) {
            if (text.empty() || !absl::ascii_isdigit(static_cast<unsigned char>(text.front()))) {
              return fmt::format("'{}' is not a size such as 500MB", text);
            }
            remove_leading_zeros(text);
            CLI::Validator convert_unit = CLI::AsSizeValue(/*kb_is_1000=*/true);
            return convert_unit(text);
          },
          ""};
}

CLI::Validator make_range_validator(double min_value, double max_value) {
  return {[=](std::string& text) {
            remove_leading_zeros(text);
            double value = 0;
            const bool is_valid =
                absl::SimpleAtod(text, &value) && value >= min_value && value <= max_value;
            return is_valid ? std::string()
                            : fmt::format("'{}' is not a number from {} to {}", text, min_value,
                                          max_value);
          },
          ""};
}

}  // namespace roamlink
