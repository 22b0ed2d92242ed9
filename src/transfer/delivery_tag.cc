#include "transfer/delivery_tag.h"

#include <algorithm>

#include "transfer/extended_file.h"
#include "transfer/file_names.h"

namespace roamlink {
namespace {

Bytes encode_tag(TransferId id, const ContentHash& hash) {
  Bytes tag(hash.begin(), hash.end());
  for (int shift = 56; shift >= 0; shift -= 8) {
    tag.push_back(static_cast<std::uint8_t>(to_underlying(id) >> shift));
  }
  return tag;
}

/// Returns the hash in the tag of the file `name`, if that tag belongs to the transfer `id`.
std::optional<ContentHash> read_tagged_hash(Directory& directory, const std::string& name,
                                            TransferId id) {
  const auto file = directory.open_file(name, OpenMode::kRead);
  auto* const extended = file ? dynamic_cast<ExtendedFile*>(file->get()) : nullptr;
  const Bytes tag = extended == nullptr ? Bytes() : extended->get_tag();
  ContentHash hash{};
  std::copy_n(tag.begin(), std::min(tag.size(), hash.size()), hash.begin());
  return tag == encode_tag(id, hash) ? std::optional(hash) : std::nullopt;
}

}  // namespace

void write_delivery_tag(File& file, const TransferRecord& record) {
  auto* const extended = dynamic_cast<ExtendedFile*>(&file);
  if (extended != nullptr) extended->set_tag(encode_tag(record.id, record.acknowledged.hash));
}

std::optional<TaggedFile> find_tagged_file(Directory& directory, const TransferRecord& record) {
  for (unsigned collision_count = 0;; ++collision_count) {
    std::string name =
        make_stored_name(get_base_name(record.name), NameForm::kOriginal, collision_count);
    const Result<FileInfo> info = directory.get_info(name);
    if (!info) return std::nullopt;
    if (info->type != FileType::kRegular || info->size != record.size) continue;
    if (const auto hash = read_tagged_hash(directory, name, record.id)) {
      return TaggedFile{std::move(name), {record.size, *hash}};
    }
  }
}

}  // namespace roamlink
