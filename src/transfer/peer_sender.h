#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "transfer/outgoing_transfer.h"
#include "transfer/path_group.h"

namespace roamlink {

/// Runs the outgoing transfers to one peer: a bounded number at once, with equal shares of all
/// paths. Outlives connections.
class PeerSender {
 public:
  explicit PeerSender(TransferContext& context) : context_(context) {}

  void enqueue_transfer(std::shared_ptr<OutgoingTransfer> transfer);
  /// Tells the peer of a failure, and raises `event` when it confirms or after a timeout.
  void enqueue_abort(TransferFailedEvent event, TimePoint now);

  /// `channel` must stay valid until `handle_disconnected`.
  void handle_connected(PeerChannel& channel, TimePoint now);
  /// Fails the transfers that never reached the peer with `reason_if_new`.
  void handle_disconnected(TransferFailure reason_if_new, TimePoint now);
  void handle_paths_changed();
  /// Ignores the messages that a sender sends. Precondition: the peer is connected.
  void handle_message(const TransferMessage& message, TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns whether anything needs a connection.
  [[nodiscard]] bool has_work() const;
  [[nodiscard]] LinkSet get_used_links(TimePoint now) const;

 private:
  using TransferList = std::list<std::shared_ptr<OutgoingTransfer>>;

  struct Abort {
    TransferFailedEvent event;
    TimePoint send_time;
    TimePoint deadline;
  };

  void advance_queues(TimePoint now);
  void advance_aborts(TimePoint now);
  void finish_aborts(const std::function<bool(const Abort&)>& is_finished);
  void requeue_lost_segments();
  void send_segments(TimePoint now);
  bool send_next_segment(PathSender& path, TimePoint now);
  [[nodiscard]] OutgoingTransfer* find_transfer(TransferHandle handle) const;

  TransferContext& context_;
  // A transfer moves through these four in order.
  TransferList submitted_;
  TransferList preparing_;
  TransferList waiting_;
  std::vector<std::shared_ptr<OutgoingTransfer>> active_;
  std::size_t next_active_index_ = 0;
  std::vector<Abort> aborts_;
  std::optional<PathGroup> paths_;  ///< Has a value while the peer is connected.
};

}  // namespace roamlink
