#include "call_core/internal/file_channel.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <cassert>
#include <utility>

#include "call_core/ip_overhead.h"

namespace roamlink::call_core {
namespace {

/// Files keep yielding for this long after a frame, so that a reply does not meet their queue.
constexpr Duration kMaxTalkPause = 1s;
/// A path is in use for this long after a file packet.
constexpr Duration kUsageTime = 2s;
/// A relay that did not deliver to a link of the peer is the last choice for this long.
constexpr Duration kTimeoutMemory = 5s;

/// A path may be this much longer than the way through the nearest server.
constexpr Duration kMaxDetour = 8ms;

// Added to a path's cost. They keep bulk data off the relays, and each pair of links on its path.
constexpr Duration kRelayPenalty = 400ms;
constexpr Duration kChangePenalty = 150ms;
constexpr Duration kSuspectPenalty = 100ms;
constexpr Duration kTimeoutPenalty = 300ms;

/// An IPv4 packet that holds a datagram of `kMaxDatagramSize` bytes.
constexpr std::size_t kMaxPacketSize = kMaxDatagramSize + kIpv4UdpHeaderSize;

// A relayed path reaches every link of the peer, but files name one. The id of their FilePath has
// that link, plus 1, above the bits of the path's own id.
constexpr unsigned kPathIdBits = 24;

PathId make_relayed_id(PathId path, LinkId remote_link) {
  assert(to_underlying(path) >> kPathIdBits == 0);
  return PathId{to_underlying(path) | ((to_underlying(remote_link) + 1U) << kPathIdBits)};
}

PathId get_base_id(PathId id) { return PathId{to_underlying(id) & ((1U << kPathIdBits) - 1)}; }

std::optional<LinkId> find_named_link(PathId id) {
  const std::uint32_t field = to_underlying(id) >> kPathIdBits;
  return field == 0 ? std::nullopt : std::optional(static_cast<LinkId>(field - 1));
}

std::size_t get_overhead_size(const PathSnapshot& path) {
  const std::size_t protection_size =
      get_packet_header_size(PacketSpace::kFirstFile) + kAeadTagSize;
  // Either end may reach a relay over IPv6.
  const auto* address = std::get_if<SocketAddress>(&path.far_end);
  if (address == nullptr) return protection_size + kLongFlowHeaderSize + kIpv6UdpHeaderSize;
  const bool is_ipv4 = address->get_family() == AddressFamily::kIpv4;
  return protection_size + (is_ipv4 ? kIpv4UdpHeaderSize : kIpv6UdpHeaderSize);
}

bool is_bound_at(const LinkCandidates& link, ServerId relay) {
  return std::ranges::find(link.bindings, relay, &RelayBinding::server) != link.bindings.end();
}

/// Estimates the RTT of `path` from before any queue. Each link has measured its delay to the pool
/// for longer than the path has existed.
Duration estimate_idle_rtt(const PathSnapshot& path, const LinkSnapshot& local,
                           const LinkCandidates* remote) {
  if (remote == nullptr || remote->pool_delay == Duration{}) return 2 * path.base_delay;
  const Duration pool_delay = local.base_delay + remote->pool_delay + kMaxDetour;
  // The base delay of a relayed path is that to the peer's best link.
  return 2 * (path.kind == PathKind::kRelayed ? std::max(path.base_delay, pool_delay)
                                              : std::min(path.base_delay, pool_delay));
}

bool has_own_queue(LinkKind local_kind, const LinkCandidates* remote) {
  return local_kind == LinkKind::kCellular ||
         (local_kind == LinkKind::kWired && remote != nullptr &&
          remote->kind == LinkKind::kCellular);
}

bool uses_neighbor(const FilePath& path) {
  return is_virtual_link(path.local_link) || is_virtual_link(path.remote_link);
}

TimePoint get_voice_time(const LinkTable& links) {
  TimePoint time = kDistantPast;
  for (const LinkSnapshot& link : links.get_snapshots())
    time = std::max({time, link.uplink.voice_time, link.downlink.voice_time});
  return time;
}

}  // namespace

FileChannel::FileChannel(const CoreContext& context, const Channel::Sessions& sessions,
                         LinkTable& links, PathSet& paths, PacketBuilder& builder)
    : context_(context), sessions_(sessions), links_(links), paths_(paths), builder_(builder) {}

bool FileChannel::poll_path_change(TimePoint now) {
  // A sum, because the order changes with each delay.
  std::size_t hash = 0;
  for (const Option& option : select_options(now))
    hash += absl::HashOf(option.path.id, option.path.is_metered, option.is_congested,
                         option.has_shortage);
  return std::exchange(path_hash_, hash) != hash;
}

bool FileChannel::has_file_path(TimePoint now) {
  // A gateway forwards no file bytes on a metered uplink.
  const auto is_refused = [](const LinkCandidates* link) {
    return link != nullptr && is_gateway_link(link->id) && link->is_metered;
  };
  return std::ranges::any_of(
      list_options(/*includes_failed_relays=*/false, now), [&](const Option& option) {
        return !is_refused(&context_.links.find_link(option.path.local_link)->candidates) &&
               !is_refused(paths_.get_peer_candidates().find_link(option.path.remote_link));
      });
}

std::span<const FilePath> FileChannel::get_file_paths(TimePoint now) {
  absl::erase_if(usages_, [now](const auto& entry) {
    return now - std::max(entry.second.send_time, entry.second.timeout_time) > kTimeoutMemory;
  });
  const Options options = select_options(now);
  const Duration silence = now - get_voice_time(links_);
  file_paths_.clear();
  for (const Option& option : options) {
    FilePath& path = file_paths_.emplace_back(option.path);
    const LinkSnapshot& link = *links_.find_snapshot(path.local_link);
    if (link.uplink.is_settling || link.backlog > kMaxHarmlessBacklog) crowd_time_ = now;
    // With two peers, a crew is assumed only after a move, or a longer queue than files build.
    const bool has_crew =
        links_.is_in_crew() || (links_.has_calls() && links_.get_connection_count() > 1 &&
                                now - crowd_time_ < kContentionMemory);
    // A gateway limits the files of its whole crew by its own measurements.
    path.is_link_shared = has_crew && !is_gateway_link(path.local_link);
    path.serves_calls = links_.has_calls() || link.is_forwarding || silence < kContentionMemory;
    path.has_voice = silence < kMaxTalkPause;
    path.limits_voice = option.has_shortage && path.has_voice;
    path.move_time = link.move_time;
    if (path.is_link_shared) path.max_bytes_per_s = get_max_rate(option, silence, now);
  }
  // Each path has a minimum rate, and all of them may cross the link that is full.
  if (links_.has_calls() && std::ranges::any_of(options, &Option::has_shortage)) {
    // Transfers may be barred from metered paths.
    file_paths_ = {*std::ranges::min_element(file_paths_, {}, &FilePath::is_metered)};
  }
  return file_paths_;
}

std::optional<double> FileChannel::get_max_rate(const Option& option, Duration silence,
                                                TimePoint now) const {
  const LinkId link = option.path.local_link;
  const std::optional<double> allowance = links_.find_snapshot(link)->uplink.file_bytes_per_s;
  const auto path_count = static_cast<double>(links_.get_file_paths(link).get_path_count(now));
  // The shortage may be at the peer, which the allowance of the local link does not show.
  if (option.has_shortage && silence < kMaxTalkPause)
    return FileAllowance::kMinBytesPerS / path_count;
  if (option.is_local || !allowance) return std::nullopt;
  return *allowance / path_count;
}

FileChannel::Options FileChannel::select_options(TimePoint now) {
  Options options = list_options(/*includes_failed_relays=*/false, now);
  // A pause of a thin link fails all its relays, and their probes are rare. A transfer's own probes
  // find the first that works again.
  return options.empty() ? list_options(/*includes_failed_relays=*/true, now) : options;
}

FileChannel::Options FileChannel::list_options(bool includes_failed_relays, TimePoint now) {
  Options options;
  const CandidateSet& peer = paths_.get_peer_candidates();
  for (const PathSnapshot& path : paths_.get_snapshots(now)) {
    // A suspect path stays, because transfers detect its silence themselves, and a change of the
    // path restarts their rate.
    const auto* relay = std::get_if<ServerId>(&path.far_end);
    const bool is_excluded =
        path.state == PathState::kFailed && (relay == nullptr || !includes_failed_relays);
    if (!path.may_send_media || is_excluded) continue;
    if (relay == nullptr) {
      add_option(path, peer.find_link(path.remote_link.value_or(LinkId{})), options, now);
      continue;
    }
    if (!context_.links.find_link(path.link)->reaches_pool()) continue;
    for (const LinkCandidates& remote : peer.links) {
      if (!remote.is_silent && is_bound_at(remote, *relay)) add_option(path, &remote, options, now);
    }
  }
  std::ranges::stable_sort(options, {}, &Option::cost);
  // A crewmate's uplink is spared while an unmetered one of the two ends' own works.
  if (std::ranges::any_of(options, [](const Option& option) {
        return !uses_neighbor(option.path) && !option.path.is_metered;
      })) {
    const auto removed = std::ranges::remove_if(options, uses_neighbor, &Option::path);
    options.erase(removed.begin(), removed.end());
  }
  return options;
}

void FileChannel::add_option(const PathSnapshot& path, const LinkCandidates* remote,
                             Options& options, TimePoint now) const {
  const LinkSnapshot* link = links_.find_snapshot(path.link);
  if (link == nullptr || link->state == LinkState::kDown) return;
  const LinkConfig& config = context_.links.find_link(path.link)->config;
  const bool is_relayed = path.kind == PathKind::kRelayed;
  const LinkId remote_link = remote == nullptr ? LinkId{} : remote->id;
  const PathId id = is_relayed ? make_relayed_id(path.id, remote_link) : path.id;
  const std::size_t overhead_size = get_overhead_size(path);
  const Option option{
      .path = {.id = id,
               .local_link = path.link,
               .remote_link = remote_link,
               .is_relayed = is_relayed,
               .is_metered = config.is_metered || (remote != nullptr && remote->is_metered),
               .rtt = 2 * path.base_delay,
               .overhead_size = overhead_size,
               .max_payload_size =
                   std::min<std::size_t>(config.mtu, kMaxPacketSize) - overhead_size,
               .has_own_queue = has_own_queue(config.kind, remote),
               .idle_rtt = estimate_idle_rtt(path, *link, remote)},
      .cost = get_cost(path, id, now),
      .is_local = path.kind == PathKind::kLocal,
      .is_congested = path.is_congested,
      .has_shortage = path.level < 0};
  auto* const same_pair = std::ranges::find_if(options, [&](const Option& other) {
    return other.path.local_link == path.link && other.path.remote_link == remote_link;
  });
  if (same_pair == options.end()) {
    options.push_back(option);
  } else if (option.cost < same_pair->cost) {
    *same_pair = option;
  }
}

Duration FileChannel::get_cost(const PathSnapshot& path, PathId id, TimePoint now) const {
  const auto entry = usages_.find(id);
  const Usage usage = entry == usages_.end() ? Usage{} : entry->second;
  Duration cost = path.base_delay;
  if (path.kind == PathKind::kRelayed) cost += kRelayPenalty;
  if (now - usage.send_time >= kUsageTime) cost += kChangePenalty;
  if (path.state == PathState::kSuspect) cost += kSuspectPenalty;
  if (now - usage.timeout_time < kTimeoutMemory) cost += kTimeoutPenalty;
  return cost;
}

std::optional<std::uint64_t> FileChannel::send_file_packet(PathId path, PacketSpace space,
                                                           ByteView header, ByteView data,
                                                           TimePoint now) {
  assert(space >= PacketSpace::kFirstFile);
  const std::optional<PathSnapshot> snapshot = paths_.find_snapshot(get_base_id(path), now);
  if (!snapshot) return std::nullopt;
  const std::optional<std::uint64_t> number = builder_.send_transfer_packet(
      snapshot->id, space, header, data, now, find_named_link(path).value_or(LinkId{}));
  // The packet starts a timeout of the path, or shows that its lease needs a check.
  sessions_.owner.request_advance();
  if (!number) return std::nullopt;
  const TimePoint previous_send_time = std::exchange(usages_[path].send_time, now);
  if (snapshot->kind != PathKind::kLocal)
    links_.get_file_paths(snapshot->link).record_packet(previous_send_time, now);
  return number;
}

void FileChannel::send_transfer_control(std::optional<PathId> path, ByteView payload,
                                        TimePoint now) {
  const auto send_on_path = [&](std::optional<PathId> id) {
    return id &&
           builder_.send_transfer_packet(get_base_id(*id), PacketSpace::kTransferControl, payload,
                                         {}, now, find_named_link(*id).value_or(LinkId{}));
  };
  if (send_on_path(path)) return;
  const Options options = select_options(now);
  send_on_path(options.empty() ? paths_.find_control_path(now) : options.front().path.id);
}

void FileChannel::record_file_acknowledgement(PathId path, TimePoint send_time, TimePoint now) {
  usages_[path].timeout_time = kDistantPast;
  paths_.record_answer(get_base_id(path), send_time, now);
}

void FileChannel::report_path_timeout(PathId path, TimePoint now) {
  usages_[path].timeout_time = now;
  // Flow reports show whether a relay works, and this timeout may concern one link of the peer.
  if (!find_named_link(path)) paths_.record_timeout(path, now);
  sessions_.owner.request_advance();
}

}  // namespace roamlink::call_core
