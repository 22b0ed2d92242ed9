#include "base/time_util.h"
#include "command.h"
#include "device_session.h"
#include "name_patterns.h"
#include "receipt_confirmer.h"

namespace roamlink {
namespace {

/// 100 years, which still fits twice in a Duration.
constexpr double kMaxExpiryHours = 24.0 * 365 * 100;
/// Each stream has two threads while it has a call.
constexpr int kMaxRtpStreamCount = 256;

struct UpOptions {
  DeviceOptions device;
  bool is_live = false;
};

Result<void> print_device_events(DeviceSession& session, bool is_json) {
  ReceiptConfirmer confirmer(session);
  while (true) {
    const Result<Json> event = session.receive_event(confirmer.get_timeout());
    if (!event) {
      return tl::unexpected(event.error());
    }
    const std::string name = get_event_name(*event);
    if (name == "interrupted") {
      confirmer.confirm_printed_receipts();
      // The reply shows that the confirmations have run; closing the Endpoint stores them.
      return session.execute_request({{"command", "ping"}}).map([](const Json& /*reply*/) {});
    }
    if (name == "file_received" || name == "directory_received" || name == "transfer_failed") {
      confirmer.print_receipt(is_json, *event);
    } else if (name != "timeout") {
      print_event(is_json, *event);
    }
    if (confirmer.get_timeout() == Duration::zero()) {
      confirmer.confirm_printed_receipts();
    }
  }
}

Result<void> run_up(UpOptions options) {
  DaemonOptions& daemon = options.device.daemon;
  daemon.role = DaemonRole::kResident;
  if (options.is_live) {
    select_default_audio_devices(daemon.answer_media);
  }
  if (has_audio_source(daemon) && daemon.allowed_callers.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--live, --microphone and --input require --allow-caller: name each device "
                      "that may hear this one, such as --allow-caller alice");
  }
  const auto session = DeviceSession::open(options.device);
  if (!session) {
    return tl::unexpected(session.error());
  }
  if (!options.device.is_json && !uses_audio(daemon) && daemon.answer_media.udp_bridge.empty()) {
    print_line("Answered calls are silent; --live connects the microphone and the speaker");
  }
  if (!options.device.is_json && has_bridge(daemon.answer_media) &&
      daemon.allowed_callers.empty()) {
    print_line("The bridge only receives; --allow-caller names the devices that may hear it");
  }
  return print_device_events(**session, options.device.is_json);
}

void add_receive_options(CLI::App& command, TransferSettings& settings) {
  command
      .add_option("--receive-dir", settings.receive_directory,
                  "Accept files into this directory (default: refuse files)")
      ->type_name("DIR")
      ->transform(make_absolute_path_transformer());
  command
      .add_option("--max-file-size", settings.max_size_bytes,
                  "Refuse larger files, such as 500MB (default: 16GiB)")
      ->type_name("SIZE")
      ->transform(make_size_transformer());
  add_name_pattern_option(command, "--allow-sender", settings.allowed_senders,
                          "Accept files only from these devices (default: from the whole fleet)");
  add_name_pattern_option(command, "--refuse-sender", settings.refused_senders,
                          "Refuse files from these devices");
  command
      .add_option("--max-files-per-sender", settings.max_transfers_per_sender,
                  "Each sender's quota of files within twice the expiry (default: 50000)")
      ->type_name("COUNT")
      ->transform(make_range_validator(1, kMaxStoredTransferCount));
  command
      .add_option_function<std::uint64_t>(
          "--max-size-per-sender",
          [&settings](std::uint64_t size) { settings.max_bytes_per_sender = size; },
          "Each sender's quota of bytes within twice the expiry (default: 64GiB)")
      ->type_name("SIZE")
      ->transform(make_size_transformer());
  command
      .add_option_function<double>(
          "--partial-expiry",
          [&settings](double hours) { settings.expiry = convert_seconds(hours * 3600); },
          "Delete an unfinished transfer after this time without progress (default: 168)")
      ->type_name("HOURS")
      ->transform(make_range_validator(0.0001, kMaxExpiryHours));
}

void add_congestion_control_option(CLI::App& command, Tuning& tuning) {
  command
      .add_option_function<std::string>(
          "--file-congestion-control",
          [&tuning](const std::string& name) {
            tuning.file_congestion_control = name == "delivery-rate"
                                                 ? FileCongestionControl::kDeliveryRate
                                                 : FileCongestionControl::kDelayTarget;
          },
          "How files are paced; delivery-rate starts faster but delays calls (default: "
          "delay-target)")
      ->type_name("NAME")
      ->check(CLI::IsMember({"delay-target", "delivery-rate"}));
}

void add_time_reference_options(CLI::App& command, DaemonOptions& daemon) {
  command.add_flag("--time-reference", daemon.uses_time_reference,
                   "Use the system clock, which GNSS or chrony keeps on UTC, for exact deadlines "
                   "with peers that have a reference too");
  command
      .add_option_function<double>(
          "--max-clock-error",
          [&daemon](double error_ms) { daemon.max_clock_error = convert_seconds(error_ms / 1000); },
          "The system clock's largest error (default: the bound that the kernel reports)")
      ->type_name("MS")
      ->transform(make_range_validator(0.001, to_milliseconds(kMaxTimeReferenceError)))
      ->needs("--time-reference");
}

}  // namespace

void add_up_command(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  CLI::App& command = add_command(
      app,
      {.name = "up",
       .description = "Run this device's Endpoint: answer calls and receive files.",
       .example = "roamlink up --state-dir fleet/devices/bob --receive-dir inbox\n"
                  "roamlink up --live --allow-caller alice --allow-caller 'crew-*'\n"
                  "roamlink up --udp-bridge 127.0.0.1:5004=127.0.0.1:5006 --allow-caller alice"});
  DaemonOptions& daemon = options->device.daemon;
  add_device_options(command, options->device);
  add_receive_options(command, daemon.endpoint.transfer);
  add_congestion_control_option(command, daemon.endpoint.tuning);
  add_time_reference_options(command, daemon);
  add_media_options(command, daemon.answer_media);
  command
      .add_option(
          "--rtp-streams", daemon.rtp_stream_count,
          "Answer this many calls at once, each on further ports of --rtp-bridge (default: 8)")
      ->type_name("COUNT")
      ->transform(make_range_validator(1, kMaxRtpStreamCount))
      ->needs("--rtp-bridge");
  command
      .add_option("--record-dir", daemon.record_directory,
                  "Record each answered call as PEER-NUMBER.wav in this directory")
      ->type_name("DIR")
      ->transform(make_absolute_path_transformer())
      ->excludes("--udp-bridge", "--rtp-bridge", "--microphone", "--speaker");
  command
      .add_flag("--live", options->is_live,
                "Connect answered calls to the default microphone and speaker")
      ->excludes("--udp-bridge", "--rtp-bridge", "--input", "--record-dir");
  add_name_pattern_option(command, "--allow-caller", daemon.allowed_callers,
                          "Answer only these devices, also among a group's members; no caller "
                          "hears this device without it");
  command.get_option("--input")->excludes("--speaker");
  set_action(command, [options] { return run_up(*options); });
}

}  // namespace roamlink
