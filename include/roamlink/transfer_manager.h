#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "roamlink/call_types.h"
#include "roamlink/environment.h"
#include "roamlink/transfer_storage.h"
#include "roamlink/transfer_types.h"
#include "roamlink/tuning.h"

namespace roamlink {

// These appear only in the constructor and the `handle_*` methods, which EndpointCore calls.
enum class DeviceId : std::uint64_t;
class PeerChannel;
class PeerConnector;
struct TransferPacket;

/// The FileInfo::size and FileInfo::modification_stamp of a source.
struct SourceVersion {
  std::uint64_t size = 0;
  std::uint64_t modification_stamp = 0;
};

/// An outgoing file that is delivered and not confirmed.
struct DeliveredFile {
  TransferId id{};
  /// Returns whether the source still has the delivered bytes. Blocks, and may run on any thread.
  std::function<bool(FileSystem&)> verify_source;
};

struct TransferPage {
  std::vector<TransferStatus> transfers;
  std::optional<TransferId> next_id;  ///< Starts the next page, if there is one.
};

/// Returns the transfers of all pages from `list_page`, sorted by direction, peer and name.
[[nodiscard]] std::vector<TransferStatus> collect_transfer_pages(
    const std::function<TransferPage(TransferId)>& list_page);

/// All transfers of one Endpoint. Performs no I/O and reads no clock. Not thread-safe.
///
/// Only `advance` and `handle_packet` send packets, and only `advance` retains or releases a peer.
class TransferManager {
 public:
  using SyncCallback = std::function<void(Result<void>)>;

  /// Loads the stored transfers, which blocks. The references must outlive this object.
  TransferManager(const TransferSettings& settings, const Tuning& tuning, PeerConnector& connector,
                  TransferStorage& storage, RandomSource& random, TimePoint now);
  ~TransferManager();

  /// Sends the file at `path`, which should be absolute, or creates a directory of the same name
  /// if `path` is a directory. If a stored transfer has the same peer, path and name, resumes that
  /// one, returns its id and repeats its TransferStartedEvent.
  [[nodiscard]] Result<TransferId> send_file(std::string_view peer, std::string_view path,
                                             const SendOptions& options, TimePoint now);
  /// Returns the transfer that `send_file` would resume, if its state is TransferState::kCompleted.
  [[nodiscard]] std::optional<DeliveredFile> find_delivered_file(std::string_view peer,
                                                                 std::string_view path,
                                                                 const SendOptions& options) const;
  /// As `send_file`, for a caller that may be gone when the file is delivered. The delivery counts
  /// as confirmed once this is called with another `version`, or after twice the expiry.
  [[nodiscard]] Result<TransferId> queue_file(std::string_view peer, std::string_view path,
                                              const SendOptions& options, SourceVersion version,
                                              TimePoint now);
  /// Makes the transfers `ids` from `queue_file` wait for a confirmation, as after `send_file`.
  void require_confirmation(std::span<const TransferId> ids, TimePoint now);
  /// Reports that nobody takes the events of the files `ids` until they are submitted or cancelled.
  /// A failure then only stops such a file, so that the next start tries again and reports it.
  void defer_failures(std::span<const TransferId> ids);

  /// Opens an outgoing stream, or returns the stored one with the same peer and name. A
  /// StreamWritableEvent follows.
  [[nodiscard]] Result<TransferId> open_stream(std::string_view peer, std::string_view name,
                                               TimePoint now);
  /// Appends a prefix of `data` and returns its size, which is 0 while the buffer is full.
  /// `offset` must equal the number of bytes written before.
  [[nodiscard]] Result<std::size_t> write_stream(TransferId id, std::uint64_t offset, ByteView data,
                                                 TimePoint now);
  Result<void> finish_stream(TransferId id, TimePoint now);
  /// Requests up to `max_size` bytes at `offset` of an incoming stream. One StreamDataEvent follows
  /// when they are durable. The sender stays within a fixed distance of `offset`.
  Result<void> read_stream(TransferId id, std::uint64_t offset, std::size_t max_size,
                           TimePoint now);

  /// See Transfer::cancel.
  Result<void> cancel_transfer(TransferId id, TimePoint now);
  /// Records that the application has handled a TransferCompletedEvent, a FileReceivedEvent or the
  /// end of an incoming stream.
  Result<void> confirm_transfer(TransferId id, TimePoint now);
  /// Confirms those of `ids` that are complete. A crash leaves either all or none of the outgoing
  /// files among them confirmed.
  void confirm_transfers(std::span<const TransferId> ids, TimePoint now);
  /// Atomically confirms the completed outgoing files among `ids`. If `callback` gets an error,
  /// they stay unconfirmed, and nothing is retried. `callback` runs in `advance`, before that of a
  /// later `request_sync`.
  void try_confirm_files(std::span<const TransferId> ids, SyncCallback callback);
  /// Makes `advance` call `callback` as Endpoint::sync_transfers returns. It must not use this
  /// object.
  void request_sync(SyncCallback callback);
  /// Sets aside disk space with which the database stays writable after the disk has filled.
  void reserve_record_space(TimePoint now);
  /// Queues the storage tasks for all changes that are not yet stored. Call it last before the
  /// destruction of this object.
  void store_submitted_transfers(TimePoint now);

  /// Returns the unfinished and the unconfirmed transfers.
  [[nodiscard]] std::vector<TransferStatus> list_transfers(TimePoint now) const;
  /// Returns a bounded part of `list_transfers`, in order of the ids. Start with `TransferId{}`.
  [[nodiscard]] TransferPage list_transfer_page(TransferId first_id, TimePoint now) const;
  [[nodiscard]] Result<TransferStatus> get_transfer_status(TransferId id, TimePoint now) const;

  /// `channel` must stay valid until `handle_peer_closed` or the next call for the same peer.
  void handle_peer_connected(DeviceId peer, PeerChannel& channel, TimePoint now);
  /// Reports that the connection closed or could not be opened.
  void handle_peer_closed(DeviceId peer, CloseReason reason, TimePoint now);
  /// Suspends the waiting incoming transfers of each peer for which `is_revoked` returns true.
  void handle_revocations(const std::function<bool(DeviceId)>& is_revoked);
  /// Reports that the result of PeerChannel::get_file_paths may have changed.
  void handle_paths_changed(DeviceId peer, TimePoint now);
  /// Returns false if `packet` is malformed.
  bool handle_packet(DeviceId peer, const TransferPacket& packet, TimePoint now);

  /// Runs storage callbacks and due timers, and sends. Takes constant time when nothing is due.
  void advance(TimePoint now);
  /// Includes the storage's timeout. May be in the past after any other call than `advance`.
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// A stored TransferFailedEvent counts as taken when this returns it.
  [[nodiscard]] std::optional<TransferEvent> poll_event();
  /// For a driver that queues the events again: a failure counts as taken only at `take_failure`.
  void use_external_event_queue();
  /// Returns false if a submission has withdrawn `event`, so that the application must not get it.
  [[nodiscard]] bool take_failure(const TransferFailedEvent& event);
  /// For a program that passes the events on: a failure that is taken repeats at each start until
  /// `confirm_failure`, or until a submission of the same transfer.
  void require_failure_confirmation();
  /// Has no effect unless a stored failure of `id` with `message` was taken.
  void confirm_failure(TransferId id, std::string_view message);
  /// Returns why the stored transfers cannot be loaded or were lost, or an empty string.
  [[nodiscard]] std::string get_storage_error() const;
  /// Returns whether the receive directory is on a known mount that is missing. Blocks.
  [[nodiscard]] bool is_receive_mount_missing(FileSystem& file_system) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roamlink
