#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/token_bucket.h"
#include "crypto/sealed_datagram.h"
#include "registry/pool_view.h"
#include "registry/version_census.h"
#include "roamlink/environment.h"
#include "wire/registry_messages.h"

namespace roamlink {

/// The sender of an authentic request.
struct DeviceContact {
  std::uint32_t serial = 0;
  DeviceId device{};
  Route route;
  std::uint64_t request_id = 0;
};

/// The replay window, the rate limits and the last contact of each device that sent a request in
/// the last 5 to 10 minutes.
class RecentDevices {
 public:
  enum class Verdict : std::uint8_t { kAccepted, kReplayed, kRateLimited };

  /// References must outlive this object.
  RecentDevices(const PoolView& pool, VersionCensus& census) : pool_(pool), census_(census) {}

  /// Precondition: the request is authentic.
  [[nodiscard]] Verdict record_request(const DeviceContact& contact, AeadNonce nonce,
                                       const RegistryRequest& request, TimePoint now);
  /// Starts to load the index of `serial` into the CPU cache.
  void prefetch_index(std::uint32_t serial) const { devices_.prefetch(serial); }
  /// Returns null if the device was forgotten.
  [[nodiscard]] const DeviceContact* find_contact(std::uint32_t serial) const;
  /// Returns the serials in ascending order.
  [[nodiscard]] std::vector<std::uint32_t> list_serials() const;

 private:
  struct DeviceState {
    DeviceContact contact;
    /// As recorded in the census, whose table would cost each request a cache miss.
    std::uint8_t max_version = 0;
    NonceWindow nonces;
    TokenBucket updates;
    TokenBucket reads;
  };
  using DeviceStates = absl::flat_hash_map<std::uint32_t, std::unique_ptr<DeviceState>>;

  DeviceState& find_or_add_device(std::uint32_t serial, TimePoint now);

  const PoolView& pool_;
  VersionCensus& census_;
  DeviceStates devices_;
  DeviceStates previous_devices_;
  TimePoint period_end_ = kDistantPast;
};

}  // namespace roamlink
