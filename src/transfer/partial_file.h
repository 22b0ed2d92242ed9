#pragma once

#include <memory>
#include <span>

#include "transfer/file_mover.h"
#include "transfer/file_verifier.h"
#include "transfer/record_writer.h"
#include "transfer/spool_reader.h"
#include "transfer/transfer_error.h"

namespace roamlink {

/// Deletes the partial file of the incoming `record`, and its copy from an interrupted move.
/// Blocks.
Result<void> remove_partial_file(FileSystem& file_system, const TransferRecord& record);

/// The durable state of one incoming transfer: its record and its bytes. All methods block.
///
/// Invariant, after a crash at any instant: the record's acknowledged prefix is in the partial
/// file, or the record is past RecordPhase::kTransferring and the whole file is in the partial
/// file or at its final path. A file gets its name only after its bytes were read back and matched.
class PartialFile {
 public:
  PartialFile(TransferRecord record, RecordWriter record_writer)
      : record_(std::move(record)), record_writer_(std::move(record_writer)) {}

  /// Returns the record as last saved.
  [[nodiscard]] const TransferRecord& get_record() const { return record_; }
  [[nodiscard]] bool is_stored() const { return record_writer_.is_stored(); }

  /// Returns whether the acknowledged bytes are missing from `directory` because the file system
  /// that held them is no longer mounted there.
  [[nodiscard]] bool is_mount_missing(FileSystem& file_system, const std::string& directory) const;
  /// Closes the file, so that the next `open` starts again.
  void close();
  /// Checks the stored bytes against the record, resetting the record if they are lost, and
  /// finishes an interrupted `publish`. Returns false if it must be called again.
  TransferResult<bool> open(FileSystem& file_system, const std::string& directory);
  /// Durably appends `parts`. With `final_digest`, also starts the delivery of the transfer, and
  /// returns false if `publish` must continue it.
  TransferResult<bool> append(FileSystem& file_system, std::span<const SharedBytes> parts,
                              const std::optional<PrefixDigest>& final_digest);
  /// Continues the delivery that `append` started, or that of a record in RecordPhase::kPublishing.
  /// If the bytes on disk differ, leaves the record in RecordPhase::kTransferring for the next
  /// `open`. Returns false if it must be called again.
  TransferResult<bool> publish(FileSystem& file_system);
  /// Completes the delivery of a record in RecordPhase::kPublishing in one call.
  TransferResult<void> finish_publishing(FileSystem& file_system);

  /// Moves an undelivered transfer to RecordPhase::kFailed. Fails if an earlier phase stays on
  /// disk. Fails without a change if an unfinished delivery may have given the file its name.
  Result<void> abandon(FileSystem& file_system, TransferFailure failure, bool keeps_bytes);
  Result<void> confirm(FileSystem& file_system);
  /// Deletes the partial file.
  Result<void> remove_bytes(FileSystem& file_system);
  /// Deletes the partial file and, if that succeeds, the record.
  void remove(FileSystem& file_system);
  void remove_record(FileSystem& file_system);
  /// Returns verified bytes of a stream. If those of an open stream are lost, closes the file,
  /// resets the record and returns `std::nullopt`.
  [[nodiscard]] TransferResult<std::optional<Bytes>> read(FileSystem& file_system,
                                                          std::uint64_t offset, std::size_t size);

 private:
  /// A transfer with all of its bytes, which are being read back.
  struct Delivery {
    TransferRecord record;
    bool is_renamed = false;  ///< Before a crash.
    FileVerifier verifier;
  };

  Result<void> save_record(FileSystem& file_system, TransferRecord record);
  Result<void> save_phase(FileSystem& file_system, RecordPhase phase);
  Result<void> reset_progress(FileSystem& file_system);
  /// Returns false if it must be called again.
  Result<bool> open_file(FileSystem& file_system, const std::string& directory);
  Result<bool> verify_stored_bytes(FileSystem& file_system);
  Result<void> reserve_space(FileSystem& file_system, std::uint64_t size);
  void release_space(std::uint64_t size);
  /// Returns whether the rename of a record in RecordPhase::kPublishing has happened.
  Result<bool> check_rename(FileSystem& file_system) const;
  /// Returns whether the rename is known to have succeeded, and its target no longer exists.
  [[nodiscard]] bool is_moved_after_rename(FileSystem& file_system) const;
  void save_rename_mount_id(FileSystem& file_system, std::uint64_t mount_id);
  /// Fails unless the directory that held the partial file is in its place.
  Result<void> check_directory(FileSystem& file_system) const;
  void start_delivery(TransferRecord record, bool is_renamed);
  Result<bool> continue_delivery(FileSystem& file_system);
  /// Returns false if the file changed after it was read.
  Result<bool> complete_delivery(FileSystem& file_system, const Delivery& delivery);
  Result<void> sync_rename(FileSystem& file_system, const std::string& final_directory) const;
  Result<void> finish_rename(FileSystem& file_system, const std::string& final_directory);
  Result<void> publish_directory(FileSystem& file_system, TransferRecord record);
  Result<bool> move_to_final_path(FileSystem& file_system, const Delivery& delivery);
  /// Follows a change of the receive directory. Returns false if it must be called again.
  Result<bool> move_to_directory(FileSystem& file_system, const std::string& directory);
  Result<void> save_directory(FileSystem& file_system, const std::string& directory);
  [[nodiscard]] std::string get_path() const;

  TransferRecord record_;
  RecordWriter record_writer_;
  std::unique_ptr<File> file_;           ///< Null while closed.
  std::optional<ContentHasher> hasher_;  ///< Has a value while `file_` is not null.
  std::unique_ptr<Delivery> delivery_;
  std::unique_ptr<FileMover> mover_;
  std::unique_ptr<SpoolReader> spool_reader_;
  unsigned failed_verification_count_ = 0;
  bool has_move_failed_ = false;  ///< Because the former directory was unreadable.
};

}  // namespace roamlink
