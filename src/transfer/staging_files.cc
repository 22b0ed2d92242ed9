#include "transfer/staging_files.h"

#include <fmt/format.h>

#include <charconv>

#include "transfer/file_mover.h"
#include "transfer/file_names.h"
#include "transfer/partial_path.h"

namespace roamlink {
namespace {

constexpr std::string_view kIntentMarkerExtension = ".intent";

/// Returns "" for a path of one component.
std::string_view remove_last_component(std::string_view path) {
  const std::size_t slash_index = path.rfind('/');
  return path.substr(0, slash_index == std::string_view::npos ? 0 : slash_index);
}

Result<void> remove_intent_marker(Directory& directory, TransferId id) {
  return remove_if_present(directory, get_intent_marker_name(id)).and_then([&](bool was_present) {
    return was_present ? directory.sync() : Result<void>();
  });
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
  // Releases before 0.4.0 renamed the partial file itself.
  Directory& directory = *evidence.staging_directory;
  const Result<FileInfo> partial =
      directory.get_info(get_ready_name(record.id)).or_else([&](const Error& /*error*/) {
        return directory.get_info(get_partial_name(record.id));
      });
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

std::string get_ready_name(TransferId id) {
  return std::string(kPartialFilePrefix) + to_string(id) + ".ready";
}

Result<std::shared_ptr<Directory>> find_staged_file(const DirectoryChain& chain, TransferId id) {
  auto directory = chain.find_entry(get_ready_name(id));
  return directory && !*directory ? chain.find_entry(get_partial_name(id)) : directory;
}

std::string get_intent_marker_name(TransferId id) {
  return fmt::format("{}{}{}", kPartialFilePrefix, to_string(id), kIntentMarkerExtension);
}

std::vector<TransferId> list_intent_markers(FileSystem& file_system, const std::string& directory) {
  std::vector<TransferId> ids;
  for (const std::string& name :
       file_system.list_directory(directory).value_or(std::vector<std::string>())) {
    if (!name.starts_with(kPartialFilePrefix) || !name.ends_with(kIntentMarkerExtension)) continue;
    std::uint64_t value = 0;
    std::from_chars(&name[kPartialFilePrefix.size()], &name.back(), value, 16);
    ids.push_back(TransferId{value});
  }
  return ids;
}

Result<void> create_intent_marker(Directory& directory, TransferId id) {
  const std::string name = get_intent_marker_name(id);
  // The content has no meaning, and a link is cheaper than a new inode.
  if (directory.link_file(get_partial_name(id), name)) return {};
  return directory.open_file(name, OpenMode::kWrite).map([](const auto& /*file*/) {});
}

Result<void> restore_partial_file(Directory& directory, TransferId id) {
  const std::string ready_name = get_ready_name(id);
  return remove_intent_marker(directory, id)
      .and_then([&] { return check_existence(directory, ready_name); })
      .and_then([&](bool has_ready_file) -> Result<void> {
        if (!has_ready_file) return {};
        Result<void> result = directory.rename_file(ready_name, directory, get_partial_name(id));
        // An interrupted rename can leave both names.
        if (!result && result.error().code == ErrorCode::kAlreadyExists) {
          result = directory.remove_file(ready_name);
        }
        return result.and_then([&] { return directory.sync(); });
      });
}

Result<void> remove_staging_files(Directory& directory, TransferId id) {
  Result<void> result = remove_intent_marker(directory, id);
  const std::string partial_name = get_partial_name(id);
  bool has_removed = false;
  for (const std::string& name :
       {get_ready_name(id), partial_name, FileMover::get_copy_name(partial_name)}) {
    result = result.and_then([&] { return remove_if_present(directory, name); })
                 .map([&](bool was_present) { has_removed |= was_present; });
  }
  if (has_removed) std::ignore = directory.sync();
  return result;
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
  const bool has_intent = !record.stored_name.empty();
  RenameEvidence evidence{.state = has_intent ? State::kUnknown : State::kNotRenamed};
  const auto opened = open_staging_chain(file_system, root, record);
  if (!opened) return tl::unexpected(opened.error());
  if (!*opened) return evidence;
  const DirectoryChain& chain = **opened;
  if (has_intent && chain.get_relative_path() == remove_last_component(record.stored_name)) {
    evidence.final_directory = chain.get_directories().back();
  }
  const auto partial_directory = find_staged_file(chain, record.id);
  if (!partial_directory) return tl::unexpected(partial_directory.error());
  if (*partial_directory) {
    evidence.staging_directory = *partial_directory;
    return has_both_names(evidence, record).map([&](bool is_renamed) {
      evidence.state = is_renamed ? State::kRenamed : State::kNotRenamed;
      return evidence;
    });
  }
  if (!has_intent) return evidence;
  const auto marker_directory = chain.find_entry(get_intent_marker_name(record.id));
  if (!marker_directory) return tl::unexpected(marker_directory.error());
  // Only a power loss or a removed card loses a rename, and either ends the mount.
  const auto has_same_mount = [&](const std::string& path) {
    return record.rename_mount_id != 0 && record.rename_mount_id == file_system.get_mount_id(path);
  };
  if (*marker_directory) {
    evidence.staging_directory = *marker_directory;
    const std::string& path = evidence.staging_directory->get_path();
    const bool is_intact = file_system.has_atomic_rename(path) || has_same_mount(path);
    evidence.state = is_intact ? State::kRenamed : State::kPossiblyLost;
  } else if (record.source_stamp != 0 && has_same_mount(root) &&
             !check_existence(file_system, join_path(root, record.stored_name)).value_or(true)) {
    // Release 0.3.0 had no marker, and stored the mount id only after the rename.
    evidence.staging_directory = chain.get_directories().front();
    evidence.state = State::kRenamed;
  }
  return evidence;
}

}  // namespace roamlink
