#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "roamlink/link.h"
#include "roamlink/types.h"

namespace roamlink {

/// 64 random bits that identify a transfer at both ends and across restarts.
enum class TransferId : std::uint64_t {};

/// Returns `id` as 16 hexadecimal digits.
[[nodiscard]] std::string to_string(TransferId id);
[[nodiscard]] std::optional<TransferId> parse_transfer_id(std::string_view text);

/// The longest name, directories included.
inline constexpr std::size_t kMaxTransferNameSize = 880;
inline constexpr std::size_t kMaxSourcePathSize = 4096;
/// The most outgoing transfers that one device stores, finished ones included. A device that stores
/// this many in both directions together refuses incoming ones.
inline constexpr std::size_t kMaxStoredTransferCount = 200'000;
/// The most transfers to one peer that run at once. Others wait in submission order.
inline constexpr std::size_t kMaxActiveTransfersPerPeer = 32;
/// The default of TransferSettings::max_bytes_per_sender, unless `max_size_bytes` is larger.
inline constexpr std::uint64_t kDefaultMaxBytesPerSender = std::uint64_t{64} << 30;

struct TransferSettings {
  /// Holds the transfer database, its space reserve and the spool files of streams.
  std::string record_directory = "transfers";
  /// Files are refused if this is empty. Created on first use.
  std::string receive_directory;
  /// Streams are refused if this is false.
  bool accepts_streams = false;
  /// The largest file or stream that this device accepts.
  std::uint64_t max_size_bytes = std::uint64_t{16} << 30;
  /// An unfinished transfer is deleted after this time without progress. A delivered one counts
  /// against its sender's quota for twice as long. Only time in which the Endpoint exists counts.
  Duration expiry = std::chrono::hours(7 * 24);
  /// If false, a stored outgoing transfer resumes only when it is submitted again.
  bool resumes_stored_transfers = true;
  /// Set for an Endpoint that runs with other settings than the device's usual one. It asks senders
  /// to wait, and only the transfers that are submitted to it expire.
  bool is_temporary = false;
  /// Shell patterns, such as "crew-*". If not empty, all other devices' transfers are refused.
  std::vector<std::string> allowed_senders;
  /// Shell patterns of devices whose transfers are refused, even if `allowed_senders` matches.
  std::vector<std::string> refused_senders;
  /// Each sender's quota of transfers and of file bytes.
  std::size_t max_transfers_per_sender = 50'000;
  std::optional<std::uint64_t> max_bytes_per_sender;
  /// Set by the commands. The outgoing files of releases before 0.3.0, whose records do not say
  /// how they were submitted, then count as those of TransferManager::queue_file.
  bool uses_queue_file = false;
};

enum class TransferDirection : std::uint8_t { kOutgoing, kIncoming };

enum class TransferKind : std::uint8_t {
  kFile,
  kDirectory,  ///< Creates one directory. Its files are separate transfers.
  kStream,     ///< Bytes that the applications write and read.
};

enum class TransferState : std::uint8_t {
  kWaiting,  ///< For the peer, or for other transfers to the same peer.
  kActive,
  kSuspended,  ///< Failed, but resumes when it is submitted again or its source returns.
  kCompleted,  ///< Not yet confirmed by the application.
};

enum class TransferFailure : std::uint8_t {
  kCancelled,
  kCancelledByPeer,
  kUnknownPeer,
  kPeerUnreachable,  ///< Only after Transfer::cancel: the receiver may have delivered it.
  kRefused,          ///< The receiver accepts no transfers of this kind or from this sender.
  kInvalidName,
  kSizeLimitExceeded,
  kTooManyTransfers,
  kDiskFull,  ///< At the receiver.
  kReceiverIoError,
  kSourceUnreadable,
  kSourceChanged,
  kHashMismatch,
  kExpired,
  kRevoked,  ///< The key of either end.
  kQuotaExceeded,
};

/// These return snake_case names, such as "source_changed".
[[nodiscard]] std::string_view to_string(TransferDirection direction);
[[nodiscard]] std::string_view to_string(TransferKind kind);
[[nodiscard]] std::string_view to_string(TransferState state);
[[nodiscard]] std::string_view to_string(TransferFailure failure);

/// Returns `name` with backslashes, control characters and invalid UTF-8 escaped, for display.
[[nodiscard]] std::string escape_transfer_name(std::string_view name);

struct SendOptions {
  /// The path below the receive directory, with '/' between components. Defaults to the last
  /// component of the source path.
  std::string name;
};

struct TransferStatus {
  TransferId id{};
  TransferDirection direction{};
  TransferKind kind{};
  TransferState state{};
  std::string peer;
  std::string name;
  /// Zero until the source has been opened. For a stream, the bytes stored so far.
  std::uint64_t size_bytes = 0;
  /// The prefix that is durable at the receiver.
  std::uint64_t acknowledged_bytes = 0;
  /// The growth of `acknowledged_bytes` over about the last second.
  double bytes_per_second = 0;
  /// The local links that carried file bytes to or from the peer in the last second.
  std::vector<LinkId> links;
};

/// The receiver accepted an outgoing transfer. Repeats whenever it resumes on a new connection.
struct TransferStartedEvent {
  TransferId transfer{};
  std::uint64_t offset_bytes = 0;
  std::uint64_t size_bytes = 0;
  bool is_delivered = false;  ///< The receiver has delivered it earlier, so it makes no new copy.
};

/// The first `acknowledged_bytes` of an outgoing transfer are durable at the receiver.
/// Repeats while either end hashes the file.
struct TransferProgressEvent {
  TransferId transfer{};
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t size_bytes = 0;
};

/// The peer of an outgoing transfer is unreachable or not receiving. The transfer is retried until
/// it is delivered, cancelled or expired. It is stored.
struct TransferInterruptedEvent {
  TransferId transfer{};
};

/// The receiver no longer has all bytes that it acknowledged (`receiver_data_lost`). The transfer
/// continues from `offset_bytes`. Raised at both ends.
struct TransferDataLostEvent {
  TransferId transfer{};
  TransferDirection direction{};
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t offset_bytes = 0;
};

/// The receiver has verified and delivered an outgoing transfer. Until the application confirms
/// it, this repeats after a restart and when the same file is submitted again.
struct TransferCompletedEvent {
  TransferId transfer{};
  std::uint64_t size_bytes = 0;
  std::string peer;
  std::string name;
};

/// Raised at both ends if they are connected. A result repeats after a restart until it is taken.
struct TransferFailedEvent {
  TransferId transfer{};
  TransferDirection direction{};
  TransferFailure reason{};
  /// Names the transfer (escaped), the peer, the cause and the remedy.
  std::string message;
  std::string peer;
  std::string name;
};

/// A complete, verified file or a directory is in the receive directory. Repeats after a restart
/// until the application confirms it.
struct FileReceivedEvent {
  TransferId transfer{};
  std::string peer;
  std::string path;
  std::uint64_t size_bytes = 0;
  bool is_directory = false;
};

/// The first `stored_bytes` of an outgoing stream are durable at the sender, and `write_stream`
/// accepts more. After a restart, writing continues at `stored_bytes`.
struct StreamWritableEvent {
  TransferId transfer{};
  std::uint64_t stored_bytes = 0;
};

/// A peer opened a stream. Repeats after a restart until the application confirms the stream.
struct IncomingStreamEvent {
  TransferId transfer{};
  std::string peer;
  std::string name;
};

/// Answers `read_stream`. `data` is empty only if `is_end` is set.
struct StreamDataEvent {
  TransferId transfer{};
  std::uint64_t offset_bytes = 0;
  Bytes data;
  bool is_end = false;  ///< The stream is verified and has no bytes after `data`.
};

/// Every alternative has the member `transfer`.
using TransferEvent =
    std::variant<TransferStartedEvent, TransferProgressEvent, TransferInterruptedEvent,
                 TransferDataLostEvent, TransferCompletedEvent, TransferFailedEvent,
                 FileReceivedEvent, StreamWritableEvent, IncomingStreamEvent, StreamDataEvent>;

}  // namespace roamlink
