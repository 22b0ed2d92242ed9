#include "roamlink/core_support.h"

#include <fmt/format.h>

#include "crypto/random_sources.h"
#include "platform/fleet/file_io.h"
#include "platform/fleet/state_directory.h"

namespace roamlink {
namespace {

constexpr std::string_view kLockFileName = "endpoint.lock";

struct LockedIdentity {
  DeviceIdentity identity;
  FileDescriptor lock;
};

}  // namespace

Result<std::shared_ptr<const DeviceIdentity>> open_device_identity(
    const std::filesystem::path& state_directory) {
  Result<DeviceIdentity> identity = load_device_identity(state_directory);
  if (!identity) return tl::unexpected(identity.error());
  Result<FileDescriptor> lock = lock_file(state_directory / kLockFileName, LockMode::kFailIfLocked);
  if (!lock && lock.error().code == ErrorCode::kUnavailable) {
    return make_error(ErrorCode::kAlreadyExists,
                      fmt::format("another Endpoint is running on the state directory {:?}; stop "
                                  "it or use the state directory of another device",
                                  state_directory.string()));
  }
  if (!lock) return tl::unexpected(lock.error());
  const auto owner =
      std::make_shared<LockedIdentity>(LockedIdentity{std::move(*identity), std::move(*lock)});
  return std::shared_ptr<const DeviceIdentity>(owner, &owner->identity);
}

RandomSource& get_system_random() {
  static SystemRandom random;
  return random;
}

}  // namespace roamlink
