#include "directory/registry_client.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/random.h"
#include "crypto/pool_map_download.h"
#include "directory/device_pool_map.h"
#include "directory/lookup_queue.h"
#include "directory/pool_handshake.h"
#include "directory/record_publisher.h"

namespace roamlink {
namespace {

constexpr std::string_view kRevokedMessage =
    "this device's certificate was revoked; enroll it again";
constexpr std::string_view kLostRevocationsMessage =
    "'newest-pool-map' and 'revocations' in the state directory are unusable, so this device "
    "trusts "
    "no peer until it reaches a server; or copy the fleet's 'pool-map' over 'newest-pool-map' and "
    "restart";
/// After this many unanswered datagrams of an update, its home servers may all have been replaced,
/// so the device asks the other servers for a newer map.
constexpr unsigned kMapProbeDatagramCount = 9;
/// Between the probes of one update. Well above its retry interval, to add little load.
constexpr Duration kMapProbeInterval = 10s;
constexpr std::size_t kMaxKnownMapCount = 8;
constexpr std::size_t kMaxSuspendedDownloadCount = 3;
/// All devices behind a shared link download a map at the same time. Each pauses between chunks in
/// proportion to the queue that it measures above this, so that the link keeps carrying calls.
constexpr Duration kMaxDownloadQueueingDelay = 15ms;
constexpr int kDownloadPauseFactor = 64;
constexpr Duration kMaxDownloadPause = 5s;
constexpr int kFirstDownloadPauseRttCount = 16;
/// A queue changes during a pause. An RTT that changes by at most this is the route's own.
constexpr Duration kStableRttTolerance = 3ms;
/// A notice starts the downloads of all devices at once, before any can measure a queue. They begin
/// at about 16 kbit/s each, and speed up by this factor with each chunk that met no queue.
constexpr Duration kInitialPausePerByte = 1ms;
constexpr double kDownloadSpeedupFactor = 1.25;
/// Before any queue is measured. Holds the delta of 40 revocations.
constexpr std::uint64_t kFirstChunkSize = 256;

bool is_progress(RegistryReplyStatus status) {
  using enum RegistryReplyStatus;
  return status == kVersion || status == kRecord || status == kNotFound || status == kPeerRevoked ||
         status == kPoolMapChunk;
}

}  // namespace

class RegistryClient::Implementation {
 public:
  Implementation(std::shared_ptr<const DeviceIdentity> identity, DatagramSink& sink,
                 RandomSource& random, StateCache& cache, const InjectedDefects& defects,
                 DropCounters& drop_counters)
      : identity_(std::move(identity)),
        random_(random),
        cache_(cache),
        drop_counters_(drop_counters),
        is_naive_(defects.uses_naive_registry_client),
        channel_{.identity = *identity_,
                 .sink = sink,
                 .pool_map = load_device_pool_map(*identity_, cache),
                 .scheduler = RetryScheduler(random, is_naive_),
                 .nonces = NonceSequence(random),
                 .keys = load_pool_keys(cache, identity_->certificate)},
        publisher_(channel_, cache),
        lookups_(channel_) {
    is_revoked_ = channel_.pool_map->is_revoked(identity_->certificate);
    if (!channel_.keys) handshake_ = std::make_unique<PoolHandshake>(channel_, random_);
    if (channel_.pool_map->has_lost_revocations()) start_map_request(kNever);
  }

  void add_link(LinkId link, const LinkConfig& config, TimePoint now) {
    if (!channel_.scheduler.add_link(link, config, now)) return;
    min_rtts_.erase(link);
    restart_requests(now);
  }

  void set_link_health(LinkId link, std::optional<Duration> server_rtt, bool is_responsive,
                       TimePoint now) {
    if (channel_.scheduler.set_link_health(link, server_rtt, is_responsive, now)) {
      restart_requests(now);
    }
  }

  void handle_pool_epoch(std::uint64_t epoch, TimePoint now) {
    if (epoch <= announced_epoch_) return;
    // The pool's new map may differ from the device's although its epoch is not higher.
    const bool is_change = announced_epoch_ != 0;
    record_announced_epoch(epoch, now);
    if (is_change || epoch > channel_.pool_map->get_epoch()) start_map_request(now);
  }

