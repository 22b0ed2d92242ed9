#include "transfer/staging_files.h"

#include "transfer/file_mover.h"
#include "transfer/file_names.h"
#include "transfer/partial_path.h"

namespace roamlink {
namespace {

/// Returns "" for a path of one component.
std::string_view remove_last_component(std::string_view path) {
  const std::size_t slash_index = path.rfind('/');
  return path.substr(0, slash_index == std::string_view::npos ? 0 : slash_index);
}

Result<void> remove_from_chain(FileSystem& file_system, const std::string& root,
                               const TransferRecord& record) {
  return open_staging_chain(file_system, root, record).and_then([&](const auto& chain) {
    Result<void> result;
    if (!chain) return result;
    for (const std::shared_ptr<Directory>& directory : chain->get_directories()) {
      result = result.and_then([&] { return remove_staging_files(*directory, record.id); });
    }
    return result;
  });
}

/// The rename of a file system without RENAME_NOREPLACE is a link and an unlink, and a power loss
/// can leave both names too.
Result<bool> has_both_names(const RenameEvidence& evidence, const TransferRecord& record) {
  if (!evidence.final_directory) return false;
  const Result<FileInfo> partial = evidence.staging_directory->get_info(get_partial_name(record.id));
  const Result<FileInfo> target =
      evidence.final_directory->get_info(std::string(get_base_name(record.stored_name)));
  if (!partial) return tl::unexpected(partial.error());
  if (target) return partial->device == target->device && partial->inode == target->inode;
  const ErrorCode code = target.error().code;
  if (code == ErrorCode::kNotFound || code == ErrorCode::kInvalidArgument) return false;
  return tl::unexpected(target.error());
}

}  // namespace

std::string_view get_directory_part(const TransferRecord& record) {
  if (record.kind == TransferKind::kStream) return {};
  return record.kind == TransferKind::kFile ? remove_last_component(record.name) : record.name;
}

Result<std::optional<DirectoryChain>> open_staging_chain(FileSystem& file_system,
                                                         const std::string& root,
                                                         const TransferRecord& record) {
  const bool has_final_name = !record.stored_name.empty() && !record.stored_name.starts_with('/');
  Result<DirectoryChain> chain =
      DirectoryChain::open(file_system, root,
                           has_final_name ? std::string(remove_last_component(record.stored_name))
                                          : get_preferred_path(get_directory_part(record)));
  if (chain) return std::move(*chain);
  if (chain.error().code == ErrorCode::kNotFound) return std::nullopt;
  return tl::unexpected(chain.error());
}

Result<void> create_intent_marker(Directory& directory, TransferId id) {
  return directory.open_file(get_intent_marker_name(id), OpenMode::kWrite)
      .and_then([&](const auto& /*file*/) { return directory.sync(); });
}

Result<void> remove_intent_marker(Directory& directory, TransferId id) {
  return remove_if_present(directory, get_intent_marker_name(id)).and_then([&](bool was_present) {
    return was_present ? directory.sync() : Result<void>();
  });
}

Result<void> remove_staging_files(Directory& directory, TransferId id) {
  const std::string name = get_partial_name(id);
  const bool had_copy = directory.remove_file(FileMover::get_copy_name(name)).has_value();
  return remove_intent_marker(directory, id)
      .and_then([&] { return remove_if_present(directory, name); })
      .map([&](bool was_present) {
        if (was_present || had_copy) std::ignore = directory.sync();
      });
}

Result<void> remove_staging_files(FileSystem& file_system, const TransferRecord& record) {
  if (record.stored_name.starts_with('/')) {
    std::ignore = remove_from_chain(file_system, record.stored_name, record);
  }
  return remove_from_chain(file_system, record.path, record);
}

Result<RenameEvidence> inspect_rename(FileSystem& file_system, const std::string& root,
                                      const TransferRecord& record) {
  using State = RenameEvidence::State;
  RenameEvidence evidence;
  const auto opened = open_staging_chain(file_system, root, record);
  if (!opened) return tl::unexpected(opened.error());
  if (!*opened) return evidence;
  const DirectoryChain& chain = **opened;
  if (chain.get_relative_path() == remove_last_component(record.stored_name)) {
    evidence.final_directory = chain.get_directories().back();
  }
  const auto partial_directory = chain.find_entry(get_partial_name(record.id));
  if (!partial_directory) return tl::unexpected(partial_directory.error());
  if (*partial_directory) {
    evidence.staging_directory = *partial_directory;
    return has_both_names(evidence, record).map([&](bool is_renamed) {
      evidence.state = is_renamed ? State::kRenamed : State::kNotRenamed;
      return evidence;
    });
  }
  return chain.find_entry(get_intent_marker_name(record.id)).map([&](const auto& directory) {
    evidence.staging_directory = directory;
    if (directory) {
      const bool is_atomic = file_system.has_atomic_rename(directory->get_path());
      evidence.state = is_atomic ? State::kRenamed : State::kPossiblyLost;
    }
    return evidence;
  });
}

}  // namespace roamlink
