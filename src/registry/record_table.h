#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "registry/pool_view.h"
#include "wire/replication_messages.h"

namespace roamlink {

/// One immutable version of a device's record. Copies share its bytes.
class StoredRecord {
 public:
  explicit StoredRecord(const RecordView& record);

  /// The age of the result is absent.
  [[nodiscard]] RecordView get_view() const {
    const ByteView bytes(bytes_.get(), certificate_size_ + content_size_);
    return {device_,
            serial_,
            version_,
            std::nullopt,
            bytes.first(certificate_size_),
            bytes.last(content_size_)};
  }
  /// Returns whether this record has `version` and content other than `content`.
  [[nodiscard]] bool conflicts_with(std::uint64_t version, ByteView content) const {
    return version == version_ && !std::ranges::equal(content, get_view().content);
  }
  [[nodiscard]] DeviceId get_device() const { return device_; }
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] std::uint32_t get_serial() const { return serial_; }

 private:
  DeviceId device_;
  std::uint64_t version_;
  std::uint32_t serial_;
  std::uint16_t certificate_size_;
  std::uint16_t content_size_;
  std::shared_ptr<std::uint8_t[]> bytes_;  // NOLINT(*-avoid-c-arrays): one allocation.
};

struct RecordEntry {
  /// The position of this change among all changes since the server's start, from 1.
  std::uint64_t sequence = 0;
  std::optional<StoredRecord> record;     ///< Absent after a later entry replaced this one.
  std::optional<TimePoint> arrival_time;  ///< When the pool first received this version.
  Placement placement;
  /// The highest serial of an earlier version that a version with a higher serial has replaced.
  std::uint32_t replaced_serial = 0;

  [[nodiscard]] std::optional<Duration> get_age(TimePoint now) const;
  /// Returns the record with its age.
  [[nodiscard]] RecordView get_view(TimePoint now) const;
};

/// The newest applied version of each record that this server replicates, in the order of change.
/// Commits, merges and anti-entropy all read that order from a cursor. Any non-const method
/// invalidates pointers and spans.
class RecordTable {
 public:
  explicit RecordTable(const PoolView& pool) : pool_(pool) {}

  /// Stores `record` if it is newer and this server is one of its replicas. An empty certificate
  /// stands for the stored one with the same serial. Returns the device's entry if it now has this
  /// version or a newer one, and null otherwise. An overwritten certificate gets a tombstone.
  const RecordEntry* apply_record(RecordView record, TimePoint now);
  /// Sets the age if the table has `listed.version` with an unknown age. Returns whether the table
  /// has that version or a newer one.
  bool merge_listed_version(const replication::ListEntry& listed, TimePoint now);
  /// Recomputes the placements under a new map, and drops the records that moved away.
  void update_placements();

  /// Starts to load the index of `device` into the CPU cache.
  void prefetch_index(DeviceId device) const { indices_.prefetch(device); }
  [[nodiscard]] const RecordEntry* find_entry(DeviceId device) const;
  [[nodiscard]] std::span<const DeviceId> get_tombstone_ids(DeviceId owner) const;
  /// Returns 0 if the table has no record of `device`.
  [[nodiscard]] std::uint64_t get_version(DeviceId device) const;
  /// Returns the entries with a sequence above `cursor`, replaced ones included.
  [[nodiscard]] std::span<const RecordEntry> get_changes(std::uint64_t cursor) const;
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }
  /// Does not count tombstones.
  [[nodiscard]] std::size_t get_record_count() const { return indices_.size() - tombstone_count_; }
  /// Returns about the size of all records when encoded.
  [[nodiscard]] std::size_t get_live_size() const { return live_size_; }

 private:
  void release_record(RecordEntry& entry);
  void remove_replaced_entries();

  const PoolView& pool_;
  std::vector<RecordEntry> entries_;
  absl::flat_hash_map<DeviceId, std::size_t> indices_;
  absl::flat_hash_map<DeviceId, std::vector<DeviceId>> tombstone_ids_;  ///< By owner.
  std::uint64_t last_sequence_ = 0;
  std::size_t live_size_ = 0;
  std::size_t tombstone_count_ = 0;
};

}  // namespace roamlink
