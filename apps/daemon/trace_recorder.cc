#include "daemon/trace_recorder.h"

#include <fmt/format.h>

#include <algorithm>

#include "platform/control/status_json.h"

namespace roamlink {
namespace {

/// With the limits below, keeps a page small enough for a browser.
constexpr double kRetentionSeconds = 300;
/// Three lanes for each peer of a large crew, and the links.
constexpr std::size_t kMaxLaneCount = 64;
constexpr std::size_t kMaxPointsPerLane = 30'000;
constexpr std::size_t kMaxMarkerCount = 200;

std::string format_peer_title(const std::string& peer) { return "Peer " + peer; }

}  // namespace

double TraceRecorder::to_seconds(TimePoint time) const {
  return std::chrono::duration<double>(
             std::chrono::floor<std::chrono::milliseconds>(time - start_time_))
      .count();
}

TraceRecorder::Lane* TraceRecorder::find_lane(const LaneKey& key) {
  return lanes_.size() < kMaxLaneCount || lanes_.contains(key) ? &lanes_[key] : nullptr;
}

void TraceRecorder::extend_span(const LaneKey& key, Span span) {
  Lane* lane = find_lane(key);
  if (lane == nullptr) {
    return;
  }
  if (!lane->spans.empty() && lane->spans.back().end >= span.start &&
      lane->spans.back().label == span.label) {
    lane->spans.back().end = span.end;
  } else {
    lane->spans.push_back(std::move(span));
  }
}

void TraceRecorder::add_point(const LaneKey& key, std::pair<double, double> point,
                              std::string_view unit) {
  if (Lane* lane = find_lane(key)) {
    lane->unit = unit;
    lane->points.push_back(point);
    if (lane->points.size() > kMaxPointsPerLane) {
      lane->points.pop_front();
    }
  }
}

void TraceRecorder::record_peer(const PeerStatus& peer, double time) {
  const auto path = std::ranges::find(peer.paths, PathRole::kActive, &PathStatus::role);
  Span span{previous_sample_time_, time, std::string(to_string(peer.state)),
            /*is_failure=*/peer.state == ConnectionState::kHeld};
  if (peer.state == ConnectionState::kConnected && path != peer.paths.end()) {
    span.label = fmt::format("{} {}", path->link_name, to_string(path->remote.kind));
    add_point({format_peer_title(peer.name), "RTT"}, {time, round_to_milliseconds(path->rtt)},
              "ms");
  }
  extend_span({format_peer_title(peer.name), "Active path"}, std::move(span));
}

void TraceRecorder::record_status(const EndpointStatus& status,
                                  const std::vector<TransferStatus>& transfers, TimePoint now) {
  const double time = to_seconds(now);
  double bytes_per_second = 0;
  for (const TransferStatus& transfer : transfers) {
    bytes_per_second += transfer.bytes_per_second;
  }
  const std::scoped_lock lock(mutex_);
  for (const LinkStatus& link : status.links) {
    extend_span({"Links", link.config.name},
                {previous_sample_time_, time, link.is_responsive ? "up" : "no answer",
                 /*is_failure=*/!link.is_responsive});
  }
  if (!transfers.empty()) {
    add_point({"Transfers", "Goodput"}, {time, bytes_per_second * 8 / 1e6}, "Mbit/s");
  }
  for (const PeerStatus& peer : status.peers) {
    record_peer(peer, time);
  }
  previous_sample_time_ = time;
  discard_before(time - kRetentionSeconds);
}

void TraceRecorder::record_frame(const std::string& peer, Duration age, Duration deadline,
                                 TimePoint now) {
  const LaneKey key{format_peer_title(peer), "Frame delay"};
  const std::scoped_lock lock(mutex_);
  add_point(key, {to_seconds(now), round_to_milliseconds(age)}, "ms");
  if (Lane* lane = find_lane(key)) {
    lane->limit = round_to_milliseconds(deadline);
  }
}

void TraceRecorder::record_event(std::string message, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  markers_.emplace_back(to_seconds(now), std::move(message));
  if (markers_.size() > kMaxMarkerCount) {
    markers_.pop_front();
  }
}

void TraceRecorder::discard_before(double time) {
  const auto discard_prefix = [time](auto& entries, auto get_time) {
    while (!entries.empty() && std::invoke(get_time, entries.front()) < time) {
      entries.pop_front();
    }
  };
  const auto get_first = [](const auto& entry) { return entry.first; };
  discard_prefix(markers_, get_first);
  for (auto& [key, lane] : lanes_) {
    discard_prefix(lane.spans, &Span::end);
    discard_prefix(lane.points, get_first);
  }
  std::erase_if(lanes_, [](const auto& entry) {
    return entry.second.spans.empty() && entry.second.points.empty();
  });
}

Json TraceRecorder::build_timeline(TimePoint now) const {
  std::unique_lock lock(mutex_);
  const auto lanes = lanes_;
  const auto markers = markers_;
  lock.unlock();

  Json sections = Json::array();
  for (const auto& [key, lane] : lanes) {
    if (sections.empty() || sections.back().at("title") != key.first) {
      sections.push_back({{"title", key.first}, {"lanes", Json::array()}});
    }
    Json& output = sections.back().at("lanes").emplace_back(
        Json{{"label", key.second}, {"points", lane.points}, {"unit", lane.unit}});
    if (lane.limit) {
      output["limit"] = *lane.limit;
    }
    for (const Span& span : lane.spans) {
      output["spans"].push_back({{"start", span.start},
                                 {"end", span.end},
                                 {"label", span.label},
                                 {"is_failure", span.is_failure}});
    }
  }
  const double end = std::max(to_seconds(now), 1.0);
  Json timeline{{"title", "Trace of " + device_name_},
                {"description", "As this device saw it. Frame delays are its own estimates."},
                {"start", std::max(end - kRetentionSeconds, 0.0)},
                {"end", end},
                {"sections", std::move(sections)}};
  for (const auto& [time, label] : markers) {
    timeline["markers"].push_back({{"time", time}, {"label", label}});
  }
  return timeline;
}

}  // namespace roamlink
