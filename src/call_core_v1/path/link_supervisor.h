#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/time_util.h"
#include "call_core/local_links.h"
#include "directory/directory_client.h"
#include "path/control_pacer.h"
#include "path/link_budget.h"
#include "path/overload_detector.h"
#include "roamlink/link.h"
#include "wire/candidate_set.h"
#include "wire/realtime_payload.h"

namespace roamlink {

/// A link of this device, with the state that all connections share.
struct SupervisedLink : LocalLink {
  /// Changes whenever the link's addresses do, and is never reused. Higher is newer.
  std::uint32_t generation = 0;
  /// The first candidate set version after the link last got a new address or reached the pool.
  std::uint32_t move_version = 0;
  /// The first version with the link's current addresses, bindings and delay.
  std::uint32_t address_version = 0;
  TimePoint return_time = kDistantPast;  ///< When the link was last heard after being silent.
  TimePoint voice_time = kDistantPast;   ///< When it last had a frame to send or received one.
  /// When the link counts as silent unless something arrives; `kNever` if no probe is pending.
  TimePoint probe_timeout = kNever;
  TimePoint probe_time = kDistantPast;
  /// When a probe is due that the rate limit has refused; `kNever` once the link is heard.
  TimePoint deferred_probe_time = kNever;
  TimePoint poll_time = kDistantPast;
  TimePoint spare_probe_time = kDistantPast;
  /// When a server last answered after the link had been unresponsive.
  TimePoint pool_return_time = kDistantPast;
  bool was_responsive = true;
  bool is_remapped = false;  ///< The latest update of `candidates` found a new NAT mapping.
  LocalBudget budget;
  OverloadDetector overload;
  ControlPacer control;
};

/// The device's links, their health and check budgets, and the candidate set that describes them.
class LinkSupervisor {
 public:
  LinkSupervisor(DirectoryClient& directory, const InputClock& input_clock)
      : directory_(directory), input_clock_(input_clock) {}

  [[nodiscard]] const InputClock& get_input_clock() const { return input_clock_; }

  /// Returns the links, newest first.
  [[nodiscard]] const std::vector<SupervisedLink*>& get_links() const { return links_; }
  [[nodiscard]] std::span<const LocalLink* const> get_local_links() const { return local_links_; }
  [[nodiscard]] SupervisedLink* find_link(LinkId id) const {
    return to_underlying(id) < kMaxLinkCount ? slots_[to_underlying(id)].get() : nullptr;
  }
  [[nodiscard]] const CandidateSet& get_candidate_set() const { return candidate_set_; }
  [[nodiscard]] ByteView get_encoded_candidate_set() const { return encoded_candidate_set_; }

  /// Returns when a link was last removed, fell silent or lost its NAT mappings, or replaced the
  /// last silent link.
  [[nodiscard]] TimePoint get_loss_time() const { return loss_time_; }

  /// Returns when a relay was last found to have lost a binding.
  [[nodiscard]] TimePoint get_rebind_time() const { return rebind_time_; }

  /// Returns whether a server has answered on any link.
  [[nodiscard]] bool has_reached_pool() const {
    return std::ranges::any_of(links_, [](const SupervisedLink* link) {
      return link->candidates.pool_delay != Duration{};
    });
  }

  /// Returns since when no relay answers on any link, or `kNever`. Meanwhile, a silent link may
  /// still reach peers.
  [[nodiscard]] TimePoint get_pool_loss_time() const { return pool_loss_time_; }

  /// Returns whether a link that has returned since `time` is overloaded.
  [[nodiscard]] bool has_overloaded_return(TimePoint time, TimePoint now) const;

  [[nodiscard]] std::size_t get_connection_count() const { return connection_count_; }

  /// Precondition: no link has `id`, which is less than `kMaxLinkCount`.
  void add_link(LinkId id, const LinkConfig& config, TimePoint now);
  /// Precondition: the link exists and `config` has the same addresses.
  void update_link(LinkId id, const LinkConfig& config, TimePoint now);
  /// Precondition: no path refers to the link.
  void remove_link(LinkId id, TimePoint now);
  void handle_reachability_change() { is_stale_ = true; }
  /// Scales the check budgets to the number of connections.
  void set_connection_count(std::size_t connection_count, TimePoint now);

  /// Records that a peer or a server was heard on `link`.
  void record_reception(SupervisedLink& link, TimePoint now) {
    link.receive_time = now;
    if (link.is_silent()) link.return_time = now;
    link.probe_timeout = link.deferred_probe_time = kNever;
    is_stale_ |= link.is_silent();
  }
  /// Proves the bindings of `link`, and marks it silent if nothing at all arrives on it in reply.
  void probe_link(SupervisedLink& link, TimePoint now);
  /// Polls one relay on `link`, whose NAT may have changed its mappings, unless it has a queue.
  void poll_link(SupervisedLink& link, TimePoint now);
  /// Polls a relay on the links that could take over from one that has failed, because their
  /// NATs may have changed their mappings unnoticed.
  void probe_spare_links(TimePoint now);
  /// Polls a relay on the links on which nothing is heard, because a call may need one of them as
  /// its only path before the next periodic proof.
  void poll_unheard_links(TimePoint now);

  /// Applies timeouts and earlier changes to the candidate set, and returns how it changed.
  [[nodiscard]] CandidateChange advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  [[nodiscard]] LinkCandidates describe_link(const SupervisedLink& link, TimePoint now) const;
  [[nodiscard]] bool is_pool_unresponsive() const;
  /// Replaces the candidates of `link` with its current description, and returns how they changed.
  [[nodiscard]] CandidateChange update_candidates(SupervisedLink& link, TimePoint now);

  DirectoryClient& directory_;
  const InputClock& input_clock_;
  std::array<std::unique_ptr<SupervisedLink>, kMaxLinkCount> slots_;
  std::vector<SupervisedLink*> links_;
  std::vector<const LocalLink*> local_links_;  ///< The base objects of `links_`.
  CandidateSet candidate_set_;
  Bytes encoded_candidate_set_ = encode_candidate_set({});
  std::uint32_t last_generation_ = 0;
  std::size_t connection_count_ = 0;
  bool is_stale_ = false;
  /// When a link on which only peers were heard is examined again.
  TimePoint evidence_timeout_ = kNever;
  TimePoint loss_time_ = kDistantPast;
  TimePoint pool_loss_time_ = kNever;
  TimePoint rebind_time_ = kDistantPast;
};

}  // namespace roamlink
