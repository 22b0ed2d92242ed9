#include "daemon/send_tracker.h"

#include <utility>
#include <vector>

namespace roamlink {

Result<TransferId> SendTracker::send_file(const std::string& peer, const std::string& path,
                                          const std::string& name, SourceVersion version) {
  return core_
      .update_core([&](EndpointCore& core, TimePoint now) {
        TransferManager& transfers = core.get_transfers();
        return transfers.queue_file(peer, path, {name}, version, now).map([&](TransferId id) {
          if (has_failure_) transfers.require_confirmation({&id, 1}, now);
          return id;
        });
      })
      .map([this](TransferId id) { return *ids_.insert(id).first; });
}

void SendTracker::handle_failure() {
  if (std::exchange(has_failure_, true)) return;
  const std::vector ids(ids_.begin(), ids_.end());
  core_.update_core([&](EndpointCore& core, TimePoint now) {
    core.get_transfers().require_confirmation(ids, now);
  });
}

void SendTracker::defer_failures(const std::function<bool(TransferId)>& is_followed) {
  std::vector ids(ids_.begin(), ids_.end());
  std::erase_if(ids, is_followed);
  core_.update_core(
      [&](EndpointCore& core, TimePoint /*now*/) { core.get_transfers().defer_failures(ids); });
}

void SendTracker::confirm_transfers() {
  const std::vector ids(ids_.begin(), ids_.end());
  ids_.clear();
  core_.update_core([&](EndpointCore& core, TimePoint /*now*/) {
    *confirmation_result_ = make_error(ErrorCode::kClosed, "the Endpoint has closed");
    core.get_transfers().try_confirm_files(
        ids, [stored = confirmation_result_](Result<void> result) { *stored = std::move(result); });
  });
}

Result<void> SendTracker::check_confirmations() {
  return core_.read_core(
      [this](EndpointCore& /*core*/, TimePoint /*now*/) { return *confirmation_result_; });
}

}  // namespace roamlink
