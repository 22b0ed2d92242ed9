#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "roamlink/transfer_storage.h"
#include "transfer/transfer_store.h"
#include "wire/transfer_messages.h"

namespace roamlink {

enum class RecordPhase : std::uint8_t {
  kTransferring,
  kSuspended,   ///< Sender: resumes only when it is submitted again.
  kPublishing,  ///< Receiver: verified, and about to be renamed to `stored_name`.
  kCompleted,
  kConfirmed,  ///< Receiver: kept only to recognize a repeated offer.
  kFailed,     ///< Receiver: kept only to tell the sender.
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
  std::uint64_t source_stamp = 0;  ///< FileInfo::modification_stamp of the source.
  /// The acknowledged prefix. The sender's hash is instead that of all `size` bytes, or zero: a
  /// file has it on completion, and a stream after each write.
  PrefixDigest acknowledged;
  std::string peer;
  std::string name;
  /// The sender's source file, or the directory of the receiver's partial file.
  std::string path;
  /// Receiver: the final path, relative to `path`.
  std::string stored_name;

  friend bool operator==(const TransferRecord&, const TransferRecord&) = default;
};

/// The file that holds one record in two slots, which are overwritten alternately, so that a torn
/// write leaves the previous version. All methods block.
class RecordFile {
 public:
  /// A `slot_size` of 0 means that the file does not exist yet.
  RecordFile(std::shared_ptr<TransferStore> store, TransferId id, std::uint64_t sequence = 0,
             std::size_t slot_size = 0);

  [[nodiscard]] TransferStore& get_store() const { return *store_; }

  /// Returns when `record` is durable.
  Result<void> save(FileSystem& file_system, const TransferRecord& record);
  Result<void> remove(FileSystem& file_system);

 private:
  Result<void> create(FileSystem& file_system, Bytes slot, std::size_t spare_size);

  std::shared_ptr<TransferStore> store_;
  std::string path_;
  std::uint64_t sequence_;
  std::size_t slot_size_;
};

struct LoadedRecord {
  TransferRecord record;
  RecordFile file;
  Duration save_uptime{};  ///< TransferStore::get_uptime when the record was last saved.
};

/// Deletes the records of `ids`. After a crash at any instant, `load_records` returns all of them
/// or none. Blocks. Precondition: `ids` is not empty, and no RecordFile of these records is in use.
void remove_records_atomically(FileSystem& file_system, const std::shared_ptr<TransferStore>& store,
                               std::span<const TransferId> ids);

/// Returns the stored records, oldest first, makes them durable, and restores the uptime of
/// `store`. Deletes record files whose creation was interrupted, and skips those that it cannot
/// read or whose version is unknown.
[[nodiscard]] std::vector<LoadedRecord> load_records(FileSystem& file_system,
                                                     const std::shared_ptr<TransferStore>& store);

}  // namespace roamlink
