#include "roamlink/core_support.h"

#include "crypto/random_sources.h"
#include "platform/driver/state_lock.h"
#include "platform/state/state_directory.h"

namespace roamlink {
namespace {

struct LockedIdentity {
  DeviceIdentity identity;
  FileDescriptor lock;
};

}  // namespace

Result<std::shared_ptr<const DeviceIdentity>> open_device_identity(
    const std::filesystem::path& state_directory) {
  Result<DeviceIdentity> identity = load_device_identity(state_directory);
  if (!identity) return tl::unexpected(identity.error());
  Result<FileDescriptor> lock = acquire_endpoint_lock(state_directory);
  if (!lock) return tl::unexpected(lock.error());
  const auto owner =
      std::make_shared<LockedIdentity>(LockedIdentity{std::move(*identity), std::move(*lock)});
  return std::shared_ptr<const DeviceIdentity>(owner, &owner->identity);
}

RandomSource& get_system_random() {
  static auto* const random = new SystemRandom;  // A global Endpoint closes after statics end.
  return *random;
}

}  // namespace roamlink
