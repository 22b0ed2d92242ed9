#include "directory/record_publisher.h"

#include <algorithm>

namespace roamlink {
namespace {

constexpr std::string_view kGenerationCacheKey = "record-generation";
// Clock generations count these intervals since `kClockGenerationOrigin`, which is faster than a
// device starts.
constexpr std::chrono::milliseconds kClockGenerationInterval{100};
constexpr std::chrono::sys_days kClockGenerationOrigin{std::chrono::year{2025} / 1 / 1};

}  // namespace

static_assert(kMaxRecordSize == kMaxRecordContentSize);
static_assert(kMaxCertificateSize <= kMaxRecordCertificateSize);

void RecordPublisher::publish_record(ByteView content, bool has_path) {
  content_.assign(content.begin(), content.end());
  is_urgent_ = !has_path;
  if (version_ == 0 && phase_ == Phase::kIdle) {
    enter_phase(keeps_existing_record_ ? Phase::kCheckingRecord : Phase::kReadingVersion);
  } else if (phase_ == Phase::kIdle || phase_ == Phase::kPublishing) {
    start_update();
  }
}

void RecordPublisher::set_start_time(std::chrono::system_clock::time_point time) {
  clock_generation_ = std::clamp<std::int64_t>(
      (time - kClockGenerationOrigin) / kClockGenerationInterval, 0, kMaxClockGeneration);
}

std::uint64_t RecordPublisher::select_base_generation(std::uint64_t pool_generation) {
  const Bytes encoded = cache_.load_value(kGenerationCacheKey).value_or(Bytes());
  ByteReader reader(encoded);
  const auto value = reader.read<std::uint64_t>();
  // Servers refuse a larger increment, which only damage explains.
  const std::uint64_t stored_generation =
      reader.is_complete() && value <= std::max(pool_generation, kMaxClockGeneration) ? value : 0;
  if (stored_generation != 0 && stored_generation <= pool_generation) return pool_generation;
  const std::uint64_t generation =
      std::max({pool_generation, stored_generation, clock_generation_});
  // If the claim is abandoned and the clock is set back, the next start still claims no less.
  if (generation > pool_generation) store_generation(generation);
  return generation;
}

void RecordPublisher::store_generation(std::uint64_t generation) {
  std::array<std::uint8_t, sizeof(generation)> encoded{};
  ByteWriter(encoded).write(generation);
  cache_.store_value(kGenerationCacheKey, encoded);
}

void RecordPublisher::enter_phase(Phase phase) {
  phase_ = phase;
  sends_certificate_ = phase == Phase::kClaimingGeneration;
  if (sends_certificate_) ByteWriter(claim_).write(channel_.nonces.get_next_counter());
  retry_ = {};
}

void RecordPublisher::start_update() {
  if (is_generation_claim(++version_)) return enter_phase(Phase::kClaimingGeneration);
  if (phase_ != Phase::kPublishing) return enter_phase(Phase::kPublishing);
  retry_.attempts.clear();
  // New content is no reason to think that an overloaded or unreachable pool has recovered.
  if (retry_.backoff_count == 0) retry_.restart_rotation();
}

void RecordPublisher::handle_reply(const RegistryReply& reply) {
  if (phase_ == Phase::kCheckingRecord) {
    if (reply.status == RegistryReplyStatus::kRecord) enter_phase(Phase::kIdle);
    if (reply.status == RegistryReplyStatus::kNotFound ||
        reply.status == RegistryReplyStatus::kPeerRevoked) {
      enter_phase(Phase::kReadingVersion);
    }
    return;
  }
  if (reply.status == RegistryReplyStatus::kSuperseded) {
    // An earlier start, or a copy of this device's state directory, has claimed a generation. No
    // quorum may have the refused claim, so the next one does not count from it.
    if (phase_ == Phase::kClaimingGeneration) --version_;
    enter_phase(keeps_existing_record_ ? Phase::kCheckingRecord : Phase::kReadingVersion);
  } else if (reply.status == RegistryReplyStatus::kCertificateRequired && !sends_certificate_) {
    sends_certificate_ = true;
    retry_ = {.server_offset = retry_.server_offset + retry_.datagram_count - 1};
  }
  if (reply.status != RegistryReplyStatus::kVersion) return;
  if (phase_ == Phase::kReadingVersion) {
    const std::uint64_t generation = std::max(version_, reply.version) / kVersionsPerGeneration;
    version_ = (select_base_generation(generation) + 1) * kVersionsPerGeneration;
    enter_phase(Phase::kClaimingGeneration);
  } else if (phase_ == Phase::kClaimingGeneration) {
    store_generation(version_ / kVersionsPerGeneration);
    start_update();
  } else {
    enter_phase(Phase::kIdle);
    channel_.events.emplace_back(directory_event::RecordAcknowledged{version_});
  }
}

void RecordPublisher::advance(TimePoint now) {
  if (phase_ == Phase::kIdle || now < retry_.timeout) return;
  const Bytes certificate =
      sends_certificate_ ? encode_certificate(channel_.identity.certificate) : Bytes();
  RegistryRequest request{.kind = RegistryRequestKind::kUpdate,
                          .version = version_,
                          .certificate = certificate,
                          .content = phase_ == Phase::kPublishing ? ByteView(content_) : claim_,
                          .peer = channel_.identity.device_id};
  if (phase_ == Phase::kCheckingRecord) request.kind = RegistryRequestKind::kLookup;
  if (phase_ == Phase::kReadingVersion) request.kind = RegistryRequestKind::kReadVersion;
  channel_.send_request(retry_, channel_.get_home_servers(channel_.identity.device_id), request,
                        is_urgent_, now);
}

}  // namespace roamlink
