#include "transfer/stream_input.h"

#include <algorithm>

#include "transfer/source_reader.h"

namespace roamlink {
namespace {

/// Bytes of a stream that wait in memory for the next spool write.
constexpr std::size_t kMaxPendingSize = 2 << 20;

PrefixDigest get_spooled_digest(const TransferRecord& record) {
  return {record.size, record.acknowledged.hash};
}

}  // namespace

StreamInput::StreamInput(TransferStorage& storage, std::shared_ptr<TransferStore> store,
                         const TransferRecord& record)
    : tasks_(storage, record.id),
      store_(std::move(store)),
      writer_(std::make_shared<SpoolWriter>(store_, record.path)),
      written_size_(record.size),
      state_(record.is_size_final ? State::kFinished : State::kOpen) {}

std::size_t StreamInput::write_bytes(ByteView data) {
  data = data.first(std::min(data.size(), kMaxPendingSize - pending_.size()));
  pending_.insert(pending_.end(), data.begin(), data.end());
  written_size_ += data.size();
  return data.size();
}

void StreamInput::append_pending_bytes(const TransferRecord& record, AppendCallback callback,
                                       TimePoint now) {
  is_appending_ = true;
  tasks_.run_task(
      [writer = writer_, stored = get_spooled_digest(record),
       data = std::exchange(pending_, {})](FileSystem& file_system) {
        return writer->append(file_system, stored, data)
            .map([&](const ContentHash& /*hash*/) { return writer->get_digest(); })
            .map_error([](const Error& error) {
              TransferError converted = to_source_error(error);
              converted.is_record_unwritable = error.code == ErrorCode::kLimitExceeded;
              return converted;
            });
      },
      [this, stored_size = record.size, path = record.path, callback = std::move(callback)](
          const TransferResult<PrefixDigest>& result, TimePoint time) {
        is_appending_ = false;
        if (!result) {
          writer_ = std::make_shared<SpoolWriter>(store_, path);
          pending_ = {};
          written_size_ = stored_size;
          state_ = State::kRewound;
        }
        callback(result, time);
      },
      now);
}

RecordBatcher::Preparation StreamInput::make_final_append(const TransferRecord& record) const {
  const bool is_finished = state_ == State::kFinished;
  if (written_size_ == record.size && is_finished == record.is_size_final) return nullptr;
  return [writer = writer_, pending = pending_, size = written_size_, is_appending = is_appending_,
          is_finished](FileSystem& file_system, StoreChange& change) {
    TransferRecord& changed = change.rows.records.front().record;
    const std::uint64_t offset = size - pending.size();
    PrefixDigest stored = get_spooled_digest(changed);
    if (is_appending && writer->get_digest().size == offset) stored = writer->get_digest();
    if (stored.size == offset && !pending.empty() && writer->append(file_system, stored, pending)) {
      stored = writer->get_digest();
    }
    changed.size = stored.size;
    changed.acknowledged.hash = stored.hash;
    changed.is_size_final = is_finished && stored.size == size;
  };
}

}  // namespace roamlink
