#include "platform/driver/playout_table.h"

#include <algorithm>
#include <utility>

namespace roamlink {

void PlayoutTable::attach_playout(EndpointCore& core, CallId call, Playout& playout,
                                  TimePoint now) {
  playouts_[call].push_back(&playout);
  deliver_frames(core, call, now);
}

void PlayoutTable::detach_playout(EndpointCore& core, CallId call, const Playout& playout) {
  collect_reports(core, call);
  const auto entry = playouts_.find(call);
  if (entry == playouts_.end()) return;
  std::erase(entry->second, &playout);
  if (entry->second.empty()) playouts_.erase(entry);
}

void PlayoutTable::handle_event(EndpointCore& core, const Event& event, TimePoint now) {
  if (const auto* ready = std::get_if<FrameReadyEvent>(&event)) {
    deliver_frames(core, ready->call, now);
  } else if (const auto* change = std::get_if<GroupMemberEvent>(&event);
             change != nullptr && change->member.reason) {
    for (Playout* playout : get_playouts(change->call))
      playout->handle_disconnection(change->call, change->member.name);
  } else if (const auto* closed = std::get_if<CallClosedEvent>(&event)) {
    for (Playout* playout : get_playouts(closed->call)) playout->handle_closure(closed->call);
    playouts_.erase(closed->call);
  }
}

void PlayoutTable::collect_reports(EndpointCore& core, CallId call) const {
  for (Playout* playout : get_playouts(call)) {
    while (const std::optional<PlayoutReport> report = playout->take_report())
      core.report_playout(report->call, report->speaker, report->margin, report->late_frame_count);
  }
}

void PlayoutTable::close_calls() {
  for (const auto& [call, playouts] : std::exchange(playouts_, {})) {
    for (Playout* playout : playouts) playout->handle_closure(call);
  }
}

std::span<Playout* const> PlayoutTable::get_playouts(CallId call) const {
  const auto entry = playouts_.find(call);
  return entry == playouts_.end() ? std::span<Playout* const>() : entry->second;
}

void PlayoutTable::deliver_frames(EndpointCore& core, CallId call, TimePoint now) const {
  const std::span<Playout* const> playouts = get_playouts(call);
  if (playouts.empty()) return;
  const std::string_view peer = core.get_call_peer(call);
  bool is_supported = true;
  while (const std::optional<ReceivedFrame> frame = core.receive_frame(call, now)) {
    for (Playout* playout : playouts)
      is_supported = playout->handle_frame(call, peer, *frame, now) && is_supported;
  }
  collect_reports(core, call);
  if (!is_supported) (void)core.reject_call_format(call, now);
}

}  // namespace roamlink