  /// `reply` is that of the last chunk, or null for a map that no server sent.
  bool adopt_pool_map(ByteView encoded, const RegistryReply* reply, TimePoint now) {
    auto map = PoolMap::decode(encoded, identity_->authority_key);
    if (!map && map.error().code == ErrorCode::kUnsupportedVersion) {
      map_error_ = "this device cannot learn new revocations: " + map.error().message;
    }
    if (!map) return false;
    // A server that has taken the revocations of conflicting maps offers those after its own, under
    // the XOR of all fingerprints.
    const std::uint64_t fingerprint = (*map)->get_fingerprint();
    const bool is_from_server =
        reply != nullptr &&
        (reply->epoch > channel_.pool_map->get_epoch() || reply->map_fingerprint == fingerprint);
    std::unique_ptr<MapRequest> next_request;
    if (reply != nullptr && !is_from_server && !map_request_->is_probe) {
      next_request = make_next_map_request(reply->map_fingerprint, fingerprint);
      if (!next_request) record_known_map(reply->map_fingerprint);
    }
    record_known_map(channel_.pool_map->get_fingerprint());
    // A map that a neighbor cannot make the device adopt may still be that of the servers.
    record_fingerprint(reply != nullptr ? known_fingerprints_ : neighbor_fingerprints_,
                       fingerprint);
    auto merged =
        merge_device_pool_map(channel_.pool_map, *map, is_from_server, *identity_, cache_);
    if (merged->has_lost_revocations() && reply != nullptr &&
        merged->get_epoch() >= announced_epoch_) {
      merged = restore_device_pool_map(*merged, *identity_, cache_);
    }
    const bool has_changed = merged != channel_.pool_map;
    if (has_changed) set_pool_map(std::move(merged), now);
    if (next_request) map_request_ = std::move(next_request);
    return has_changed;
  }

  void publish_record(ByteView content, bool has_path, TimePoint now) {
    if (is_naive_ && !handshake_) handshake_ = std::make_unique<PoolHandshake>(channel_, random_);
    publisher_.publish_record(content, has_path);
    run_requests(now);
  }

  void repeat_update(TimePoint now) {
    publisher_.repeat_update();
    next_timeout_ = std::min(next_timeout_, now);
  }

  void forget_reported_epochs() { announced_epoch_ = PoolMapContents().epoch; }

  void keep_existing_record() { publisher_.keep_existing_record(); }
  void set_start_time(std::chrono::system_clock::time_point time) {
    publisher_.set_start_time(time);
  }

  void start_lookup(DeviceId peer, TimePoint now, bool is_background) {
    lookups_.start_lookup(peer, now, is_background);
    run_requests(now);
  }

  void handle_datagram(MutableByteView datagram, TimePoint now) {
    if (const auto unsealed = decode_unsealed_datagram(datagram)) {
      if (!handle_unsealed_datagram(*unsealed, now)) ++drop_counters_.unauthenticated_count;
    } else if (const auto request_id = decode_reply_header(datagram)) {
      handle_sealed_datagram(*request_id, datagram, now);
    } else {
      ++drop_counters_.malformed_count;
    }
    run_requests(now);
  }

  void advance(TimePoint now) {
    if (now >= next_timeout_) run_requests(now);
  }

  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  [[nodiscard]] RegistryChannel& get_channel() { return channel_; }

  [[nodiscard]] bool is_unknown_map(std::uint64_t fingerprint) const {
    return fingerprint != 0 && fingerprint != channel_.pool_map->get_fingerprint() &&
           std::ranges::count(known_fingerprints_, fingerprint) == 0;
  }

  [[nodiscard]] bool is_neighbor_map(std::uint64_t fingerprint) const {
    return std::ranges::count(neighbor_fingerprints_, fingerprint) > 0;
  }

  [[nodiscard]] bool is_revoked() const { return is_revoked_; }

  [[nodiscard]] std::string_view get_pool_error() const {
    if (is_revoked_) return kRevokedMessage;
    if (channel_.pool_map->has_lost_revocations()) return kLostRevocationsMessage;
    return map_error_.empty() ? channel_.version_mismatch : map_error_;
  }

