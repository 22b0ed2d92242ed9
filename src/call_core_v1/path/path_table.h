#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <memory>
#include <ranges>
#include <vector>

#include "crypto/pool_map.h"
#include "path/path.h"
#include "wire/candidate_set.h"

namespace roamlink {

/// By how much the two links of the last packet may be slower in each direction than in the other.
struct LinkExcess {
  Duration inbound_delay{};
  Duration outbound_delay{};
};

/// The candidates of one peer, and the paths that pair them with the local links.
/// A Path keeps its address until it is removed, which changes `get_revision()`.
class PathTable {
 public:
  explicit PathTable(const LinkSupervisor& links) : links_(links) {}

  /// Returns the paths in the order of their creation.
  [[nodiscard]] auto get_paths() const {
    return paths_ | std::views::transform([](const auto& path) -> Path& { return *path; });
  }
  [[nodiscard]] Path* find_path(PathId id) const;
  [[nodiscard]] const CandidateSet& get_remote_set() const { return remote_set_; }
  [[nodiscard]] const InputClock& get_input_clock() const { return links_.get_input_clock(); }
  [[nodiscard]] TimePoint get_pool_loss_time() const { return links_.get_pool_loss_time(); }
  /// Changes whenever a path is added or removed, or its links change.
  [[nodiscard]] std::uint32_t get_revision() const { return revision_; }

  /// Records the links and the relay of the packet that is being processed.
  void set_arrival(LinkId local, LinkId remote, std::optional<ServerId> relay) {
    arrival_links_ = {local, remote};
    arrival_relay_ = relay;
  }
  [[nodiscard]] std::optional<ServerId> get_arrival_relay() const { return arrival_relay_; }
  /// Returns the baseline of a round trip that left over `path` and that this packet completes.
  [[nodiscard]] RouteBaseline get_baseline(const Path& path) const;
  void set_link_excess(const LinkExcess& excess) { link_excess_ = excess; }

  /// Replaces the announced candidates with those of `set`.
  void set_remote_candidates(CandidateSet set, TimePoint now);
  /// Removes the relay candidates whose servers have left `pool_map`, so that they have no address.
  void remove_departed_relays(const PoolMap& pool_map);
  /// Pairs the candidates again, after the local candidate set changed.
  void update_pairs();
  void remove_local_link(const SupervisedLink& link);
  /// Lifts the suspension of one relay lease of `remote_link`, because this device's own link may
  /// have been the cause. Only one, since the peer may have lost its network too.
  void resume_route(LinkId remote_link, TimePoint now);
  /// Lifts the suspensions of the relay leases of `remote_link` if it has no other, because the
  /// peer was just heard from there. Their relays then need a recent proof.
  void resume_heard_link(LinkId remote_link, TimePoint now);
  /// Makes every destination prove its address again before it gets media.
  void require_new_proofs(TimePoint now);
  /// Marks the direct paths through the NAT of a remapped local link as overdue, because the peer's
  /// NAT may admit only the old mapping.
  void invalidate_remapped_paths(TimePoint now);
  /// Forgets the unanswered challenges on `link`.
  void restart_link_checks(const SupervisedLink& link);

  /// Returns the path from `link` to `address`, adding it if necessary. `remote_link` is the link
  /// that an authenticated packet from `address` named; it is absent for a hint.
  Path& ensure_direct_path(SupervisedLink& link, const SocketAddress& address,
                           std::optional<LinkId> remote_link);
  [[nodiscard]] Path* find_direct_path(const SupervisedLink& link,
                                       const SocketAddress& address) const;

 private:
  void announce_candidate(const LinkCandidates& link, const RemoteCandidate& candidate,
                          TimePoint now);
  /// Replaces the failed paths of the relay candidate `candidate`, whose link has moved.
  void restart_route(RemoteCandidate& candidate, TimePoint now);
  void describe_remote_link(RemoteCandidate& candidate);
  void set_initial_delay(Path& path) const;
  void pair_candidate(SupervisedLink& link, RemoteCandidate& candidate);
  Path& add_path(SupervisedLink& link, RemoteCandidate& candidate);
  void evict_learned_candidate();
  template <typename Predicate>
  void remove_candidates(const Predicate& should_remove);

  const LinkSupervisor& links_;
  CandidateSet remote_set_;
  std::map<LinkId, UnansweredMedia> link_media_;  ///< By the peer's link.
  std::map<LinkId, UnansweredMedia> public_media_;
  std::vector<std::unique_ptr<RemoteCandidate>> candidates_;
  std::vector<std::unique_ptr<Path>> paths_;
  std::uint32_t next_path_id_ = 0;
  std::uint32_t revision_ = 0;
  std::pair<LinkId, LinkId> arrival_links_;
  LinkExcess link_excess_;
  std::optional<ServerId> arrival_relay_;
  /// The peer's links that lost a relay candidate with unanswered media. A new candidate of such a
  /// link must not lift the suspension by itself.
  std::bitset<kMaxLinkCount> unanswered_links_;
};

}  // namespace roamlink
