#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "base/token_bucket.h"
#include "crypto/sealed_datagram.h"
#include "wire/registry_messages.h"

namespace roamlink {

/// The replay window and the rate limits of each device that sent a request recently.
class DeviceLimiter {
 public:
  enum class Verdict : std::uint8_t { kAccepted, kReplayed, kRateLimited };

  /// Precondition: the request is authentic.
  [[nodiscard]] Verdict check_request(std::uint32_t serial, AeadNonce nonce,
                                      RegistryRequestKind kind, TimePoint now) {
    DeviceState& device = get_device(serial, now);
    if (!device.nonces.accept_nonce(nonce)) return Verdict::kReplayed;
    TokenBucket& budget = kind == RegistryRequestKind::kUpdate ? device.updates : device.reads;
    return budget.try_consume(1, now) ? Verdict::kAccepted : Verdict::kRateLimited;
  }

 private:
  /// A device has one update in flight, and a flapping link changes a few times per second.
  static constexpr double kUpdatesPerSecond = 50;
  static constexpr double kUpdateBurstCount = 200;
  /// A dispatcher looks up thousands of peers at once.
  static constexpr double kReadsPerSecond = 2000;
  static constexpr double kReadBurstCount = 8000;
  /// A device is forgotten after one to two periods without a request.
  static constexpr Duration kRetentionPeriod = 300s;

  struct DeviceState {
    NonceWindow nonces;
    TokenBucket updates{kUpdatesPerSecond, kUpdateBurstCount};
    TokenBucket reads{kReadsPerSecond, kReadBurstCount};
  };
  using DeviceStates = absl::flat_hash_map<std::uint32_t, std::unique_ptr<DeviceState>>;

  DeviceState& get_device(std::uint32_t serial, TimePoint now) {
    if (now >= period_end_) {
      previous_devices_ = std::exchange(devices_, {});
      period_end_ = now + kRetentionPeriod;
    }
    std::unique_ptr<DeviceState>& device = devices_[serial];
    if (!device) {
      auto previous = previous_devices_.extract(serial);
      device = previous.empty() ? std::make_unique<DeviceState>() : std::move(previous.mapped());
    }
    return *device;
  }

  DeviceStates devices_;
  DeviceStates previous_devices_;
  TimePoint period_end_ = kDistantPast;
};

}  // namespace roamlink
