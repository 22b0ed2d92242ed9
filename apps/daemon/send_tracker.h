#pragma once

#include <memory>
#include <set>
#include <string>

#include "platform/driver/guarded_core.h"
#include "roamlink/transfer_manager.h"

namespace roamlink {

/// The outgoing transfers of one `send`. Every `send` of a file shares its transfer until one of
/// them succeeds and confirms it; the next one makes a new copy. Used on the main loop.
class SendTracker {
 public:
  explicit SendTracker(GuardedCore& core) : core_(core) {}

  [[nodiscard]] Result<TransferId> send_file(const std::string& peer, const std::string& path,
                                             const std::string& name, SourceVersion version);
  /// Records that one of the transfers has failed. The repeated command must then skip the others,
  /// however late it runs.
  void handle_failure();
  /// Records that all of the transfers have completed.
  void confirm_transfers();
  /// Returns the result of the `confirm_transfers` that precedes the last sync. After a failure,
  /// the transfers stay unconfirmed, so that the repeated command makes no second copies.
  [[nodiscard]] Result<void> check_confirmations();
  [[nodiscard]] bool follows_transfer(TransferId id) const { return ids_.contains(id); }
  /// See TransferManager::defer_failures. Skips the transfers for which `is_followed` is true.
  void defer_failures(const std::function<bool(TransferId)>& is_followed);

 private:
  GuardedCore& core_;
  std::set<TransferId> ids_;
  /// Guarded by `core_`.
  std::shared_ptr<Result<void>> confirmation_result_ = std::make_shared<Result<void>>();
  bool has_failure_ = false;
};

}  // namespace roamlink
