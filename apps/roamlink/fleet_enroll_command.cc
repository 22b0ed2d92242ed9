#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <optional>
#include <string>
#include <vector>

#include "common/output.h"
#include "crypto/random_sources.h"
#include "fleet/fleet_directory.h"
#include "fleet_command.h"
#include "platform/state/state_directory.h"
#include "roamlink/endpoint_options.h"
#include "roster/roster.h"

namespace roamlink {
namespace {

// A longer enrollment prints only its summary, unless the output is JSON.
constexpr std::size_t kMaxPrintedDeviceCount = 50;

struct EnrollOptions : RevocationOptions {
  std::vector<std::string> names;
  std::optional<std::string> roster_path;
  RosterOptions roster;
  std::optional<std::string> public_key;
  DevicePermissions permissions;
  bool skips_enrolled = false;
  bool is_replacement = false;
};

Result<std::vector<Enrollment>> read_roster(const std::string& path, const RosterOptions& options) {
  const Result<Bytes> contents = read_file(path, kMaxRosterSize);
  if (!contents) return tl::unexpected(contents.error());
  auto enrollments = parse_roster(as_string_view(*contents), options);
  if (enrollments) return enrollments;
  const std::vector<std::string> lines = absl::StrSplit(enrollments.error().message, '\n');
  for (const std::string& line : std::span(lines).subspan(1)) print_error(path, line);
  return make_error(enrollments.error().code, fmt::format("roster '{}': {}", path, lines.front()));
}

Result<std::vector<Enrollment>> collect_enrollments(const EnrollOptions& options) {
  if (options.roster_path) return read_roster(*options.roster_path, options.roster);
  if (options.names.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "give at least one NAME, or --roster");
  }
  std::vector<Enrollment> enrollments;
  for (const std::string& name : options.names) {
    enrollments.push_back({name, std::nullopt, options.permissions});
  }
  if (!options.public_key) return enrollments;
  if (enrollments.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument, "--public-key requires exactly one NAME");
  }
  return parse_public_key(*options.public_key).map([&](const PublicKey& key) {
    enrollments.front().public_key = key;
    return enrollments;
  });
}

void print_enrollment(const EnrollOptions& options, const std::vector<std::string>& names,
                      const std::vector<Enrollment>& enrollments, std::uint64_t epoch) {
  if (options.is_json || names.size() <= kMaxPrintedDeviceCount) {
    for (const std::string& name : names) {
      const std::string path = get_device_directory(options.fleet_directory, name);
      print_record(options.is_json,
                   {{"event", "device_enrolled"}, {"name", name}, {"state_dir", path}},
                   fmt::format("Enrolled {} in {}", name, path));
    }
  }
  const std::size_t skipped_count = enrollments.size() - names.size();
  std::string summary = fmt::format("{} enrolled, {} skipped.", names.size(), skipped_count);
  if (enrollments.front().public_key) {
    summary += " Copy each 'identity' file into the state directory on its phone.";
  }
  if (options.is_replacement) {
    summary += fmt::format(" Pool map epoch {} revokes the old keys.", epoch);
  }
  print_record(options.is_json,
               {{"event", "enrollment_completed"},
                {"enrolled_count", names.size()},
                {"skipped_count", skipped_count},
                {"epoch", epoch}},
               summary);
}

/// Returns the enrolled names.
Result<std::vector<std::string>> issue_certificates(const EnrollOptions& options) {
  const auto enrollments = collect_enrollments(options);
  if (!enrollments) return tl::unexpected(enrollments.error());
  ExistingNamePolicy policy = ExistingNamePolicy::kFail;
  if (options.skips_enrolled) policy = ExistingNamePolicy::kSkip;
  if (options.is_replacement) policy = ExistingNamePolicy::kReplace;

  std::vector<std::string> names;
  std::ranges::transform(*enrollments, std::back_inserter(names), &Enrollment::name);
  auto fleet = open_fleet(options, names, options.is_replacement);
  if (!fleet) return tl::unexpected(fleet.error());
  SystemRandom random;
  return fleet->enroll_devices(*enrollments, policy, random).map([&](const auto& enrolled_names) {
    print_enrollment(options, enrolled_names, *enrollments,
                     fleet->get_authority().get_pool_map()->get_epoch());
    return enrolled_names;
  });
}

