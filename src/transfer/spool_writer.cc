#include "transfer/spool_writer.h"

#include <fmt/format.h>

#include "transfer/file_names.h"

namespace roamlink {

Result<ContentHash> SpoolWriter::append(FileSystem& file_system, const PrefixDigest& stored,
                                        ByteView data) {
  return (hasher_.get_size() == stored.size ? Result<void>() : restore_hasher(file_system, stored))
      .and_then([&] { return write_durably(file_system, path_, stored.size, data); })
      .and_then([&] {
        return stored.size == 0 ? file_system.sync_directory(get_parent_path(path_))
                                : Result<void>();
      })
      .map([&] {
        hasher_.append(data);
        return hasher_.get_digest().hash;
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
