#include "virtual_storage/virtual_file_system.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "crypto/random_sources.h"
#include "transfer/file_names.h"

namespace roamlink {
namespace {

bool is_root(const std::string& path) { return path == "/" || path == "."; }

tl::unexpected<Error> make_missing_error(const std::string& path) {
  return make_error(ErrorCode::kNotFound, fmt::format("{} does not exist", path));
}

tl::unexpected<Error> make_no_space_error() {
  return make_error(ErrorCode::kLimitExceeded, "no space left on the virtual disk");
}

/// Returns what a power loss leaves of the unsynced writes to `node`.
SparseContent tear_content(const VirtualFileSystem::Node& node, SeededRandom& random) {
  const SparseContent& current = node.content;
  SparseContent torn = node.durable_content;
  const std::uint64_t old_size = torn.get_size();
  switch (random() % 3) {
    case 0:
      return torn;
    case 1:
      return current;
    default:
      // The new size with only some of the new bytes.
      const std::uint64_t begin = current.get_size() > old_size ? old_size : 0;
      Bytes data(random() % (current.get_size() - begin + 1));
      current.read(begin, data);
      torn.write(begin, data);
      torn.resize(current.get_size());
      return torn;
  }
}

void invert_content_byte(SparseContent& content, std::uint64_t offset) {
  Bytes byte(1);
  content.read(offset, byte);
  byte[0] ^= 0xff;
  content.write(offset, byte);
}

}  // namespace

class VirtualFileSystem::OpenFile final : public File {
 public:
  OpenFile(VirtualFileSystem& file_system, std::shared_ptr<Node> node)
      : file_system_(file_system), node_(std::move(node)) {}

  Result<std::size_t> read(std::uint64_t offset, MutableByteView output) override {
    if (node_->unreadable_offset >= offset && node_->unreadable_offset < offset + output.size()) {
      return make_error(ErrorCode::kIo, "a block of the virtual disk is unreadable");
    }
    file_system_.read_size_ += output.size();
    return node_->content.read(offset, output);
  }

  Result<void> write(std::uint64_t offset, ByteView data) override {
    const std::uint64_t size = file_system_.is_copy_on_write_ ? offset : node_->content.get_size();
    if (offset + data.size() > size + file_system_.get_free_bytes({}).value()) {
      return make_no_space_error();
    }
    return file_system_.begin_operation().map([&] {
      node_->content.write(offset, data);
      file_system_.mark_modified(*node_);
    });
  }

  Result<void> truncate(std::uint64_t size) override {
    return file_system_.begin_operation().map([&] {
      node_->content.resize(size);
      file_system_.mark_modified(*node_);
    });
  }

  Result<void> sync() override {
    return file_system_.begin_operation().map([&] {
      node_->durable_content = node_->content;
      node_->is_synced = true;
      ++file_system_.sync_count_;
    });
  }

  Result<FileInfo> get_info() override { return describe_node(*node_); }

  void drop_cache() override {
    const std::optional<std::uint64_t> offset = std::exchange(node_->damaged_offset, std::nullopt);
    if (offset) invert_content_byte(node_->content, *offset);
  }

