#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "roamlink/transfer_storage.h"
#include "transfer/id_marker.h"
#include "transfer/transfer_store.h"
#include "wire/transfer_messages.h"

namespace roamlink {

enum class RecordPhase : std::uint8_t {
  kTransferring,
  kSuspended,   ///< Sender: resumes only when it is submitted again.
  kPublishing,  ///< Receiver: verified, and about to be renamed to `stored_name`.
  kCompleted,
  kConfirmed,  ///< Receiver: kept only to recognize a repeated offer.
  kFailed,     ///< Kept only to tell the peer, or for the bytes of a stream.
};

/// What one end stores about one transfer. See docs/formats/transfer.md.
struct TransferRecord {
  TransferId id{};
  TransferDirection direction{};
  TransferKind kind{};
  RecordPhase phase{};
  TransferFailure failure{};  ///< Valid in RecordPhase::kFailed.
  bool is_size_final = true;  ///< False while a stream is open.
  std::uint64_t size = 0;
  /// Sender: FileInfo::modification_stamp of the source. Receiver, in RecordPhase::kPublishing: the
  /// inode of `path`, or zero.
  std::uint64_t source_stamp = 0;
  /// The acknowledged prefix. The sender's hash is instead that of all `size` bytes, or zero: a
  /// file has it on completion, and a stream after each write.
  PrefixDigest acknowledged;
  std::string peer;
  std::string name;
  /// The sender's source file, or the directory of the receiver's partial file.
  std::string path;
  /// Receiver: the final path, relative to `path`. Before RecordPhase::kPublishing, the directory
  /// to which the partial file is being moved, if any.
  std::string stored_name;
  /// Receiver, in RecordPhase::kPublishing: the FileSystem::get_mount_id under which the rename
  /// succeeded, or zero.
  std::uint64_t rename_mount_id = 0;
  /// Receiver, in RecordPhase::kTransferring: FileSystem::get_mount_depth of `path`, or zero.
  std::uint16_t mount_depth = 0;

  // Only the sender has the remaining members.
  std::uint64_t submission_index = 0;  ///< Orders the queue. 0 before release 0.3.0.
  bool is_inspected = true;            ///< `kind`, `size` and `source_stamp` describe the source.
  /// The receiver may know the transfer. In RecordPhase::kFailed, it must still be told.
  bool is_offered = false;
  /// In RecordPhase::kCompleted: a later submission awaits the receiver's answer.
  bool is_resubmitted = false;
  /// The receiver may have all bytes and the final digest, so it may deliver without the sender.
  bool may_be_delivered = false;
  /// See TransferManager::queue_file.
  bool is_self_confirming = false;
  /// The slot was read without a valid trailer, as releases before 0.3.0 wrote it. Not stored.
  bool lacks_trailer = false;
  /// Set during `remove_records_atomically`: this record counts only while that one exists.
  std::optional<TransferId> commit_id;

  friend bool operator==(const TransferRecord&, const TransferRecord&) = default;
};

enum class SyncMode : std::uint8_t {
  kImmediate,  ///< The change is durable when the call returns.
  kDeferred,   ///< The change survives a kill, but a power loss only after a later sync.
};

/// Returns SyncMode::kDeferred if `change_count` changes should share one sync of the file system.
[[nodiscard]] SyncMode choose_sync_mode(std::size_t change_count);

/// The file that holds one record in two slots, which are overwritten alternately, so that a torn
/// write leaves the previous version. All methods block. Thread-safe.
class RecordFile {
 public:
  /// A `slot_size` of 0 means that the file does not exist yet.
  RecordFile(std::shared_ptr<TransferStore> store, TransferId id, std::uint64_t sequence = 0,
             std::size_t slot_size = 0);

  [[nodiscard]] TransferStore& get_store() const { return *store_; }
  /// Returns whether a version of the record is durable.
  [[nodiscard]] bool is_stored() const;