Result<void> run_enroll(const EnrollOptions& options) {
  return issue_certificates(options).and_then([&](const auto& names) {
    return options.is_replacement ? publish_revocation(options, names) : Result<void>();
  });
}

void add_enroll_command(CLI::App& fleet) {
  const auto options = std::make_shared<EnrollOptions>();
  CLI::App& command = add_fleet_subcommand(
      fleet,
      {"enroll", "Create a state directory DIR/devices/NAME per device; all of them or none.",
       "roamlink fleet enroll --fleet-dir fleet alice bob\n"
       "roamlink fleet enroll --fleet-dir fleet --roster roster.csv --skip-enrolled\n"
       "roamlink fleet enroll --fleet-dir fleet --replace alice"},
      options, run_enroll);
  CLI::Option* names = command.add_option("NAME", options->names, "Device names");
  CLI::Option* roster =
      command
          .add_option("--roster", options->roster_path,
                      "A CSV file with a header, a name column, and optionally 'public key' and "
                      "'emergency priority' (yes or no)")
          ->type_name("FILE")
          ->excludes(names);
  command
      .add_option("--name-column", options->roster.name_column,
                  "The roster's column of device names")
      ->capture_default_str()
      ->needs(roster);
  command
      .add_option(
          "--device-count", options->roster.device_count,
          "Fail unless the roster has this many devices. Confirms that rows which resemble a "
          "title, a footer or a header are devices")
      ->type_name("COUNT")
      ->check(CLI::Range(std::size_t{1}, std::size_t{kMaxDeviceCount}))
      ->needs(roster);
  command
      .add_option(
          "--public-key", options->public_key,
          "The output of 'roamlink fleet keygen' on the phone, whose private key stays there")
      ->type_name("KEY")
      ->excludes(roster);
  command
      .add_flag("--emergency", options->permissions.allows_emergency,
                "Allow these devices to give their calls emergency priority")
      ->excludes(roster);
  CLI::Option* skip = command.add_flag("--skip-enrolled", options->skips_enrolled,
                                       "Leave names that are enrolled or revoked unchanged");
  command
      .add_flag("--replace", options->is_replacement,
                "Revoke each name's certificate and issue a new one, for a replacement phone")
      ->excludes(skip);
  add_publication_flag(command, *options);
}

void add_keygen_command(CLI::App& fleet) {
  struct KeygenOptions {
    std::string state_directory;
    bool is_json = false;
  };
  const auto options = std::make_shared<KeygenOptions>();
  CLI::App& command = add_command(
      fleet,
      {"keygen",
       "On a phone: print its public key for 'fleet enroll'. Creates a key pair if there is none.",
       "roamlink fleet keygen --state-dir ~/.local/state/roamlink"});
  command
      .add_option("--state-dir", options->state_directory,
                  "The phone's state directory (default: as for 'roamlink up')")
      ->type_name("DIR");
  add_json_flag(command, options->is_json);
  set_action(command, [options] {
    SystemRandom random;
    const Result<std::filesystem::path> directory =
        options->state_directory.empty() ? find_default_state_directory()
                                         : std::filesystem::path(options->state_directory);
    return directory
        .and_then([&](const auto& path) { return load_or_create_key_pair(path, random); })
        .map([&](const KeyPair& keys) {
          const std::string text = format_public_key(keys.public_key);
          print_record(options->is_json, {{"public_key", text}}, text);
        });
  });
}

}  // namespace

void add_enrollment_commands(CLI::App& fleet) {
  add_enroll_command(fleet);
  add_keygen_command(fleet);
}

}  // namespace roamlink
