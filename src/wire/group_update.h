#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "roamlink/types.h"

namespace roamlink {

/// Chosen at random by the owner of a group call.
enum class GroupId : std::uint64_t {};

/// With it, a call list has room for at least one update.
inline constexpr std::size_t kMaxGroupUpdateSize = 128;
/// The encoded size of the age of a MemberSession, in milliseconds.
inline constexpr std::size_t kSessionAgeSize = 5;

enum class GroupCallKind : std::uint8_t {
  kMember,      ///< Between two members, neither of which is the owner.
  kInvitation,  ///< From the owner.
  /// From a member that has no call with the owner. The owner declines it if the group has ended
  /// for that member, and otherwise closes it.
  kQuery,
};

/// What a call list says about a call that connects two members of a group call.
struct GroupFields {
  /// These four are only in an offer; see CallEntry.
  GroupId id{};
  GroupCallKind kind{};
  /// Of an invitation. It rises when the owner adds the member, and a redial repeats it.
  std::uint32_t invitation_number = 0;
  /// Of an invitation: the age of the owner's session when it added a member that it did not know
  /// to have left, or else 0. A later departure of the member overrides that addition.
  std::chrono::milliseconds addition_age{};
  /// Counts the sender's updates. The next one waits for the acknowledgement of the last.
  std::uint32_t update_number = 0;
  std::uint32_t acknowledged_number = 0;  ///< The peer's last update that the sender has applied.
  Bytes update;                           ///< An encoded GroupUpdate, or empty.
};

/// Encrypts the frames that one speaker sends to several listeners in one packet.
struct SenderKey {
  std::uint32_t epoch = 0;  ///< Counts the speaker's keys in one group, from 1.
  std::array<std::uint8_t, 32> secret{};
};

struct MemberChange {
  std::string name;
  bool is_removal = false;
};

/// The sender's participation in the group, which a restart or a hang-up ends.
struct MemberSession {
  std::uint32_t id = 0;  ///< Random.
  Duration age{};
};

/// The sender's last change of the deadline.
struct DeadlineChange {
  std::uint32_t number = 0;       ///< From 1, or 0 if it precedes the receiver's session.
  std::uint32_t seen_number = 0;  ///< Of the receiver's last change that the sender knew then.
  Duration deadline{};

  friend bool operator==(const DeadlineChange&, const DeadlineChange&) = default;
};

struct GroupUpdate {
  std::optional<SenderKey> key;
  /// With `key`: the group's sequence number of the frame that is number 0 in this call, truncated.
  std::uint16_t sequence_offset = 0;
  std::vector<MemberChange> changes;  ///< Only from the owner.
  /// The changes on this call so far add up to the whole member list.
  bool completes_list = false;
  std::optional<MemberSession> session;  ///< In the first update, and after a delayed one.
  std::optional<DeadlineChange> deadline_change;
};

/// Returns an upper bound of the encoded size of `update`.
[[nodiscard]] std::size_t estimate_encoded_size(const GroupUpdate& update);
[[nodiscard]] Bytes encode_group_update(const GroupUpdate& update);
[[nodiscard]] std::optional<GroupUpdate> decode_group_update(ByteView encoded);

}  // namespace roamlink