  std::optional<RegistryEvent> poll_event() {
    if (event_index_ == channel_.events.size()) return std::nullopt;
    RegistryEvent event = std::move(channel_.events[event_index_++]);
    if (event_index_ == channel_.events.size()) {
      channel_.events = {};
      event_index_ = 0;
    }
    return event;
  }

 private:
  using DownloadKey = std::pair<std::uint64_t, std::uint64_t>;  ///< The epoch and the total size.

  struct MapRequest {
    RetryState retry;
    PoolMapDownload download;
    bool is_probe = true;  ///< No server has reported a new map.
    DownloadKey key;       ///< Of `download`; zero before its first chunk.
    /// A retry may reach a server with another map or delta, which must not cost the progress.
    std::map<DownloadKey, PoolMapDownload> suspended_downloads;
    std::optional<Duration> rtt_before_pause;  ///< Of the last chunk, if a pause followed it.
    Duration pause_per_byte{};                 ///< The limit of the random pause before a chunk.
    /// If not 0, selects the next of the maps that `offered_fingerprint` combines.
    std::uint64_t selector = 0;
    std::uint64_t offered_fingerprint = 0;
    std::size_t outdated_reply_count = 0;  ///< Of replies that lacked the announced map.

    /// Makes `download` that of `next_key`. Returns whether it was another one.
    bool select_download(DownloadKey next_key) {
      const DownloadKey previous_key = std::exchange(key, next_key);
      if (previous_key == DownloadKey() || previous_key == next_key) return false;
      if (suspended_downloads.size() == kMaxSuspendedDownloadCount) {
        suspended_downloads.erase(suspended_downloads.begin());
      }
      suspended_downloads[previous_key] = download;
      if (auto node = suspended_downloads.extract(next_key)) download = std::move(node.mapped());
      return true;
    }
  };

  template <typename Visitor>
  void visit_requests(Visitor visit) {
    if (handshake_) visit(handshake_->get_retry_state());
    if (map_request_) visit(map_request_->retry);
    if (RetryState* retry = publisher_.find_retry_state()) visit(*retry);
    for (LookupQueue::Lookup& lookup : lookups_.get_active_lookups()) visit(lookup.retry);
  }

  void set_pool_map(std::shared_ptr<const PoolMap> map, TimePoint now) {
    map_error_.clear();
    // Attempts point into the old map.
    visit_requests([](RetryState& retry) { retry.attempts.clear(); });
    if (map->get_epoch() >= announced_epoch_ && !map->has_lost_revocations()) map_request_.reset();
    channel_.pool_map = std::move(map);
    channel_.events.emplace_back(directory_event::PoolMapChanged{});
    if (channel_.pool_map->is_revoked(identity_->certificate)) record_revocation(now);
    restart_requests(now);
  }

  void record_announced_epoch(std::uint64_t epoch, TimePoint now) {
    // Until the pool had the map of this device's enrollment, a device that this one replaces was
    // not revoked, and may have overwritten the record.
    const std::uint64_t enrollment_epoch = identity_->pool_map->get_epoch();
    if (announced_epoch_ != 0 && announced_epoch_ < enrollment_epoch && epoch >= enrollment_epoch) {
      repeat_update(now);
    }
    announced_epoch_ = std::max(announced_epoch_, epoch);
  }

  void start_map_request(TimePoint now) {
    if (!map_request_) map_request_ = std::make_unique<MapRequest>();
    map_request_->is_probe = false;
    next_timeout_ = std::min(next_timeout_, now);
  }

  /// Returns a request that begins at the server which got the last datagram of the current one.
  [[nodiscard]] std::unique_ptr<MapRequest> make_request_to_same_server() const {
    auto request = std::make_unique<MapRequest>();
    request->is_probe = false;
    const RetryState& retry = map_request_->retry;
    request->retry.server_offset = retry.server_offset + retry.datagram_count - 1;
    request->pause_per_byte = map_request_->pause_per_byte;
    return request;
  }

