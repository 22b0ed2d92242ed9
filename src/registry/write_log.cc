#include "registry/write_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

namespace roamlink {
namespace {

constexpr std::uint8_t kBatchFormatVersion = 1;
/// Such a batch has only conflicting maps, so that a release that skips it loses no record.
constexpr std::uint8_t kOtherMapsFormatVersion = 2;
/// Bounds the time that one commit takes after a backlog.
constexpr std::size_t kMaxChangeSizePerCommit = 4 << 20;
/// Adds under a millisecond to a commit, and still outpaces the changes of any storm.
constexpr std::size_t kMaxRewriteSizePerCommit = 256 << 10;
/// Avoids frequent rewrites of a small table.
constexpr std::size_t kMinObsoleteSize = 4 << 20;
constexpr Duration kFailedCommitRetryInterval = 200ms;
/// Above the 2 s for which a coordinator waits for votes.
constexpr std::chrono::seconds kCommitTimeout{5};

void append_map(Bytes& batch, ByteView encoded_map) {
  constexpr std::size_t kMaxLengthSize = 10;
  Bytes field(kMaxLengthSize + encoded_map.size());
  ByteWriter writer(field);
  writer.write_sized_bytes(encoded_map);
  batch.insert(batch.end(), writer.get_written().begin(), writer.get_written().end());
}

}  // namespace

WriteLog::WriteLog(RegistryStorage& storage, PoolView& pool, RecordTable& table,
                   Duration commit_interval, TimePoint now)
    : storage_(storage),
      pool_(pool),
      table_(table),
      commit_interval_(commit_interval),
      is_loaded_(storage.is_readable()),
      next_commit_time_(now) {
  storage_.load_batches([&](std::uint64_t index, ByteView batch) {
    progress_.next_index = index + 1;
    progress_.stored_size += batch.size();
    load_batch(batch, now);
  });
  // A killed process may have left batches that are readable but not synchronized. They count as
  // durable only after the first commit, which is due because `progress_.epoch` is 0.
  progress_.cursor = table_.get_last_sequence();
}

void WriteLog::load_batch(ByteView batch, TimePoint now) {
  ByteReader reader(batch);
  const auto version = reader.read<std::uint8_t>();
  if (version == kOtherMapsFormatVersion) load_other_maps(reader);
  if (version != kBatchFormatVersion) return;
  if (const ByteView encoded = reader.read_sized_bytes(kMaxPoolMapSize); !encoded.empty()) {
    auto map = PoolMap::decode(encoded, pool_.get_identity().authority_key);
    is_loading_other_fleet_ = !map && map.error().code == ErrorCode::kCorruptData;
    if (map && (*map)->get_fingerprint() != pool_.get_map()->get_fingerprint() &&
        !pool_.get_map()->is_successor_of(**map)) {
      pool_.set_map(*std::move(map));
      table_.update_placements();
    }
  }
  // Every start writes its map before any record.
  if (is_loading_other_fleet_) return;
  while (reader.get_remaining_size() > 0) {
    const RecordView record = decode_record(reader);
    if (reader.is_valid()) table_.apply_record(record, now);
  }
}

void WriteLog::load_other_maps(ByteReader& reader) {
  while (reader.get_remaining_size() > 0) {
    const ByteView encoded = reader.read_sized_bytes(kMaxPoolMapSize);
    if (const auto map = PoolMap::decode(encoded, pool_.get_identity().authority_key)) {
      pool_.add_other_map(**map);
    }
  }
}

void WriteLog::poll_commit(TimePoint now) {
  if (!pending_progress_) return;
  const std::optional<Result<void>> result = storage_.poll_commit(now);
  if (!result) {
    if (now >= commit_deadline_) {
      commit_deadline_ = kNever;
      error_ = fmt::format("a write to the database has not completed within {} s",
                           kCommitTimeout.count());
    }
    return;
  }
  if (*result) {
    progress_ = *pending_progress_;
    error_.clear();
    ++commit_count_;
  } else {
    error_ = result->error().message;
    if (result->error().code == ErrorCode::kCorruptData) {
      progress_ = {.next_index = progress_.next_index};
    }
    next_commit_time_ = now + kFailedCommitRetryInterval;
  }
  pending_progress_.reset();
}

void WriteLog::start_commit(TimePoint now) {
  if (pending_progress_ || now < next_commit_time_ || !has_work()) return;
  next_commit_time_ = now + commit_interval_;
  commit_deadline_ = now + kCommitTimeout;
  storage_.start_commit(build_commit(pending_progress_.emplace(progress_)), now);
}

TimePoint WriteLog::get_next_timeout() const {
  if (pending_progress_) return std::min(storage_.get_completion_time(), commit_deadline_);
  return has_work() ? next_commit_time_ : kNever;
}

bool WriteLog::has_unwritten_other_maps(const Progress& progress) const {
  return !pool_.get_map()->get_other_maps().empty() &&
         progress.other_maps_fingerprint != pool_.get_other_maps_fingerprint();
}

bool WriteLog::has_work() const {
  return !is_durable(table_.get_last_sequence()) || !is_map_durable() || progress_.rewrite ||
         has_unwritten_other_maps(progress_);
}

StorageCommit WriteLog::build_commit(Progress& progress) const {
  StorageCommit commit{.index = progress.next_index++};
  if (has_unwritten_other_maps(progress)) {
    commit.batch.push_back(kOtherMapsFormatVersion);
    for (const auto& [fingerprint, map] : pool_.get_map()->get_other_maps()) {
      append_map(commit.batch, map->get_encoded());
    }
    progress.other_maps_fingerprint = pool_.get_other_maps_fingerprint();
    progress.stored_size += commit.batch.size();
    return commit;
  }
  const bool starts_rewrite =
      !progress.rewrite && progress.stored_size > 2 * table_.get_live_size() + kMinObsoleteSize;
  if (starts_rewrite) {
    progress.rewrite = {.end_sequence = progress.cursor,
                        .first_index = commit.index,
                        .obsolete_size = progress.stored_size};
    progress.other_maps_fingerprint = 0;
  }
  const bool writes_map = starts_rewrite || !is_map_durable();
  const ByteView encoded_map = writes_map ? pool_.get_map()->get_encoded() : ByteView();
  commit.batch.push_back(kBatchFormatVersion);
  append_map(commit.batch, encoded_map);
  // Every identity has the first map or a later one.
  if (pool_.get_epoch() > 1) commit.pool_map.assign(encoded_map.begin(), encoded_map.end());
  progress.epoch = pool_.get_epoch();

  const std::uint64_t last_sequence = table_.get_last_sequence();
  progress.cursor =
      append_records(commit.batch, progress.cursor, last_sequence, kMaxChangeSizePerCommit);
  if (progress.cursor == last_sequence) progress.durable_sequence = last_sequence;

  if (auto& rewrite = progress.rewrite) {
    rewrite->cursor = append_records(commit.batch, rewrite->cursor, rewrite->end_sequence,
                                     kMaxRewriteSizePerCommit);
    if (rewrite->cursor == rewrite->end_sequence && progress.cursor == last_sequence &&
        !has_unwritten_other_maps(progress)) {
      commit.first_retained_index = rewrite->first_index;
      progress.stored_size -= rewrite->obsolete_size;
      rewrite.reset();
    }
  }
  progress.stored_size += commit.batch.size();
  return commit;
}

std::uint64_t WriteLog::append_records(Bytes& batch, std::uint64_t cursor,
                                       std::uint64_t end_sequence, std::size_t max_size) const {
  const std::size_t max_batch_size = batch.size() + max_size;
  std::array<std::uint8_t, kMaxEncodedRecordSize> buffer{};
  for (const RecordEntry& entry : table_.get_changes(cursor)) {
    if (entry.sequence > end_sequence) break;
    if (batch.size() >= max_batch_size) return entry.sequence - 1;
    if (!entry.record) continue;
    ByteWriter writer(buffer);
    RecordView record = entry.record->get_view();
    // A claim that is loaded without its content conflicts with every claimant, which is safe.
    if (is_generation_claim(record.version)) record.content = {};
    encode_record(record, writer);
    batch.insert(batch.end(), writer.get_written().begin(), writer.get_written().end());
  }
  return end_sequence;
}

}  // namespace roamlink
