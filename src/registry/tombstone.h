#pragma once

#include <array>

#include "crypto/primitives.h"
#include "wire/replication_messages.h"

// A tombstone is a record that keeps a revoked or overwritten certificate for a restored fleet
// directory. It has an id of its own, and the replicas of its owner: the device with that name.

namespace roamlink {

/// No device has this serial.
inline constexpr std::uint32_t kTombstoneSerial = 0;

/// An operator's certificate is verified, so it replaces the one that a server took from a record.
enum class TombstoneVersion : std::uint8_t { kFromRecord = 1, kFromOperator = 2 };

class Tombstone {
 public:
  Tombstone(DeviceId owner, std::uint32_t serial, ByteView certificate, TombstoneVersion version)
      : certificate_(certificate.begin(), certificate.end()), version_(version) {
    ByteWriter writer(content_);
    writer.write(owner);
    writer.write(serial);
    const Digest digest = compute_hash({as_byte_view("roamlink tombstone id"), content_});
    id_ = ByteReader(digest).read<DeviceId>();
  }

  [[nodiscard]] RecordView get_view() const {
    return {id_, kTombstoneSerial, to_underlying(version_), std::nullopt, certificate_, content_};
  }

 private:
  Bytes certificate_;
  TombstoneVersion version_;
  std::array<std::uint8_t, sizeof(DeviceId) + sizeof(std::uint32_t)> content_{};
  DeviceId id_{};
};

/// Returns the device whose placement `record` has.
[[nodiscard]] inline DeviceId get_record_owner(const RecordView& record) {
  return record.serial == kTombstoneSerial ? ByteReader(record.content).read<DeviceId>()
                                           : record.device;
}

}  // namespace roamlink
