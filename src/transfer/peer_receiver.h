#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "transfer/acknowledgement_tracker.h"
#include "transfer/path_group.h"
#include "transfer/record_inquirer.h"

namespace roamlink {

/// Receives the transfers of one peer over one connection.
class PeerReceiver {
 public:
  /// The references must outlive this object.
  PeerReceiver(TransferContext& context, TransferTable& table, PeerChannel& channel);
  PeerReceiver(const PeerReceiver&) = delete;
  PeerReceiver& operator=(const PeerReceiver&) = delete;
  ~PeerReceiver() { context_.admission.remove_sender(peer_); }

  void handle_segment(const FileSegment& segment, const TransferPacket& packet, TimePoint now);
  /// Ignores the messages that a receiver sends, but answers a RecordQuery.
  void handle_message(const TransferMessage& message, const TransferPacket& packet, TimePoint now);
  /// Ends all attempts. Must precede the destruction of this object, except at shutdown.
  void handle_disconnected(CloseReason reason, TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] bool has_work() const { return !attempts_.empty(); }
  [[nodiscard]] LinkSet get_used_links(TimePoint now) const;

 private:
  /// How the latest packet arrived.
  struct ArrivalRoute {
    LinkId local_link{};
    std::optional<LinkId> remote_link;
    std::optional<PathId> reverse_path;
  };

  struct FileSpace {
    AcknowledgementTracker tracker;
    ArrivalRoute route;
    bool follows_probe = false;  ///< The last packet had no file bytes.
    TimePoint data_time = kDistantPast;
  };

  struct Attempt {
    std::shared_ptr<IncomingTransfer> transfer;
    TimePoint packet_time;
  };

  /// Returns the path for answers to a packet that came over `route`, or null if it has none.
  [[nodiscard]] const FilePath* find_answer_path(const ArrivalRoute& route, TimePoint now);
  void advance_attempts(TimePoint now);
  /// Tells the sender whether it must wait for its turn, until it complies.
  void advance_pause(TimePoint now);
  void handle_offer(const TransferOffer& offer, TimePoint now);
  void drop_stalest_attempt(TimePoint now);
  void handle_offer_part(const OfferPart& part, TimePoint now);
  void handle_abort(const TransferAbort& abort, std::uint64_t packet_number, TimePoint now);
  [[nodiscard]] std::optional<TransferError> check_offer(const TransferOffer& offer,
                                                         const StoredTransfer* stored) const;
  [[nodiscard]] std::optional<TransferError> check_quota(const TransferOffer& offer) const;
  void refuse_offer(const TransferOffer& offer, const TransferError& error, TimePoint now);
  [[nodiscard]] TransferRecord make_record(const TransferOffer& offer) const;
  [[nodiscard]] IncomingTransfer* find_transfer(TransferHandle handle, TimePoint now);
  void send_message(const TransferMessage& message, const ArrivalRoute& route, TimePoint now);

  TransferContext& context_;
  TransferTable& table_;
  PeerChannel& channel_;
  DeviceId peer_;
  std::uint64_t granted_size_ = 0;  ///< The sum over all attempts, as of the last `advance`.
  bool is_paused_ = false;          ///< According to the last SenderPause.
  TimePoint pause_send_time_ = kDistantPast;
  TimePoint pause_due_time_ = kNever;  ///< Of the next SenderPause.
  std::map<PacketSpace, FileSpace> spaces_;
  absl::btree_map<TransferHandle, Attempt> attempts_;
  ArrivalRoute latest_route_;
  RecordInquirer inquirer_;
  std::map<TransferHandle, std::array<std::string, kMaxNamePartCount>> name_parts_;
  /// Their aborts are confirmed once they are durable.
  std::vector<std::shared_ptr<IncomingTransfer>> aborted_transfers_;
  /// The largest packet number of an abort whose id was unknown. An offer with a smaller number is
  /// dropped, because it may be of an aborted transfer. The sender repeats any other.
  std::uint64_t unrecorded_abort_number_ = 0;
  /// The latest refused offers, so that a repeated one raises no second event.
  std::vector<TransferHandle> refused_handles_;
};

}  // namespace roamlink
