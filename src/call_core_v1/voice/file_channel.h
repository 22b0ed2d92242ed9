#pragma once

#include <list>
#include <string>
#include <vector>

#include "path/path_manager.h"
#include "transfer/peer_channel.h"

namespace roamlink {

/// Gives transfers access to the paths of one connection.
class FileChannel final : public PeerChannel {
 public:
  class Owner {
   public:
    /// Brings the path selection up to date, and has the connection advance soon.
    virtual void prepare_paths(TimePoint now) = 0;

   protected:
    ~Owner() = default;
  };

  FileChannel(const std::string& peer_name, PathManager& paths, const LinkSupervisor& links,
              Owner& owner)
      : peer_name_(peer_name), paths_(paths), links_(links), owner_(owner) {}

  /// Returns whether the set of healthy paths differs from that at the previous call.
  [[nodiscard]] bool poll_path_change(TimePoint now);

  [[nodiscard]] std::string_view get_peer_name() const override { return peer_name_; }
  [[nodiscard]] std::span<const FilePath> get_file_paths(TimePoint now) override;
  std::optional<std::uint64_t> send_file_packet(PathId path_id, PacketSpace space, ByteView header,
                                                ByteView data, TimePoint now) override;
  void send_transfer_control(std::optional<PathId> path_id, ByteView payload,
                             TimePoint now) override;
  void record_file_acknowledgement(PathId path_id, TimePoint send_time, TimePoint now) override;
  void report_path_timeout(PathId path_id, TimePoint now) override;

 private:
  /// All local links share the lease of a relay route, so an answered packet may have overtaken an
  /// unanswered one. Ends that lease when the latter reaches the limit for unanswered media.
  void check_relayed_packets(TimePoint now);

  const std::string& peer_name_;
  PathManager& paths_;
  const LinkSupervisor& links_;
  Owner& owner_;
  std::vector<FilePath> file_paths_;
  /// The paths and send times of the file packets that `check_relayed_packets` has yet to judge.
  std::list<std::pair<PathId, TimePoint>> relayed_packets_;
  std::size_t healthy_path_hash_ = 0;
};

}  // namespace roamlink
