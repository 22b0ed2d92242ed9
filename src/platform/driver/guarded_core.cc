#include "platform/driver/guarded_core.h"

#include "roamlink/transfer_manager.h"

namespace roamlink {

GuardedCore::GuardedCore(EventLoop& media_loop, LogFunction log)
    : timer_(media_loop, [this] { advance(); }), log_(log), links_(std::move(log)) {}

void GuardedCore::start(const std::shared_ptr<const DeviceIdentity>& identity,
                        EndpointEnvironment environment, const EndpointSettings& settings) {
  core_.emplace(identity, environment, settings, read_core_time());
  core_->get_transfers().use_external_event_queue();
  timer_.set_deadline(kDistantPast);
}

void GuardedCore::close() {
  // A lost hang-up would keep the peer's calls held until they expire.
  constexpr Duration kMaxCloseWait = std::chrono::seconds(1);
  constexpr Duration kPollInterval = std::chrono::milliseconds(2);
  std::unique_lock lock(mutex_);
  if (!core_) return;
  TimePoint now = read_clock();
  core_->close_calls(now);
  advance_core(*core_, now);
  for (const TimePoint end_time = now + kMaxCloseWait;
       now < end_time && core_->has_unacknowledged_calls(now); now = read_clock()) {
    has_call_activity_.wait_for(lock, kPollInterval);
  }
  core_->close_connections(now);
  advance_core(*core_, now);
  core_->get_transfers().store_submitted_transfers(now);
  core_.reset();
  playouts_.close_calls();
  for (const LinkId id : links_.get_link_ids()) links_.remove_link(id);
  has_call_activity_.notify_all();
  events_.close();
}

TimePoint GuardedCore::read_core_time() {
  const ClockComparison comparison = compare_clock(CLOCK_MONOTONIC);
  // The first reading, which precedes the core, detects nothing.
  if (suspend_detector_.detect_resume(comparison)) {
    core_->handle_clock_discontinuity(comparison.start_time);
    timer_.set_deadline(kDistantPast);
  }
  return comparison.start_time;
}

void GuardedCore::advance() {
  update_core([](EndpointCore& /*core*/, TimePoint /*now*/) {});
}

void GuardedCore::advance_core(EndpointCore& core, TimePoint now) {
  core.advance(now);
  const TimePoint retry_time = links_.flush(now);
  while (std::optional<Event> event = core.poll_event()) {
    if (event_filter_.consume_event(*event)) continue;
    playouts_.handle_event(core, *event, now);
    if (std::holds_alternative<FrameReadyEvent>(*event) ||
        std::holds_alternative<CallClosedEvent>(*event)) {
      has_call_activity_.notify_all();
    }
    events_.push_event(std::move(*event));
  }
  const auto log_new_error = [this](std::string_view error, std::string& logged_error) {
    if (error == logged_error) return;
    logged_error = error;
    if (!error.empty()) log_(LogLevel::kWarning, logged_error);
  };
  log_new_error(core.get_pool_error(), logged_pool_error_);
  log_new_error(core.get_peer_version_error(), logged_peer_version_error_);
  // A wrong reference conflicts again with each update, so the warnings become rarer.
  if (const std::uint64_t count = core.get_time_reference_conflict_count();
      count > 4 * logged_conflict_count_) {
    logged_conflict_count_ = count;
    log_(LogLevel::kWarning,
         "ignored a time reference of this device or of a peer, because it contradicts the "
         "measured round trips; check the receivers and their max_error");
  }
  log_new_error(core.get_transfers().get_storage_error(), logged_storage_error_);
  timer_.set_deadline(std::min(retry_time, core.get_next_timeout()));
}

std::optional<Event> GuardedCore::take_event(Duration timeout) {
  for (TimePoint start_time = read_clock();;) {
    std::optional<Event> event = events_.pop_event(timeout);
    const auto* const failure =
        event ? std::get_if<TransferFailedEvent>(std::get_if<TransferEvent>(&*event)) : nullptr;
    const auto take_failure = [&](EndpointCore& core, TimePoint /*now*/) -> Result<bool> {
      return core.get_transfers().take_failure(*failure);
    };
    if (failure == nullptr || update_core(take_failure).value_or(true)) return event;
    const TimePoint now = read_clock();
    timeout -= std::min(timeout, now - std::exchange(start_time, now));
  }
}

Result<void> GuardedCore::attach_playout(CallId call, Playout& playout) {
  return update_core([&](EndpointCore& core, TimePoint now) {
    return core.get_call_stats(call).map(
        [&](const CallStats& /*stats*/) { playouts_.attach_playout(core, call, playout, now); });
  });
}

void GuardedCore::detach_playout(CallId call, const Playout& playout) {
  (void)read_core([&](EndpointCore& core, TimePoint /*now*/) {
    playouts_.detach_playout(core, call, playout);
    return Result<void>();
  });
}

Result<CallStats> GuardedCore::get_call_stats(CallId call) {
  return read_core([&](EndpointCore& core, TimePoint /*now*/) {
    playouts_.collect_reports(core, call);
    return core.get_call_stats(call);
  });
}

std::optional<Frame> GuardedCore::receive_frame(CallId call, Duration timeout) {
  if (is_inherited()) return std::nullopt;
  std::optional<Frame> frame;
  std::unique_lock lock(mutex_);
  wait_with_timeout(has_call_activity_, lock, timeout, [&] {
    if (!core_) return true;
    if (const std::optional<ReceivedFrame> received =
            core_->receive_frame(call, read_core_time())) {
      frame = {received->sequence,
               received->age,
               Bytes(received->payload.begin(), received->payload.end()),
               received->is_fallback,
               std::string(received->speaker),
               received->deadline,
               received->ends_talkspurt,
               received->remaining_time};
      return true;
    }
    return !core_->get_call_stats(call).has_value();
  });
  return frame;
}

}  // namespace roamlink
