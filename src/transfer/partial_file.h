#pragma once

#include <memory>
#include <span>

#include "transfer/file_mover.h"
#include "transfer/file_verifier.h"
#include "transfer/receive_directory.h"
#include "transfer/record_writer.h"
#include "transfer/spool_reader.h"
#include "transfer/staging_files.h"

namespace roamlink {

/// The durable state of one incoming transfer: its record and its bytes. All methods block.
/// partial_file.cc stores the bytes, and partial_file_delivery.cc gives them their name.
///
/// Invariant, after a crash at any instant: the record's acknowledged prefix is in the partial
/// file, or the record is past RecordPhase::kTransferring and the whole file is in the partial
/// file or was renamed. A file gets its name only after its bytes were read back and matched.
class PartialFile {
 public:
  PartialFile(TransferRecord record, RecordWriter record_writer,
              std::shared_ptr<ReceiveDirectory> receive_directory)
      : record_(std::move(record)),
        record_writer_(std::move(record_writer)),
        receive_directory_(std::move(receive_directory)) {}

  /// Returns the record as last saved.
  [[nodiscard]] const TransferRecord& get_record() const { return record_; }
  [[nodiscard]] bool is_stored() const { return record_writer_.is_stored(); }

  /// Finds the result of an interrupted rename, moves the partial file to `directory`, and checks
  /// its bytes against the record, which it resets if they are lost. Returns false if it must be
  /// called again.
  TransferResult<bool> open(FileSystem& file_system, const std::string& directory);
  /// Closes the file where the next `open` finds it.
  void suspend(FileSystem& file_system);
  /// Durably appends `parts`. With `final_digest`, also starts the delivery of the transfer, and
  /// returns false if `publish` must continue it.
  TransferResult<bool> append(FileSystem& file_system, std::span<const SharedBytes> parts,
                              const std::optional<PrefixDigest>& final_digest);
  /// Continues the delivery that `append` started. If the bytes on disk differ, leaves the record
  /// in RecordPhase::kTransferring for the next `open`. Returns false if it must be called again.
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
  using Subdirectories = ReceiveDirectory::Subdirectories;

  /// A transfer with all of its bytes, which are being read back.
  struct Delivery {
    TransferRecord record;  ///< In RecordPhase::kTransferring.
    FileVerifier verifier;
  };

  /// The search for the result of an interrupted rename.
  struct Recovery {
    std::string root;
    RenameEvidence evidence;
    std::optional<FileVerifier> verifier;  ///< Of the final name, if the evidence does not decide.
  };

  enum class DeliveryStep : std::uint8_t { kDelivered, kFileChanged, kMoveStarted };

  // Each method that returns a bool returns false if it must be called again.

  void close();
  Result<void> save_record(FileSystem& file_system, TransferRecord record);
  Result<void> save_phase(FileSystem& file_system, RecordPhase phase);
  Result<void> reset_progress(FileSystem& file_system);
  TransferResult<DirectoryChain> open_destination(FileSystem& file_system, const std::string& root,
                                                  Subdirectories subdirectories);
  /// Opens `staging_directory_`, and moves the partial file there.
  TransferResult<bool> stage_file(FileSystem& file_system, const std::string& directory);
  Result<void> start_move(std::shared_ptr<Directory> source, std::shared_ptr<Directory> target,
                          std::uint64_t size);
  /// Returns `error` the first time, with `consequence`. The second time, it counts as permanent.
  TransferResult<void> fail_once(TransferError error, std::string_view consequence);
  Result<void> open_file(FileSystem& file_system, const std::string& directory);
  Result<bool> verify_stored_bytes(FileSystem& file_system);
  Result<void> reserve_space(FileSystem& file_system, std::uint64_t size);
  void release_space(std::uint64_t size);

  void start_delivery(TransferRecord record);
  TransferResult<bool> continue_delivery(FileSystem& file_system);
  TransferResult<void> deliver_directory(FileSystem& file_system);
  Result<DeliveryStep> deliver_stream(FileSystem& file_system);
  TransferResult<DeliveryStep> deliver_file(FileSystem& file_system);
  Result<DeliveryStep> rename_into(FileSystem& file_system, const DirectoryChain& destination);
  /// Restores the partial file, and stores an intent in `phase` without its name.
  /// Precondition: the file was not renamed.
  Result<void> withdraw_intent(FileSystem& file_system, RecordPhase phase);
  /// Makes the rename durable, and then `record_` in RecordPhase::kCompleted with the path `root`.
  Result<void> complete_rename(FileSystem& file_system, const std::string& root,
                               Directory* final_directory);
  /// Takes a record out of RecordPhase::kPublishing if its own directory or `directory` shows the
  /// result of the rename. Otherwise fails, with TransferError::is_result_unknown if no error is
  /// the cause. Leaves `staging_directory_` open if the partial file remains.
  TransferResult<bool> recover_rename(FileSystem& file_system, const std::string& directory);
  TransferResult<void> start_recovery(FileSystem& file_system, const std::string& directory);
  TransferResult<void> finish_recovery(FileSystem& file_system);

  TransferRecord record_;
  RecordWriter record_writer_;
  std::shared_ptr<ReceiveDirectory> receive_directory_;
  std::shared_ptr<Directory> staging_directory_;  ///< Holds the partial file. Null while closed.
  std::unique_ptr<File> file_;                    ///< Null while closed and during a delivery.
  std::optional<ContentHasher> hasher_;           ///< Has a value while `file_` is not null.
  std::unique_ptr<Delivery> delivery_;
  std::unique_ptr<Recovery> recovery_;
  std::unique_ptr<FileMover> mover_;
  std::unique_ptr<SpoolReader> spool_reader_;
  unsigned failed_verification_count_ = 0;
  bool is_entry_synced_ = false;  ///< The entry of `file_` in its directory.
  bool has_failed_once_ = false;
  bool is_rename_durable_ = false;  ///< Only the save of RecordPhase::kCompleted remains.
  /// In RecordPhase::kPublishing: whether the file was renamed, if that is known.
  std::optional<bool> is_renamed_;
};

}  // namespace roamlink
