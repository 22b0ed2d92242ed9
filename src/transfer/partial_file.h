#pragma once

#include <memory>
#include <span>

#include "transfer/file_operations.h"
#include "transfer/transfer_error.h"

namespace roamlink {

/// The durable state of one incoming transfer: its record and its bytes. All methods block.
///
/// Invariant, after a crash at any instant: the record's acknowledged prefix is in the partial
/// file, or the record is past RecordPhase::kTransferring and the whole file is in the partial
/// file or at its final path.
class PartialFile {
 public:
  PartialFile(TransferRecord record, RecordFile record_file)
      : record_(std::move(record)), record_file_(std::move(record_file)) {}

  /// Returns the record as last saved.
  [[nodiscard]] const TransferRecord& get_record() const { return record_; }

  /// Closes the file, so that the next `open` starts again.
  void close();
  /// Checks the stored bytes against the record, resetting the record if they are lost, and
  /// finishes an interrupted `publish`. Returns false if it must be called again.
  TransferResult<bool> open(FileSystem& file_system, const std::string& directory);
  /// Durably appends `parts`. With `final_digest`, also verifies and delivers the transfer.
  TransferResult<void> append(FileSystem& file_system, std::span<const SharedBytes> parts,
                              const std::optional<PrefixDigest>& final_digest);
  /// Finishes the delivery of a record in RecordPhase::kPublishing.
  TransferResult<void> publish(FileSystem& file_system);

  /// Moves an undelivered transfer to RecordPhase::kFailed.
  void abandon(FileSystem& file_system, TransferFailure failure, bool keeps_bytes);
  void confirm(FileSystem& file_system);
  /// Deletes the partial file and the record.
  void remove(FileSystem& file_system);
  [[nodiscard]] TransferResult<Bytes> read(FileSystem& file_system, std::uint64_t offset,
                                           std::size_t size) const;

 private:
  Result<void> save_record(FileSystem& file_system, TransferRecord record);
  Result<void> save_phase(FileSystem& file_system, RecordPhase phase);
  Result<void> reset_progress(FileSystem& file_system);
  Result<void> open_file(FileSystem& file_system, const std::string& directory);
  Result<bool> verify_stored_bytes(FileSystem& file_system);
  Result<void> check_free_space(FileSystem& file_system) const;
  Result<void> publish_record(FileSystem& file_system, TransferRecord record);
  Result<void> publish_directory(FileSystem& file_system, TransferRecord record);
  Result<void> move_to_final_path(FileSystem& file_system, TransferRecord record);
  void move_to_directory(FileSystem& file_system, const std::string& directory);
  [[nodiscard]] std::string get_path() const;

  TransferRecord record_;
  RecordFile record_file_;
  std::unique_ptr<File> file_;           ///< Null while closed.
  std::optional<ContentHasher> hasher_;  ///< Has a value while `file_` is not null.
};

}  // namespace roamlink
