#include "roamlink/call.h"

#include "platform/driver/endpoint_driver.h"

namespace roamlink {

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

Result<CallStats> Call::get_stats() const {
  return driver_->get_core().read_core(
      [&](EndpointCore& core, TimePoint /*now*/) { return core.get_call_stats(id_); });
}

void Call::close() const {
  driver_->get_core().update_core(
      [&](EndpointCore& core, TimePoint now) { core.close_call(id_, now); });
}

Result<void> Call::decline() const {
  return driver_->get_core().update_core(
      [&](EndpointCore& core, TimePoint now) { return core.decline_call(id_, now); });
}

}  // namespace roamlink
