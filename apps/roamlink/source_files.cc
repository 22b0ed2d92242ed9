#include "source_files.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "platform/transfer_storage/posix_file_system.h"
#include "roamlink/transfer_types.h"

namespace roamlink {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSpecialFileCause = "not a regular file or a directory";
constexpr std::string_view kLinkCause =
    "a symbolic link inside a directory is not followed; replace it with a copy, or move it out "
    "and name it as a FILE";

tl::unexpected<Error> make_source_error(const fs::path& path, std::string_view cause) {
  return make_error(ErrorCode::kIo, fmt::format("cannot send '{}': {}", path.string(), cause));
}

/// Throws `fs::filesystem_error`.
// NOLINTNEXTLINE(misc-no-recursion): kMaxTransferNameSize bounds the depth.
Result<void> append_sources(const fs::path& path, const fs::path& name, SourceList& list) {
  std::vector<SourceFile>& sources = list.files;
  if (access(path.c_str(), R_OK) != 0) {
    return make_source_error(path, std::generic_category().message(errno));
  }
  if (name.native().size() > kMaxTransferNameSize) {
    return make_source_error(path, fmt::format("the name exceeds {} bytes", kMaxTransferNameSize));
  }
  if (sources.size() == kMaxStoredTransferCount) {
    return make_source_error(
        path, fmt::format("more than {} files; send an archive instead", kMaxStoredTransferCount));
  }
  if (fs::is_regular_file(path)) {
    return PosixFileSystem().get_info(path).map([&](const FileInfo& info) {
      sources.push_back({path, name, info.size, info.modification_stamp});
    });
  }
  if (!fs::is_directory(path)) {
    return make_source_error(path, kSpecialFileCause);
  }
  std::vector<fs::directory_entry> entries(fs::directory_iterator(path), {});
  std::ranges::sort(entries);
  const std::size_t previous_count = sources.size();
  for (const fs::directory_entry& entry : entries) {
    if (entry.is_symlink() || !(entry.is_regular_file() || entry.is_directory())) {
      const std::string_view cause = entry.is_symlink() ? kLinkCause : kSpecialFileCause;
      list.omissions.push_back(make_source_error(entry.path(), cause).value().message);
    } else if (auto result = append_sources(entry, name / entry.path().filename(), list); !result) {
      return result;
    }
  }
  if (sources.size() == previous_count) {
    sources.push_back({path, name});
  }
  return {};
}

fs::path get_transfer_name(const fs::path& argument) {
  const fs::path path = fs::absolute(argument).lexically_normal();
  return (path.has_filename() ? path : path.parent_path()).filename();
}

}  // namespace

Result<SourceList> list_source_files(const std::vector<std::string>& arguments) {
  SourceList sources;
  for (const std::string& argument : arguments) {
    try {
      const fs::path path = fs::canonical(argument);
      if (Result<void> result = append_sources(path, get_transfer_name(argument), sources);
          !result) {
        return tl::unexpected(result.error());
      }
    } catch (const fs::filesystem_error& error) {
      return make_source_error(error.path1().empty() ? fs::path(argument) : error.path1(),
                               error.code().message());
    }
  }
  return sources;
}

}  // namespace roamlink
