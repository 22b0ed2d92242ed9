#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <optional>

#include "base/token_bucket.h"
#include "call_core/local_links.h"

namespace roamlink {

/// Limits the bytes of all handshake attempts of a device, and sends them by priority.
///
/// An answered handshake returns its bytes to the budget. The burst is therefore a window for peers
/// that are online, and the rate binds only for those that are not.
class HandshakePacer {
 public:
  /// In descending order. Each leaves a part of the burst to those above it.
  enum class Priority : std::uint8_t {
    kEmergency,        ///< The first attempts of an emergency call.
    kCall,             ///< Those of another call.
    kEmergencyRepeat,  ///< The later attempts of an emergency call.
    kCallRepeat,       ///< Those of another call.
    kTransfer,         ///< The first attempts of a transfer.
    kSearch,           ///< For a peer that is probably offline. Has a budget of its own.
  };

 private:
  struct Rank {
    Priority priority{};
    std::size_t attempt_count = 0;
    std::uint64_t sequence = 0;

    friend auto operator<=>(const Rank&, const Rank&) = default;
  };

 public:
  /// One handshake's use of the pacer.
  class Client {
   public:
    /// Sends an attempt, and returns its IP bytes on the link that carries the most.
    using SendFunction = std::function<std::size_t(TimePoint now)>;

    /// `pacer` must outlive the client.
    Client(HandshakePacer& pacer, SendFunction send_attempt);
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;
    ~Client();

    /// Queues one attempt, or updates the rank of the queued one. Within a priority, the handshake
    /// with the lowest `attempt_count` goes first.
    void request_attempt(Priority priority, std::size_t attempt_count);
    [[nodiscard]] bool is_waiting() const { return rank_.has_value(); }
    /// Returns the bytes of the attempts so far to their budgets.
    void record_answer();

   private:
    friend class HandshakePacer;

    void cancel_request();

    HandshakePacer& pacer_;
    SendFunction send_attempt_;
    std::optional<Rank> rank_;
    double prompt_cost_ = 0;
    double search_cost_ = 0;
  };

  /// `links` must outlive the pacer.
  explicit HandshakePacer(const LocalLinks& links);

  /// Sends the queued attempts that the budgets allow.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

 private:
  using Queue = absl::btree_map<Rank, Client*>;

  [[nodiscard]] Queue& get_queue(Priority priority) {
    return priority == Priority::kSearch ? search_queue_ : prompt_queue_;
  }
  /// Returns how many bytes of a budget one byte takes.
  [[nodiscard]] double get_cost_factor() const;
  /// Returns when the first attempt that remains in `queue` may be sent, or `kNever`.
  TimePoint flush_queue(Queue& queue, TokenBucket& budget, double Client::*cost, TimePoint now);

  const LocalLinks& links_;
  Queue prompt_queue_;
  Queue search_queue_;
  TokenBucket prompt_budget_;
  TokenBucket search_budget_;
  std::size_t client_count_ = 0;
  std::uint64_t last_sequence_ = 0;
  TimePoint timeout_ = kNever;
};

}  // namespace roamlink
