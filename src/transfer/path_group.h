#pragma once

#include <bitset>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "transfer/path_sender.h"
#include "transfer/transfer_context.h"

namespace roamlink {

/// How long a link is reported as in use after its last file packet.
inline constexpr Duration kLinkUsageTime = 1s;

using LinkSet = std::bitset<kMaxLinkCount>;

/// Chooses the paths of one connection that carry file bytes, and owns their senders.
class PathGroup {
 public:
  PathGroup(TransferContext& context, PeerChannel& channel, TimePoint now);
  PathGroup(const PathGroup&) = delete;
  PathGroup& operator=(const PathGroup&) = delete;

  /// Makes the next `advance` read the channel's paths.
  void invalidate_paths() { refresh_time_ = kDistantPast; }
  /// Refreshes the selection and runs the paths' timers.
  void advance(TimePoint now);
  /// Stops using all paths until the next `advance`. Their estimates are kept.
  void suspend(TimePoint now);
  void handle_acknowledgement(const PacketAcknowledgement& message, TimePoint now);
  /// Applies a SenderPause of `duration`, unless one with a larger `packet_number` has arrived.
  void handle_pause(Duration duration, std::uint64_t packet_number, TimePoint now);
  [[nodiscard]] bool is_paused(TimePoint now) const { return now < pause_end_time_; }

  /// Returns the paths that may carry file bytes, lowest RTT first.
  [[nodiscard]] std::span<PathSender* const> get_selected_paths() const { return selected_; }
  /// Keeps the other paths on the local link of `sender`, which has just sent, within its trickle.
  void share_trickle(const PathSender& sender);
  /// Returns and clears the bytes that must be sent again.
  [[nodiscard]] std::vector<LostSegment> take_lost_segments() {
    return std::exchange(lost_segments_, {});
  }
  /// Sends `message` on the next responsive path in rotation, so that a repeat takes another one.
  void send_message(const TransferMessage& message, TimePoint now);

  [[nodiscard]] Duration get_max_rtt() const;
  [[nodiscard]] LinkSet get_used_links(TimePoint now) const;
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  void refresh_selection(TimePoint now);
  [[nodiscard]] std::vector<FilePath> choose_paths(std::span<const FilePath> paths, TimePoint now);
  [[nodiscard]] bool is_selected(const PathSender& sender) const;
  [[nodiscard]] PathSender* find_sender(PathId id) const;
  /// Returns the sender that last sent file bytes between the links of `path`, if any.
  [[nodiscard]] const PathSender* find_predecessor(const FilePath& path) const;
  [[nodiscard]] PathSender* create_sender(const FilePath& path, TimePoint now);
  void handle_path_failure(const PathSender& failed, TimePoint now);
  void verify_added_paths(std::span<const PathId> previous_paths, TimePoint now);

  static constexpr std::size_t kFileSpaceCount =
      kPacketSpaceCount - to_underlying(PacketSpace::kFirstFile);

  TransferContext& context_;
  PeerChannel& channel_;
  std::vector<LostSegment> lost_segments_;
  /// By local and remote link.
  std::map<std::pair<LinkId, LinkId>, RateCeiling> ceilings_;
  /// Indexed by packet space. A sender outlives its selection until its space is needed, and
  /// awaits its packets: a queue of 300 ms suspends the lease again and again, but loses nothing.
  std::array<std::unique_ptr<PathSender>, kFileSpaceCount> senders_;
  std::vector<PathSender*> selected_;
  TimePoint refresh_time_ = kDistantPast;
  /// When a path without a metered link last worked, or when the search for one began.
  TimePoint unmetered_time_;
  TimePoint move_time_ = kDistantPast;  ///< When a path last failed while another one worked.
  TimePoint pause_end_time_ = kDistantPast;
  std::uint64_t pause_packet_number_ = 0;
  std::size_t message_count_ = 0;
};

}  // namespace roamlink
