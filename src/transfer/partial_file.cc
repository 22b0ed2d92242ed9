#include "transfer/partial_file.h"

#include <fmt/format.h>

#include "transfer/file_names.h"
#include "transfer/final_path.h"
#include "transfer/partial_path.h"

namespace roamlink {
namespace {

TransferError to_receiver_error(const Error& error) {
  const bool is_full = error.code == ErrorCode::kLimitExceeded;
  return {is_full ? TransferFailure::kDiskFull : TransferFailure::kReceiverIoError, error.message};
}

}  // namespace

void PartialFile::close() {
  file_.reset();
  hasher_.reset();
}

TransferResult<bool> PartialFile::open(FileSystem& file_system, const std::string& directory) {
  if (auto published = publish(file_system); !published) return tl::unexpected(published.error());
  if (record_.phase != RecordPhase::kTransferring) return true;
  auto is_done = (file_ ? Result<void>() : open_file(file_system, directory)).and_then([&] {
    return verify_stored_bytes(file_system);
  });
  if (!is_done) close();
  return is_done.map_error(to_receiver_error);
}

Result<void> PartialFile::open_file(FileSystem& file_system, const std::string& directory) {
  // The record precedes the partial file, so that no partial file is left without one.
  return record_file_.get_store()
      .prepare_directory(file_system, directory)
      .and_then([&] {
        if (record_.path != directory) move_to_directory(file_system, directory);
        return save_record(file_system, record_);
      })
      .and_then([&] { return file_system.open_file(get_path(), OpenMode::kWrite); })
      .and_then([&](std::unique_ptr<File> file) {
        file_ = std::move(file);
        hasher_.emplace();
        return file_system.sync_directory(directory);
      });
}

/// Follows a change of the receive directory. Bytes on another file system are reported as lost.
void PartialFile::move_to_directory(FileSystem& file_system, const std::string& directory) {
  const Result<void> moved =
      file_system.rename_file(get_path(), get_partial_path(directory, record_.id));
  // The target exists if both paths name the same directory.
  if (!moved && moved.error().code != ErrorCode::kAlreadyExists) {
    std::ignore = file_system.remove_file(get_path());
  }
  record_.path = directory;
  std::ignore = record_file_.remove(file_system);  // Its slots are sized for the old path.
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
      .and_then([&] { return check_free_space(file_system); })
      .map([] { return true; });
}

Result<void> PartialFile::check_free_space(FileSystem& file_system) const {
  return file_system.get_free_bytes(record_.path).and_then([&](auto free_size) -> Result<void> {
    if (record_.acknowledged.size + free_size >= record_.size) return {};
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("{} has {} free bytes, {} are required", record_.path, free_size,
                                  record_.size - record_.acknowledged.size));
  });
}

TransferResult<void> PartialFile::append(FileSystem& file_system,
                                         std::span<const SharedBytes> parts,
                                         const std::optional<PrefixDigest>& final_digest) {
  if (!file_) return {};
  Result<void> result;
  for (const SharedBytes& part : parts) {
    result = result.and_then([&] { return file_->write(hasher_->get_size(), part.view); });
    hasher_->append(part.view);
  }
  TransferRecord record = record_;
  record.acknowledged = hasher_->get_digest();
  record.size = std::max(record.size, record.acknowledged.size);
  if (final_digest) {
    if (*final_digest != record.acknowledged) {
      abandon(file_system, TransferFailure::kHashMismatch, /*keeps_bytes=*/false);
      return {};
    }
    record.is_size_final = true;
    record.phase =
        record.kind == TransferKind::kStream ? RecordPhase::kCompleted : RecordPhase::kPublishing;
  }
  result = result.and_then([&] { return file_->sync(); });
  if (final_digest) close();
  result = result.and_then([&] {
    return record.phase == RecordPhase::kPublishing ? publish_record(file_system, std::move(record))
                                                    : save_record(file_system, std::move(record));
  });
  if (!result) close();
  return result.map_error(to_receiver_error);
}

TransferResult<void> PartialFile::publish(FileSystem& file_system) {
  if (record_.phase != RecordPhase::kPublishing) return {};
  return publish_record(file_system, record_).map_error(to_receiver_error);
}

