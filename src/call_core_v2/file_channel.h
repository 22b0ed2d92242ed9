#pragma once

#include <optional>
#include <string>
#include <vector>

#include "call_core/core_context.h"
#include "call_core_v2/link_table.h"
#include "call_core_v2/packet_builder.h"
#include "call_core_v2/path_set.h"
#include "transfer/peer_channel.h"

namespace roamlink::v2 {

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
  const CoreContext& context_;
  Channel::Sessions sessions_;
  LinkTable& links_;
  PathSet& paths_;
  PacketBuilder& builder_;
  std::vector<FilePath> file_paths_;
  std::size_t path_hash_ = 0;
};

}  // namespace roamlink::v2
