#pragma once

#include <list>
#include <map>
#include <set>

#include "roamlink/endpoint.h"

namespace roamlink {

class ClientHandler;

/// Tracks the outgoing transfers that each client follows, and confirms them. A confirmed file is
/// sent again by its next submission, so the files of `send` commands that overlap in time and in
/// content are confirmed together, when the last of them succeeds. Used on the main loop.
class SendTracker {
 public:
  explicit SendTracker(Endpoint& endpoint) : endpoint_(endpoint) {}

  /// `has_more` says that `client` will submit further transfers.
  void add_transfer(const ClientHandler& client, TransferId id, bool has_more);
  /// Records that all transfers of `client` have completed.
  void confirm_transfers(const ClientHandler& client);
  /// Leaves the transfers of `client` unconfirmed, unless it has confirmed them.
  void remove_client(const ClientHandler& client);
  [[nodiscard]] bool follows_transfer(const ClientHandler& client, TransferId id) const;

 private:
  struct Send {
    std::set<TransferId> ids;
    std::set<TransferId> inherited_ids;  ///< Of overlapping commands that have succeeded.
    bool is_submitting = false;
  };

  void process_confirmations();

  Endpoint& endpoint_;
  std::map<const ClientHandler*, Send> sends_;
  /// The transfers of commands that succeeded while another was still submitting.
  std::list<std::set<TransferId>> confirmations_;
};

}  // namespace roamlink
