#include "sim/workload/phone_cpu.h"

#include <utility>

namespace roamlink::sim {
namespace {

/// The datagrams that the real driver reads from a socket before it advances the Endpoint.
constexpr std::size_t kReceiveBatchSize = 8;

}  // namespace

void PhoneCpu::begin_work(RunTime now, const WorkCounts& counts) {
  charged_counts_ = counts;
  if (now <= idle_time_) return;
  idle_time_ = now;
  charge_time(settings_.wake_cost);
}

void PhoneCpu::charge_work(const WorkCounts& counts) {
  const WorkCounts previous = std::exchange(charged_counts_, counts);
  const auto get_cost = [&](std::uint64_t WorkCounts::*count, Duration unit_cost) {
    return static_cast<Duration::rep>(counts.*count - previous.*count) * unit_cost;
  };
  charge_time(get_cost(&WorkCounts::application_call_count, settings_.application_call_cost) +
              get_cost(&WorkCounts::connection_advance_count, settings_.connection_advance_cost) +
              get_cost(&WorkCounts::handshake_count, settings_.handshake_cost));
}

RunTime PhoneCpu::charge_send() {
  charge_time(settings_.send_cost);
  return idle_time_;
}

void PhoneCpu::queue_datagram(Datagram&& datagram, RunTime now) {
  std::deque<Datagram>& socket = sockets_[to_underlying(datagram.target_end.link)];
  if (socket.size() >= settings_.socket_queue_size) {
    ++record_.socket_drop_count;
    return;
  }
  datagram.arrival_time = now;
  socket.push_back(std::move(datagram));
}

bool PhoneCpu::has_queued_datagrams() const {
  return !std::ranges::all_of(sockets_, &std::deque<Datagram>::empty);
}

void PhoneCpu::read_batch(absl::FunctionRef<void(Datagram&)> handle_datagram) {
  if (!has_queued_datagrams()) return;
  do {
    last_read_index_ = (last_read_index_ + 1) % sockets_.size();
  } while (sockets_[last_read_index_].empty());
  std::deque<Datagram>& socket = sockets_[last_read_index_];
  for (std::size_t count = 0; count < kReceiveBatchSize && !socket.empty(); ++count) {
    charge_time(settings_.receive_cost);
    handle_datagram(socket.front());
    socket.pop_front();
  }
}

void PhoneCpu::clear_sockets() {
  for (std::deque<Datagram>& socket : sockets_) socket.clear();
}

void PhoneCpu::charge_time(Duration cost) {
  for (const RunTime end = idle_time_ + cost; idle_time_ < end;) {
    const auto second = static_cast<std::size_t>(idle_time_ / 1s);
    const RunTime part_end = std::min<RunTime>(end, std::chrono::seconds(second + 1));
    if (record_.busy_times.size() <= second) record_.busy_times.resize(second + 1);
    record_.busy_times[second] += part_end - idle_time_;
    idle_time_ = part_end;
  }
}

}  // namespace roamlink::sim
