#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <list>
#include <vector>

#include "base/ids.h"
#include "roamlink/environment.h"
#include "roamlink/transfer_storage.h"
#include "roamlink/transfer_types.h"
#include "roamlink/tuning.h"
#include "transfer/transfer_store.h"
#include "wire/transfer_messages.h"

namespace roamlink {

/// A sender's failure, which is raised once the receiver has been told.
struct PendingAbort {
  std::string peer;
  TransferFailedEvent event;
};

/// What the transfers of one Endpoint share, and their requests to the TransferManager.
struct TransferContext {
  TransferSettings settings;
  Tuning tuning;
  TransferStorage& storage;
  RandomSource& random;
  std::shared_ptr<TransferStore> store = std::make_shared<TransferStore>(settings.record_directory);
  /// The number of paths, to all peers, that are sending on each local link.
  std::array<unsigned, kMaxLinkCount> busy_path_counts{};

  std::list<TransferEvent> events;
  absl::btree_set<DeviceId> ready_peers;  ///< Need `advance`.
  std::vector<TransferId> ended_transfers;
  std::vector<PendingAbort> aborts;
  TransferHandle latest_handle = kProbeHandle;

  TransferHandle allocate_handle() {
    return latest_handle = TransferHandle{to_underlying(latest_handle) + 1};
  }
};

}  // namespace roamlink
