#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "transfer/outgoing_transfer.h"
#include "transfer/path_group.h"

namespace roamlink {

/// Runs the outgoing transfers to one peer: a bounded number at once, with equal shares of all
/// paths. Outlives connections.
class PeerSender {
 public:
  explicit PeerSender(TransferContext& context) : context_(context) {}

  /// Starts or resumes `transfer`.
  void submit_transfer(const std::shared_ptr<OutgoingTransfer>& transfer, TimePoint now);
  /// Tells the peer of a failure: until it confirms if OutgoingTransfer::needs_abort is true, and
  /// otherwise for a few seconds.
  void enqueue_abort(PendingAbort abort, TimePoint now);

  /// `channel` must stay valid until `handle_disconnected`.
  void handle_connected(PeerChannel& channel, TimePoint now);
  /// Passes `reason` to OutgoingTransfer::handle_disconnected; for queued transfers, in steps.
  void handle_disconnected(TransferFailure reason, TimePoint now);
  void handle_paths_changed();
  /// Precondition: the peer is connected.
  void handle_pause(const SenderPause& pause, std::uint64_t packet_number, TimePoint now);
  /// Ignores the messages that a sender sends. Precondition: the peer is connected.
  void handle_message(const TransferMessage& message, TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns whether anything needs a connection.
  [[nodiscard]] bool has_work() const;
  [[nodiscard]] LinkSet get_used_links(TimePoint now) const;

 private:
  /// The state of the queue's notification that the peer is not connected.
  struct Outage {
    TransferFailure reason{};
    std::uint64_t next_index = 0;  ///< The transfers below it are notified.
    std::uint64_t end_index = 0;   ///< `reason` does not apply to later submissions.
  };

  struct Abort {
    std::shared_ptr<OutgoingTransfer> transfer;
    TransferFailure reason{};
    TimePoint send_time;
    TimePoint deadline;
  };

  /// The slot of a transfer that left `active_` and still occupies the receiver's storage. It is
  /// free once the abort is confirmed, or at `deadline`.
  struct ReservedSlot {
    std::shared_ptr<OutgoingTransfer> transfer;
    TimePoint deadline;
  };

  using DestinationCounts = std::map<std::string, std::size_t>;

  void advance_queues(TimePoint now);
  /// Gives the slots of transfers that await a mount at the receiver to queued ones with another
  /// destination. The queue keeps its order.
  void replace_waiting_transfers(TimePoint now);
  /// Moves the longest idle stream from `active_` to `preempted_streams_`. Returns false if none is
  /// preemptible. The queries of idle streams ensure another `advance`.
  bool preempt_idle_stream(TimePoint now);
  /// Activates the preempted streams that are no longer idle, as far as slots are available.
  void resume_busy_streams(TimePoint now);
  /// Returns whether `active_` can take a queued transfer. Preempts a stream only if
  /// streams hold every slot.
  bool obtain_slot(TimePoint now);
  void notify_queue(TimePoint now);
  void advance_aborts(TimePoint now);
  void discard_aborts(TimePoint now);
  [[nodiscard]] std::size_t get_sendable_abort_count() const;
  void confirm_abort(const AbortConfirmation& confirmation, TimePoint now);
  void requeue_lost_segments();
  void send_segments(TimePoint now);
  bool send_next_segment(PathSender& path, TimePoint now);
  [[nodiscard]] OutgoingTransfer* find_transfer(TransferHandle handle) const;

  TransferContext& context_;
  /// The transfers that are not yet active, by the index of their submission.
  absl::btree_map<std::uint64_t, std::shared_ptr<OutgoingTransfer>> queue_;
  /// A transfer that returns from `active_` gets an index below all others.
  std::uint64_t first_index_ = std::uint64_t{1} << 63;
  std::uint64_t end_index_ = first_index_;
  DestinationCounts waiting_counts_;    ///< Of the transfers in `active_` that await a mount.
  std::uint64_t unscanned_index_ = 0;   ///< The transfers below it have those destinations.
  std::uint64_t unprepared_index_ = 0;  ///< Preparation has started for the transfers below it.
  std::vector<std::uint64_t> preparing_indices_;
  std::optional<Outage> outage_;
  TimePoint step_time_ = kNever;  ///< When the next step of bulk work on `queue_` is due.
  bool has_connected_ = false;
  std::vector<std::shared_ptr<OutgoingTransfer>> active_;
  std::vector<ReservedSlot> reserved_slots_;  ///< Ordered by deadline.
  /// They left `active_` while idle, and take precedence over `queue_` once they are not.
  std::vector<std::shared_ptr<OutgoingTransfer>> preempted_streams_;
  std::size_t next_active_index_ = 0;
  std::deque<Abort> aborts_;
  std::deque<std::pair<TimePoint, std::weak_ptr<OutgoingTransfer>>> abort_deadlines_;
  std::optional<PathGroup> paths_;  ///< Has a value while the peer is connected.
};

}  // namespace roamlink
