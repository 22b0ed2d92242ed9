#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>
#include <vector>

#include "base/ids.h"
#include "roamlink/environment.h"
#include "roamlink/transfer_storage.h"
#include "roamlink/transfer_types.h"
#include "roamlink/tuning.h"
#include "transfer/partial_file_remover.h"
#include "transfer/receive_directory.h"
#include "transfer/record_batcher.h"
#include "transfer/sender_admission.h"
#include "transfer/transfer_event_queue.h"
#include "wire/transfer_messages.h"

namespace roamlink {

class OutgoingTransfer;

/// A sender's failure that the receiver must be told.
struct PendingAbort {
  std::shared_ptr<OutgoingTransfer> transfer;
  TransferFailure reason{};
};

/// Each change that is not yet durable holds a copy, so that a sync can wait for its release.
using SyncToken = std::shared_ptr<std::monostate>;

/// Work on many queued transfers runs in steps of this size, at this interval, so that neither it
/// nor its events delay a frame.
inline constexpr std::size_t kBulkStepSize = 64;
inline constexpr Duration kBulkStepInterval = std::chrono::milliseconds(4);

/// What stored incoming transfers count against their sender's quota.
struct SenderUsage {
  std::size_t transfer_count = 0;
  std::uint64_t byte_count = 0;
};

/// The incoming transfers of one sender that are remembered only until it has forgotten them.
struct RetiredTransfers {
  absl::btree_set<TransferId> ids;
  std::uint64_t insertion_count = 0;
};

/// A change that removes outgoing records or failures, and that is repeated until it succeeds.
struct RecordRemoval {
  StoreChange change;
  std::vector<StoredFailure> events;  ///< Raised after the commit.
  std::string spool_path;             ///< Of a stream.
  bool is_stored = true;              ///< False if no restart can find what it removes.
};

/// The TransferRecord::submission_index and the id of an outgoing transfer.
using QueueKey = std::pair<std::uint64_t, TransferId>;

/// What the transfers of one Endpoint share, and their requests to the TransferManager.
struct TransferContext {
  TransferSettings settings;
  Tuning tuning;
  TransferStorage& storage;
  RandomSource& random;
  std::shared_ptr<TransferStore> store = std::make_shared<TransferStore>(settings.record_directory);
  RecordBatcher batcher{storage, store};
  std::shared_ptr<ReceiveDirectory> receive_directory = std::make_shared<ReceiveDirectory>(store);
  PartialFileRemover partial_file_remover{storage};
  SyncToken sync_token = std::make_shared<std::monostate>();
  /// While a stored record cannot be loaded, it may be that of any unknown transfer.
  std::optional<Error> load_error;
  bool is_load_failure_persistent = false;
  std::map<TransferId, Error> save_errors;  ///< Of the transfers whose last save failed.
  std::deque<std::pair<RecordRemoval, Error>> failed_removals;
  /// Of the latest submission that could not be stored, until a sync has reported it.
  std::optional<Error> submission_error;
  /// The records in RecordPhase::kReserved, by their name.
  std::map<std::string, TransferRecord> reserved_records;
  /// The finished incoming transfers whose partial file could not be deleted.
  absl::btree_set<TransferId> failed_deletions;
  /// Includes each transfer for which OutgoingTransfer::is_blocked is true.
  absl::btree_set<QueueKey> blocked_transfers;
  std::map<DeviceId, RetiredTransfers> retired_transfers;

  TransferEventQueue events;
  absl::btree_set<DeviceId> ready_peers;  ///< Need `advance`.
  SenderAdmission admission{ready_peers};
  std::deque<TransferId> ended_transfers;
  std::map<DeviceId, SenderUsage> sender_usage;
  std::vector<PendingAbort> aborts;
  TransferHandle latest_handle = kProbeHandle;

  TransferHandle allocate_handle() {
    return latest_handle = TransferHandle{to_underlying(latest_handle) + 1};
  }
};

}  // namespace roamlink
