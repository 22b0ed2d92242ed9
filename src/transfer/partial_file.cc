#include "transfer/partial_file.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "transfer/file_names.h"
#include "transfer/partial_path.h"

namespace roamlink {
namespace {

/// The most alternatives that are tried for one name.
constexpr unsigned kMaxCollisionCount = 100'000;

TransferError to_receiver_error(const Error& error) {
  const bool is_full = error.code == ErrorCode::kLimitExceeded;
  return {is_full ? TransferFailure::kDiskFull : TransferFailure::kReceiverIoError, error.message};
}

/// Returns the first stored form of `component` that is unused in `directory` or, if
/// `is_directory`, is a directory. A symbolic link is neither, so none is ever followed.
Result<std::string> choose_stored_name(FileSystem& file_system, const std::string& directory,
                                       std::string_view component, bool is_directory) {
  for (unsigned collision_count = 0; collision_count < kMaxCollisionCount; ++collision_count) {
    std::string name = make_stored_name(component, collision_count);
    const Result<FileInfo> info = file_system.get_info(fmt::format("{}/{}", directory, name));
    if (!info && info.error().code != ErrorCode::kNotFound) return tl::unexpected(info.error());
    if (!info || (is_directory && info->type == FileType::kDirectory)) return name;
  }
  return make_error(ErrorCode::kIo, fmt::format("{} already has {} entries named like {}",
                                                directory, kMaxCollisionCount, component));
}

/// Durably creates the directories of `record.name` and returns the relative final path.
Result<std::string> prepare_final_path(FileSystem& file_system, const TransferRecord& record) {
  const std::vector<std::string> components = absl::StrSplit(record.name, '/');
  std::string path = record.path;
  for (const std::string& component : components) {
    const bool is_directory =
        record.kind == TransferKind::kDirectory || &component != &components.back();
    auto name = choose_stored_name(file_system, path, component, is_directory);
    if (!name) return name;
    const std::string parent = std::exchange(path, fmt::format("{}/{}", path, *name));
    if (!is_directory) break;
    // An existing directory is synced too, because a killed process may have created it.
    auto created = file_system.create_directory(path);
    if (created || created.error().code == ErrorCode::kAlreadyExists) {
      created = file_system.sync_directory(parent);
    }
    if (!created) return tl::unexpected(created.error());
  }
  return path.substr(record.path.size() + 1);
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
  TransferRecord record = record_;
  if (record.path != directory) {
    std::ignore = file_system.remove_file(get_path());
    record.path = directory;
    record.acknowledged = {};
    std::ignore = record_file_.remove(file_system);  // Its slots are sized for the old path.
  }
  // The record precedes the partial file, so that no partial file is left without one.
  return save_record(file_system, std::move(record))
      .and_then([&] { return create_directories(file_system, directory); })
      .and_then([&] { return file_system.open_file(get_path(), OpenMode::kWrite); })
      .and_then([&](std::unique_ptr<File> file) {
        file_ = std::move(file);
        hasher_.emplace();
        return file_system.sync_directory(directory);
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
  result = result.and_then([&] { return file_->sync(); }).and_then([&] {
    return save_record(file_system, std::move(record));
  });
  if (!result || final_digest) close();
  return result.map_error(to_receiver_error).and_then([&] { return publish(file_system); });
}

TransferResult<void> PartialFile::publish(FileSystem& file_system) {
  if (record_.phase != RecordPhase::kPublishing) return {};
  Result<void> result = recover_final_path(file_system);
  while (result && record_.phase == RecordPhase::kPublishing) {
    result = move_to_final_path(file_system);
  }
  return result.map_error(to_receiver_error);
}

/// Leaves RecordPhase::kPublishing if an interrupted rename took effect or the bytes are lost.
Result<void> PartialFile::recover_final_path(FileSystem& file_system) {
  if (record_.kind == TransferKind::kDirectory) return {};
  const std::string final_path = fmt::format("{}/{}", record_.path, record_.stored_name);
  const Result<FileInfo> partial = file_system.get_info(get_path());
  const Result<FileInfo> target = file_system.get_info(final_path);
  if (!partial && partial.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(partial.error());
  }
  const auto is_whole = [&](const Result<FileInfo>& info) {
    return info && info->type == FileType::kRegular && info->size == record_.size;
  };
  // Without a journal, a power loss can leave both names.
  if (is_whole(target) && (!partial || partial->inode == target->inode)) {
    return file_system.sync_directory(get_parent_path(final_path))
        .and_then([&] { return partial ? file_system.remove_file(get_path()) : Result<void>(); })
        .and_then([&] { return file_system.sync_directory(record_.path); })
        .and_then([&] { return save_phase(file_system, RecordPhase::kCompleted); });
  }
  // The next `open` finds that the bytes are lost.
  return is_whole(partial) ? Result<void>() : save_phase(file_system, RecordPhase::kTransferring);
}

/// Stays in RecordPhase::kPublishing if another process takes the chosen name first.
Result<void> PartialFile::move_to_final_path(FileSystem& file_system) {
  TransferRecord record = record_;
  Result<void> result = prepare_final_path(file_system, record).and_then([&](std::string name) {
    record.stored_name = std::move(name);
    return save_record(file_system, std::move(record));
  });
  if (!result) return result;
  const std::string final_path = fmt::format("{}/{}", record_.path, record_.stored_name);
  const std::string parent = get_parent_path(final_path);
  if (record_.kind == TransferKind::kDirectory) {
    std::ignore = file_system.remove_file(get_path());
  } else {
    result = file_system.rename_file(get_path(), final_path);
    if (!result && result.error().code == ErrorCode::kAlreadyExists) return {};
  }
  return result.and_then([&] { return file_system.sync_directory(parent); })
      .and_then([&] {
        return parent == record_.path ? Result<void>() : file_system.sync_directory(record_.path);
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
