#include "transfer/spool_writer.h"

#include <fmt/format.h>

#include "transfer/file_names.h"

namespace roamlink {

Result<ContentHash> SpoolWriter::append(FileSystem& file_system, const PrefixDigest& stored,
                                        ByteView data) {
  const auto check_directory = [&] {
    return store_->prepare_directory(file_system, store_->get_record_directory());
  };
  return (stored.size == 0 ? check_directory() : check_size(file_system, stored.size))
      .and_then([&] {
        return hasher_.get_size() == stored.size ? Result<void>()
                                                 : restore_hasher(file_system, stored);
      })
      .and_then([&] { return write_durably(file_system, path_, stored.size, data); })
      .and_then([&] {
        return stored.size == 0 ? file_system.sync_directory(get_parent_path(path_))
                                : Result<void>();
      })
      // After an unmount, the write may have reached a file below the mount point.
      .and_then(check_directory)
      .map([&] {
        hasher_.append(data);
        return hasher_.get_digest().hash;
      });
}

Result<void> SpoolWriter::check_size(FileSystem& file_system, std::uint64_t min_size) const {
  return file_system.get_info(path_).and_then([&](const FileInfo& info) -> Result<void> {
    if (info.size >= min_size) return {};
    // An older spool below the mount point is no sign of a changed one.
    return store_->prepare_directory(file_system, store_->get_record_directory())
        .and_then([&]() -> Result<void> {
          return make_error(
              ErrorCode::kCorruptData,
              fmt::format("{} has {} of the {} bytes written", path_, info.size, min_size));
        });
  });
}

Result<void> SpoolWriter::restore_hasher(FileSystem& file_system, const PrefixDigest& stored) {
  const auto file = file_system.open_file(path_, OpenMode::kRead);
  if (!file) return tl::unexpected(file.error());
  Result<ContentHasher> hasher = hash_prefix(**file, stored.size);
  if (!hasher) return tl::unexpected(hasher.error());
  if (stored.hash != ContentHash{} && hasher->get_digest() != stored) {
    return make_error(ErrorCode::kCorruptData,
                      fmt::format("{} differs from the {} bytes written", path_, stored.size));
  }
  hasher_ = std::move(*hasher);
  return {};
}

}  // namespace roamlink
