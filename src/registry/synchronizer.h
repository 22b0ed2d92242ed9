#pragma once

#include <map>
#include <optional>
#include <vector>

#include "registry/merge_stream.h"

namespace roamlink {

/// Runs a MergeStream from each peer, serves theirs, and derives from them for which records this
/// server has caught up.
class Synchronizer {
 public:
  /// Starts a recovery.
  Synchronizer(ReplicaContext& context, TimePoint now);

  /// Merges from every peer again, because the records that are shared with each have changed. A
  /// server that had recovered keeps voting meanwhile, unless it `must_recover` because its map
  /// may have come from an old disk. Any other starts its recovery again.
  void restart_merges(bool must_recover, TimePoint now);

  void handle_message(ServerId peer, const replication::ListRequest& request, TimePoint now);
  void handle_message(ServerId peer, const replication::ListPage& page, TimePoint now);
  void handle_message(ServerId peer, const replication::FetchRequest& request, TimePoint now);
  void handle_message(ServerId peer, const replication::RecordCopy& copy, TimePoint now);
  void handle_message(ServerId peer, const replication::FetchEnd& end, TimePoint now);
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

  /// Returns whether this server may vote and answer for a record with `placement`.
  [[nodiscard]] bool is_caught_up(const Placement& placement) const;
  /// Returns a time before which every acknowledged update of a record with `placement` is in the
  /// table, or nothing if there is no such time.
  [[nodiscard]] std::optional<TimePoint> find_complete_time(const Placement& placement) const;
  /// Returns the peers that keep this server from voting.
  [[nodiscard]] std::vector<ServerId> get_unmerged_servers() const;
  /// Returns the peers with which merges have made no progress for several seconds.
  [[nodiscard]] std::vector<ServerId> get_unreachable_servers() const;
  [[nodiscard]] std::size_t get_stream_count() const { return streams_.size(); }
  [[nodiscard]] bool is_handoff_complete() const;

 private:
  void create_streams(TimePoint now);
  [[nodiscard]] bool has_merged_from_all() const;
  /// During a handoff, a merge from this server must imply that it refuses the old epoch for good.
  [[nodiscard]] bool may_serve_merges() const;

  ReplicaContext& context_;
  std::map<ServerId, MergeStream> streams_;
  bool is_recovered_ = false;
  TimePoint next_timeout_ = kNever;  ///< No later than the timeout of any stream.
};

}  // namespace roamlink
