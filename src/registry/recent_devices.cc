#include "registry/recent_devices.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

/// A device has one update in flight, and a flapping link changes a few times per second.
constexpr double kUpdatesPerSecond = 50;
constexpr double kUpdateBurstCount = 200;
/// A dispatcher looks up thousands of peers at once.
constexpr double kReadsPerSecond = 2000;
constexpr double kReadBurstCount = 8000;
/// A device is forgotten after one to two periods without a request.
constexpr Duration kRetentionPeriod = 300s;

}  // namespace

RecentDevices::Verdict RecentDevices::record_request(const DeviceContact& contact, AeadNonce nonce,
                                                     const RegistryRequest& request,
                                                     TimePoint now) {
  DeviceState& device = find_or_add_device(contact.serial, now);
  if (!device.nonces.accept_nonce(nonce)) return Verdict::kReplayed;
  device.contact = contact;
  const std::uint8_t version = request.versions.max_version;
  // A replicated update may have changed the census entry of a device with an earlier version.
  if ((std::exchange(device.max_version, version) != version || version < kWireVersion) &&
      !pool_.get_map()->is_revoked(contact.serial) &&
      pool_.is_counted(contact.device, request.versions)) {
    census_.record_device(contact.serial, request.versions);
  }
  TokenBucket& budget =
      request.kind == RegistryRequestKind::kUpdate ? device.updates : device.reads;
  return budget.try_consume(1, now) ? Verdict::kAccepted : Verdict::kRateLimited;
}

const DeviceContact* RecentDevices::find_contact(std::uint32_t serial) const {
  for (const DeviceStates* states : {&devices_, &previous_devices_}) {
    if (const auto found = states->find(serial); found != states->end()) {
      return &found->second->contact;
    }
  }
  return nullptr;
}

std::vector<std::uint32_t> RecentDevices::list_serials() const {
  std::vector<std::uint32_t> serials;
  for (const DeviceStates* states : {&devices_, &previous_devices_}) {
    for (const auto& [serial, state] : *states) serials.push_back(serial);
  }
  std::ranges::sort(serials);
  return serials;
}

RecentDevices::DeviceState& RecentDevices::find_or_add_device(std::uint32_t serial, TimePoint now) {
  if (now >= period_end_) {
    previous_devices_ = std::exchange(devices_, {});
    period_end_ = now + kRetentionPeriod;
  }
  std::unique_ptr<DeviceState>& device = devices_[serial];
  if (device) return *device;
  if (auto previous = previous_devices_.extract(serial)) {
    device = std::move(previous.mapped());
  } else {
    device =
        std::make_unique<DeviceState>(DeviceState{.updates = {kUpdatesPerSecond, kUpdateBurstCount},
                                                  .reads = {kReadsPerSecond, kReadBurstCount}});
  }
  return *device;
}

}  // namespace roamlink
