#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "call_core/core_context.h"
#include "call_core/internal/link_table.h"
#include "call_core/internal/packet_builder.h"
#include "call_core/internal/path_set.h"
#include "transfer/peer_channel.h"

namespace roamlink::call_core {

/// Gives transfers access to the paths of one connection, within the file allowance of each link.
class FileChannel final : public PeerChannel {
 public:
  /// The references must outlive this object.
  FileChannel(const CoreContext& context, const Channel::Sessions& sessions, LinkTable& links,
              PathSet& paths, PacketBuilder& builder);

  /// Returns whether `get_file_paths` has other paths than at the previous call.
  [[nodiscard]] bool poll_path_change(TimePoint now);
  /// Returns whether some path may carry file bytes.
  [[nodiscard]] bool has_file_path(TimePoint now);

  [[nodiscard]] std::string_view get_peer_name() const override { return sessions_.peer_name; }
  [[nodiscard]] std::span<const FilePath> get_file_paths(TimePoint now) override;
  std::optional<std::uint64_t> send_file_packet(PathId path, PacketSpace space, ByteView header,
                                                ByteView data, TimePoint now) override;
  void send_transfer_control(std::optional<PathId> path, ByteView payload, TimePoint now) override;
  void record_file_acknowledgement(PathId path, TimePoint send_time, TimePoint now) override;
  void report_path_timeout(PathId path, TimePoint now) override;

 private:
  /// A path, with the link of the peer if it is relayed.
  struct Option {
    FilePath path;
    Duration cost{};
    bool is_local = false;
    bool is_congested = false;
    bool has_shortage = false;
  };
  using Options = absl::InlinedVector<Option, 4>;

  struct Usage {
    TimePoint send_time = kDistantPast;
    TimePoint timeout_time = kDistantPast;  ///< Of a timeout that no acknowledgement has followed.
  };

  /// Returns `list_options`, with failed relays only if nothing else remains.
  [[nodiscard]] Options select_options(TimePoint now);
  /// Returns the cheapest option of each pair of a local and a remote link, by ascending cost.
  [[nodiscard]] Options list_options(bool includes_failed_relays, TimePoint now);
  /// `remote` is null if the peer has not announced the link.
  void add_option(const PathSnapshot& path, const LinkCandidates* remote, Options& options,
                  TimePoint now) const;
  /// `silence` is the time since the last voice of this device.
  [[nodiscard]] std::optional<double> get_max_rate(const Option& option, Duration silence,
                                                   TimePoint now) const;
  [[nodiscard]] Duration get_cost(const PathSnapshot& path, PathId id, TimePoint now) const;

  const CoreContext& context_;
  Channel::Sessions sessions_;
  LinkTable& links_;
  PathSet& paths_;
  PacketBuilder& builder_;
  absl::flat_hash_map<PathId, Usage> usages_;  ///< By `FilePath::id`.
  std::vector<FilePath> file_paths_;
  TimePoint crowd_time_ = kDistantPast;  ///< Of the last sign of other devices on a link.
  std::size_t path_hash_ = 0;
};

}  // namespace roamlink::call_core
