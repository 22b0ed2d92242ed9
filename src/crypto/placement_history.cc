#include "crypto/placement_history.h"

#include <algorithm>
#include <utility>

#include "wire/extension_fields.h"

namespace roamlink {
namespace {

constexpr std::uint64_t kHistoryFieldType = 1;
/// An addition or a removal takes two entries.
constexpr std::size_t kMaxEntryCount = 16;
constexpr std::size_t kMaxEncodedEntrySize = 18;

struct HistoryEntry {
  std::uint64_t epoch = 0;  ///< Of the first map with this placement that the history knows.
  std::uint64_t placement_hash = 0;
};

std::uint64_t compute_placement_hash(const PoolMapContents& contents) {
  Digest digest{};
  for (const ServerInfo& server : contents.servers) {
    if (server.state == ServerState::kPending) continue;
    std::array<std::uint8_t, 2 * kMaxNameSize + 8> buffer{};
    ByteWriter writer(buffer);
    writer.write(server.id);
    writer.write(server.state);
    writer.write_sized_bytes(as_byte_view(server.name));
    writer.write_sized_bytes(as_byte_view(server.zone));
    digest = compute_hash({digest, writer.get_written()});
  }
  return ByteReader(digest).read<std::uint64_t>();
}

struct ExtensionFields {
  std::vector<HistoryEntry> history;
  ByteView other_fields;
  bool is_history_outdated = false;
};

/// The history is the first field. It is ignored if a release that does not maintain it has changed
/// the placement.
ExtensionFields decode_extension_fields(const PoolMapContents& contents) {
  ByteReader reader(contents.extension_fields);
  const std::uint64_t type = reader.read_varint();
  ByteReader entries(reader.read_sized_bytes(kMaxEntryCount * kMaxEncodedEntrySize));
  if (!reader.is_valid() || type != kHistoryFieldType) return {{}, contents.extension_fields};
  std::vector<HistoryEntry> history;
  while (entries.get_remaining_size() > 0) {
    history.push_back({entries.read_varint(), entries.read<std::uint64_t>()});
  }
  const bool is_outdated =
      !history.empty() && history.back().placement_hash != compute_placement_hash(contents);
  if (!entries.is_valid() || is_outdated) history.clear();
  return {std::move(history), reader.read_remaining(), is_outdated};
}

Bytes encode_extension_fields(const ExtensionFields& fields) {
  std::array<std::uint8_t, kMaxEntryCount * kMaxEncodedEntrySize> buffer{};
  ByteWriter entries(buffer);
  for (const HistoryEntry& entry :
       std::span(fields.history).last(std::min(fields.history.size(), kMaxEntryCount))) {
    entries.write_varint(entry.epoch);
    entries.write(entry.placement_hash);
  }
  constexpr std::size_t kMaxFieldHeaderSize = 3;
  Bytes encoded(kMaxFieldHeaderSize + entries.get_size() + fields.other_fields.size());
  ByteWriter writer(encoded);
  write_extension_field(writer, kHistoryFieldType, entries.get_written());
  writer.write_bytes(fields.other_fields);
  encoded.resize(writer.get_size());
  return encoded;
}

}  // namespace

bool has_same_placement(const PoolMapContents& first, const PoolMapContents& second) {
  return compute_placement_hash(first) == compute_placement_hash(second);
}

void replace_servers(PoolMapContents& contents, std::vector<ServerInfo> servers) {
  if (servers == contents.servers) return;
  ExtensionFields fields = decode_extension_fields(contents);
  if (fields.history.empty()) {
    fields.history.push_back({contents.epoch, compute_placement_hash(contents)});
  }
  contents.servers = std::move(servers);
  if (const std::uint64_t hash = compute_placement_hash(contents);
      hash != fields.history.back().placement_hash) {
    fields.history.push_back({contents.epoch + 1, hash});
  }
  contents.extension_fields = encode_extension_fields(fields);
}

Ancestry find_ancestry(const PoolMapContents& later, const PoolMapContents& earlier) {
  const std::vector<HistoryEntry> history = decode_extension_fields(later).history;
  if (history.empty()) return Ancestry::kNotRecorded;
  // A cancelled change repeats a placement, so an entry from before that of `earlier` is no match.
  // The first entry of a history does not say when its placement began.
  const ExtensionFields earlier_fields = decode_extension_fields(earlier);
  const std::vector<HistoryEntry>& earlier_history = earlier_fields.history;
  const std::uint64_t min_epoch = earlier_history.size() > 1 ? earlier_history.back().epoch : 0;
  const std::uint64_t hash = compute_placement_hash(earlier);
  if (std::ranges::any_of(history, [&](const HistoryEntry& entry) {
        return entry.placement_hash == hash && entry.epoch >= min_epoch;
      })) {
    return Ancestry::kDescendant;
  }
  // A release without the history made that placement, and may have cancelled it again.
  if (earlier_fields.is_history_outdated) return Ancestry::kNotRecorded;
  if (earlier.epoch >= history.front().epoch) return Ancestry::kDiverged;
  return history.size() >= kMaxEntryCount ? Ancestry::kExpired : Ancestry::kNotRecorded;
}

}  // namespace roamlink
