#include "wire/call_list.h"

#include <array>

#include "base/ids.h"
#include "roamlink/environment.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

/// Both ends may open `kMaxCallsPerPeer` calls concurrently.
constexpr std::size_t kMaxEntryCount = 2 * kMaxCallsPerPeer;

constexpr unsigned kPriorityBits = 2;
// These share a varint with the revision.
constexpr unsigned kIsMemberCall = 1 << 0;
constexpr unsigned kIsInvitation = 1 << 1;
constexpr unsigned kGroupFlagBits = 2;
// The updates of one list take this much, less the most that its entries can take.
constexpr std::size_t kMaxListSize = 1000;
constexpr std::size_t kMaxEntrySize = 54;
static_assert(kMaxCallsPerPeer * kMaxEntrySize + kMaxGroupUpdateSize <= kMaxListSize);

std::uint32_t read_counter(ByteReader& reader) {
  const std::uint64_t value = reader.read_varint();
  if (value > INT32_MAX) reader.invalidate();
  return static_cast<std::uint32_t>(value);
}

/// Includes the update only if it fits `update_budget`, and subtracts it.
void write_group_fields(const GroupFields& group, std::size_t& update_budget, ByteWriter& writer) {
  const ByteView update = group.update.size() <= update_budget ? group.update : ByteView{};
  update_budget -= update.size();
  writer.write(group.id);
  writer.write_varint(group.update_number);
  writer.write_varint(group.acknowledged_number);
  writer.write_sized_bytes(update);
}

GroupFields read_group_fields(bool is_invitation, ByteReader& reader) {
  GroupFields group{reader.read<GroupId>(), is_invitation, read_counter(reader),
                    read_counter(reader)};
  const ByteView update = reader.read_sized_bytes(kMaxGroupUpdateSize);
  group.update.assign(update.begin(), update.end());
  return group;
}

}  // namespace

bool has_valid_bitrates(const CallOptions& options) {
  if (options.min_bitrate == 0) return options.max_bitrate == 0;
  return kMinCallBitrate <= options.min_bitrate && options.min_bitrate <= options.max_bitrate &&
         options.max_bitrate <= kMaxCallBitrate;
}

Bytes encode_call_list(const CallList& list) {
  std::array<std::uint8_t, kMaxDatagramSize> buffer{};
  ByteWriter writer(buffer);
  writer.write_varint(list.version);
  writer.write_varint(list.own_number_limit);
  writer.write_varint(list.peer_number_limit);
  writer.write_varint(list.declined_numbers.size());
  for (const CallNumber number : list.declined_numbers) writer.write_varint(to_underlying(number));
  std::size_t update_budget =
      kMaxListSize - std::min(list.calls.size(), kMaxCallsPerPeer) * kMaxEntrySize;
  for (const CallEntry& call : list.calls) {
    writer.write_varint(to_underlying(call.number));
    writer.write_varint(std::uint64_t{call.revision} << kGroupFlagBits |
                        (call.group ? kIsMemberCall : 0) |
                        (call.group && call.group->is_invitation ? kIsInvitation : 0));
    writer.write_varint(call.options.deadline / std::chrono::milliseconds(1));
    writer.write_sized_bytes(as_byte_view(call.options.label));
    writer.write_varint(std::uint64_t{call.options.min_bitrate} << kPriorityBits |
                        to_underlying(call.options.priority));
    writer.write_varint(call.options.max_bitrate);
    if (call.group) write_group_fields(*call.group, update_budget, writer);
  }
  return {buffer.begin(), buffer.begin() + writer.get_size()};
}

std::optional<CallList> decode_call_list(ByteView encoded) {
  ByteReader reader(encoded);
  CallList list{.version = read_counter(reader),
                .own_number_limit = read_counter(reader),
                .peer_number_limit = read_counter(reader)};
  const std::uint32_t declined_count = read_counter(reader);
  if (declined_count > kMaxEntryCount) return std::nullopt;
  list.declined_numbers.resize(declined_count);
  for (CallNumber& number : list.declined_numbers) number = CallNumber{read_counter(reader)};
  while (reader.get_remaining_size() > 0) {
    CallEntry call{.number = CallNumber{read_counter(reader)}};
    const std::uint32_t revision_and_flags = read_counter(reader);
    call.revision = revision_and_flags >> kGroupFlagBits;
    call.options.deadline = std::chrono::milliseconds(read_counter(reader));
    call.options.label = as_string_view(reader.read_sized_bytes(kMaxCallLabelSize));
    const std::uint32_t bitrate_and_priority = read_counter(reader);
    call.options.min_bitrate = bitrate_and_priority >> kPriorityBits;
    call.options.priority = static_cast<CallPriority>(bitrate_and_priority % (1 << kPriorityBits));
    call.options.max_bitrate = read_counter(reader);
    if ((revision_and_flags & kIsMemberCall) != 0)
      call.group = read_group_fields((revision_and_flags & kIsInvitation) != 0, reader);
    if (!has_valid_bitrates(call.options) || call.options.deadline < kMinFrameDeadline ||
        call.options.deadline > kMaxFrameDeadline || list.calls.size() == kMaxEntryCount) {
      return std::nullopt;
    }
    list.calls.push_back(std::move(call));
  }
  if (!reader.is_valid()) return std::nullopt;
  return list;
}

}  // namespace roamlink
