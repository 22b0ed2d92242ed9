#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "roamlink/link.h"
#include "roamlink/transfer_types.h"
#include "wire/byte_io.h"
#include "wire/packet_header.h"

// The payloads of transfer packets. See docs/formats/transfer.md.

namespace roamlink {

using ContentHash = std::array<std::uint8_t, 16>;

/// Names one attempt at one transfer within one connection. Handles increase, so that
/// bytes and messages of an earlier attempt are never mixed into a later one.
enum class TransferHandle : std::uint32_t {};
/// The handle of a file packet that only asks for an acknowledgement.
inline constexpr TransferHandle kProbeHandle{0};

/// Decoders reject larger offsets and sizes, so sums of them do not overflow.
inline constexpr std::uint64_t kMaxTransferOffset = std::uint64_t{1} << 56;
inline constexpr std::size_t kMaxSegmentHeaderSize = 14;
inline constexpr std::size_t kMaxTransferMessageSize = kMaxTransferNameSize + 40;
inline constexpr std::size_t kMaxAcknowledgedRangeCount = 16;
/// With these, every message fits a path with an MTU of 576 bytes.
inline constexpr std::size_t kNamePartSize = 384;
inline constexpr std::size_t kMaxQueriedIdCount = 48;
inline constexpr std::size_t kMaxNamePartCount = (kMaxTransferNameSize - 1) / kNamePartSize + 1;
inline constexpr TransferFailure kLastTransferFailure = TransferFailure::kQuotaExceeded;

/// The payload of a packet in a file space.
struct FileSegment {
  LinkId sender_link{};
  TransferHandle handle{};
  std::uint64_t offset = 0;
  ByteView data;
};

/// The integers in [begin, end).
struct IntegerRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  friend bool operator==(const IntegerRange&, const IntegerRange&) = default;
};

struct PacketAcknowledgement {
  PacketSpace space{};
  /// The receiver's clock, modulo 2^32, when the largest packet number arrived.
  std::uint32_t arrival_time_us = 0;
  /// The time from that arrival to the sending of this message.
  std::uint32_t delay_us = 0;
  /// Packet numbers; descending, not empty and not adjacent.
  absl::InlinedVector<IntegerRange, kMaxAcknowledgedRangeCount> ranges;

  friend bool operator==(const PacketAcknowledgement&, const PacketAcknowledgement&) = default;
};

struct TransferOffer {
  TransferHandle handle{};
  TransferId id{};
  TransferKind kind{};
  std::uint64_t size = 0;  ///< For a stream, the size so far.
  std::uint64_t acknowledged_offset = 0;
  std::string name;

  friend bool operator==(const TransferOffer&, const TransferOffer&) = default;
};

/// A length and the hash of that many leading bytes.
struct PrefixDigest {
  std::uint64_t size = 0;
  ContentHash hash{};

  friend bool operator==(const PrefixDigest&, const PrefixDigest&) = default;
};

struct TransferAcceptance {
  TransferHandle handle{};
  PrefixDigest prefix;  ///< The durable bytes, which the sender compares with its source.
  /// Greater than `prefix.size` if the receiver found that it had lost bytes.
  std::uint64_t recorded_offset = 0;
  std::uint64_t limit = 0;  ///< The sender may send bytes below this offset.

  friend bool operator==(const TransferAcceptance&, const TransferAcceptance&) = default;
};

/// Asks for a TransferProgress.
struct TransferQuery {
  TransferHandle handle{};
  std::optional<PrefixDigest> final_digest;  ///< Present once the sender has read all bytes.

  friend bool operator==(const TransferQuery&, const TransferQuery&) = default;
};

struct TransferProgress {
  TransferHandle handle{};
  std::uint64_t durable_offset = 0;
  std::uint64_t limit = 0;
  bool has_final_digest = false;
  bool is_complete = false;
  ContentHash delivered_hash{};  ///< Sent only if `is_complete` is set.
  /// Grows while the receiver hashes its stored bytes, also before it accepts.
  std::uint64_t hashed_part_count = 0;

  friend bool operator==(const TransferProgress&, const TransferProgress&) = default;
};

/// The receiver ends an attempt. Without a failure it does not know the handle.
/// TransferFailure::kPeerUnreachable asks the sender to repeat its offer later.
struct TransferRejection {
  TransferHandle handle{};
  std::optional<TransferFailure> failure;
  std::uint64_t max_size = 0;  ///< The receiver's size limit.
  /// With kPeerUnreachable: the file system of this transfer's directory is not mounted.
  bool is_mount_missing = false;

  friend bool operator==(const TransferRejection&, const TransferRejection&) = default;
};

/// The sender ends a transfer.
struct TransferAbort {
  TransferId id{};
  TransferFailure failure{};

  friend bool operator==(const TransferAbort&, const TransferAbort&) = default;
};

struct AbortConfirmation {
  TransferId id{};
  std::optional<PrefixDigest> delivered;  ///< Present if the abort came too late.

  friend bool operator==(const AbortConfirmation&, const AbortConfirmation&) = default;
};

/// Asks a sender which of `ids` it still stores.
struct RecordQuery {
  std::vector<TransferId> ids;

  friend bool operator==(const RecordQuery&, const RecordQuery&) = default;
};

struct RecordReply {
  std::uint64_t stored_mask = 0;  ///< Bit n is set if the sender may still offer `query.ids[n]`.
  RecordQuery query;

  friend bool operator==(const RecordReply&, const RecordReply&) = default;
};

/// An offer with only one part of a long name.
struct OfferPart {
  std::uint8_t index = 0;
  std::uint8_t count = 0;
  TransferOffer offer;

  friend bool operator==(const OfferPart&, const OfferPart&) = default;
};

/// The receiver asks for no file bytes, because other senders have their turn.
struct SenderPause {
  std::uint16_t duration_ms = 0;  ///< Replaces that of an earlier pause, which 0 ends.

  friend bool operator==(const SenderPause&, const SenderPause&) = default;
};

/// The payload of a packet in PacketSpace::kTransferControl. The index is the type on the wire.
using TransferMessage =
    std::variant<PacketAcknowledgement, TransferOffer, TransferAcceptance, TransferQuery,
                 TransferProgress, TransferRejection, TransferAbort, AbortConfirmation, RecordQuery,
                 RecordReply, OfferPart, SenderPause>;

/// Returns `message`, or the parts of an offer whose name exceeds `kNamePartSize`.
[[nodiscard]] std::vector<TransferMessage> split_message(TransferMessage message);

/// Writes everything that precedes `segment.data`.
void encode_segment_header(const FileSegment& segment, ByteWriter& writer);
[[nodiscard]] std::optional<FileSegment> decode_file_segment(ByteView payload);

void encode_transfer_message(const TransferMessage& message, ByteWriter& writer);
[[nodiscard]] std::optional<TransferMessage> decode_transfer_message(ByteView payload);

/// Reads one byte, and invalidates `reader` if its value is greater than `last`.
template <typename Enum>
[[nodiscard]] Enum read_enumerator(ByteReader& reader, Enum last) {
  const auto value = reader.read<std::uint8_t>();
  if (value > static_cast<std::uint8_t>(last)) reader.invalidate();
  return reader.is_valid() ? static_cast<Enum>(value) : Enum{};
}

}  // namespace roamlink
