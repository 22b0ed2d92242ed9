#pragma once

#include <optional>
#include <vector>

#include "transfer/transfer_record.h"

// The rows of the transfer database. See docs/formats/transfer.md.

namespace roamlink {

struct StoredTransferRecord {
  TransferRecord record;
  Duration save_uptime{};  ///< TransferStore::get_uptime when the record was last saved.
};

/// A failure event that the application has not taken.
struct StoredFailure {
  TransferFailedEvent event;
  /// Orders the failures. 0 for the final failure of an incoming transfer, which has only one.
  std::uint64_t sequence = 0;
};

struct StoredUptime {
  Duration uptime{};
};

/// What distinguishes a receive directory from another one at the same path.
struct DirectoryIdentity {
  std::string path;
  std::uint64_t id = 0;
  std::uint16_t mount_depth = 0;  ///< See FileSystem::get_mount_depth.
};

struct StoredCommit {
  std::uint64_t number = 0;  ///< Counts the commits of the device.
};

struct StoreRows {
  std::vector<StoredTransferRecord> records;
  std::vector<StoredFailure> failures;
  std::vector<DirectoryIdentity> directories;
  std::vector<StoredUptime> uptimes;  ///< At most one.
  std::vector<StoredCommit> commits;  ///< At most one, the latest. Only a DatabaseFile writes it.
};

/// How much of the SpaceReserve a change may consume.
enum class ChangePriority : std::uint8_t {
  kNewIncomingTransfer,  ///< None, so that no peer can keep this device from sending.
  kNewOutgoingTransfer,  ///< Half, so that the stored transfers can still finish.
  kUpdate,
};

/// Takes effect as a whole or not at all.
struct StoreChange {
  StoreRows rows;  ///< Inserted, or replacing those with the same key.
  std::vector<TransferId> removed_ids;
  std::vector<std::pair<TransferId, std::uint64_t>> removed_failures;  ///< By id and sequence.
  ChangePriority priority = ChangePriority::kUpdate;
};

struct CommitError {
  Error error;
  /// Only the sync failed, so a restart before the next commit may find the change.
  bool may_be_committed = false;
};
using CommitResult = tl::expected<void, CommitError>;

}  // namespace roamlink