/// Delivers the verified transfer `record`, unless an interrupted rename already did.
Result<void> PartialFile::publish_record(FileSystem& file_system, TransferRecord record) {
  if (record.kind == TransferKind::kDirectory)
    return publish_directory(file_system, std::move(record));
  const std::string final_path = fmt::format("{}/{}", record.path, record.stored_name);
  const Result<FileInfo> partial = file_system.get_info(get_path());
  const Result<FileInfo> target = file_system.get_info(final_path);
  if (!partial && partial.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(partial.error());
  }
  const auto is_whole = [&](const Result<FileInfo>& info) {
    return info && info->type == FileType::kRegular && info->size == record.size;
  };
  // Without a journal, a power loss can leave both names.
  if (is_whole(target) && (!partial || partial->inode == target->inode)) {
    return file_system.sync_directory(get_parent_path(final_path))
        .and_then([&] { return partial ? file_system.remove_file(get_path()) : Result<void>(); })
        .and_then([&] { return file_system.sync_directory(record_.path); })
        .and_then([&] { return save_phase(file_system, RecordPhase::kCompleted); });
  }
  if (is_whole(partial)) return move_to_final_path(file_system, std::move(record));
  // The next `open` finds that the bytes are lost.
  record.phase = RecordPhase::kTransferring;
  record.stored_name.clear();
  return save_record(file_system, std::move(record));
}

Result<void> PartialFile::publish_directory(FileSystem& file_system, TransferRecord record) {
  std::ignore = file_system.remove_file(get_path());
  // This also syncs the removal.
  return create_stored_directories(file_system, record.path, record.name)
      .and_then([&](const std::string& path) {
        record.stored_name = path.substr(record.path.size() + 1);
        record.phase = RecordPhase::kCompleted;
        return save_record(file_system, std::move(record));
      });
}

Result<void> PartialFile::move_to_final_path(FileSystem& file_system, TransferRecord record) {
  const std::string_view base_name = get_base_name(record.name);
  const Result<std::string> parent = create_stored_directories(
      file_system, record.path, record.name.substr(0, record.name.size() - base_name.size()));
  if (!parent) return tl::unexpected(parent.error());
  const auto rename_partial_file = [&](const std::string& path) {
    record.stored_name = path.substr(record.path.size() + 1);
    return save_record(file_system, record).and_then([&] {
      return file_system.rename_file(get_path(), path);
    });
  };
  return create_stored_file(file_system, *parent, base_name, rename_partial_file)
      .and_then([&] { return file_system.sync_directory(*parent); })
      .and_then([&] {
        return *parent == record_.path ? Result<void>() : file_system.sync_directory(record_.path);
      })
      .and_then([&] { return save_phase(file_system, RecordPhase::kCompleted); });
}

void PartialFile::abandon(FileSystem& file_system, TransferFailure failure, bool keeps_bytes) {
  close();
  std::ignore = publish(file_system);
  if (record_.phase == RecordPhase::kCompleted || record_.phase == RecordPhase::kConfirmed) return;
  // If the save fails, the transfer is still refused until the next start.
  record_.phase = RecordPhase::kFailed;
  record_.failure = failure;
  std::ignore = record_file_.save(file_system, record_);
  if (!keeps_bytes) std::ignore = file_system.remove_file(get_path());
}

void PartialFile::confirm(FileSystem& file_system) {
  // If the save fails, the event repeats after the next start.
  if (save_phase(file_system, RecordPhase::kConfirmed) && record_.kind == TransferKind::kStream) {
    std::ignore = file_system.remove_file(get_path());
  }
  record_.phase = RecordPhase::kConfirmed;
}

void PartialFile::remove(FileSystem& file_system) {
  close();
  if (file_system.remove_file(get_path())) std::ignore = file_system.sync_directory(record_.path);
  std::ignore = record_file_.remove(file_system);
}

TransferResult<Bytes> PartialFile::read(FileSystem& file_system, std::uint64_t offset,
                                        std::size_t size) const {
  Bytes data(size);
  return file_system.open_file(get_path(), OpenMode::kRead)
      .and_then([&](const auto& file) { return read_exactly(*file, offset, data); })
      .map([&] { return std::move(data); })
      .map_error(to_receiver_error);
}

Result<void> PartialFile::save_record(FileSystem& file_system, TransferRecord record) {
  return record_file_.save(file_system, record).map([&] { record_ = std::move(record); });
}

Result<void> PartialFile::save_phase(FileSystem& file_system, RecordPhase phase) {
  TransferRecord record = record_;
  record.phase = phase;
  return save_record(file_system, std::move(record));
}

Result<void> PartialFile::reset_progress(FileSystem& file_system) {
  TransferRecord record = record_;
  record.acknowledged = {};
  return save_record(file_system, std::move(record));
}

std::string PartialFile::get_path() const { return get_partial_path(record_.path, record_.id); }

}  // namespace roamlink
