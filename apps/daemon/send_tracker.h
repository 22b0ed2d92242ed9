#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>

#include "roamlink/endpoint.h"

namespace roamlink {

class ClientHandler;

/// Tracks the outgoing transfers that each client follows, and confirms them. A confirmed file is
/// sent again by its next submission, so the files of `send` commands that overlap in time and in
/// content are confirmed together: when the last of them succeeds, or when a later command submits
/// one of those that have been reported as sent. Used on the main loop.
class SendTracker {
 public:
  /// The peer, the source path and the name, which identify a stored transfer.
  using FileKey = std::tuple<std::string, std::string, std::string>;

  explicit SendTracker(Endpoint& endpoint) : endpoint_(endpoint) {}

  [[nodiscard]] Result<TransferId> send_file(const ClientHandler& client, const FileKey& file);
  /// Records that all transfers of `client` have completed.
  void confirm_transfers(const ClientHandler& client);
  /// Leaves the transfers of `client` unconfirmed, so that its command can be repeated, unless a
  /// command with the same files has succeeded.
  void remove_client(const ClientHandler& client);
  [[nodiscard]] bool follows_transfer(const ClientHandler& client, TransferId id) const;

 private:
  struct SentFile {
    TransferId id{};
    std::uint64_t success_index = 0;  ///< The `success_count_` after its command had succeeded.
  };
  using SentFiles = std::map<FileKey, SentFile>;

  struct Send {
    std::uint64_t start_index = 0;  ///< The `success_count_` at its first submission.
    std::set<TransferId> ids;
    SentFiles files;
    SentFiles inherited_files;  ///< Of overlapping commands that have succeeded.
  };

  void confirm_files(const SentFiles& files);

  Endpoint& endpoint_;
  std::map<const ClientHandler*, Send> sends_;
  std::uint64_t success_count_ = 0;
};

}  // namespace roamlink
