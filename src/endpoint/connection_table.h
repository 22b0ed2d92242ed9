#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/timer_heap.h"
#include "endpoint/connection.h"

namespace roamlink {

/// A dispatcher has a few thousand peers.
inline constexpr std::size_t kMaxConnectionCount = 16384;

struct OpenCall {
  Connection& connection;
  CallState& call;
};

/// Owns the connections of one Endpoint, finds them by each of their keys, and advances those that
/// have input or a due timer. Its cost per packet does not grow with their number.
class ConnectionTable {
 public:
  explicit ConnectionTable(RandomSource& random) : random_(random) {}

  [[nodiscard]] std::size_t get_count() const { return by_serial_.size(); }
  [[nodiscard]] bool has_sessions() const { return session_connection_count_ > 0; }
  [[nodiscard]] bool has_calls() const { return call_connection_count_ > 0; }
  [[nodiscard]] bool has_late_calls() const { return late_call_connection_count_ > 0; }
  [[nodiscard]] bool has_timely_calls() const { return timely_call_connection_count_ > 0; }
  [[nodiscard]] bool has_transfers() const { return transfer_connection_count_ > 0; }
  /// Returns all connections, oldest first.
  [[nodiscard]] std::vector<Connection*> list_connections() const;

  /// These return null if there is no such connection.
  [[nodiscard]] Connection* find_by_peer(DeviceId peer) const { return find_in(by_peer_, peer); }
  [[nodiscard]] Connection* find_by_id(ConnectionId id) const { return find_in(by_id_, id); }
  [[nodiscard]] Connection* find_by_reset_token(const ResetToken& token) const {
    return find_in(by_reset_token_, token);
  }
  [[nodiscard]] std::optional<OpenCall> find_call(CallId id) const;
  /// Closes the call `id` with kLocalClose, if it is open.
  void close_call(CallId id);

  /// Returns the connection to `peer_name`, creating it if necessary, and requests its advance.
  [[nodiscard]] Result<Connection*> ensure_connection(const ConnectionContext& context,
                                                      std::string_view peer_name);

  /// Returns a random id that no connection has.
  [[nodiscard]] ConnectionId generate_id();
  void add_id(ConnectionId id, Connection& connection) { by_id_[id] = &connection; }
  void remove_id(ConnectionId id) { by_id_.erase(id); }
  /// Records the id of a connection that closed because its peer was revoked. A revoked device gets
  /// no new connection, so the pool map's limit on revocations bounds the number of ids.
  void add_revoked_id(ConnectionId id) { revoked_ids_.insert(id); }
  [[nodiscard]] bool is_revoked_id(ConnectionId id) const { return revoked_ids_.contains(id); }
  void add_reset_token(const ResetToken& token, Connection& connection) {
    by_reset_token_[token] = &connection;
  }
  void remove_reset_token(const ResetToken& token) { by_reset_token_.erase(token); }

  /// Makes the next `advance` include `connection`.
  void request_advance(const Connection& connection) {
    request_advance(connection.get_table_index());
  }
  /// Requests an advance of all connections. Those that can wait advance one after the other, so
  /// that thousands of silent connections do not delay the frames of the others.
  void schedule_advances(TimePoint now);
  [[nodiscard]] bool has_requests() const { return !requested_indices_.empty(); }
  /// Advances the requested and the due connections, and deletes those that have finished.
  /// `input_time` is that of InputClock.
  void advance(TimePoint input_time, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(timers_.get_next_timeout(), silent_timers_.get_next_timeout());
  }

 private:
  struct Entry {
    std::unique_ptr<Connection> connection;  ///< Null if the entry is free.
    bool is_requested = false;
    bool has_sessions = false;
    bool has_calls = false;
    bool has_late_calls = false;
    bool has_timely_calls = false;
    bool has_transfers = false;
  };

  template <typename Map, typename Key>
  static Connection* find_in(const Map& map, const Key& key) {
    const auto entry = map.find(key);
    return entry == map.end() ? nullptr : entry->second;
  }

  void request_advance(std::uint32_t index);
  void advance_connection(std::uint32_t index, TimePoint now);

  RandomSource& random_;
  std::vector<Entry> entries_;
  std::vector<std::uint32_t> free_indices_;
  absl::flat_hash_map<std::uint32_t, Connection*> by_serial_;
  absl::flat_hash_map<DeviceId, Connection*> by_peer_;
  absl::flat_hash_map<ConnectionId, Connection*> by_id_;
  absl::flat_hash_map<ResetToken, Connection*> by_reset_token_;
  absl::flat_hash_set<ConnectionId> revoked_ids_;
  TimerHeap timers_;
  /// Of the connections that can defer their advance. These expire on the input clock; otherwise a
  /// backlog would have them all advanced, to no effect, between any two batches of input.
  TimerHeap silent_timers_;
  std::vector<std::uint32_t> requested_indices_;
  std::size_t session_connection_count_ = 0;
  std::size_t call_connection_count_ = 0;
  std::size_t late_call_connection_count_ = 0;
  std::size_t timely_call_connection_count_ = 0;
  std::size_t transfer_connection_count_ = 0;
  std::uint32_t last_serial_ = 0;
};

}  // namespace roamlink