  /// Returns null if the device now has every map that `offered_fingerprint` combines.
  [[nodiscard]] std::unique_ptr<MapRequest> make_next_map_request(
      std::uint64_t offered_fingerprint, std::uint64_t received_fingerprint) const {
    const std::uint64_t remainder = offered_fingerprint ^ received_fingerprint;
    if (offered_fingerprint == 0 || remainder == 0 ||
        remainder == channel_.pool_map->get_fingerprint() ||
        received_fingerprint < map_request_->selector) {
      return nullptr;
    }
    std::unique_ptr<MapRequest> request = make_request_to_same_server();
    request->selector = map_request_->selector == 0 ? kFirstMapSelector : received_fingerprint + 1;
    request->offered_fingerprint = offered_fingerprint;
    return request;
  }

  PoolMapRange start_chunk_request(TimePoint now) {
    PoolMapDownload& download = map_request_->download;
    if (map_request_->is_probe) return download.start_request(now);
    PoolMapRange range = download.start_request(now, channel_.pool_map.get());
    if (map_request_->selector != 0) range.base_fingerprint = map_request_->selector;
    if (range.offset == 0) range.max_size = kFirstChunkSize;
    return range;
  }

  static void record_fingerprint(std::vector<std::uint64_t>& fingerprints,
                                 std::uint64_t fingerprint) {
    std::erase(fingerprints, fingerprint);
    if (fingerprints.size() == kMaxKnownMapCount) fingerprints.erase(fingerprints.begin());
    fingerprints.push_back(fingerprint);
  }

  void record_known_map(std::uint64_t fingerprint) {
    record_fingerprint(known_fingerprints_, fingerprint);
  }

  /// Returns whether the sender of `reply` has a map that its epoch does not reveal as new.
  [[nodiscard]] bool has_unknown_map(const RegistryReply& reply) const {
    return reply.epoch <= channel_.pool_map->get_epoch() && is_unknown_map(reply.map_fingerprint);
  }

  void record_revocation(TimePoint now) {
    if (std::exchange(is_revoked_, true)) return;
    channel_.events.emplace_back(directory_event::DeviceRevoked{});
    next_timeout_ = std::min(next_timeout_, now);
  }

  /// Sends at the next `advance`, so that several links added together cause one datagram.
  void restart_requests(TimePoint now) {
    visit_requests([&](RetryState& retry) {
      retry.restart_rotation();
      next_timeout_ = std::min(next_timeout_, now);
    });
  }

  void run_requests(TimePoint now) {
    next_timeout_ = kNever;
    if (is_revoked_) {
      return lookups_.fail_lookups({ErrorCode::kPermissionDenied, std::string(kRevokedMessage)});
    }
    lookups_.advance(now);
    next_timeout_ = lookups_.get_next_timeout();
    if (handshake_) {
      handshake_->advance(now);
      next_timeout_ = std::min(next_timeout_, handshake_->get_retry_state().timeout);
      return;
    }
    if (const RetryState* retry = publisher_.find_retry_state()) {
      const unsigned previous_count = retry->datagram_count;
      publisher_.advance(now);
      next_timeout_ = std::min(next_timeout_, retry->timeout);
      // If every server is a home, the replies to the update itself reveal a new epoch.
      const bool is_repetition_due =
          now >= next_probe_time_ && channel_.pool_map->get_servers().size() > kHomeServerCount;
      if (!map_request_ && retry->datagram_count >= kMapProbeDatagramCount &&
          (previous_count < kMapProbeDatagramCount || is_repetition_due)) {
        map_request_ = std::make_unique<MapRequest>();
        // The first answer ends a probe, so each repetition begins at another server.
        probe_count_ = previous_count < kMapProbeDatagramCount ? 0 : probe_count_ + 1;
        map_request_->retry.server_offset = probe_count_;
        next_probe_time_ = now + kMapProbeInterval;
      }
    }
    if (map_request_) {
      if (now >= map_request_->retry.timeout) {
        channel_.send_request(
            map_request_->retry, channel_.get_all_servers(),
            {.kind = RegistryRequestKind::kReadPoolMap, .range = start_chunk_request(now)},
            /*is_urgent=*/false, now);
      }
      next_timeout_ = std::min(next_timeout_, map_request_->retry.timeout);
    }
  }

