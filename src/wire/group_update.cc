#include "wire/group_update.h"

#include "roamlink/call_types.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr unsigned kHasKey = 1 << 0;
constexpr unsigned kCompletesList = 1 << 1;
constexpr unsigned kHasSession = 1 << 2;
constexpr unsigned kHasDeadlineChange = 1 << 3;
constexpr std::size_t kSessionFieldSize = sizeof(MemberSession::id) + kSessionAgeSize;
constexpr std::size_t kDeadlineFieldSize = 3 * sizeof(std::uint32_t);
constexpr std::size_t kKeyFieldSize = sizeof(SenderKey) + sizeof(std::uint16_t);
// Shares a byte with the size of the name.
constexpr unsigned kRemovalFlag = 0x80;

}  // namespace

std::size_t estimate_encoded_size(const GroupUpdate& update) {
  std::size_t size = 1 + (update.key ? kKeyFieldSize : 0) +
                     (update.session ? kSessionFieldSize : 0) +
                     (update.deadline_change ? kDeadlineFieldSize : 0);
  for (const MemberChange& change : update.changes) size += 1 + change.name.size();
  return size;
}

Bytes encode_group_update(const GroupUpdate& update) {
  Bytes encoded(estimate_encoded_size(update));
  ByteWriter writer(encoded);
  writer.write((update.key ? kHasKey : 0) | (update.completes_list ? kCompletesList : 0) |
                   (update.session ? kHasSession : 0) |
                   (update.deadline_change ? kHasDeadlineChange : 0),
               1);
  if (update.key) {
    writer.write(update.key->epoch);
    writer.write_bytes(update.key->secret);
    writer.write(update.sequence_offset);
  }
  if (update.session) {
    writer.write(update.session->id);
    writer.write(static_cast<std::uint64_t>(update.session->age / std::chrono::milliseconds(1)),
                 kSessionAgeSize);
  }
  if (const std::optional<DeadlineChange>& change = update.deadline_change) {
    writer.write(change->number);
    writer.write(change->seen_number);
    writer.write(static_cast<std::uint32_t>(change->deadline / std::chrono::nanoseconds(1)));
  }
  for (const MemberChange& change : update.changes) {
    writer.write(change.name.size() | (change.is_removal ? kRemovalFlag : 0), 1);
    writer.write_bytes(as_byte_view(change.name));
  }
  return encoded;
}

std::optional<GroupUpdate> decode_group_update(ByteView encoded) {
  ByteReader reader(encoded);
  const unsigned flags = reader.read<std::uint8_t>();
  GroupUpdate update{.completes_list = (flags & kCompletesList) != 0};
  if ((flags & kHasKey) != 0) {
    update.key = {reader.read<std::uint32_t>(), reader.read_array<sizeof(SenderKey::secret)>()};
    update.sequence_offset = reader.read<std::uint16_t>();
  }
  if ((flags & kHasSession) != 0) {
    update.session = {reader.read<std::uint32_t>(),
                      std::chrono::milliseconds(reader.read<std::uint64_t>(kSessionAgeSize))};
  }
  if ((flags & kHasDeadlineChange) != 0) {
    const DeadlineChange change{reader.read<std::uint32_t>(), reader.read<std::uint32_t>(),
                                std::chrono::nanoseconds(reader.read<std::uint32_t>())};
    if (change.deadline < kMinFrameDeadline || change.deadline > kMaxFrameDeadline)
      return std::nullopt;
    update.deadline_change = change;
  }
  while (reader.get_remaining_size() > 0) {
    const unsigned prefix = reader.read<std::uint8_t>();
    update.changes.push_back({std::string(as_string_view(reader.read_bytes(prefix % kRemovalFlag))),
                              prefix >= kRemovalFlag});
  }
  if (!reader.is_valid()) return std::nullopt;
  return update;
}

}  // namespace roamlink
