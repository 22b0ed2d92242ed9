#include "registry/request_handler.h"

namespace roamlink {
namespace {

/// Sending a datagram costs several times more than dropping one, so only this many shed requests
/// are answered (about 2% of the thread). The senders of the others back off on their timeouts.
constexpr double kRetryAftersPerSecond = 4000;
constexpr double kRetryAfterBurstCount = 400;
/// One interval of the LoadShedder. Devices add their own jitter and backoff.
constexpr Duration kRetryDelay = 100ms;
/// Bounds memory (about 10 MB) while the pool has no quorum or its disks stall.
constexpr std::size_t kMaxOperationCount = 32'768;
/// Keeps a stolen device from using up the versions of its name before it is revoked.
constexpr std::uint64_t kMaxVersionIncrement = 1'000'000 * kVersionsPerGeneration;

/// A device that got its pool keys before its name was revoked must not register.
bool has_revoked_certificate(const RegistryRequest& request, const PoolMap& map) {
  if (request.certificate.empty()) return false;
  const std::optional<Certificate> certificate = decode_certificate(request.certificate);
  return certificate && map.is_revoked(*certificate);
}

}  // namespace

RequestHandler::RequestHandler(ReplicaContext& context, Coordinator& coordinator,
                               DeviceReplySender& replies, RecentDevices& devices,
                               bool is_shedding_enabled)
    : context_(context),
      coordinator_(coordinator),
      replies_(replies),
      devices_(devices),
      is_shedding_enabled_(is_shedding_enabled),
      retry_after_budget_(kRetryAftersPerSecond, kRetryAfterBurstCount),
      handshakes_(context, replies) {}

void RequestHandler::handle_datagram(const Route& route, MutableByteView datagram,
                                     Duration queueing_delay, TimePoint now) {
  const std::optional<RegistryRequestHeader> header = decode_request_header(datagram);
  if (!header) return handle_handshake(route, datagram, queueing_delay, now);
  const std::optional<AeadNonce> nonce = read_sealed_nonce(datagram, kRegistryRequestHeaderSize);
  if (!nonce) {
    ++context_.counters.dropped_datagrams.malformed_count;
  } else if (should_shed(queueing_delay, header->is_urgent, now) ||
             coordinator_.get_operation_count() >= kMaxOperationCount) {
    shed_request(route, nonce->counter, now);
  } else {
    handle_sealed_request(route, *header, *nonce, datagram, now);
  }
}

void RequestHandler::handle_handshake(const Route& route, ByteView datagram,
                                      Duration queueing_delay, TimePoint now) {
  const std::optional<UnsealedRegistryDatagram> request = decode_unsealed_datagram(datagram);
  if (!request || request->type != RegistryDatagramType::kHandshakeRequest) {
    ++context_.counters.dropped_datagrams.malformed_count;
  } else if (!is_shedding_enabled_) {
    handshakes_.handle_request(route, *request);
  } else if (should_shed(queueing_delay, /*is_urgent=*/false, now) ||
             !handshakes_.handle_request_within_budget(route, *request, now)) {
    shed_request(route, request->request_id, now);
  }
}

void RequestHandler::handle_sealed_request(const Route& route, const RegistryRequestHeader& header,
                                           AeadNonce nonce, MutableByteView datagram,
                                           TimePoint now) {
  DropCounters& drops = context_.counters.dropped_datagrams;
  // These cache misses overlap with the cryptography.
  devices_.prefetch_index(header.serial);
  context_.table.prefetch_index(header.device);
  const DeviceContact contact{header.serial, header.device, route, nonce.counter};
  const Requester requester = replies_.make_requester(contact);
  const std::optional<ByteView> plaintext =
      open_sealed_datagram(requester.key, datagram, kRegistryRequestHeaderSize);
  // This server may have the address of a removed one, which is in the device's map.
  const PoolMap& map = *context_.pool.get_map();
  if (!plaintext || (header.server != context_.pool.get_own_id() &&
                     (header.server >= map.get_contents().next_server_id ||
                      map.find_server(header.server) != nullptr))) {
    ++drops.unauthenticated_count;
    return;
  }
  const std::optional<RegistryRequest> request = decode_registry_request(*plaintext);
  if (!request) {
    ++drops.malformed_count;
    return;
  }
  switch (devices_.record_request(contact, nonce, *request, now)) {
    case RecentDevices::Verdict::kReplayed:
      ++drops.replayed_count;
      break;
    case RecentDevices::Verdict::kRateLimited:
      ++drops.rate_limited_count;
      shed_request(route, nonce.counter, now);
      break;
    case RecentDevices::Verdict::kAccepted:
      dispatch_request(requester, header, *request, now);
      break;
  }
}

void RequestHandler::dispatch_request(const Requester& requester,
                                      const RegistryRequestHeader& header,
                                      const RegistryRequest& request, TimePoint now) {
  const PoolMap& map = *context_.pool.get_map();
  const DeviceId device =
      request.kind == RegistryRequestKind::kLookup ? request.peer : header.device;
  if (map.is_revoked(header.serial) || has_revoked_certificate(request, map)) {
    ++context_.counters.dropped_datagrams.unauthenticated_count;
    replies_.send_reply(requester, {.status = RegistryReplyStatus::kRevoked});
  } else if (!request.versions.overlaps(kSupportedVersions)) {
    context_.versions.record_mismatch("device", find_device_name(header.device), request.versions);
    replies_.send_reply(requester, {.status = RegistryReplyStatus::kUnsupportedVersion});
  } else if (request.kind == RegistryRequestKind::kReadPoolMap) {
    replies_.send_reply(requester, {.status = RegistryReplyStatus::kPoolMapChunk,
                                    .chunk = context_.pool.get_device_map_chunk(request.range)});
  } else if (header.server != context_.pool.get_own_id() || !may_coordinate(device)) {
    replies_.send_reply(requester, {.status = RegistryReplyStatus::kWrongServer});
  } else if (request.kind != RegistryRequestKind::kLookup && is_replaced(header)) {
    replies_.send_reply(requester, {.status = RegistryReplyStatus::kUnavailable});
  } else if (request.kind == RegistryRequestKind::kUpdate) {
    handle_update(requester, header, request, now);
  } else {
    coordinator_.start_read(requester, request.kind, device, now);
  }
}

void RequestHandler::handle_update(const Requester& requester, const RegistryRequestHeader& header,
                                   const RegistryRequest& request, TimePoint now) {
  const RecordEntry* entry = context_.table.find_entry(header.device);
  const RecordView stored = entry != nullptr ? entry->record->get_view() : RecordView();
  if (stored.version > request.version ||
      (entry != nullptr && entry->record->conflicts_with(request.version, request.content))) {
    return replies_.send_reply(requester, {.status = RegistryReplyStatus::kSuperseded});
  }
  if (request.version > std::max(stored.version, kMaxClockGeneration * kVersionsPerGeneration) +
                            kMaxVersionIncrement) {
    ++context_.counters.dropped_datagrams.malformed_count;
    return;
  }
  if (request.certificate.empty() && (entry == nullptr || stored.serial != header.serial)) {
    return replies_.send_reply(requester, {.status = RegistryReplyStatus::kCertificateRequired});
  }
  // The certificate is not verified here: only its owner can write it, and readers verify it.
  entry = context_.table.apply_record({.device = header.device,
                                       .serial = header.serial,
                                       .version = request.version,
                                       .age = Duration::zero(),
                                       .certificate = request.certificate,
                                       .content = request.content},
                                      now);
  coordinator_.start_update(requester, *entry, request.certificate.empty(), now);
}

std::string RequestHandler::find_device_name(DeviceId device) const {
  const RecordEntry* entry = context_.table.find_entry(device);
  const std::optional<Certificate> certificate =
      entry != nullptr ? decode_certificate(entry->record->get_view().certificate) : std::nullopt;
  return certificate ? certificate->name : fmt::format("{:016x}", to_underlying(device));
}

bool RequestHandler::is_replaced(const RegistryRequestHeader& header) const {
  const RecordEntry* entry = context_.table.find_entry(header.device);
  if (entry == nullptr || header.serial >= entry->record->get_serial() ||
      context_.pool.get_map()->is_revoked(entry->record->get_serial())) {
    return false;
  }
  const std::optional<Certificate> stored =
      decode_certificate(entry->record->get_view().certificate);
  return header.serial <= entry->replaced_serial ||
         (stored && std::ranges::count(stored->replaced_serials, header.serial) > 0);
}

bool RequestHandler::may_coordinate(DeviceId device) const {
  const RecordEntry* entry = context_.table.find_entry(device);
  return context_.pool.may_coordinate(entry != nullptr ? entry->placement
                                                       : context_.pool.compute_placement(device));
}

bool RequestHandler::should_shed(Duration queueing_delay, bool is_urgent, TimePoint now) {
  return is_shedding_enabled_ && shedder_.should_shed(queueing_delay, is_urgent, now);
}

void RequestHandler::shed_request(const Route& route, std::uint64_t request_id, TimePoint now) {
  ++context_.counters.shed_count;
  if (!retry_after_budget_.try_consume(1, now)) return;
  replies_.send_unsealed(route, {.type = RegistryDatagramType::kRetryAfter,
                                 .request_id = request_id,
                                 .retry_delay = kRetryDelay});
}

}  // namespace roamlink