  /// Returns false if the datagram answers no request.
  bool handle_unsealed_datagram(const UnsealedRegistryDatagram& datagram, TimePoint now) {
    if (datagram.type == RegistryDatagramType::kRetryAfter) {
      bool has_match = false;
      visit_requests([&](RetryState& retry) {
        if (retry.find_attempt(datagram.request_id) == nullptr) return;
        has_match = true;
        channel_.scheduler.defer_request(retry, datagram.retry_delay, now);
      });
      return has_match;
    }
    if (!handshake_) return false;
    if (datagram.type == RegistryDatagramType::kCookie) return handshake_->handle_cookie(datagram);
    const auto completion = handshake_->handle_reply(datagram, now);
    if (!completion) return false;
    const auto& [versions, keys] = completion->response;
    if (!versions.overlaps(kSupportedVersions)) {
      // The handshake continues: another server may match, or this one after an upgrade.
      channel_.version_mismatch =
          describe_version_mismatch("server", completion->server->name, versions);
      return true;
    }
    channel_.version_mismatch.clear();
    handshake_.reset();
    if (!keys) {
      record_revocation(now);
    } else if (!channel_.keys) {
      channel_.keys = keys;
      store_pool_keys(cache_, identity_->certificate, *keys);
      channel_.events.emplace_back(registry_event::PoolKeysAcquired{});
    }
    return true;
  }

  void handle_sealed_datagram(std::uint64_t request_id, MutableByteView datagram, TimePoint now) {
    const std::optional<ByteView> plaintext =
        channel_.keys
            ? open_sealed_datagram(channel_.keys->registry_key, datagram, kRegistryReplyHeaderSize)
            : std::nullopt;
    const auto reply = plaintext ? decode_registry_reply(*plaintext) : std::nullopt;
    if (!plaintext) {
      ++drop_counters_.unauthenticated_count;
    } else if (!reply) {
      ++drop_counters_.malformed_count;
    } else if (reply->status != RegistryReplyStatus::kEpochNotice &&
               !dispatch_reply(request_id, *reply, now)) {
      ++drop_counters_.replayed_count;
    } else {
      if (reply->status == RegistryReplyStatus::kRevoked) record_revocation(now);
      if (reply->epoch > channel_.pool_map->get_epoch()) {
        handle_pool_epoch(reply->epoch, now);
      } else {
        record_announced_epoch(reply->epoch, now);
        if (has_unknown_map(*reply)) start_map_request(now);
      }
      if (reply->allows_paced_download && map_request_ &&
          map_request_->download.get_offset() == 0) {
        map_request_->pause_per_byte = kInitialPausePerByte;
      }
    }
  }

  /// Returns false if the reply answers no pending request.
  bool dispatch_reply(std::uint64_t request_id, const RegistryReply& reply, TimePoint now) {
    // The first server of a pool that has grown acts as the whole pool after it loses its maps.
    if (reply.is_unreplicated && reply.epoch < channel_.pool_map->get_epoch() &&
        channel_.pool_map->get_home_servers(identity_->device_id).size() > 1) {
      return true;
    }
    const auto match_attempt = [&](const RetryState* retry) {
      const RequestAttempt* attempt = retry != nullptr ? retry->find_attempt(request_id) : nullptr;
      if (attempt != nullptr && is_progress(reply.status)) {
        channel_.scheduler.record_success(*retry, *attempt, now);
        channel_.version_mismatch.clear();
        Duration& min_rtt =
            min_rtts_.try_emplace(attempt->route.link, Duration::max()).first->second;
        min_rtt = std::min(min_rtt, now - attempt->send_time);
      } else if (attempt != nullptr && reply.status == RegistryReplyStatus::kUnsupportedVersion) {
        channel_.version_mismatch =
            describe_version_mismatch("server", attempt->server->name, reply.versions);
      }
      return attempt;
    };
    if (match_attempt(publisher_.find_retry_state()) != nullptr) {
      publisher_.handle_reply(reply);
      return true;
    }
    if (const auto* attempt = match_attempt(map_request_ ? &map_request_->retry : nullptr)) {
      if (reply.status == RegistryReplyStatus::kPoolMapChunk) {
        handle_map_chunk(reply, now - attempt->send_time, min_rtts_[attempt->route.link], now);
      }
      return true;
    }
    for (LookupQueue::Lookup& lookup : lookups_.get_active_lookups()) {
      if (const RequestAttempt* attempt = match_attempt(&lookup.retry)) {
        lookups_.handle_reply(lookup, reply, *attempt, now);
        return true;
      }
    }
    return false;
  }

