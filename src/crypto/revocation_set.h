#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "crypto/certificate.h"
#include "wire/byte_io.h"

namespace roamlink {

/// Revokes each certificate of `device` whose `last_revocation_time_ms` is below `time_ms`, whether
/// or not the signer knows that certificate.
struct NameRevocation {
  DeviceId device{};
  std::uint64_t time_ms = 0;  ///< Unix time, or later. Above 0, and fits `kRevocationTimeSize`.

  friend auto operator<=>(const NameRevocation&, const NameRevocation&) = default;
};

inline constexpr std::size_t kEncodedNameRevocationSize = sizeof(DeviceId) + kRevocationTimeSize;

/// A grow-only set: `merge` is commutative, associative and idempotent, so holders converge
/// whatever the order in which they receive pool maps.
struct RevocationSet {
  std::vector<std::uint32_t> serials;  ///< In ascending order.
  std::vector<NameRevocation> names;   ///< In ascending order, with one entry per device.

  [[nodiscard]] bool is_empty() const { return serials.empty() && names.empty(); }
  /// Returns whether the fields satisfy their comments.
  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] bool has_serial(std::uint32_t serial) const;
  /// Returns the time of the last revocation of the name of `device`, or 0.
  [[nodiscard]] std::uint64_t get_revocation_time_ms(DeviceId device) const;
  /// Returns whether the name of `certificate` was revoked after it was issued.
  [[nodiscard]] bool has_name_of(const Certificate& certificate) const;
  /// Returns whether `merge(other)` would change nothing.
  [[nodiscard]] bool includes(const RevocationSet& other) const;
  /// Precondition: the fields of `other` are in ascending order. They may have duplicates.
  void merge(const RevocationSet& other);

  friend bool operator==(const RevocationSet&, const RevocationSet&) = default;
};

[[nodiscard]] std::size_t get_max_encoded_size(const RevocationSet& revocations);
/// Writes the serials and, with `has_names`, the names, each after their count.
void encode_revocation_set(const RevocationSet& revocations, bool has_names, ByteWriter& writer);
/// Does not validate the result.
[[nodiscard]] RevocationSet decode_revocation_set(bool has_names, ByteReader& reader);

}  // namespace roamlink
