#pragma once

#include <map>

#include "crypto/identity.h"
#include "platform/io/clock_monitors.h"
#include "sim/network/flow_tracker.h"
#include "sim/record/phone_random.h"
#include "sim/workload/application.h"
#include "sim/workload/phone_cpu.h"
#include "virtual_storage/virtual_transfer_storage.h"

namespace roamlink::sim {

/// The operating system of one phone: runs an EndpointCore and its Application, reports link
/// changes, and suspends or powers off as the World says. Reads no clock.
class PhoneDriver final : private DatagramSink, private StateCache {
 public:
  /// Receives what the Endpoint sends, with a send time that is in the future while the phone's
  /// CPU is busy. It must not call back into the driver.
  using SendFunction = std::function<void(DatagramPointer datagram)>;

  PhoneDriver(const PhoneObservers& observers, const World& world, Index phone,
              std::shared_ptr<const DeviceIdentity> identity, SendFunction send);

  /// Brings the power state and the reported links up to date. Call it at each of
  /// `Phone::list_change_times`.
  void apply_world(RunTime now);
  /// Queues the datagram during a stall or while the CPU is busy, and ignores it while the phone is
  /// suspended or off.
  void deliver_datagram(Datagram& datagram, RunTime now);
  /// Runs due timers and actions. Does nothing before `get_next_timeout()`.
  void handle_timeout(RunTime now);
  [[nodiscard]] RunTime get_next_timeout() const { return next_timeout_; }
  void release_endpoint() { endpoint_.reset(); }

 private:
  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;
  [[nodiscard]] std::optional<Bytes> load_value(std::string_view key) override;
  void store_value(std::string_view key, ByteView value) override;

  /// Also tells a running Endpoint of a suspend or a clock step since the last call.
  void set_time(RunTime now);
  /// Gives the Endpoint a time reference once per second, if the phone has one.
  void update_time_reference();
  void power_on();
  void power_off();
  void report_links();
  void read_queued_datagrams();
  [[nodiscard]] WorkCounts get_work_counts() const;
  /// Runs one iteration of the event loop on `cpu_`, or only the due actions while it is busy.
  void run_on_cpu();
  void advance();
  void trace_paths();

  const World& world_;
  Index index_;
  const Phone& phone_;
  ViolationLog& violations_;
  TraceLog& trace_;
  SendFunction send_;
  FlowTracker flows_;
  Instant now_;
  SuspendDetector suspend_detector_;
  RunTime next_timeout_ = kEndOfTime;
  RunTime reference_due_time_{};
  bool is_running_ = false;
  std::optional<PhoneCpu> cpu_;
  std::vector<Datagram> queued_datagrams_;  ///< Unused if `cpu_` has a value.
  std::uint32_t overdue_timeout_count_ = 0;

  std::shared_ptr<const DeviceIdentity> identity_;
  PhoneRandom random_;
  std::map<std::string, Bytes, std::less<>> cache_;
  VirtualTransferStorage storage_;
  std::optional<EndpointCore> endpoint_;
  Application application_;
  std::vector<std::optional<LinkConfig>> reported_links_;
  std::string traced_paths_;
};

}  // namespace roamlink::sim
