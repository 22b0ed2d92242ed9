#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "registry/replica_context.h"

namespace roamlink {

/// Copies from one peer every shared record that is newer there, in rounds. A round lists the
/// versions that changed since the previous round, and then fetches the missing records. The first
/// round lists everything, and is the merge of a recovery or a handoff; later ones are
/// anti-entropy.
class MergeStream {
 public:
  struct CompletedRound {
    /// The table has every record that the peer had applied at this time.
    TimePoint start_time;
    bool was_peer_recovered = false;
  };

  MergeStream(ReplicaContext& context, ServerId peer, TimePoint now);

  void handle_page(const replication::ListPage& page, TimePoint now);
  void handle_fetch_end(const replication::FetchEnd& end, TimePoint now);
  /// Precondition: `now` >= `get_next_timeout()`.
  void handle_timeout(TimePoint now);

  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }
  [[nodiscard]] const std::optional<CompletedRound>& get_last_round() const { return last_round_; }
  /// Returns whether requests have timed out for about 3 s without any progress.
  [[nodiscard]] bool is_stalled() const;
  /// Returns whether the first round is complete and its records are durable.
  [[nodiscard]] bool is_merged() const {
    return merge_sequence_ && context_.log.is_durable(*merge_sequence_);
  }

 private:
  enum class Phase : std::uint8_t { kIdle, kListing, kFetching };
  struct PageExtent {
    std::uint64_t end_cursor = 0;
    replication::PageEnd end{};
  };

  void start_round(TimePoint now);
  void request_pages(TimePoint now);
  /// Forgets the cursor if the peer has restarted. Returns whether it had.
  bool detect_restart(std::uint64_t start_id);
  /// Moves the cursor over the contiguous pages, and returns the furthest kind of end among them.
  replication::PageEnd consume_pages();
  void start_fetch_pass(TimePoint now);
  void request_records(TimePoint now);

  ReplicaContext& context_;
  ServerId peer_;
  Phase phase_ = Phase::kIdle;
  TimePoint timeout_;
  /// Consecutive. A count rather than a time, so that a pause of this server stalls no stream.
  std::uint64_t timeout_count_ = 0;
  std::uint64_t round_id_ = 0;
  CompletedRound round_;
  std::uint64_t peer_start_id_ = 0;
  std::uint64_t cursor_ = 0;
  std::uint64_t peer_last_sequence_ = 0;  ///< The highest that a page of this peer start reported.
  std::map<std::uint64_t, PageExtent> unconsumed_pages_;  ///< By their begin cursor.
  std::vector<replication::ListEntry> missing_records_;
  std::size_t fetch_index_ = 0;
  std::vector<std::uint64_t> fetch_ids_;  ///< Of the requests in flight.
  /// The limit for `fetch_ids_`. Grows with each answered request, and halves after a loss.
  std::size_t fetch_window_ = 0;
  std::optional<CompletedRound> last_round_;
  std::optional<std::uint64_t> merge_sequence_;
};

}  // namespace roamlink