  void handle_map_chunk(const RegistryReply& reply, Duration rtt, Duration& min_rtt,
                        TimePoint now) {
    const std::uint64_t epoch = channel_.pool_map->get_epoch();
    if (map_request_->selector != 0) {
      const bool has_same_maps =
          reply.epoch <= epoch && reply.map_fingerprint == map_request_->offered_fingerprint;
      if (!has_same_maps || reply.chunk.total_size == 0) {
        if (has_same_maps) record_known_map(reply.map_fingerprint);
        map_request_ = make_request_to_same_server();
        return;
      }
    }
    if (reply.epoch <= epoch && !has_unknown_map(reply)) {
      // The server that announced an epoch may have lost that map, or be gone.
      if (announced_epoch_ > epoch &&
          ++map_request_->outdated_reply_count < channel_.pool_map->get_servers().size()) {
        return;
      }
      announced_epoch_ = reply.epoch;
      map_request_.reset();
      if (channel_.pool_map->has_lost_revocations()) {
        set_pool_map(restore_device_pool_map(*channel_.pool_map, *identity_, cache_), now);
      }
      return;
    }
    const bool has_switched = map_request_->select_download({reply.epoch, reply.chunk.total_size});
    if (!map_request_->download.add_chunk(reply.epoch, reply.chunk) && !has_switched) return;
    RetryState& retry = map_request_->retry;
    if (const std::optional<Bytes> encoded =
            map_request_->download.take_encoded_map(channel_.pool_map.get())) {
      // Another download would give the same map of an unknown format.
      if (!adopt_pool_map(*encoded, &reply, now) && !map_error_.empty()) {
        record_known_map(reply.map_fingerprint);
        map_request_.reset();
      }
    } else {
      retry = {.server_offset = retry.server_offset + retry.datagram_count - 1};
      const Duration pause = compute_download_pause(reply.chunk.total_size, rtt, min_rtt);
      if (pause == Duration::zero()) return;
      retry.timeout = now + generate_jitter(random_, std::min(pause, kMaxDownloadPause));
      retry.backoff_count = 1;  // A fast retry would duplicate a chunk that is only queued.
    }
  }

  /// Returns the limit of the random pause after a chunk that arrived after `rtt`.
  Duration compute_download_pause(std::uint64_t total_size, Duration rtt, Duration& min_rtt) {
    MapRequest& request = *map_request_;
    const auto previous_rtt = std::exchange(request.rtt_before_pause, std::nullopt);
    if (previous_rtt && std::chrono::abs(rtt - *previous_rtt) <= kStableRttTolerance) min_rtt = rtt;
    const auto chunk_size = static_cast<int>(
        std::min<std::uint64_t>(total_size - request.download.get_offset(), kMaxPoolMapChunkSize));
    const Duration base_pause = chunk_size * request.pause_per_byte;
    const Duration excess_delay = rtt - min_rtt - kMaxDownloadQueueingDelay;
    if (excess_delay <= Duration::zero()) {
      request.pause_per_byte =
          std::chrono::duration_cast<Duration>(request.pause_per_byte / kDownloadSpeedupFactor);
      return base_pause;
    }
    request.rtt_before_pause = rtt;
    const Duration pause = kDownloadPauseFactor * excess_delay;
    // The first pause is short: it shows whether the RTT is stable.
    return base_pause + (previous_rtt ? pause : std::min(pause, kFirstDownloadPauseRttCount * rtt));
  }

