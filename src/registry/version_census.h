#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "crypto/pool_map.h"
#include "wire/version_range.h"

namespace roamlink {

/// The wire versions of the authenticated senders since the server's start.
class VersionCensus {
 public:
  void record_device(std::uint32_t serial, VersionRange versions) {
    const auto [entry, is_new] = max_versions_.try_emplace(serial, versions.max_version);
    if (!is_new && entry->second == versions.max_version) return;
    if (!is_new) decrement_count(entry->second);
    entry->second = versions.max_version;
    ++device_counts_[versions.max_version];
  }

  /// Records that another server has accepted an update of the device, which therefore supports
  /// `kWireVersion`.
  void record_replicated_update(std::uint32_t serial) {
    if (device_counts_.empty() || device_counts_.begin()->first >= kWireVersion) return;
    if (const auto entry = max_versions_.find(serial);
        entry != max_versions_.end() && entry->second < kWireVersion) {
      record_device(serial, kSupportedVersions);
    }
  }

  void remove_revoked_devices(const PoolMap& pool_map) {
    for (const std::uint32_t serial : pool_map.get_contents().revocations.serials) {
      if (const auto node = max_versions_.extract(serial)) decrement_count(node.mapped());
    }
  }

  /// `noun` is "device" or "server".
  void record_mismatch(std::string_view noun, std::string_view name, VersionRange versions) {
    ++mismatch_count_;
    last_mismatch_ = describe_version_mismatch(noun, name, versions);
  }

  /// Returns the number of devices by the highest version that they support.
  [[nodiscard]] const std::map<std::uint8_t, std::uint64_t>& get_device_counts() const {
    return device_counts_;
  }
  [[nodiscard]] std::uint64_t get_mismatch_count() const { return mismatch_count_; }
  [[nodiscard]] const std::string& get_last_mismatch() const { return last_mismatch_; }

 private:
  void decrement_count(std::uint8_t version) {
    if (--device_counts_[version] == 0) device_counts_.erase(version);
  }

  absl::flat_hash_map<std::uint32_t, std::uint8_t> max_versions_;  ///< By serial.
  std::map<std::uint8_t, std::uint64_t> device_counts_;
  std::uint64_t mismatch_count_ = 0;
  std::string last_mismatch_;
};

}  // namespace roamlink
