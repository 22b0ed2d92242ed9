#pragma once

#include <cstdint>
#include <string>

#include "wire/transfer_messages.h"

namespace roamlink {

enum class RecordPhase : std::uint8_t {
  kTransferring,
  kSuspended,   ///< Sender: resumes only when it is submitted again.
  kPublishing,  ///< Receiver: verified, and about to be renamed to `stored_name`, if any.
  kCompleted,
  kConfirmed,  ///< Receiver: kept only to recognize a repeated offer.
  kFailed,     ///< Kept only to tell the peer, or for the bytes of a stream.
  /// Sender: only the id of a transfer that release 0.3.0 could not store. See legacy_records.h.
  kReserved,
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
  /// Sender: FileInfo::modification_stamp of the source. Receiver, in RecordPhase::kPublishing:
  /// zero, unless a release without intent markers stored the record.
  std::uint64_t source_stamp = 0;
  /// The acknowledged prefix. The sender's hash is instead that of all `size` bytes, or zero: a
  /// file has it on completion, and a stream after each write.
  PrefixDigest acknowledged;
  std::string peer;
  std::string name;
  /// The sender's source file, or the receive directory.
  std::string path;
  /// Receiver: the final path, relative to `path`. Before RecordPhase::kPublishing, the directory
  /// to which the partial file is being moved, if any. In RecordPhase::kFailed, a final path means
  /// that the file may have been delivered.
  std::string stored_name;
  /// Receiver, in RecordPhase::kPublishing: the FileSystem::get_mount_id of the rename, or zero.
  std::uint64_t rename_mount_id = 0;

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
  /// A release before 0.3.0 stored it last, without the other members of the sender.
  bool is_legacy = false;

  friend bool operator==(const TransferRecord&, const TransferRecord&) = default;
};

}  // namespace roamlink
