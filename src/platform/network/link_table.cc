#include "platform/network/link_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/ids.h"
#include "platform/network/link_selection.h"

namespace roamlink {
namespace {

// Leaves a slot for each interface.
constexpr std::size_t kMaxStreamLinkCount = kMaxPhysicalLinkCount - kMaxDiscoveredLinkCount;

}  // namespace

Result<LinkId> LinkTable::set_link(OpenLink link) {
  std::pair key(link.config.name, link.interface_index);
  Slot& slot = *std::ranges::min_element(slots_, {}, [&](const Slot& candidate) {
    // A new network takes the id of the link that was lost last, and with it the peers' routes.
    return std::tuple(candidate.key != key, candidate.link.has_value(),
                      removal_count_ - candidate.removal_sequence,
                      uses_highest_ids_ ? slots_.data() - &candidate : 0);
  });
  const auto is_stream_link = [&](const Slot& other) {
    return other.link && other.link->get_link().config.is_relay_only && other.key != key;
  };
  if (link.config.is_relay_only &&
      std::cmp_greater_equal(std::ranges::count_if(slots_, is_stream_link), kMaxStreamLinkCount)) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("cannot add link {:?}: the limit is {} TCP links",
                                  link.config.name, kMaxStreamLinkCount));
  }
  if (slot.key != key && slot.link) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("cannot add link {:?}: the limit is {} links", link.config.name,
                                  kMaxPhysicalLinkCount));
  }
  slot.key = std::move(key);
  slot.uses_nat64 = link.uses_nat64();
  slot.link.emplace(std::move(link), log_);
  return static_cast<LinkId>(&slot - slots_.data());
}

void LinkTable::remove_link(LinkId id) {
  Slot& slot = slots_.at(to_underlying(id));
  slot.link.reset();
  slot.removal_sequence = ++removal_count_;
}

const OpenLink* LinkTable::find_link(LinkId id) const {
  if (to_underlying(id) >= slots_.size()) return nullptr;
  const Slot& slot = slots_.at(to_underlying(id));
  return slot.link ? &slot.link->get_link() : nullptr;
}

std::vector<LinkId> LinkTable::get_link_ids() const {
  std::vector<LinkId> ids;
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    if (slots_.at(index).link) ids.push_back(static_cast<LinkId>(index));
  }
  return ids;
}

void LinkTable::send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) {
  has_queued_call_traffic_ |= is_call_traffic(traffic_class);
  Slot& slot = slots_.at(to_underlying(route.link));
  const std::optional<SocketAddress> remote =
      translator_.to_wire_address(route.remote, slot.uses_nat64);
  if (slot.link && slot.link->get_link().has_carrier && remote)
    slot.link->queue_datagram(*remote, traffic_class, payload);
}

bool LinkTable::handle_stun_datagram(const Route& route, ByteView datagram, TimePoint now) {
  std::optional<UdpLink>& link = slots_.at(to_underlying(route.link)).link;
  return link && link->handle_stun_datagram(route.remote, datagram, now);
}

TimePoint LinkTable::flush(TimePoint now) {
  if (std::exchange(has_queued_call_traffic_, false)) call_traffic_time_ = now;
  TimePoint retry_time = kNever;
  for (Slot& slot : slots_) {
    if (slot.link) retry_time = std::min(retry_time, slot.link->flush(now));
  }
  return retry_time;
}

}  // namespace roamlink
