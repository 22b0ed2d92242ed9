#include "transfer/partial_file.h"

#include <fmt/format.h>

#include "transfer/partial_path.h"

namespace roamlink {
namespace {

/// The blocks of a record and of a directory entry.
constexpr std::uint64_t kEntryOverheadSize = 8192;
constexpr std::string_view kRestartConsequence =
    "if that lasts, the next attempt starts from offset 0";

}  // namespace

void PartialFile::close() {
  file_.reset();
  hasher_.reset();
  delivery_.reset();
  recovery_.reset();
  mover_.reset();
  staging_directory_.reset();
  release_space(kMaxTransferOffset);
}

void PartialFile::suspend(FileSystem& file_system) {
  const std::shared_ptr<Directory> source = staging_directory_;
  const bool is_open = file_ || delivery_;
  close();
  const std::string name = get_partial_name(record_.id);
  if (!is_open || record_.kind == TransferKind::kStream || !source->get_info(name)) return;
  // A directory that was renamed cannot be found once it is closed.
  const auto chain = open_destination(file_system, record_.path, Subdirectories::kExisting);
  if (!chain) return;
  Directory& target = *chain->get_staging_directory();
  if (!is_same_directory(*source, target) && source->rename_file(name, target, name)) {
    std::ignore = target.sync();
  }
}

TransferResult<bool> PartialFile::open(FileSystem& file_system, const std::string& directory) {
  if (record_.phase == RecordPhase::kPublishing) {
    TransferResult<bool> is_done = recover_rename(file_system, directory);
    if (is_done && !*is_done) return is_done;
    close();
    if (!is_done) {
      TransferError error = is_done.error();
      const bool may_be_permanent =
          !is_renamed_ && (error.is_result_unknown || record_.path != directory);
      if (!may_be_permanent) return is_done;
      error.is_mount_missing = false;
      is_done = fail_once(error, "if that lasts, the next attempt receives the file again")
                    .and_then([&] {
                      return withdraw_intent(file_system, RecordPhase::kTransferring)
                          .map_error(to_receiver_error);
                    })
                    .map([] { return true; });
      if (!is_done) return is_done;
    }
  }
  if (record_.phase != RecordPhase::kTransferring) return true;
  TransferResult<bool> is_done = file_ ? true : stage_file(file_system, directory);
  if (is_done.value_or(false)) {
    is_done = (file_ ? Result<void>() : open_file(file_system, directory))
                  .and_then([&] { return verify_stored_bytes(file_system); })
                  .map_error(to_receiver_error);
  }
  if (!is_done) {
    file_.reset();
    if (staging_directory_ && record_.acknowledged.size == 0) {
      std::ignore = remove_staging_files(*staging_directory_, record_.id);
    }
    close();
  }
  return is_done;
}

TransferResult<DirectoryChain> PartialFile::open_destination(FileSystem& file_system,
                                                             const std::string& root,
                                                             Subdirectories subdirectories) {
  if (record_.kind != TransferKind::kStream) {
    return receive_directory_->open_destination(file_system, root, get_directory_part(record_),
                                                subdirectories);
  }
  return record_writer_.get_store()
      .prepare_directory(file_system, root)
      .and_then([&] { return DirectoryChain::open(file_system, root, ""); })
      .map_error(to_receiver_error);
}

TransferResult<bool> PartialFile::stage_file(FileSystem& file_system,
                                             const std::string& directory) {
  const auto give_up_source = [&](const Error& error) {
    return fail_once(to_receiver_error(error), kRestartConsequence).map([] { return true; });
  };
  if (!mover_) {
    const auto chain = open_destination(file_system, directory, Subdirectories::kExisting);
    if (!chain) return tl::unexpected(chain.error());
    staging_directory_ = receive_directory_->share_directory(chain->get_staging_directory());
    if (!is_stored()) return true;
    const auto source = open_staging_chain(file_system, record_.path, record_)
                            .and_then([&](const std::optional<DirectoryChain>& former) {
                              return former ? find_staged_file(*former, record_.id) : nullptr;
                            });
    if (!source && record_.path != directory) return give_up_source(source.error());
    if (!source) return tl::unexpected(to_receiver_error(source.error()));
    if (!*source) return true;
    if (is_same_directory(**source, *staging_directory_)) {
      // An interrupted copy into a mounted subdirectory leaves its source.
      for (const std::shared_ptr<Directory>& ancestor : chain->get_directories()) {
        if (ancestor == chain->get_staging_directory()) break;
        std::ignore = remove_staging_files(*ancestor, record_.id);
      }
      return true;
    }
    TransferRecord record = record_;
    record.stored_name = directory;
    if (auto saved = save_record(file_system, std::move(record)); !saved) {
      return tl::unexpected(to_receiver_error(saved.error()));
    }
    const Result<void> started = start_move(*source, staging_directory_, record_.acknowledged.size);
    if (!started) return give_up_source(started.error());
  }
  const Result<bool> is_done = mover_->move_next_part();
  const bool has_source_failed = mover_->has_source_failed();
  if (is_done.value_or(true)) mover_.reset();
  if (!is_done && has_source_failed) return give_up_source(is_done.error());
  return is_done.map_error(to_receiver_error);
}

Result<void> PartialFile::start_move(std::shared_ptr<Directory> source,
                                     std::shared_ptr<Directory> target, std::uint64_t size) {
  return restore_partial_file(*source, record_.id).map([&] {
    mover_ = std::make_unique<FileMover>(std::move(source), std::move(target),
                                         get_partial_name(record_.id), size);
  });
}

TransferResult<void> PartialFile::fail_once(TransferError error, std::string_view consequence) {
  if (std::exchange(has_failed_once_, true)) return {};
  error.detail += fmt::format("; {}", consequence);
  return tl::unexpected(std::move(error));
}

Result<void> PartialFile::open_file(FileSystem& file_system, const std::string& directory) {
  TransferRecord record = record_;
  record.path = directory;
  record.stored_name.clear();
  // A transfer that does not fit stores nothing. A crash may have left a ready file without an
  // intent.
  return (is_stored() ? restore_partial_file(*staging_directory_, record_.id)
                      : reserve_space(file_system, record_.size + kEntryOverheadSize))
      // The record precedes the partial file, so that no partial file is left without one.
      .and_then([&] { return save_record(file_system, std::move(record)); })
      .and_then([&] {
        return staging_directory_->open_file(get_partial_name(record_.id), OpenMode::kWrite);
      })
      .map([&](std::unique_ptr<File> file) {
        file_ = std::move(file);
        file_->drop_cache();
        hasher_.emplace();
        is_entry_synced_ = false;
      });
}

Result<bool> PartialFile::verify_stored_bytes(FileSystem& file_system) {
  Result<bool> is_done = hash_next_part(*file_, record_.acknowledged.size, *hasher_);
  if (is_done ? !*is_done : is_done.error().code != ErrorCode::kCorruptData) return is_done;
  Result<void> result;
  if (record_.acknowledged.size > 0 && hasher_->get_digest() != record_.acknowledged) {
    hasher_.emplace();
    result = reset_progress(file_system);
  }
  record_.acknowledged = hasher_->get_digest();
  return result.and_then([&] { return file_->truncate(record_.acknowledged.size); })
      .and_then(
          [&] { return reserve_space(file_system, record_.size - record_.acknowledged.size); })
      .map([] { return true; });
}

Result<void> PartialFile::reserve_space(FileSystem& file_system, std::uint64_t size) {
  return record_writer_.get_store().reserve_space(file_system, record_.id,
                                                  staging_directory_->get_path(), size);
}

void PartialFile::release_space(std::uint64_t size) {
  record_writer_.get_store().release_space(record_.id, size);
}

TransferResult<bool> PartialFile::append(FileSystem& file_system,
                                         std::span<const SharedBytes> parts,
                                         const std::optional<PrefixDigest>& final_digest) {
  if (!file_) return true;
  Result<void> result;
  if (!record_.is_size_final) {
    std::uint64_t size = 0;
    for (const SharedBytes& part : parts) size += part.view.size();
    result = reserve_space(file_system, size);
  }
  for (const SharedBytes& part : parts) {
    result = result.and_then([&] { return file_->write(hasher_->get_size(), part.view); });
    hasher_->append(part.view);
    release_space(part.view.size());
  }
  TransferRecord record = record_;
  record.acknowledged = hasher_->get_digest();
  record.size = std::max(record.size, record.acknowledged.size);
  if (final_digest && *final_digest != record.acknowledged) {
    std::ignore = abandon(file_system, TransferFailure::kHashMismatch, /*keeps_bytes=*/false);
    return true;
  }
  result = result.and_then([&] { return file_->sync(); });
  // The delivery of a file syncs its directory.
  const bool is_file_complete = final_digest && record_.kind != TransferKind::kStream;
  if (result && !is_file_complete && !std::exchange(is_entry_synced_, true)) {
    result = staging_directory_->sync();
  }
  if (result && !final_digest) result = save_record(file_system, record);
  if (!result) {
    close();
    return tl::unexpected(to_receiver_error(result.error()));
  }
  if (!final_digest) return true;
  file_.reset();
  hasher_.reset();
  release_space(kMaxTransferOffset);
  start_delivery(std::move(record));
  return publish(file_system);
}

Result<void> PartialFile::abandon(FileSystem& file_system, TransferFailure failure,
                                  bool keeps_bytes) {
  // It may no longer be at its path.
  const std::shared_ptr<Directory> staging_directory = staging_directory_;
  close();
  const bool is_local =
      failure == TransferFailure::kCancelled || failure == TransferFailure::kExpired;
  if (record_.phase == RecordPhase::kPublishing) {
    const TransferResult<void> recovered = finish_recovery(file_system);
    close();
    if (!recovered) {
      // Only this end may give up a directory that cannot show whether the file has its name, and
      // a missing mount will show it.
      if (is_renamed_.value_or(!is_local || recovered.error().is_mount_missing)) {
        return make_error(ErrorCode::kIo, recovered.error().detail);
      }
      if (is_renamed_.has_value()) record_.stored_name.clear();
    }
  }
  if (record_.phase == RecordPhase::kCompleted || record_.phase == RecordPhase::kConfirmed)
    return {};
  // If the save fails, the transfer is still refused until the next start.
  record_.phase = RecordPhase::kFailed;
  record_.failure = failure;
  const Result<void> saved = record_writer_.save(file_system, record_);
  if (!keeps_bytes) {
    if (staging_directory) std::ignore = remove_staging_files(*staging_directory, record_.id);
    std::ignore = remove_bytes(file_system);
  }
  // Only this end's record stops a sender that goes on offering the transfer.
  return is_stored() || is_local ? saved : Result<void>();
}

Result<void> PartialFile::confirm(FileSystem& file_system) {
  spool_reader_.reset();
  Result<void> saved = save_phase(file_system, RecordPhase::kConfirmed);
  if (saved && record_.kind == TransferKind::kStream) {
    std::ignore = file_system.remove_file(get_partial_path(record_.path, record_.id));
  }
  record_.phase = RecordPhase::kConfirmed;
  return saved;
}

Result<void> PartialFile::remove_bytes(FileSystem& file_system) {
  close();
  return remove_staging_files(file_system, record_);
}

void PartialFile::remove(FileSystem& file_system) {
  const bool is_delivered_file =
      record_.kind != TransferKind::kStream && record_.phase == RecordPhase::kConfirmed;
  if (remove_bytes(file_system) || is_delivered_file) remove_record(file_system);
}

void PartialFile::remove_record(FileSystem& file_system) {
  std::ignore = record_writer_.remove(file_system);
}

TransferResult<std::optional<Bytes>> PartialFile::read(FileSystem& file_system,
                                                       std::uint64_t offset, std::size_t size) {
  if (offset + size > record_.acknowledged.size) return std::nullopt;
  if (size == 0) return Bytes();
  if (!spool_reader_) spool_reader_ = std::make_unique<SpoolReader>();
  Result<Bytes> data =
      file_system.open_file(get_partial_path(record_.path, record_.id), OpenMode::kRead)
          .and_then([&](const auto& file) {
            return spool_reader_->read(*file, record_.acknowledged, offset, size);
          });
  if (data) return std::move(*data);
  const ErrorCode code = data.error().code;
  if (record_.phase != RecordPhase::kTransferring ||
      (code != ErrorCode::kCorruptData && code != ErrorCode::kNotFound)) {
    return tl::unexpected(to_receiver_error(data.error()));
  }
  const Result<void> reset = reset_progress(file_system);
  if (!reset) return tl::unexpected(to_receiver_error(reset.error()));
  close();
  return std::nullopt;
}

Result<void> PartialFile::save_record(FileSystem& file_system, TransferRecord record) {
  return record_writer_.save(file_system, record).map([&] { record_ = std::move(record); });
}

Result<void> PartialFile::save_phase(FileSystem& file_system, RecordPhase phase) {
  TransferRecord record = record_;
  record.phase = phase;
  return save_record(file_system, std::move(record));
}

Result<void> PartialFile::reset_progress(FileSystem& file_system) {
  TransferRecord record = record_;
  record.acknowledged = {};
  spool_reader_.reset();
  return save_record(file_system, std::move(record));
}

}  // namespace roamlink
