#include "registry/record_table.h"

#include <algorithm>
#include <utility>

#include "registry/tombstone.h"

namespace roamlink {
namespace {

/// The typical size of the fields of an encoded record other than its certificate and content.
constexpr std::size_t kRecordHeaderSize = 20;
/// Avoids frequent compaction of a small table.
constexpr std::size_t kMinReplacedEntryCount = 1024;

std::size_t estimate_size(const RecordView& record) {
  return kRecordHeaderSize + record.certificate.size() + record.content.size();
}

}  // namespace

StoredRecord::StoredRecord(const RecordView& record)
    : device_(record.device),
      version_(record.version),
      serial_(record.serial),
      certificate_size_(record.certificate.size()),
      content_size_(record.content.size()),
      // NOLINTNEXTLINE(*-avoid-c-arrays)
      bytes_(std::make_shared_for_overwrite<std::uint8_t[]>(certificate_size_ + content_size_)) {
  std::ranges::copy(record.content, std::ranges::copy(record.certificate, bytes_.get()).out);
}

std::optional<Duration> RecordEntry::get_age(TimePoint now) const {
  if (!arrival_time) return std::nullopt;
  return now - *arrival_time;
}

RecordView RecordEntry::get_view(TimePoint now) const {
  RecordView view = record->get_view();
  view.age = get_age(now);
  return view;
}

const RecordEntry* RecordTable::apply_record(RecordView record, TimePoint now) {
  auto index = indices_.find(record.device);
  const bool is_new_device = index == indices_.end();
  RecordEntry entry;
  if (is_new_device) {
    entry.placement = pool_.compute_placement(get_record_owner(record));
    if (!entry.placement.has_replica(pool_.get_own_id())) return nullptr;
  } else if (const RecordEntry& stored = entries_[index->second];
             stored.record->get_version() >= record.version) {
    return &stored;
  } else if (record.certificate.empty() && stored.record->get_serial() == record.serial) {
    record.certificate = stored.record->get_view().certificate;
  } else if (!record.certificate.empty() && stored.record->get_serial() != record.serial) {
    const RecordView previous = stored.record->get_view();
    // It precedes the record, so that it is durable no later.
    apply_record(Tombstone(previous.device, previous.serial, previous.certificate,
                           TombstoneVersion::kFromRecord)
                     .get_view(),
                 now);
    index = indices_.find(record.device);
  }
  if (record.certificate.empty()) return nullptr;
  entry.record.emplace(record);
  entry.sequence = ++last_sequence_;
  if (record.age) entry.arrival_time = now - *record.age;
  live_size_ += estimate_size(record);
  if (record.serial == kTombstoneSerial) ++tombstone_count_;
  if (is_new_device) {
    indices_.emplace(record.device, entries_.size());
    if (record.serial == kTombstoneSerial) {
      tombstone_ids_[get_record_owner(record)].push_back(record.device);
    }
  } else {
    RecordEntry& replaced = entries_[std::exchange(index->second, entries_.size())];
    entry.placement = std::move(replaced.placement);
    const std::uint32_t previous_serial = replaced.record->get_serial();
    entry.replaced_serial =
        std::max(replaced.replaced_serial, previous_serial < record.serial ? previous_serial : 0);
    release_record(replaced);
  }
  entries_.push_back(std::move(entry));
  if (entries_.size() > 2 * indices_.size() + kMinReplacedEntryCount) remove_replaced_entries();
  return &entries_.back();
}

bool RecordTable::merge_listed_version(const replication::ListEntry& listed, TimePoint now) {
  const auto index = indices_.find(listed.device);
  if (index == indices_.end()) return false;
  RecordEntry& entry = entries_[index->second];
  if (!entry.arrival_time && listed.age && entry.record->get_version() == listed.version) {
    entry.arrival_time = now - *listed.age;
  }
  return entry.record->get_version() >= listed.version;
}

void RecordTable::update_placements() {
  for (RecordEntry& entry : entries_) {
    if (!entry.record) continue;
    const DeviceId owner = get_record_owner(entry.record->get_view());
    entry.placement = pool_.compute_placement(owner);
    if (entry.placement.has_replica(pool_.get_own_id())) continue;
    tombstone_ids_.erase(owner);
    indices_.erase(entry.record->get_device());
    release_record(entry);
  }
  remove_replaced_entries();
}

const RecordEntry* RecordTable::find_entry(DeviceId device) const {
  const auto index = indices_.find(device);
  return index == indices_.end() ? nullptr : &entries_[index->second];
}

std::span<const DeviceId> RecordTable::get_tombstone_ids(DeviceId owner) const {
  const auto ids = tombstone_ids_.find(owner);
  return ids == tombstone_ids_.end() ? std::span<const DeviceId>() : ids->second;
}

std::uint64_t RecordTable::get_version(DeviceId device) const {
  const RecordEntry* entry = find_entry(device);
  return entry == nullptr ? 0 : entry->record->get_version();
}

std::span<const RecordEntry> RecordTable::get_changes(std::uint64_t cursor) const {
  return {std::ranges::upper_bound(entries_, cursor, {}, &RecordEntry::sequence), entries_.end()};
}

void RecordTable::release_record(RecordEntry& entry) {
  live_size_ -= estimate_size(entry.record->get_view());
  if (entry.record->get_serial() == kTombstoneSerial) --tombstone_count_;
  entry.record.reset();
}

void RecordTable::remove_replaced_entries() {
  std::erase_if(entries_, [](const RecordEntry& entry) { return !entry.record; });
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    indices_[entries_[index].record->get_device()] = index;
  }
}

}  // namespace roamlink
