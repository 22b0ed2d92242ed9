#include "transfer/partial_file.h"

#include <fmt/format.h>

#include "transfer/file_names.h"
#include "transfer/final_path.h"
#include "transfer/partial_path.h"

namespace roamlink {
namespace {

/// A disk or another program that damages every copy must not cause endless retransmission.
constexpr unsigned kMaxFailedVerificationCount = 3;
/// The blocks of a record and of a directory entry.
constexpr std::uint64_t kEntryOverheadSize = 8192;

TransferError to_receiver_error(const Error& error) {
  const bool is_full = error.code == ErrorCode::kLimitExceeded;
  return {is_full ? TransferFailure::kDiskFull : TransferFailure::kReceiverIoError, error.message};
}

/// Repeats `create_entry` if another program has moved or removed a directory that it created.
template <typename Function>
auto retry_if_not_found(const Function& create_entry) {
  constexpr unsigned kMaxAttemptCount = 100;
  for (unsigned attempt_count = 1;; ++attempt_count) {
    auto result = create_entry();
    if (result || result.error().code != ErrorCode::kNotFound ||
        attempt_count == kMaxAttemptCount) {
      return result;
    }
  }
}

/// Returns `path` itself if it exists.
std::string find_existing_ancestor(FileSystem& file_system, std::string path) {
  while (!file_system.get_info(path) && get_parent_path(path) != path) path = get_parent_path(path);
  return path;
}

/// Follows a symbolic link.
Result<std::uint64_t> read_inode(FileSystem& file_system, const std::string& path) {
  return file_system.open_file(path, OpenMode::kRead)
      .and_then([](const auto& file) { return file->get_info(); })
      .map([](const FileInfo& info) { return info.inode; });
}

}  // namespace

Result<void> remove_partial_file(FileSystem& file_system, const TransferRecord& record) {
  const Result<bool> was_present =
      remove_if_present(file_system, get_partial_path(record.path, record.id));
  if (was_present.value_or(false)) std::ignore = file_system.sync_directory(record.path);
  if (record.stored_name.starts_with('/')) {
    FileMover::remove_target(file_system, get_partial_path(record.stored_name, record.id));
  }
  return was_present.map([](bool /*was_present*/) {});
}

bool PartialFile::is_mount_missing(FileSystem& file_system, const std::string& directory) const {
  if (file_ || record_.phase != RecordPhase::kTransferring || record_.path != directory ||
      record_.mount_depth == 0 || record_.acknowledged.size == 0 ||
      check_existence(file_system, get_path()).value_or(true)) {
    return false;
  }
  const std::string ancestor = find_existing_ancestor(file_system, directory);
  return file_system.get_mount_depth(ancestor).value_or(record_.mount_depth) < record_.mount_depth;
}

void PartialFile::close() {
  file_.reset();
  hasher_.reset();
  delivery_.reset();
  mover_.reset();
  release_space(kMaxTransferOffset);
}

TransferResult<bool> PartialFile::open(FileSystem& file_system, const std::string& directory) {
  // The directory of an interrupted delivery may have been renamed or given up.
  if (record_.phase == RecordPhase::kPublishing && record_.path != directory &&
      !check_directory(file_system)) {
    const Result<void> saved =
        record_writer_.get_store().prepare_directory(file_system, directory).and_then([&] {
          return save_directory(file_system, directory);
        });
    if (!saved) return tl::unexpected(to_receiver_error(saved.error()));
  }
  // A file that did not get its name in the former directory moves like any partial file.
  if (record_.phase == RecordPhase::kPublishing && record_.path != directory && !delivery_ &&
      !check_rename(file_system).value_or(true)) {
    const Result<void> saved = save_phase(file_system, RecordPhase::kTransferring);
    if (!saved) return tl::unexpected(to_receiver_error(saved.error()));
  }
  if (auto is_published = publish(file_system); !is_published.value_or(false)) return is_published;
  if (record_.phase != RecordPhase::kTransferring) return true;
  Result<bool> is_done = file_ ? true : open_file(file_system, directory);
  if (is_done.value_or(false)) is_done = verify_stored_bytes(file_system);
  if (!is_done) {
    close();
    if (record_.acknowledged.size == 0) std::ignore = file_system.remove_file(get_path());
  }
  return is_done.map_error(to_receiver_error);
}

Result<bool> PartialFile::open_file(FileSystem& file_system, const std::string& directory) {
  Result<void> result = record_writer_.get_store().prepare_directory(file_system, directory);
  if (result && record_.path != directory) {
    if (auto is_moved = move_to_directory(file_system, directory); !is_moved.value_or(false)) {
      return is_moved;
    }
  }
  // A transfer that does not fit stores nothing.
  if (result && !is_stored())
    result = reserve_space(file_system, record_.size + kEntryOverheadSize);
  // The record precedes the partial file, so that no partial file is left without one.
  return result.and_then([&] { return save_directory(file_system, directory); })
      .and_then([&] { return file_system.open_file(get_path(), OpenMode::kWrite); })
      .and_then([&](std::unique_ptr<File> file) {
        file_ = std::move(file);
        file_->drop_cache();
        hasher_.emplace();
        return file_system.sync_directory(directory);
      })
      .map([] { return true; });
}

Result<bool> PartialFile::move_to_directory(FileSystem& file_system, const std::string& directory) {
  if (!mover_) {
    TransferRecord record = record_;
    record.stored_name = directory;
    if (auto saved = save_record(file_system, std::move(record)); !saved) {
      return tl::unexpected(saved.error());
    }
    mover_ = std::make_unique<FileMover>(get_path(), get_partial_path(directory, record_.id),
                                         record_.acknowledged.size);
  }
  Result<bool> is_done = mover_->move_next_part(file_system);
  if (!is_done && mover_->has_source_failed()) {
    // The first error may pass. After the second, the bytes count as lost.
    if (std::exchange(has_move_failed_, true)) {
      is_done = true;
    } else {
      is_done.error().message += "; if that lasts, the next attempt starts from offset 0";
    }
  }
  if (is_done.value_or(true)) mover_.reset();
  return is_done;
}

Result<void> PartialFile::save_directory(FileSystem& file_system, const std::string& directory) {
  TransferRecord record = record_;
  record.path = directory;
  record.source_stamp = record.rename_mount_id = 0;
  if (record.kind == TransferKind::kFile) {
    record.mount_depth = file_system.get_mount_depth(directory).value_or(0);
  }
  if (record.phase == RecordPhase::kTransferring) record.stored_name.clear();
  return save_record(file_system, std::move(record));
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
  return record_writer_.get_store().reserve_space(file_system, record_.id, record_.path, size);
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
  result = result.and_then([&] { return file_->sync(); }).and_then([&] {
    return final_digest ? Result<void>() : save_record(file_system, record);
  });
  if (!result || final_digest) close();
  if (!result) return tl::unexpected(to_receiver_error(result.error()));
  if (!final_digest) return true;
  start_delivery(std::move(record), /*is_renamed=*/false);
  return publish(file_system);
}

TransferResult<bool> PartialFile::publish(FileSystem& file_system) {
  if (!delivery_ && record_.phase == RecordPhase::kPublishing) {
    const Result<bool> is_renamed = check_rename(file_system);
    if (!is_renamed) return tl::unexpected(to_receiver_error(is_renamed.error()));
    start_delivery(record_, *is_renamed);
  }
  if (!delivery_) return true;
  const Result<bool> is_done = continue_delivery(file_system);
  if (is_done.value_or(true)) delivery_.reset();
  return is_done.map_error(to_receiver_error);
}

TransferResult<void> PartialFile::finish_publishing(FileSystem& file_system) {
  TransferResult<bool> is_done = record_.phase != RecordPhase::kPublishing;
  while (is_done && !*is_done) is_done = publish(file_system);
  return is_done.map([](bool /*is_done*/) {});
}

Result<bool> PartialFile::check_rename(FileSystem& file_system) const {
  if (record_.phase != RecordPhase::kPublishing) return false;
  const Result<FileInfo> partial = file_system.get_info(get_path());
  const Result<FileInfo> target =
      file_system.get_info(fmt::format("{}/{}", record_.path, record_.stored_name));
  for (const Result<FileInfo>* info : {&partial, &target}) {
    if (!*info && info->error().code != ErrorCode::kNotFound) return tl::unexpected(info->error());
  }
  // Without a journal, a power loss can leave both names.
  if (partial) return target && partial->inode == target->inode;
  if (target) return true;
  return check_directory(file_system).map([&] { return is_moved_after_rename(file_system); });
}

bool PartialFile::is_moved_after_rename(FileSystem& file_system) const {
  // Under another mount id, a power loss may have removed both names.
  return record_.rename_mount_id != 0 &&
         !check_existence(file_system, fmt::format("{}/{}", record_.path, record_.stored_name))
              .value_or(true) &&
         record_.rename_mount_id == file_system.get_mount_id(record_.path);
}

Result<void> PartialFile::check_directory(FileSystem& file_system) const {
  return read_inode(file_system, record_.path).and_then([&](std::uint64_t inode) -> Result<void> {
    if (record_.source_stamp == 0 || inode == record_.source_stamp) return {};
    return make_error(ErrorCode::kIo,
                      fmt::format("{} is not the directory that received the file; mount that one, "
                                  "or cancel the transfer",
                                  record_.path));
  });
}

void PartialFile::start_delivery(TransferRecord record, bool is_renamed) {
  const std::string final_path = fmt::format("{}/{}", record.path, record.stored_name);
  FileVerifier verifier(is_renamed ? final_path : get_path(), record.acknowledged);
  delivery_ =
      std::make_unique<Delivery>(Delivery{std::move(record), is_renamed, std::move(verifier)});
}

Result<bool> PartialFile::continue_delivery(FileSystem& file_system) {
  TransferRecord record = delivery_->record;
  if (record.kind == TransferKind::kDirectory) {
    return publish_directory(file_system, std::move(record)).map([] { return true; });
  }
  if (delivery_->is_renamed && is_moved_after_rename(file_system)) {
    // The directory that now holds the file is unknown.
    return file_system.sync_file_system(record.path)
        .and_then([&] { return finish_rename(file_system, record.path); })
        .map([] { return true; });
  }
  const auto verdict = delivery_->verifier.verify_next_part(file_system);
  if (!verdict) return tl::unexpected(verdict.error());
  if (*verdict == FileVerifier::Verdict::kUnfinished) return false;
  const bool has_matched = *verdict == FileVerifier::Verdict::kMatches;
  if (has_matched) {
    Result<bool> is_delivered = complete_delivery(file_system, *delivery_);
    if (is_delivered.value_or(true)) return is_delivered;
  }
  record.stored_name.clear();
  if (++failed_verification_count_ == kMaxFailedVerificationCount) {
    record_.phase = RecordPhase::kTransferring;
    std::ignore = abandon(file_system, TransferFailure::kHashMismatch, /*keeps_bytes=*/false);
    return true;
  }
  if (has_matched) {
    // The change may have been one of the metadata only.
    start_delivery(std::move(record), /*is_renamed=*/false);
    return false;
  }
  // The next `open` finds which bytes are lost.
  record.phase = RecordPhase::kTransferring;
  return save_record(file_system, std::move(record)).map([] { return true; });
}

Result<bool> PartialFile::complete_delivery(FileSystem& file_system, const Delivery& delivery) {
  TransferRecord record = delivery.record;
  if (record.kind == TransferKind::kStream) {
    if (!delivery.verifier.is_unchanged(file_system)) return false;
    record.is_size_final = true;
    record.phase = RecordPhase::kCompleted;
    return save_record(file_system, std::move(record)).map([] { return true; });
  }
  if (!delivery.is_renamed) return move_to_final_path(file_system, delivery);
  const std::string final_path = fmt::format("{}/{}", record.path, record.stored_name);
  return file_system.sync_directory(get_parent_path(final_path))
      .and_then([&] {
        return file_system.get_info(get_path()) ? file_system.remove_file(get_path())
                                                : Result<void>();
      })
      .and_then([&] { return finish_rename(file_system, record.path); })
      .map([] { return true; });
}

Result<void> PartialFile::publish_directory(FileSystem& file_system, TransferRecord record) {
  std::ignore = file_system.remove_file(get_path());
  // This also syncs the removal.
  return retry_if_not_found(
             [&] { return create_stored_directories(file_system, record.path, record.name); })
      .and_then([&](const std::string& path) {
        record.stored_name = path.substr(record.path.size() + 1);
        record.phase = RecordPhase::kCompleted;
        return save_record(file_system, std::move(record));
      });
}

Result<bool> PartialFile::move_to_final_path(FileSystem& file_system, const Delivery& delivery) {
  TransferRecord record = delivery.record;
  record.phase = RecordPhase::kPublishing;
  record.source_stamp = read_inode(file_system, record.path).value_or(0);
  record.rename_mount_id = 0;
  const std::uint64_t mount_id = file_system.get_mount_id(record.path);
  const std::string_view base_name = get_base_name(record.name);
  const std::string parent_name = record.name.substr(0, record.name.size() - base_name.size());
  bool is_unchanged = false;
  const auto rename_partial_file = [&](const std::string& path) {
    record.stored_name = path.substr(record.path.size() + 1);
    return save_record(file_system, record).and_then([&] {
      is_unchanged = delivery.verifier.is_unchanged(file_system);
      return is_unchanged ? file_system.rename_file(get_path(), path) : Result<void>();
    });
  };
  const auto create_file = [&](const std::string& parent) {
    return create_stored_file(file_system, parent, base_name, rename_partial_file).map([&] {
      return parent;
    });
  };
  const Result<std::string> parent = retry_if_not_found([&] {
    return create_stored_directories(file_system, record.path, parent_name).and_then(create_file);
  });
  if (!parent) {
    // The partial file may have moved along with the receive directory.
    if (parent.error().code == ErrorCode::kNotFound &&
        !delivery.verifier.is_unchanged(file_system)) {
      return false;
    }
    return tl::unexpected(parent.error());
  }
  if (!is_unchanged) return false;
  save_rename_mount_id(file_system, mount_id);
  return finish_rename(file_system, *parent).map([] { return true; });
}

void PartialFile::save_rename_mount_id(FileSystem& file_system, std::uint64_t mount_id) {
  if (std::exchange(record_.rename_mount_id, mount_id) == mount_id) return;
  std::ignore = record_writer_.save(file_system, record_);
}

Result<void> PartialFile::sync_rename(FileSystem& file_system,
                                      const std::string& final_directory) const {
  Result<void> synced = file_system.sync_directory(final_directory);
  if (!synced && synced.error().code != ErrorCode::kNotFound) return synced;
  if (synced && final_directory == record_.path && check_directory(file_system)) return synced;
  if (synced && file_system.get_info(fmt::format("{}/{}", record_.path, record_.stored_name))) {
    return file_system.sync_directory(record_.path);
  }
  // Another program has moved the file or a directory, unless the file system was unmounted.
  const std::string ancestor = find_existing_ancestor(file_system, record_.path);
  return file_system.sync_file_system(ancestor).and_then([&]() -> Result<void> {
    if (record_.rename_mount_id != file_system.get_mount_id(ancestor)) {
      return make_error(ErrorCode::kIo, fmt::format("the mount of {} has changed", record_.path));
    }
    return record_.rename_mount_id != 0 ? Result<void>() : check_directory(file_system);
  });
}

Result<void> PartialFile::finish_rename(FileSystem& file_system,
                                        const std::string& final_directory) {
  return sync_rename(file_system, final_directory)
      // A failed sync may have discarded the rename.
      .or_else([&](const Error& /*error*/) { save_rename_mount_id(file_system, 0); })
      .and_then([&] { return save_phase(file_system, RecordPhase::kCompleted); });
}

Result<void> PartialFile::abandon(FileSystem& file_system, TransferFailure failure,
                                  bool keeps_bytes) {
  close();
  const bool is_cancelled =
      failure == TransferFailure::kCancelled || failure == TransferFailure::kCancelledByPeer;
  const bool prevents_rename = is_cancelled && !check_rename(file_system).value_or(false);
  if (!prevents_rename) std::ignore = finish_publishing(file_system);
  if (record_.phase == RecordPhase::kCompleted || record_.phase == RecordPhase::kConfirmed)
    return {};
  // Only this end may give up a directory that cannot show whether the file has its name.
  const bool is_local =
      failure == TransferFailure::kCancelled || failure == TransferFailure::kExpired;
  if (const Result<bool> is_renamed = check_rename(file_system); is_renamed.value_or(!is_local)) {
    if (!is_renamed) return tl::unexpected(is_renamed.error());
    return make_error(ErrorCode::kIo,
                      fmt::format("cannot complete the delivery in {}", record_.path));
  }
  // If the save fails, the transfer is still refused until the next start.
  record_.phase = RecordPhase::kFailed;
  record_.failure = failure;
  const Result<void> saved = record_writer_.save(file_system, record_);
  if (!keeps_bytes) std::ignore = remove_bytes(file_system);
  return is_stored() ? saved : Result<void>();
}

Result<void> PartialFile::confirm(FileSystem& file_system) {
  spool_reader_.reset();
  Result<void> saved = save_phase(file_system, RecordPhase::kConfirmed);
  if (saved && record_.kind == TransferKind::kStream) {
    std::ignore = file_system.remove_file(get_path());
  }
  record_.phase = RecordPhase::kConfirmed;
  return saved;
}

Result<void> PartialFile::remove_bytes(FileSystem& file_system) {
  close();
  return remove_partial_file(file_system, record_);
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
      file_system.open_file(get_path(), OpenMode::kRead).and_then([&](const auto& file) {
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

std::string PartialFile::get_path() const { return get_partial_path(record_.path, record_.id); }

}  // namespace roamlink
