#include "platform/network/address_selector.h"

#include <algorithm>

namespace roamlink {
namespace {

constexpr std::array kFamilies{AddressFamily::kIpv4, AddressFamily::kIpv6};

}  // namespace

bool AddressSelector::set_link(const SelectedLink& link) {
  if (link == link_) return false;
  link_ = link;
  results_.reset();
  return true;
}

std::vector<RankedAddress> AddressSelector::list_usable_addresses(AddressFamily family) const {
  std::vector<RankedAddress> usable;
  std::ranges::copy_if(
      link_.usable_addresses, std::back_inserter(usable),
      [=](const RankedAddress& entry) { return entry.address.get_family() == family; });
  return usable;
}

std::vector<SocketAddress> AddressSelector::list_addresses_to_probe() const {
  std::vector<SocketAddress> addresses;
  for (const RankedAddress& entry : link_.usable_addresses) {
    const AddressFamily family = entry.address.get_family();
    if (list_usable_addresses(family).size() > 1 || !has_family(link_.config.addresses, family)) {
      addresses.push_back(entry.address);
    }
  }
  return addresses;
}

SourceReachability AddressSelector::get_reachability(const RankedAddress& entry) const {
  return results_ && results_->contains(entry.address) ? results_->at(entry.address)
                                                       : SourceReachability::kNone;
}

bool AddressSelector::is_improvement(const RankedAddress& entry,
                                     const RankedAddress& current) const {
  // Where no server answers, only the subnet suggests that `entry` has the routes of `current`.
  return results_ && entry.rank < current.rank &&
         get_reachability(entry) == get_reachability(current) &&
         (get_reachability(entry) != SourceReachability::kNone ||
          current.has_in_subnet(entry.address) || current.is_deprecated);
}

void AddressSelector::select_address(AddressFamily family, bool has_call_traffic,
                                     Selection& selection) const {
  const std::vector<RankedAddress> usable = list_usable_addresses(family);
  if (usable.empty()) return;
  const RankedAddress* selected = &*std::ranges::max_element(
      usable, {}, std::bind_front(&AddressSelector::get_reachability, this));
  const auto current =
      std::ranges::find_first_of(usable, current_addresses_, {}, &RankedAddress::address);
  const bool is_answered = get_reachability(*selected) != SourceReachability::kNone;
  if (!has_family(link_.config.addresses, family) && !is_answered) {
    // The family has no route. A call with a neighbor may still be using it.
    if (current == usable.end() || (results_ && !has_call_traffic)) return;
    selection.has_deferred_change = true;
  }

  // A link-local address stands in only until the network has assigned one with a gateway.
  const bool keeps_current =
      current != usable.end() && get_reachability(*current) == get_reachability(*selected) &&
      !(is_link_local(current->address) && has_family(link_.gateways, family));
  if (keeps_current) {
    const auto preferred = std::ranges::find_if(
        usable, [&](const RankedAddress& entry) { return is_improvement(entry, *current); });
    selection.has_deferred_change |= preferred != usable.end() && has_call_traffic;
    selected = preferred == usable.end() || has_call_traffic ? &*current : &*preferred;
  }
  selection.addresses.push_back(selected->address);
}

AddressSelector::Selection AddressSelector::select_addresses(bool has_call_traffic) {
  Selection selection;
  for (const AddressFamily family : kFamilies) select_address(family, has_call_traffic, selection);
  current_addresses_ = selection.addresses;
  return selection;
}

}  // namespace roamlink
