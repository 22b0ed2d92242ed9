#include "daemon/send_tracker.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace roamlink {
namespace {

bool has_common_id(const std::set<TransferId>& first, const std::set<TransferId>& second) {
  return std::ranges::any_of(first, [&](TransferId id) { return second.contains(id); });
}

}  // namespace

void SendTracker::add_transfer(const ClientHandler& client, TransferId id, bool has_more) {
  Send& send = sends_[&client];
  send.ids.insert(id);
  send.is_submitting = has_more;
  if (!has_more) process_confirmations();
}

void SendTracker::confirm_transfers(const ClientHandler& client) {
  auto node = sends_.extract(&client);
  if (!node) return;
  node.mapped().ids.merge(node.mapped().inherited_ids);
  confirmations_.push_back(std::move(node.mapped().ids));
  process_confirmations();
}

void SendTracker::remove_client(const ClientHandler& client) {
  const auto node = sends_.extract(&client);
  if (!node) return;
  confirmations_.remove_if([&](const auto& ids) { return has_common_id(ids, node.mapped().ids); });
  process_confirmations();
}

bool SendTracker::follows_transfer(const ClientHandler& client, TransferId id) const {
  const auto entry = sends_.find(&client);
  return entry != sends_.end() && entry->second.ids.contains(id);
}

void SendTracker::process_confirmations() {
  if (std::ranges::any_of(sends_, [](const auto& entry) { return entry.second.is_submitting; })) {
    return;
  }
  for (std::set<TransferId>& ids : std::exchange(confirmations_, {})) {
    const auto overlapping = std::ranges::find_if(
        sends_, [&](const auto& entry) { return has_common_id(ids, entry.second.ids); });
    if (overlapping != sends_.end()) {
      overlapping->second.inherited_ids.merge(ids);
    } else {
      endpoint_.confirm_transfers(std::vector(ids.begin(), ids.end()));
    }
  }
}

}  // namespace roamlink
