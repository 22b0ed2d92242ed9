#pragma once

#include <deque>
#include <optional>

#include "registry/synchronizer.h"

namespace roamlink {

/// Answers the reads and forwards of coordinators, this server's own included, for the records for
/// which the server has caught up.
class Voter {
 public:
  struct Vote {
    ServerId coordinator{};
    replication::Confirmation confirmation;
  };

  Voter(ReplicaContext& context, const Synchronizer& synchronizer)
      : context_(context), synchronizer_(synchronizer) {}

  /// Applies the record at once, so that merges include it, and votes when it is durable.
  void handle_forward(ServerId coordinator, const replication::Forward& forward, TimePoint now);
  [[nodiscard]] std::optional<replication::ReadReply> answer_read(const replication::Read& read,
                                                                  TimePoint now) const;
  /// Returns the next vote whose record is durable.
  [[nodiscard]] std::optional<Vote> poll_vote();
  /// Discards the votes that wait for a commit.
  void discard_votes() { pending_votes_.clear(); }

 private:
  struct PendingVote {
    std::uint64_t sequence = 0;
    Vote vote;
  };

  ReplicaContext& context_;
  const Synchronizer& synchronizer_;
  std::deque<PendingVote> pending_votes_;
};

}  // namespace roamlink
