#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "call_core/core_context.h"
#include "call_core/internal/link_table.h"
#include "call_core/internal/path.h"

namespace roamlink::call_core {

/// Derives the paths of one connection from the local links and the peer's candidates. A pointer to
/// a Path is valid until a path is added or removed.
class PathTable {
 public:
  PathTable(const CoreContext& context, LinkTable& links, DeviceId peer)
      : context_(context), links_(links), peer_(peer) {}
  PathTable(const PathTable&) = delete;
  PathTable& operator=(const PathTable&) = delete;
  ~PathTable();

  /// By ascending id.
  [[nodiscard]] std::span<Path> get_paths() { return paths_; }
  [[nodiscard]] std::span<const Path> get_paths() const { return paths_; }
  [[nodiscard]] Path* find_path(PathId id);
  [[nodiscard]] const Path* find_path(PathId id) const;
  [[nodiscard]] const Path* find_direct_path(LinkId link, const SocketAddress& address) const;
  [[nodiscard]] const InjectedDefects& get_defects() const { return context_.defects; }
  [[nodiscard]] const CandidateSet& get_peer_candidates() const { return peer_candidates_; }
  /// Returns null for a relayed path, and if the peer has not announced the link.
  [[nodiscard]] const LinkCandidates* find_remote_link(const Path& path) const;

  /// Returns the one-way delay between the links of the direct `path` through their second nearest
  /// relay, or their only one, if both have measured the pool.
  [[nodiscard]] std::optional<Duration> find_backup_relay_delay(const Path& path) const;
  /// Updates `get_direct_gain` from `path`, whose RTT has just been measured.
  void record_direct_gain(const Path& path);
  /// Returns the most by which a direct Internet path has been faster than its backup relay. It
  /// outlasts moves, since it depends on the distance of the servers.
  [[nodiscard]] std::optional<Duration> get_direct_gain() const { return direct_gain_; }

  void set_peer_candidates(CandidateSet set);
  /// Applies the current local links and pool map.
  void update_paths();
  /// Forgets the failures of the paths of `link`.
  void retry_link(LinkId link);
  void remove_link(LinkId link);
  /// Returns the path to `address`, which it adds if needed. `remote_link` is absent for a hint.
  Path& learn_address(const LocalLink& link, const SocketAddress& address,
                      std::optional<LinkId> remote_link);
  /// Frees `path.traffic`, and closes its flow.
  void release_traffic(Path& path);

 private:
  /// What was last seen of a local link, to detect its changes.
  struct LocalEnd {
    /// Of the link's IPv4 and IPv6 address.
    std::array<std::size_t, 2> address_hashes{};
    std::size_t mapping_hash = 0;  ///< 0 without a reflexive address.
    LinkId link{};
    bool is_silent = false;
  };

  void apply_local_change(const LocalLink& link);
  void update_relayed_paths(const LocalLink& link, std::span<const ServerId> relays);
  void update_direct_path(const LocalLink& link, const LinkCandidates& remote,
                          const SocketAddress& address);
  [[nodiscard]] absl::InlinedVector<ServerId, kHomeServerCount> list_relays() const;
  Path& add_path(Path path);
  template <typename Predicate>
  void remove_paths(const Predicate& should_remove);

  const CoreContext& context_;
  LinkTable& links_;
  DeviceId peer_;
  std::uint32_t next_path_id_ = 0;
  std::vector<Path> paths_;
  CandidateSet peer_candidates_;
  std::optional<Duration> direct_gain_;
  absl::InlinedVector<LocalEnd, 2> local_ends_;
};

}  // namespace roamlink::call_core
