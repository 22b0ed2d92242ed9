#include "endpoint/connection_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"
#include "base/work_counter.h"

namespace roamlink {
namespace {

bool can_defer_advance(const Connection& connection) {
  const Channel* channel = connection.get_channel();
  return channel != nullptr && channel->can_defer_advance();
}

}  // namespace

std::vector<Connection*> ConnectionTable::list_connections() const {
  std::vector<Connection*> connections;
  connections.reserve(by_serial_.size());
  for (const auto& [serial, connection] : by_serial_) connections.push_back(connection);
  std::ranges::sort(connections, {}, &Connection::get_serial);
  return connections;
}

std::optional<OpenCall> ConnectionTable::find_call(CallId id) const {
  Connection* connection = find_in(by_serial_, CallTable::get_table_serial(id));
  CallState* call = connection == nullptr ? nullptr : connection->get_calls().find_call(id);
  if (call == nullptr) return std::nullopt;
  return OpenCall{*connection, *call};
}

void ConnectionTable::close_call(CallId id) {
  if (const std::optional<OpenCall> open = find_call(id)) {
    open->connection.get_calls().close_call(id, CloseReason::kLocalClose);
    request_advance(open->connection);
  }
}

Result<Connection*> ConnectionTable::ensure_connection(const ConnectionContext& context,
                                                       std::string_view peer_name) {
  Connection* connection = find_by_peer(compute_device_id(peer_name));
  if (connection == nullptr) {
    if (get_count() >= kMaxConnectionCount) {
      return make_error(ErrorCode::kLimitExceeded,
                        fmt::format("{} peers are connected, which is the limit", get_count()));
    }
    if (free_indices_.empty()) {
      free_indices_.push_back(entries_.size());
      entries_.emplace_back();
    }
    Entry& entry = entries_[free_indices_.back()];
    entry.connection =
        std::make_unique<Connection>(context, ++last_serial_, std::string(peer_name));
    connection = entry.connection.get();
    connection->set_table_index(free_indices_.back());
    free_indices_.pop_back();
    by_serial_[last_serial_] = by_peer_[connection->get_peer()] = connection;
  }
  request_advance(*connection);
  return connection;
}

ConnectionId ConnectionTable::generate_id() {
  auto id = generate_random<ConnectionId>(random_);
  while (by_id_.contains(id)) id = generate_random<ConnectionId>(random_);
  return id;
}

void ConnectionTable::request_advance(std::uint32_t index) {
  if (!std::exchange(entries_[index].is_requested, true)) requested_indices_.push_back(index);
}

void ConnectionTable::schedule_advances(TimePoint now) {
  // Several times the cost of an advance and of the packet that it may send.
  constexpr Duration kSpacing = 100us;
  TimePoint time = now;
  for (const Connection* connection : list_connections()) {
    const std::uint32_t index = connection->get_table_index();
    if (entries_[index].is_requested || !can_defer_advance(*connection)) {
      request_advance(index);
    } else {
      silent_timers_.shorten_timeout(index, std::exchange(time, time + kSpacing));
    }
  }
}

void ConnectionTable::advance(TimePoint input_time, TimePoint now) {
  while (const std::optional<std::uint32_t> index = silent_timers_.pop_due_timer(input_time)) {
    request_advance(*index);
  }
  while (const std::optional<std::uint32_t> index = timers_.pop_due_timer(now)) {
    request_advance(*index);
  }
  // NOLINTNEXTLINE(modernize-loop-convert): advancing may append to the list.
  for (std::size_t position = 0; position < requested_indices_.size(); ++position) {
    advance_connection(requested_indices_[position], now);
  }
  requested_indices_.clear();
}

void ConnectionTable::advance_connection(std::uint32_t index, TimePoint now) {
  Connection& connection = *entries_[index].connection;
  ++connection_advance_count;
  const TimePoint timeout = connection.advance(now);
  Entry& entry = entries_[index];
  entry.is_requested = false;
  const auto update_count = [](std::size_t& count, bool& is_counted, bool has_property) {
    count -= std::exchange(is_counted, has_property) ? 1 : 0;
    count += has_property ? 1 : 0;
  };
  update_count(session_connection_count_, entry.has_sessions, connection.has_sessions());
  update_count(call_connection_count_, entry.has_calls, connection.has_calls());
  update_count(late_call_connection_count_, entry.has_late_calls, connection.has_late_calls(now));
  update_count(timely_call_connection_count_, entry.has_timely_calls,
               connection.has_timely_calls());
  update_count(transfer_connection_count_, entry.has_transfers, connection.has_transfers());
  const bool is_silent = can_defer_advance(connection);
  timers_.set_timeout(index, connection.is_finished() || is_silent ? kNever : timeout);
  silent_timers_.set_timeout(index, is_silent ? timeout : kNever);
  if (connection.is_finished()) {
    by_peer_.erase(connection.get_peer());
    by_serial_.erase(connection.get_serial());
    entry.connection.reset();
    free_indices_.push_back(index);
  }
}

}  // namespace roamlink
