#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "wire/registry_messages.h"

// The messages between servers. One datagram carries any number of them. See
// docs/formats/registry.md. Decoded messages point into their input.

namespace roamlink {

/// The sender id of an operator's tool. No server has it.
inline constexpr ServerId kOperatorId{0xffff};
/// The recipient of an operator's map request to a server whose id is unknown.
inline constexpr ServerId kAnyServerId{0xffff};

/// The cleartext prefix of a sealed replication datagram.
struct ReplicationHeader {
  ServerId sender{};
  ServerId recipient{};
  std::uint64_t epoch = 0;  ///< Of the sender's pool map.
  std::uint8_t wire_version = kWireVersion;
};
inline constexpr std::size_t kReplicationHeaderSize = 14;

struct RecordView {
  DeviceId device{};
  std::uint32_t serial = 0;
  std::uint64_t version = 0;
  /// The time since the pool first received this version; absent if that is unknown.
  std::optional<Duration> age;
  ByteView certificate;
  ByteView content;
};
inline constexpr std::size_t kMaxEncodedRecordSize =
    36 + kMaxRecordCertificateSize + kMaxRecordContentSize;

namespace replication {

/// Asks a replica to store `record` and to confirm when it is durable.
struct Forward {
  std::uint64_t request_id = 0;
  RecordView record;
};
struct Confirmation {
  std::uint64_t request_id = 0;
  std::uint64_t version = 0;  ///< The replica's, which is at least the forwarded one.
  /// The replica has the forwarded version with other content, from a copy of the device.
  bool has_other_content = false;
};
struct Read {
  std::uint64_t request_id = 0;
  DeviceId device{};
  std::uint64_t known_version = 0;
};
struct ReadReply {
  std::uint64_t request_id = 0;
  /// The replica has exactly `Read::known_version` on its disk.
  bool is_known_version_durable = false;
  std::optional<RecordView> newer_record;
};
/// Asks for the versions of the shared records that changed after `cursor`. If `start_id` is not
/// that of the recipient's current start, the list begins at 0.
struct ListRequest {
  std::uint64_t request_id = 0;
  std::uint64_t start_id = 0;
  std::uint64_t cursor = 0;
};
struct ListEntry {
  DeviceId device{};
  std::uint64_t version = 0;
  std::optional<Duration> age;
};
enum class PageEnd : std::uint8_t {
  kMore,   ///< Another page follows.
  kBurst,  ///< The last page for this request.
  kLog,    ///< No later change exists.
};
/// Covers the changes with a sequence number in (`begin_cursor`, `end_cursor`].
struct ListPage {
  std::uint64_t request_id = 0;
  std::uint64_t start_id = 0;
  std::uint64_t begin_cursor = 0;
  std::uint64_t end_cursor = 0;
  PageEnd end{};
  bool is_sender_recovered = false;
  std::vector<ListEntry> entries;
  /// The sender's last sequence number. Not encoded in a kLog page, where it is `end_cursor`.
  std::uint64_t last_sequence = 0;
};
/// Answered by a RecordCopy for each device, and then a FetchEnd.
struct FetchRequest {
  std::uint64_t request_id = 0;
  std::vector<DeviceId> devices;
};
struct RecordCopy {
  RecordView record;
};
struct FetchEnd {
  std::uint64_t request_id = 0;
  std::uint64_t start_id = 0;
};
/// The header carries the epoch.
struct EpochNotice {
  std::uint64_t map_fingerprint = 0;
  /// Of one map whose revocations the sender has taken.
  std::optional<std::uint64_t> other_map_fingerprint;
};
struct MapRequest {
  PoolMapRange range;
};
struct MapReply {
  PoolMapChunk chunk;
  /// Only in the reply to a selector: that of the selected map, or 0 if there is none.
  std::optional<std::uint64_t> other_map_fingerprint;
};
struct StatusRequest {
  std::uint64_t request_id = 0;
};
struct StatusReply {
  std::uint64_t request_id = 0;
  ByteView status;  ///< See `encode_registry_status`.
};
/// An operator's request for the certificates of the records that changed after `cursor`. The
/// fields have the meaning of those of `ListRequest` and `ListPage`.
struct CertificatePageRequest {
  std::uint64_t request_id = 0;
  std::uint64_t start_id = 0;
  std::uint64_t cursor = 0;
  /// Selects the records whose id has this remainder modulo `kCertificateStripeCount`. One page
  /// answers a request, so stripes let several be in flight.
  std::optional<std::uint8_t> stripe;
};
struct CertificatePage {
  std::uint64_t request_id = 0;
  std::uint64_t start_id = 0;
  std::uint64_t begin_cursor = 0;
  std::uint64_t end_cursor = 0;
  PageEnd end{};
  std::vector<ByteView> certificates;
};

}  // namespace replication

/// The index of an alternative is its type on the wire, so only append to this list.
using ReplicationMessage =
    std::variant<replication::Forward, replication::Confirmation, replication::Read,
                 replication::ReadReply, replication::ListRequest, replication::ListPage,
                 replication::FetchRequest, replication::RecordCopy, replication::FetchEnd,
                 replication::EpochNotice, replication::MapRequest, replication::MapReply,
                 replication::StatusRequest, replication::StatusReply,
                 replication::CertificatePageRequest, replication::CertificatePage>;

/// In the position of a message type, this ends the messages.
inline constexpr std::uint8_t kReplicationPadding = 0xff;

/// Fits the minimum IPv6 MTU of 1,280, so replication needs no path MTU discovery.
inline constexpr std::size_t kMaxReplicationDatagramSize = 1232;
/// Limits that make a message fit in one datagram whatever its values are.
inline constexpr std::size_t kMaxListEntryCount = 45;
inline constexpr std::size_t kMaxFetchDeviceCount = 128;
inline constexpr std::size_t kMaxPageCertificateCount = 4;
inline constexpr std::size_t kMaxEncodedStatusSize = 1170;

inline constexpr std::uint8_t kCertificateStripeCount = 32;

void encode_replication_header(const ReplicationHeader& header, ByteWriter& writer);
[[nodiscard]] std::optional<ReplicationHeader> decode_replication_header(ByteView datagram);

void encode_record(const RecordView& record, ByteWriter& writer);
[[nodiscard]] RecordView decode_record(ByteReader& reader);

void encode_replication_message(const ReplicationMessage& message, ByteWriter& writer);
/// Replaces `messages` with those of `plaintext`. Skips unknown types and fields. Returns
/// false if any message is malformed.
[[nodiscard]] bool decode_replication_messages(ByteView plaintext,
                                               std::vector<ReplicationMessage>& messages);

}  // namespace roamlink
