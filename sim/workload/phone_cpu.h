#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Cumulative counts of the work that is not a datagram. Only their differences have a meaning.
struct WorkCounts {
  std::uint64_t application_call_count = 0;
  std::uint64_t connection_advance_count = 0;
  std::uint64_t handshake_count = 0;
};

/// The one core of a phone, and the socket of each link, in which datagrams wait for that core.
/// It charges counted work and never measured time, so a run stays deterministic.
class PhoneCpu {
 public:
  PhoneCpu(const PhoneCpuSettings& settings, std::size_t link_count, PhoneCpuRecord& record)
      : settings_(settings), record_(record), sockets_(link_count) {}

  /// Returns when all charged work is done.
  [[nodiscard]] RunTime get_idle_time() const { return idle_time_; }
  /// Wakes the core if it is idle at `now`. The next `charge_work` counts from `counts`.
  void begin_work(RunTime now, const WorkCounts& counts);
  void charge_work(const WorkCounts& counts);
  /// Returns when the datagram leaves the phone.
  [[nodiscard]] RunTime charge_send();

  /// Drops `datagram` if the socket of its link is full.
  void queue_datagram(Datagram&& datagram, RunTime now);
  [[nodiscard]] bool has_queued_datagrams() const;
  /// Charges and passes on one batch of the next socket that has datagrams, in round-robin order.
  void read_batch(absl::FunctionRef<void(Datagram&)> handle_datagram);
  void clear_socket(LinkId link) { sockets_[to_underlying(link)].clear(); }
  void clear_sockets();

 private:
  void charge_time(Duration cost);

  const PhoneCpuSettings& settings_;
  PhoneCpuRecord& record_;
  RunTime idle_time_{};
  WorkCounts charged_counts_;
  std::vector<std::deque<Datagram>> sockets_;  ///< Indexed by LinkId.
  std::size_t last_read_index_ = 0;
};

}  // namespace roamlink::sim
