#include "transfer/source_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace roamlink {
namespace {

/// Fails unless `file` ends at `info.size`, which the files of /proc and /sys do not.
TransferResult<void> check_reported_size(File& file, const FileInfo& info,
                                         const std::string& path) {
  const std::uint64_t offset = info.size - std::min<std::uint64_t>(info.size, 1);
  std::array<std::uint8_t, 2> bytes{};
  const Result<std::size_t> size = file.read(offset, bytes);
  if (!size) return tl::unexpected(to_source_error(size.error()));
  if (offset + *size == info.size) return {};
  if (file.get_info().value_or(info).size != info.size) {
    return make_transfer_error(TransferFailure::kSourceChanged);
  }
  return make_transfer_error(
      TransferFailure::kSourceUnreadable,
      fmt::format("the content of {} does not have the {} bytes that its file system reports, so "
                  "only a copy of it can be sent",
                  path, info.size));
}

bool is_recorded_version(const FileInfo& info, const TransferRecord& record) {
  return info.size == record.size && info.modification_stamp == record.source_stamp;
}

}  // namespace

TransferError to_source_error(const Error& error) {
  const bool is_truncated = error.code == ErrorCode::kCorruptData;
  return {is_truncated ? TransferFailure::kSourceChanged : TransferFailure::kSourceUnreadable,
          error.message, error.code == ErrorCode::kNotFound};
}

TransferResult<TransferRecord> inspect_source(FileSystem& file_system, TransferRecord record) {
  auto file = file_system.open_file(record.path, OpenMode::kRead);
  const Result<FileInfo> info =
      file.and_then([](const auto& opened) { return opened->get_info(); });
  if (!info) return tl::unexpected(to_source_error(info.error()));
  if (info->type == FileType::kOther) {
    return make_transfer_error(TransferFailure::kSourceUnreadable,
                               fmt::format("{} is not a regular file", record.path));
  }
  const bool is_file = info->type == FileType::kRegular;
  if (auto checked =
          is_file ? check_reported_size(**file, *info, record.path) : TransferResult<void>();
      !checked) {
    return tl::unexpected(checked.error());
  }
  record.kind = is_file ? TransferKind::kFile : TransferKind::kDirectory;
  record.is_inspected = true;
  record.size = is_file ? info->size : 0;
  record.source_stamp = is_file ? info->modification_stamp : 0;
  return record;
}

TransferResult<bool> SourceReader::verify_prefix(FileSystem& file_system,
                                                 const PrefixDigest& prefix) {
  if (record_.kind == TransferKind::kDirectory) return true;
  if (!file_) {
    // An empty stream has no spool file yet.
    const bool is_stream = record_.kind == TransferKind::kStream;
    auto file = file_system.open_file(record_.path, is_stream ? OpenMode::kWrite : OpenMode::kRead);
    if (!file) {
      TransferError error = to_source_error(file.error());
      error.is_open_failure = true;
      return tl::unexpected(error);
    }
    file_ = std::move(*file);
    if (auto checked = check_metadata(); !checked) return tl::unexpected(checked.error());
  }
  auto is_done = hash_next_part(*file_, prefix.size, hasher_).map_error(to_source_error);
  if (is_done.value_or(false) && hasher_.get_digest() != prefix) {
    return make_transfer_error(
        TransferFailure::kSourceChanged,
        fmt::format("its first {} bytes differ from those already received", prefix.size));
  }
  return is_done;
}

TransferResult<SourceReader::Chunk> SourceReader::read_chunk(FileSystem& file_system,
                                                             std::size_t size, bool is_last,
                                                             const PrefixDigest& stored) {
  if (!file_) return Chunk{{}, hasher_.get_digest()};
  const SharedBuffer buffer = allocate_shared_bytes(size);
  const MutableByteView data(buffer.get(), size);
  const std::uint64_t offset = hasher_.get_size();
  const Result<void> result =
      record_.kind == TransferKind::kStream && stored.hash != ContentHash{}
          ? spool_reader_.read(*file_, stored, offset, size).map([&](const Bytes& bytes) {
              std::ranges::copy(bytes, data.begin());
            })
          : read_exactly(*file_, offset, data);
  const auto read = result.map_error(to_source_error).and_then([&] { return check_metadata(); });
  if (!read) return tl::unexpected(read.error());
  if (is_replaced(file_system)) return make_transfer_error(TransferFailure::kSourceChanged);
  hasher_.append(data);
  if (!is_last) return Chunk{{buffer, data}, std::nullopt};
  return verify_whole_source().map([&](bool is_done) {
    return Chunk{{buffer, data}, is_done ? std::optional(hasher_.get_digest()) : std::nullopt};
  });
}

TransferResult<void> SourceReader::check_metadata() {
  if (record_.kind == TransferKind::kStream) return {};
  const Result<FileInfo> info = file_->get_info();
  if (!info) return tl::unexpected(to_source_error(info.error()));
  if (!is_recorded_version(*info, record_)) {
    return make_transfer_error(TransferFailure::kSourceChanged);
  }
  return {};
}

bool SourceReader::is_replaced(FileSystem& file_system) const {
  if (record_.kind == TransferKind::kStream) return false;
  Result<FileInfo> info = file_system.get_info(record_.path);
  if (info && info->type != FileType::kRegular) {  // Only opening follows a symbolic link.
    info = file_system.open_file(record_.path, OpenMode::kRead).and_then([](const auto& file) {
      return file->get_info();
    });
  }
  return info && !is_recorded_version(*info, record_);
}

/// No time stamp reveals a write through a memory mapping. A stream has the hash of its writer.
TransferResult<bool> SourceReader::verify_whole_source() {
  if (record_.kind == TransferKind::kStream) return true;
  auto is_done =
      hash_next_part(*file_, hasher_.get_size(), verification_hasher_).map_error(to_source_error);
  if (is_done.value_or(false) && verification_hasher_.get_digest() != hasher_.get_digest()) {
    return make_transfer_error(TransferFailure::kSourceChanged);
  }
  return is_done;
}

}  // namespace roamlink
