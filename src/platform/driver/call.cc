#include "roamlink/call.h"

#include "endpoint/departure_log.h"
#include "platform/driver/endpoint_driver.h"

namespace roamlink {
namespace {

constexpr Duration kDepartureWriteTimeout = std::chrono::milliseconds(250);

/// Runs `close_call`. If that leaves a group, it waits until the departure is on disk.
template <typename Function>
Result<void> close_durably(EndpointDriver& driver, CallId call, const Function& close_call) {
  bool is_group = false;
  Result<void> result = driver.get_core().update_core([&](EndpointCore& core, TimePoint now) {
    is_group = core.list_members(call).has_value();
    return close_call(core, now);
  });
  if (is_group) driver.get_cache().wait_for_write(DepartureLog::kCacheKey, kDepartureWriteTimeout);
  return result;
}

}  // namespace

Result<void> Call::send_frame(ByteView payload, FrameOptions options) const {
  const TimePoint call_time = read_clock();
  return driver_->get_core().update_core([&](EndpointCore& core, TimePoint now) {
    options.age += now - call_time;  // The wait for the Endpoint's lock counts as well.
    return core.send_frame(id_, payload, options, now);
  });
}

std::optional<Frame> Call::receive_frame(Duration timeout) const {
  return driver_->get_core().receive_frame(id_, timeout);
}

Result<std::uint32_t> Call::get_target_bitrate() const {
  return driver_->get_core().read_core(
      [&](EndpointCore& core, TimePoint now) { return core.get_target_bitrate(id_, now); });
}

Result<void> Call::set_deadline(Duration deadline) const {
  return driver_->get_core().update_core([&](EndpointCore& core, TimePoint now) {
    return core.set_call_deadline(id_, deadline, now);
  });
}

Result<CallStats> Call::get_stats() const { return driver_->get_core().get_call_stats(id_); }

void Call::close() const {
  close_durably(*driver_, id_,
                [&](EndpointCore& core, TimePoint now) { core.close_call(id_, now); });
}

Result<void> Call::decline() const {
  return close_durably(*driver_, id_, [&](EndpointCore& core, TimePoint now) {
    return core.decline_call(id_, now);
  });
}

Result<void> Call::reject_format() const {
  return close_durably(*driver_, id_, [&](EndpointCore& core, TimePoint now) {
    return core.reject_call_format(id_, now);
  });
}

}  // namespace roamlink
