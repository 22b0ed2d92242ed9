#include "registry/synchronizer.h"

#include <algorithm>

namespace roamlink {
namespace {

using replication::PageEnd;

/// About 80 KB, which a default socket buffer holds.
constexpr std::size_t kMaxPageCountPerRequest = 96;

}  // namespace

Synchronizer::Synchronizer(ReplicaContext& context, TimePoint now)
    : context_(context), is_recovered_(context.skips_recovery) {
  create_streams(now);
}

void Synchronizer::restart_merges(bool must_recover, TimePoint now) {
  if (must_recover) is_recovered_ = false;
  streams_.clear();
  create_streams(now);
}

void Synchronizer::create_streams(TimePoint now) {
  for (const ServerId peer : context_.pool.get_peers()) {
    if (context_.pool.is_merge_source(peer)) streams_.try_emplace(peer, context_, peer, now);
  }
  next_timeout_ = now;
}

void Synchronizer::handle_message(ServerId peer, const replication::ListRequest& request,
                                  TimePoint now) {
  if (!may_serve_merges()) return;
  replication::ListPage page{
      .request_id = request.request_id,
      .start_id = context_.start_id,
      .begin_cursor = request.start_id == context_.start_id ? request.cursor : 0,
      .is_sender_recovered = is_recovered_,
      .last_sequence = context_.table.get_last_sequence()};
  std::size_t page_count = 0;
  for (const RecordEntry& entry : context_.table.get_changes(page.begin_cursor)) {
    if (!entry.record || !entry.placement.has_replica(peer)) continue;
    page.entries.push_back(
        {entry.record->get_device(), entry.record->get_version(), entry.get_age(now)});
    if (page.entries.size() < kMaxListEntryCount) continue;
    page.end_cursor = entry.sequence;
    page.end = ++page_count == kMaxPageCountPerRequest ? PageEnd::kBurst : PageEnd::kMore;
    context_.transport.queue_message(peer, page);
    if (page.end == PageEnd::kBurst) return;
    page.begin_cursor = page.end_cursor;
    page.entries.clear();
  }
  page.end_cursor = page.last_sequence;
  page.end = PageEnd::kLog;
  context_.transport.queue_message(peer, std::move(page));
}

void Synchronizer::handle_message(ServerId peer, const replication::ListPage& page, TimePoint now) {
  if (!streams_.contains(peer)) return;
  MergeStream& stream = streams_.at(peer);
  stream.handle_page(page, now);
  next_timeout_ = std::min(next_timeout_, stream.get_next_timeout());
}

void Synchronizer::handle_message(ServerId peer, const replication::FetchRequest& request,
                                  TimePoint now) {
  for (const DeviceId device : request.devices) {
    if (const RecordEntry* entry = context_.table.find_entry(device)) {
      context_.transport.queue_message(peer, replication::RecordCopy{entry->get_view(now)});
    }
  }
  context_.transport.queue_message(peer,
                                   replication::FetchEnd{request.request_id, context_.start_id});
}

void Synchronizer::handle_message(ServerId /*peer*/, const replication::RecordCopy& copy,
                                  TimePoint now) {
  context_.table.apply_record(copy.record, now);
}

void Synchronizer::handle_message(ServerId peer, const replication::FetchEnd& end, TimePoint now) {
  if (!streams_.contains(peer)) return;
  MergeStream& stream = streams_.at(peer);
  stream.handle_fetch_end(end, now);
  next_timeout_ = std::min(next_timeout_, stream.get_next_timeout());
}

void Synchronizer::advance(TimePoint now) {
  if (!context_.log.is_loaded()) {
    next_timeout_ = kNever;
    return;
  }
  is_recovered_ = is_recovered_ || has_merged_from_all();
  if (now < next_timeout_) return;
  next_timeout_ = kNever;
  for (auto& [peer, stream] : streams_) {
    if (now >= stream.get_next_timeout()) stream.handle_timeout(now);
    next_timeout_ = std::min(next_timeout_, stream.get_next_timeout());
  }
}

bool Synchronizer::is_caught_up(const Placement& placement) const {
  if (!context_.pool.is_member() || !context_.log.is_loaded() ||
      !placement.has_replica(context_.pool.get_own_id())) {
    return false;
  }
  return is_recovered_ || std::ranges::all_of(placement.get_replicas(), [&](ServerId replica) {
           const auto stream = streams_.find(replica);
           return stream == streams_.end() || stream->second.is_merged();
         });
}

std::optional<TimePoint> Synchronizer::find_complete_time(const Placement& placement) const {
  if (!is_caught_up(placement)) return std::nullopt;
  // An acknowledged update is on at least one of all the other replicas, whatever their state. It
  // is also on this server or on any one recovered replica, because those two are a quorum.
  TimePoint time_from_all = kNever;
  TimePoint time_from_one = kDistantPast;
  for (const ServerId replica : placement.get_replicas()) {
    const auto stream = streams_.find(replica);
    if (stream == streams_.end()) continue;
    const auto& round = stream->second.get_last_round();
    time_from_all = std::min(time_from_all, round ? round->start_time : kDistantPast);
    if (round && round->was_peer_recovered && !context_.pool.is_membership_changing()) {
      time_from_one = std::max(time_from_one, round->start_time);
    }
  }
  const TimePoint time = std::max(time_from_all, time_from_one);
  if (time == kNever || time == kDistantPast) return std::nullopt;
  return time;
}

std::vector<ServerId> Synchronizer::get_unmerged_servers() const {
  std::vector<ServerId> servers;
  for (const auto& [peer, stream] : streams_) {
    if (!is_recovered_ && !stream.is_merged()) servers.push_back(peer);
  }
  return servers;
}

std::vector<ServerId> Synchronizer::get_unreachable_servers() const {
  std::vector<ServerId> servers;
  for (const auto& [peer, stream] : streams_) {
    if (stream.is_stalled()) servers.push_back(peer);
  }
  return servers;
}

bool Synchronizer::is_handoff_complete() const {
  return has_merged_from_all() && context_.log.is_map_durable();
}

bool Synchronizer::has_merged_from_all() const {
  return std::ranges::all_of(streams_, [](const auto& entry) { return entry.second.is_merged(); });
}

bool Synchronizer::may_serve_merges() const {
  return !context_.pool.is_membership_changing() || context_.log.is_map_durable();
}

}  // namespace roamlink
