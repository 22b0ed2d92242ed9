#include "wire/call_list.h"

#include <array>

#include "base/ids.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

/// Both ends may open `kMaxCallsPerPeer` calls concurrently.
constexpr std::size_t kMaxEntryCount = 2 * kMaxCallsPerPeer;

constexpr unsigned kPriorityBits = 2;
// These share a varint with the revision.
constexpr unsigned kIsMemberCall = 1 << 0;
constexpr unsigned kIsOffer = 1 << 1;
constexpr unsigned kFlagBits = 2;
constexpr unsigned kKindBits = 2;
/// The index is the kind of a closure on the wire.
constexpr std::array kClosureLists{&CallList::declined_numbers, &CallList::redial_numbers,
                                   &CallList::unsupported_numbers};
constexpr unsigned kClosureKindBits = 2;
/// An incoming call can be in two lists, and an outgoing call in one.
constexpr std::size_t kMaxClosureCount = 3 * kMaxCallsPerPeer;
// Upper bounds of the encoded sizes.
constexpr std::size_t kMaxHeaderSize = 16 + 5 * kMaxClosureCount;
constexpr std::size_t kMaxEntrySize = 64 + kMaxCallLabelSize + kMaxGroupUpdateSize;

std::uint32_t read_counter(ByteReader& reader) {
  const std::uint64_t value = reader.read_varint();
  if (value > INT32_MAX) reader.invalidate();
  return static_cast<std::uint32_t>(value);
}

void write_offer(const CallEntry& call, ByteWriter& writer) {
  writer.write(call.token);
  writer.write_sized_bytes(as_byte_view(call.options.label));
  writer.write_varint(std::uint64_t{call.options.min_bitrate} << kPriorityBits |
                      to_underlying(call.options.priority));
  writer.write_varint(call.options.max_bitrate);
  if (!call.group) return;
  writer.write(call.group->id);
  writer.write_varint(std::uint64_t{call.group->invitation_number} << kKindBits |
                      to_underlying(call.group->kind));
  if (call.group->kind == GroupCallKind::kInvitation)
    writer.write_varint(call.group->addition_age.count());
}

void read_offer(ByteReader& reader, CallEntry& call) {
  call.token = reader.read<CallToken>();
  call.options.label = as_string_view(reader.read_sized_bytes(kMaxCallLabelSize));
  const std::uint32_t bitrate_and_priority = read_counter(reader);
  call.options.min_bitrate = bitrate_and_priority >> kPriorityBits;
  call.options.priority = static_cast<CallPriority>(bitrate_and_priority % (1 << kPriorityBits));
  call.options.max_bitrate = read_counter(reader);
  if (!call.group) return;
  call.group->id = reader.read<GroupId>();
  const std::uint32_t number_and_kind = read_counter(reader);
  call.group->invitation_number = number_and_kind >> kKindBits;
  call.group->kind = static_cast<GroupCallKind>(number_and_kind % (1 << kKindBits));
  if (call.group->kind > GroupCallKind::kQuery) reader.invalidate();
  if (call.group->kind == GroupCallKind::kInvitation)
    call.group->addition_age = std::chrono::milliseconds(reader.read_varint());
}

void write_group_update(const GroupFields& group, ByteWriter& writer) {
  writer.write_varint(group.update_number);
  writer.write_varint(group.acknowledged_number);
  writer.write_sized_bytes(group.update);
}

void read_group_update(ByteReader& reader, GroupFields& group) {
  group.update_number = read_counter(reader);
  group.acknowledged_number = read_counter(reader);
  const ByteView update = reader.read_sized_bytes(kMaxGroupUpdateSize);
  group.update.assign(update.begin(), update.end());
}

}  // namespace

bool has_valid_bitrates(const CallOptions& options) {
  if (options.min_bitrate == 0) return options.max_bitrate == 0;
  return kMinCallBitrate <= options.min_bitrate && options.min_bitrate <= options.max_bitrate &&
         options.max_bitrate <= kMaxCallBitrate;
}

Bytes encode_call_list(const CallList& list) {
  Bytes buffer(kMaxHeaderSize + list.calls.size() * kMaxEntrySize);
  ByteWriter writer(buffer);
  writer.write_varint(list.version);
  writer.write_varint(list.own_number_limit);
  writer.write_varint(list.peer_number_limit);
  std::size_t closure_count = 0;
  for (const auto numbers : kClosureLists) closure_count += (list.*numbers).size();
  writer.write_varint(closure_count);
  for (std::size_t kind = 0; kind < kClosureLists.size(); ++kind) {
    for (const CallNumber number : list.*kClosureLists.at(kind))
      writer.write_varint(std::uint64_t{to_underlying(number)} << kClosureKindBits | kind);
  }
  for (const CallEntry& call : list.calls) {
    writer.write_varint(to_underlying(call.number));
    writer.write_varint(std::uint64_t{call.revision} << kFlagBits |
                        (call.group ? kIsMemberCall : 0) | (call.is_offer ? kIsOffer : 0));
    writer.write_varint(call.options.deadline / std::chrono::milliseconds(1));
    if (call.is_offer) write_offer(call, writer);
    if (call.group) write_group_update(*call.group, writer);
  }
  const ByteView encoded = writer.get_written();
  return {encoded.begin(), encoded.end()};
}

std::optional<CallList> decode_call_list(ByteView encoded) {
  ByteReader reader(encoded);
  CallList list{.version = read_counter(reader),
                .own_number_limit = read_counter(reader),
                .peer_number_limit = read_counter(reader)};
  const std::uint32_t closure_count = read_counter(reader);
  if (closure_count > kMaxClosureCount) return std::nullopt;
  for (std::size_t index = 0; index < closure_count; ++index) {
    const std::uint32_t number_and_kind = read_counter(reader);
    const std::size_t kind = number_and_kind % (1 << kClosureKindBits);
    if (kind >= kClosureLists.size()) return std::nullopt;
    (list.*kClosureLists.at(kind)).push_back(CallNumber{number_and_kind >> kClosureKindBits});
  }
  while (reader.get_remaining_size() > 0) {
    CallEntry call{.number = CallNumber{read_counter(reader)}};
    const std::uint32_t revision_and_flags = read_counter(reader);
    call.revision = revision_and_flags >> kFlagBits;
    call.is_offer = (revision_and_flags & kIsOffer) != 0;
    if ((revision_and_flags & kIsMemberCall) != 0) call.group.emplace();
    call.options.deadline = std::chrono::milliseconds(read_counter(reader));
    if (call.is_offer) read_offer(reader, call);
    if (call.group) read_group_update(reader, *call.group);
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
