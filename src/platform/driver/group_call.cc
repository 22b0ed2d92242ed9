#include "roamlink/group_call.h"

#include "platform/driver/endpoint_driver.h"

namespace roamlink {

Result<void> GroupCall::add_member(std::string_view peer) const {
  return get_driver().get_core().update_core(
      [&](EndpointCore& core, TimePoint now) { return core.add_member(get_id(), peer, now); });
}

Result<void> GroupCall::remove_member(std::string_view peer) const {
  return get_driver().get_core().update_core(
      [&](EndpointCore& core, TimePoint now) { return core.remove_member(get_id(), peer, now); });
}

Result<void> GroupCall::disconnect() const {
  return get_driver().get_core().update_core(
      [&](EndpointCore& core, TimePoint now) { return core.disconnect_call(get_id(), now); });
}

Result<void> GroupCall::decline_for(Duration duration) const {
  return get_driver().get_core().update_core([&](EndpointCore& core, TimePoint now) {
    return core.disconnect_call(get_id(), now, duration);
  });
}

Result<std::vector<MemberStatus>> GroupCall::list_members() const {
  return get_driver().get_core().read_core(
      [&](EndpointCore& core, TimePoint /*now*/) { return core.list_members(get_id()); });
}

}  // namespace roamlink
