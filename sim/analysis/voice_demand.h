#pragma once

#include <map>

#include "sim/analysis/stream_history.h"

namespace roamlink::sim {

/// One direction of a shared link, or of a phone's own link.
struct LinkQueue {
  Index phone = kNoIndex;  ///< kNoIndex for a shared link.
  Index link = 0;          ///< The index of the shared link, or the phone's LinkId.
  Direction direction{};

  friend auto operator<=>(const LinkQueue&, const LinkQueue&) = default;
};

using QueueList = absl::InlinedVector<LinkQueue, 4>;

/// The least capacity that the talking streams need on each link: for each submitted frame, its
/// minimum size plus 85 bytes for headers and feedback. A link is full above 85% of its rate.
class VoiceDemand {
 public:
  VoiceDemand(const World& world, const RunRecord& record);

  /// Returns the queues that `path` crosses at `time`, except those that voice can never fill.
  [[nodiscard]] QueueList list_queues(const StreamHistory& history, const TruePath& path,
                                      RunTime time) const;
  /// `added_stream_count` streams talk over `queue` in addition to those that it carries.
  [[nodiscard]] bool is_full(const LinkQueue& queue, std::size_t bucket,
                             std::size_t added_stream_count = 0) const;
  /// Returns whether no link of `path` is full while the stream talks over it in `interval`.
  [[nodiscard]] bool has_capacity(const StreamHistory& history, const TruePath& path,
                                  const Interval& interval) const;
  [[nodiscard]] double get_capacity_bits(const LinkQueue& queue, std::size_t bucket) const;
  [[nodiscard]] std::vector<LinkQueue> list_used_queues() const;

 private:
  [[nodiscard]] bool exceeds_capacity(const LinkQueue& queue, std::size_t bucket,
                                      std::size_t frame_count) const;

  const World& world_;
  double frame_bits_;
  std::map<LinkQueue, std::vector<std::uint32_t>> frame_counts_;  ///< By bucket of time.
};

}  // namespace roamlink::sim
