#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "base/time_util.h"
#include "crypto/pool_map.h"
#include "relay/relay_types.h"
#include "wire/relay_messages.h"

namespace roamlink {

/// A proven address of one link of a device.
struct Binding {
  RelayRoute route;
  /// Media may be forwarded before this time.
  TimePoint media_expiry_time = kDistantPast;
  TimePoint proof_time = kDistantPast;
  /// When the relay issued the cookie of the last proof. Orders the bindings of one link.
  TimePoint cookie_time = kDistantPast;
  TimePoint proof_request_time = kDistantPast;
  DeviceId device{};
  std::uint32_t serial = 0;
  std::uint16_t sequence = 0;  ///< That of the last proof.
  LinkId link{};

  [[nodiscard]] BoundAddress get_address(BindingId id) const {
    return {id, device, serial, link, route};
  }
};

/// The bindings of one relay, at most one per link of a device, and their devices' certificates.
/// Any non-const method other than `find_binding` invalidates pointers and views.
class BindingTable {
 public:
  /// Outlasts one lost burst of an idle device, and the hold of a session.
  static constexpr Duration kLifetime = 60s;
  /// About 1 GB. A pool of three servers for 40,000 devices has 80,000 bindings on its busiest.
  static constexpr std::size_t kMaxBindingCount = 2'000'000;

  enum class InsertResult : std::uint8_t { kInserted, kSuperseded, kFull };

  [[nodiscard]] Binding* find_binding(BindingId id);
  /// Adds `binding`, and removes those of the same link or of an older certificate of the device.
  /// Refuses it if such a binding is newer. Precondition: `id` is not in the table.
  InsertResult insert_binding(BindingId id, const Binding& binding);
  [[nodiscard]] std::span<const BindingId> get_device_bindings(DeviceId device) const;
  /// Returns every binding, in ascending order of id.
  [[nodiscard]] std::vector<BoundAddress> list_addresses() const;

  /// Returns an empty view if the certificate is unknown.
  [[nodiscard]] ByteView find_certificate(DeviceId device) const;
  /// Precondition: `device` has a binding.
  void store_certificate(DeviceId device, ByteView certificate);

  void remove_expired(TimePoint now);
  void remove_revoked(const PoolMap& pool_map);

  [[nodiscard]] std::size_t get_binding_count() const { return bindings_.size(); }
  [[nodiscard]] std::size_t get_device_count() const { return devices_.size(); }

 private:
  struct Device {
    absl::InlinedVector<BindingId, 2> bindings;  ///< Never empty.
    Bytes certificate;
  };

  void remove_binding(BindingId id);
  template <typename Predicate>
  void remove_bindings_if(Predicate predicate);

  absl::flat_hash_map<BindingId, Binding> bindings_;
  absl::flat_hash_map<DeviceId, Device> devices_;
};

}  // namespace roamlink
