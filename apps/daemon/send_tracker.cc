#include "daemon/send_tracker.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace roamlink {

Result<TransferId> SendTracker::send_file(const ClientHandler& client, const FileKey& file) {
  Send& send = sends_.try_emplace(&client, Send{.start_index = success_count_}).first->second;
  for (auto& [other_client, other] : sends_) {
    const auto sent = other.inherited_files.find(file);
    if (sent != other.inherited_files.end() && sent->second.success_index <= send.start_index) {
      confirm_files(std::exchange(other.inherited_files, {}));
    }
  }
  const auto& [peer, path, name] = file;
  return endpoint_.send_file(peer, path, {.name = name}).map([&](const Transfer& transfer) {
    send.ids.insert(transfer.get_id());
    send.files[file] = {transfer.get_id()};
    return transfer.get_id();
  });
}

void SendTracker::confirm_transfers(const ClientHandler& client) {
  auto node = sends_.extract(&client);
  if (!node) return;
  SentFiles& files = node.mapped().files;
  ++success_count_;
  for (auto& [key, file] : files) file.success_index = success_count_;
  files.merge(node.mapped().inherited_files);
  const auto overlapping = std::ranges::find_if(sends_, [&](const auto& entry) {
    return std::ranges::any_of(
        files, [&](const auto& file) { return entry.second.ids.contains(file.second.id); });
  });
  if (overlapping != sends_.end()) {
    overlapping->second.inherited_files.merge(files);
  } else {
    confirm_files(files);
  }
}

void SendTracker::remove_client(const ClientHandler& client) {
  const auto entry = sends_.find(&client);
  if (entry == sends_.end()) return;
  const Send& send = entry->second;
  if (std::ranges::equal(std::views::keys(send.files), std::views::keys(send.inherited_files))) {
    confirm_transfers(client);
  }
  sends_.erase(&client);
}

bool SendTracker::follows_transfer(const ClientHandler& client, TransferId id) const {
  const auto entry = sends_.find(&client);
  return entry != sends_.end() && entry->second.ids.contains(id);
}

void SendTracker::confirm_files(const SentFiles& files) {
  std::vector<TransferId> ids;
  ids.reserve(files.size());
  for (const auto& [key, file] : files) ids.push_back(file.id);
  endpoint_.confirm_transfers(ids);
}

}  // namespace roamlink
