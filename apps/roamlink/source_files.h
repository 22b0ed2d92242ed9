#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "roamlink/error.h"

namespace roamlink {

/// A regular file or an empty directory to send.
struct SourceFile {
  std::string path;  ///< Canonical, so that every spelling resumes the same transfer.
  std::string name;  ///< The path below the receive directory.
  std::uint64_t size_bytes = 0;
  std::uint64_t modification_time_ns = 0;
};

struct SourceList {
  std::vector<SourceFile> files;
  /// One message for each entry of a directory that cannot be sent.
  std::vector<std::string> omissions;
};

/// Expands the FILE arguments of `send`. Fails if any file is missing or unreadable. Symbolic links
/// are followed in `arguments`; inside a directory, they and special files are omissions, because
/// a link may point to a file that the user did not mean to send.
[[nodiscard]] Result<SourceList> list_source_files(const std::vector<std::string>& arguments);

}  // namespace roamlink