  std::shared_ptr<const DeviceIdentity> identity_;
  RandomSource& random_;
  StateCache& cache_;
  DropCounters& drop_counters_;
  bool is_naive_;
  bool is_revoked_ = false;
  RegistryChannel channel_;
  RecordPublisher publisher_;
  LookupQueue lookups_;
  std::unique_ptr<PoolHandshake> handshake_;  ///< Null unless one is in progress.
  std::unique_ptr<MapRequest> map_request_;   ///< Null unless one is in progress.
  std::uint64_t announced_epoch_ = 0;         ///< The highest that the servers still report.
  /// Of the last maps whose revocations the device has taken, oldest first.
  std::vector<std::uint64_t> known_fingerprints_;
  std::vector<std::uint64_t> neighbor_fingerprints_;  ///< The same for maps from neighbors.
  std::map<LinkId, Duration> min_rtts_;
  unsigned probe_count_ = 0;
  TimePoint next_probe_time_ = kNever;
  std::string map_error_;  ///< Why a newer, authentic map could not be read.
  std::size_t event_index_ = 0;
  TimePoint next_timeout_ = kNever;
};

RegistryClient::RegistryClient(std::shared_ptr<const DeviceIdentity> identity, DatagramSink& sink,
                               RandomSource& random, StateCache& cache,
                               const InjectedDefects& defects, DropCounters& drop_counters,
                               TimePoint /*now*/)
    : implementation_(std::make_unique<Implementation>(std::move(identity), sink, random, cache,
                                                       defects, drop_counters)) {}

RegistryClient::~RegistryClient() = default;

void RegistryClient::add_link(LinkId link, const LinkConfig& config, TimePoint now) {
  implementation_->add_link(link, config, now);
}

void RegistryClient::remove_link(LinkId link) {
  implementation_->get_channel().scheduler.remove_link(link);
}

void RegistryClient::set_link_health(LinkId link, std::optional<Duration> server_rtt,
                                     bool is_responsive, TimePoint now) {
  implementation_->set_link_health(link, server_rtt, is_responsive, now);
}

void RegistryClient::set_link_queue_delay(LinkId link, Duration queue_delay) {
  implementation_->get_channel().scheduler.set_link_queue_delay(link, queue_delay);
}

const PoolKeys* RegistryClient::get_pool_keys() const {
  const std::optional<PoolKeys>& keys = implementation_->get_channel().keys;
  return keys ? &*keys : nullptr;
}

const PoolMap& RegistryClient::get_pool_map() const {
  return *implementation_->get_channel().pool_map;
}

void RegistryClient::handle_pool_epoch(std::uint64_t epoch, TimePoint now) {
  implementation_->handle_pool_epoch(epoch, now);
}

bool RegistryClient::adopt_pool_map(ByteView encoded, TimePoint now) {
  return implementation_->adopt_pool_map(encoded, nullptr, now);
}

void RegistryClient::publish_record(ByteView content, bool has_path, TimePoint now) {
  implementation_->publish_record(content, has_path, now);
}

void RegistryClient::repeat_update(TimePoint now) { implementation_->repeat_update(now); }

void RegistryClient::forget_reported_epochs() { implementation_->forget_reported_epochs(); }

void RegistryClient::keep_existing_record() { implementation_->keep_existing_record(); }

void RegistryClient::set_start_time(std::chrono::system_clock::time_point time) {
  implementation_->set_start_time(time);
}

void RegistryClient::start_lookup(DeviceId peer, TimePoint now, bool is_background) {
  implementation_->start_lookup(peer, now, is_background);
}

bool RegistryClient::is_unknown_map(std::uint64_t fingerprint) const {
  return implementation_->is_unknown_map(fingerprint) &&
         !implementation_->is_neighbor_map(fingerprint) &&
         !get_pool_map().has_fingerprint(fingerprint);
}

bool RegistryClient::is_revoked() const { return implementation_->is_revoked(); }

std::string_view RegistryClient::get_pool_error() const {
  return implementation_->get_pool_error();
}

void RegistryClient::handle_datagram(const Route& /*route*/, MutableByteView datagram,
                                     TimePoint now) {
  implementation_->handle_datagram(datagram, now);
}

void RegistryClient::advance(TimePoint now) { implementation_->advance(now); }

TimePoint RegistryClient::get_next_timeout() const { return implementation_->get_next_timeout(); }

std::optional<RegistryEvent> RegistryClient::poll_event() { return implementation_->poll_event(); }

}  // namespace roamlink