 private:
  VirtualFileSystem& file_system_;
  std::shared_ptr<Node> node_;
};

Result<std::unique_ptr<File>> VirtualFileSystem::open_file(const std::string& path, OpenMode mode) {
  if (auto readable = check_readable(path); !readable) return tl::unexpected(readable.error());
  if (!entries_.contains(path)) {
    if (mode == OpenMode::kRead) return make_missing_error(path);
    if (empty_files_need_space_ && get_free_bytes({}).value() == 0) return make_no_space_error();
    const auto allowed = check_new_entry(path).and_then([&] { return begin_operation(); });
    if (!allowed) return tl::unexpected(allowed.error());
    change_entries({.added_path = path, .node = create_node(FileType::kRegular)});
  }
  return std::make_unique<OpenFile>(*this, entries_.at(path));
}

Result<FileInfo> VirtualFileSystem::get_info(const std::string& path) {
  if (auto readable = check_readable(path); !readable) return tl::unexpected(readable.error());
  if (is_root(path)) return FileInfo{.type = FileType::kDirectory};
  const Node* node = find_node(path);
  if (node == nullptr) return make_missing_error(path);
  return describe_node(*node);
}

Result<std::vector<std::string>> VirtualFileSystem::list_directory(const std::string& path) {
  return get_info(path).map([&](const FileInfo& /*info*/) {
    std::vector<std::string> names;
    for (const auto& [entry, node] : entries_) {
      if (get_parent_path(entry) == path) names.emplace_back(get_base_name(entry));
    }
    return names;
  });
}

Result<void> VirtualFileSystem::create_directory(const std::string& path,
                                                 DirectoryAccess /*access*/) {
  return check_new_entry(path).and_then([&] { return begin_operation(); }).map([&] {
    change_entries({.added_path = path, .node = create_node(FileType::kDirectory)});
  });
}

Result<void> VirtualFileSystem::sync_directory(const std::string& path) {
  return begin_operation().map([&] {
    ++sync_count_;
    const auto is_in_directory = [&](const std::string& entry) {
      return !entry.empty() && get_parent_path(entry) == path;
    };
    std::vector<EntryChange> remaining;
    for (EntryChange& change : unsynced_changes_) {
      if (is_in_directory(change.added_path) || is_in_directory(change.removed_path)) {
        apply_change(change, durable_entries_);
      } else {
        remaining.push_back(std::move(change));
      }
    }
    unsynced_changes_ = std::move(remaining);
  });
}

Result<void> VirtualFileSystem::sync_file_system(const std::string& /*directory*/) {
  return begin_operation().map([&] {
    ++sync_count_;
    for (const EntryChange& change : std::exchange(unsynced_changes_, {})) {
      apply_change(change, durable_entries_);
    }
    for (const auto& [path, node] : entries_) {
      if (!std::exchange(node->is_synced, true)) node->durable_content = node->content;
    }
  });
}

Result<void> VirtualFileSystem::replace_file(const std::string& source, const std::string& target) {
  if (!entries_.contains(source)) return make_missing_error(source);
  return begin_operation().map([&] { change_entries({source, target, entries_.at(source)}); });
}

Result<void> VirtualFileSystem::rename_file(const std::string& source, const std::string& target) {
  if (!entries_.contains(source)) return make_missing_error(source);
  if (source.starts_with(mount_prefix_) != target.starts_with(mount_prefix_)) {
    return make_error(ErrorCode::kIo, fmt::format("{} is on another mount", target));
  }
  return check_new_entry(target).and_then([&] { return begin_operation(); }).map([&] {
    change_entries({source, target, entries_.at(source)});
  });
}

Result<void> VirtualFileSystem::remove_file(const std::string& path) {
  if (!entries_.contains(path)) return make_missing_error(path);
  if (!undeletable_prefix_.empty() && path.starts_with(undeletable_prefix_)) {
    return make_error(ErrorCode::kIo, "cannot delete " + path);
  }
  return begin_operation().map([&] { change_entries({.removed_path = path}); });
}

std::optional<std::uint16_t> VirtualFileSystem::get_mount_depth(const std::string& directory) {
  if (!is_root(directory) && find_node(directory) == nullptr) return std::nullopt;
  if (mount_prefix_.empty() || !(directory + "/").starts_with(mount_prefix_)) return 0;
  return static_cast<std::uint16_t>(std::ranges::count(mount_prefix_, '/') - 1);
}

Result<std::uint64_t> VirtualFileSystem::get_free_bytes(const std::string& /*directory*/) {
  if (!capacity_bytes_) return std::numeric_limits<std::int64_t>::max();
  std::uint64_t used_size = 0;
  for (const auto& [path, node] : entries_) used_size += node->content.get_size();
  return *capacity_bytes_ - std::min(used_size, *capacity_bytes_);
}

std::vector<std::string> VirtualFileSystem::list_paths() const {
  std::vector<std::string> paths;
  paths.reserve(entries_.size());
  for (const auto& [path, node] : entries_) paths.push_back(path);
  return paths;
}

void VirtualFileSystem::put_file(const std::string& path, SparseContent content) {
  for (std::string entry = path; !is_root(entry); entry = get_parent_path(entry)) {
    std::shared_ptr<Node>& node = entries_[entry];
    if (!node) node = create_node(entry == path ? FileType::kRegular : FileType::kDirectory);
    durable_entries_[entry] = node;
  }
  Node& node = *entries_.at(path);
  mark_modified(node);
  node.durable_content = node.content = std::move(content);
  node.is_synced = true;
}

void VirtualFileSystem::set_modification_stamp(const std::string& path, std::uint64_t stamp) {
  entries_.at(path)->info.modification_stamp = stamp;
}

void VirtualFileSystem::invert_byte(const std::string& path, std::uint64_t offset) {
  invert_content_byte(entries_.at(path)->content, offset);
}

void VirtualFileSystem::damage_disk(const std::string& path, std::uint64_t offset) {
  entries_.at(path)->damaged_offset = offset;
}

const VirtualFileSystem::Node* VirtualFileSystem::find_node(const std::string& path) const {
  const auto found = entries_.find(path);
  return found == entries_.end() ? nullptr : found->second.get();
}

std::uint64_t VirtualFileSystem::get_durable_matching_size(const std::string& path,
                                                           std::uint64_t seed) const {
  for (std::string entry = path; !is_root(entry); entry = get_parent_path(entry)) {
    if (!durable_entries_.contains(entry)) return 0;
  }
  return durable_entries_.at(path)->durable_content.get_matching_size(seed);
}

void VirtualFileSystem::lose_power(std::uint64_t seed) {
  ++mount_id_;
  SeededRandom random(seed);
  for (EntryChange& change : std::exchange(unsynced_changes_, {})) {
    if (seed == 0 || random() % 2 == 0) continue;
    // Without a journal, a rename can leave both names.
    if (!change.added_path.empty() && random() % 2 == 0) change.removed_path.clear();
    if (!has_atomic_rename_ && !change.removed_path.empty() && random() % 2 == 0) {
      change.node.reset();
    }
    apply_change(change, durable_entries_);
  }
  entries_.clear();
  for (const auto& [path, node] : durable_entries_) {
    const std::string parent = get_parent_path(path);
    if (!is_root(parent) && !entries_.contains(parent)) continue;
    if (seed != 0 && !node->is_synced) node->durable_content = tear_content(*node, random);
    node->content = node->durable_content;
    node->is_synced = true;
    entries_[path] = node;
  }
  durable_entries_ = entries_;
}

VirtualFileSystem::Snapshot VirtualFileSystem::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [path, node] : durable_entries_) snapshot[path] = *node;
  return snapshot;
}

