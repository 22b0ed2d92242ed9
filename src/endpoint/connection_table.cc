#include "endpoint/connection_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"

namespace roamlink {

std::vector<Connection*> ConnectionTable::list_connections() const {
  std::vector<Connection*> connections;
  connections.reserve(entries_.size());
  for (const auto& [serial, entry] : entries_) connections.push_back(entry.connection.get());
  std::ranges::sort(connections, {}, &Connection::get_serial);
  return connections;
}

Connection* ConnectionTable::find_by_call(CallId call) const {
  const auto entry = entries_.find(CallTable::get_table_serial(call));
  return entry == entries_.end() ? nullptr : entry->second.connection.get();
}

Result<Connection*> ConnectionTable::ensure_connection(const ConnectionContext& context,
                                                       std::string_view peer_name) {
  Connection* connection = find_by_peer(compute_device_id(peer_name));
  if (connection == nullptr) {
    if (entries_.size() >= kMaxConnectionCount) {
      return make_error(ErrorCode::kLimitExceeded,
                        fmt::format("{} peers are connected, which is the limit", entries_.size()));
    }
    Entry& entry = entries_[++last_serial_];
    entry.connection = std::make_unique<Connection>(context, last_serial_, std::string(peer_name));
    connection = entry.connection.get();
    by_peer_[connection->get_peer()] = connection;
  }
  request_advance(*connection);
  return connection;
}

ConnectionId ConnectionTable::generate_id() {
  auto id = generate_random<ConnectionId>(random_);
  while (by_id_.contains(id)) id = generate_random<ConnectionId>(random_);
  return id;
}

void ConnectionTable::request_advance(const Connection& connection) {
  if (!std::exchange(entries_.at(connection.get_serial()).is_requested, true)) {
    requested_serials_.push_back(connection.get_serial());
  }
}

void ConnectionTable::advance(TimePoint now) {
  for (auto timer = timers_.begin(); timer != timers_.end() && timer->first <= now; ++timer) {
    request_advance(*entries_.at(timer->second).connection);
  }
  // NOLINTNEXTLINE(modernize-loop-convert): advancing may append to the list.
  for (std::size_t index = 0; index < requested_serials_.size(); ++index) {
    advance_connection(requested_serials_[index], now);
  }
  requested_serials_.clear();
}

void ConnectionTable::advance_connection(std::uint32_t serial, TimePoint now) {
  Entry& entry = entries_.at(serial);
  Connection& connection = *entry.connection;
  const TimePoint next_timeout = connection.advance(now);
  const TimePoint timeout = connection.is_finished() ? kNever : next_timeout;
  entry.is_requested = false;
  session_connection_count_ -= entry.has_sessions ? 1 : 0;
  entry.has_sessions = connection.has_sessions();
  session_connection_count_ += entry.has_sessions ? 1 : 0;
  call_connection_count_ -= entry.has_calls ? 1 : 0;
  entry.has_calls = !connection.get_calls().is_empty();
  call_connection_count_ += entry.has_calls ? 1 : 0;
  if (timeout != entry.timeout) {
    timers_.erase({entry.timeout, serial});
    if (timeout != kNever) timers_.emplace(timeout, serial);
    entry.timeout = timeout;
  }
  if (connection.is_finished()) {
    by_peer_.erase(connection.get_peer());
    entries_.erase(serial);
  }
}

}  // namespace roamlink