  /// With `is_final`, all later saves are ignored, as they are after `remove`. If the record of an
  /// outgoing file cannot be created, leaves an id marker.
  Result<void> save(FileSystem& file_system, const TransferRecord& record,
                    SyncMode mode = SyncMode::kImmediate, bool is_final = false);
  /// Makes the next start load the stored record, if there is one, with `may_be_delivered` set,
  /// although `record` could not be saved.
  Result<void> store_delivery_marker(FileSystem& file_system, const TransferRecord& record);
  /// Reports that the whole file system was synced after a save with SyncMode::kDeferred.
  void mark_synced();
  /// Makes all later saves have no effect. Returns whether they had one before.
  bool mark_final();
  /// Reverts `mark_final` after a failed `remove_records_atomically`, which may have rewritten or
  /// deleted the file.
  void reopen(FileSystem& file_system);
  Result<void> remove(FileSystem& file_system, SyncMode mode = SyncMode::kImmediate);
  /// Takes over the id marker that an earlier process left for `record`.
  void adopt_marker(const TransferRecord& record);
  /// Returns whether there was an id marker. The caller syncs the record directory.
  Result<bool> remove_marker(FileSystem& file_system);

 private:
  /// Where the newest version of the record is.
  struct Position {
    std::uint64_t sequence = 0;
    std::size_t slot_size = 0;
  };

  Result<Position> create(FileSystem& file_system, const std::string& path,
                          const TransferRecord& record, SyncMode mode);
  /// Replaces the file with one whose slots are large enough for `record`.
  Result<Position> enlarge(FileSystem& file_system, const TransferRecord& record);

  /// Keeps an id marker for as long as `record` is neither stored nor failed. The marker of a
  /// stored record remains until a save ends with `is_record_durable`.
  void update_marker(FileSystem& file_system, const TransferRecord& record, SyncMode mode,
                     bool is_record_durable);

  std::shared_ptr<TransferStore> store_;
  TransferId id_;
  std::string path_;
  std::string marker_path_;  ///< Empty without an id marker.
  std::unique_ptr<std::recursive_mutex> mutex_ = std::make_unique<std::recursive_mutex>();
  Position durable_;
  std::optional<Position> unsynced_;
  bool is_final_ = false;
};

struct LoadedRecord {
  TransferRecord record;
  RecordFile file;
  Duration save_uptime{};  ///< TransferStore::get_uptime when the record was last saved.
};

/// Deletes the outgoing records of `ids`, and needs free space only on a copy-on-write file system.
/// After a failure or a crash at any instant, `load_records` returns all of them or none. Blocks.
/// Sets `*is_committed` once it returns none, although a later step may still fail.
/// Precondition: no RecordFile of these records is in use.
Result<void> remove_records_atomically(FileSystem& file_system,
                                       const std::shared_ptr<TransferStore>& store,
                                       std::span<const TransferId> ids,
                                       bool* is_committed = nullptr);

/// What a load could not read. Any transfer may be stored there.
struct UnreadRecords {
  std::optional<Error> error;  ///< The latest failure, if the load must be repeated.
  /// The files that failed. Empty, despite `error`, if the directory could not be listed.
  std::set<std::string> names;
  std::set<std::string> newer_names;  ///< The records of an unknown version.
  IdMarkers markers;                  ///< Of the outgoing transfers that have no record.
  /// The names of the version markers, by the name of their id marker.
  std::map<std::string, std::string> version_markers;

  [[nodiscard]] bool may_contain(TransferId id) const;
};

/// Returns the stored records in submission order, makes them durable, and restores the uptime of
/// `store`. Deletes record files whose creation was interrupted. Adds those that it cannot read to
/// `unread`; if that already has names, loads only those.
[[nodiscard]] std::vector<LoadedRecord> load_records(FileSystem& file_system,
                                                     const std::shared_ptr<TransferStore>& store,
                                                     UnreadRecords& unread);

}  // namespace roamlink