void VirtualFileSystem::restore_snapshot(const Snapshot& snapshot) {
  durable_entries_.clear();
  for (const auto& [path, node] : snapshot) durable_entries_[path] = std::make_shared<Node>(node);
  lose_power(0);
}

void VirtualFileSystem::change_entries(EntryChange change) {
  apply_change(change, entries_);
  unsynced_changes_.push_back(std::move(change));
}

void VirtualFileSystem::apply_change(const EntryChange& change, Entries& entries) {
  entries.erase(change.removed_path);
  if (change.node) entries[change.added_path] = change.node;
}

Result<void> VirtualFileSystem::begin_operation() {
  ++operation_count_;
  if (is_halted()) return make_error(ErrorCode::kIo, "the virtual disk is halted");
  if (is_read_only_ && operation_count_ > writable_limit_) {
    return make_error(ErrorCode::kIo, "the virtual disk is read-only");
  }
  return {};
}

Result<void> VirtualFileSystem::check_readable(const std::string& path) const {
  if (unreadable_prefix_.empty() || !path.starts_with(unreadable_prefix_)) return {};
  return make_error(ErrorCode::kIo, fmt::format("{} is unreadable", path));
}

Result<void> VirtualFileSystem::check_new_entry(const std::string& path) const {
  if (entries_.contains(path)) {
    return make_error(ErrorCode::kAlreadyExists, fmt::format("{} exists", path));
  }
  if (get_base_name(path).find_first_of(forbidden_characters_) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("{} has a forbidden character", path));
  }
  const std::string parent = get_parent_path(path);
  const Node* node = find_node(parent);
  if (is_root(parent) || (node != nullptr && node->info.type == FileType::kDirectory)) return {};
  return make_missing_error(parent);
}

std::shared_ptr<VirtualFileSystem::Node> VirtualFileSystem::create_node(FileType type) {
  auto node = std::make_shared<Node>(Node{.info = {.type = type, .inode = next_stamp_}});
  mark_modified(*node);
  return node;
}

void VirtualFileSystem::mark_modified(Node& node) {
  node.info.modification_stamp = node.info.change_stamp = next_stamp_++;
  node.is_synced = false;
}

FileInfo VirtualFileSystem::describe_node(const Node& node) {
  FileInfo info = node.info;
  info.size = node.content.get_size();
  return info;
}

}  // namespace roamlink
