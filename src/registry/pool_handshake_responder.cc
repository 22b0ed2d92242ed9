#include "registry/pool_handshake_responder.h"

#include <algorithm>
#include <array>

#include "base/random.h"
#include "crypto/noise.h"
#include "crypto/pool_key.h"

namespace roamlink {
namespace {

/// A handshake takes about 0.3 ms, so these allow 30% of the thread and a burst of 40 ms.
constexpr double kHandshakesPerSecond = 1000;
constexpr double kHandshakeBurstCount = 128;
constexpr double kCookielessShare = 0.5;
/// A cookie is valid in the period of its creation and in the next one.
constexpr Duration kCookiePeriod = 30s;
/// Only failures count, because thousands of devices can share the address of a carrier's NAT.
constexpr double kFailuresPerSecond = 2;
constexpr double kFailureBurstCount = 8;
constexpr std::size_t kFailureBudgetCount = 4096;
/// One IPv6 host can use a whole /64.
constexpr std::size_t kMaxPrefixSize = 8;

}  // namespace

PoolHandshakeResponder::PoolHandshakeResponder(ReplicaContext& context, DeviceReplySender& replies)
    : context_(context),
      replies_(replies),
      cookie_key_(generate_random<SymmetricKey>(context.random)),
      total_budget_(kHandshakesPerSecond, kHandshakeBurstCount),
      cookieless_budget_(kCookielessShare * kHandshakesPerSecond,
                         kCookielessShare * kHandshakeBurstCount),
      failure_budgets_(kFailureBudgetCount, {kFailuresPerSecond, kFailureBurstCount}) {}

bool PoolHandshakeResponder::handle_request_within_budget(const Route& route,
                                                          const UnsealedRegistryDatagram& request,
                                                          TimePoint now) {
  const std::uint64_t cookie = compute_cookie(route.remote, now);
  const bool has_cookie = request.cookie == cookie ||
                          request.cookie == compute_cookie(route.remote, now - kCookiePeriod);
  if (!has_cookie && !cookieless_budget_.try_consume(1, now)) {
    replies_.send_unsealed(route, {.type = RegistryDatagramType::kCookie,
                                   .request_id = request.request_id,
                                   .cookie = cookie});
    return true;
  }
  TokenBucket& failure_budget = get_failure_budget(route.remote);
  const bool is_failing = has_cookie && failure_budget.get_available_time(1, now) > now;
  if ((is_failing && !cookieless_budget_.try_consume(1, now)) ||
      !total_budget_.try_consume(1, now)) {
    return false;
  }
  if (!handle_request(route, request) && has_cookie) failure_budget.consume(1, now);
  return true;
}

TokenBucket& PoolHandshakeResponder::get_failure_budget(const SocketAddress& address) {
  const ByteView ip = address.get_ip();
  return failure_budgets_[compute_short_mac(cookie_key_,
                                            ip.first(std::min(ip.size(), kMaxPrefixSize))) %
                          failure_budgets_.size()];
}

bool PoolHandshakeResponder::handle_request(const Route& route,
                                            const UnsealedRegistryDatagram& request) {
  const ServerIdentity& identity = context_.pool.get_identity();
  const std::optional<NoiseResponder> responder = NoiseResponder::read_initiation(
      identity.get_key_pair(), as_byte_view(kPoolHandshakePrologue), request.noise_message);
  const std::optional<PoolKeyRequest> payload =
      responder ? decode_pool_key_request(responder->get_payload()) : std::nullopt;
  if (!payload || payload->certificate.public_key != responder->get_remote_static_key() ||
      payload->certificate.role != CertificateRole::kDevice ||
      !verify_certificate(payload->certificate, identity.authority_key)) {
    ++context_.counters.dropped_datagrams.unauthenticated_count;
    return false;
  }
  const auto& [certificate, versions] = *payload;
  const bool is_revoked = context_.pool.get_map()->is_revoked(certificate);
  if (!is_revoked && context_.pool.is_counted(compute_device_id(certificate.name), versions)) {
    context_.versions.record_device(certificate.serial, versions);
  }
  PoolKeyResponse response;
  if (!versions.overlaps(kSupportedVersions)) {
    context_.versions.record_mismatch("device", certificate.name, versions);
  } else if (!is_revoked) {
    ++context_.counters.handshake_count;
    response.keys = derive_pool_keys(identity.pool_secret, certificate.serial,
                                     compute_device_id(certificate.name));
  }
  replies_.send_unsealed(
      route, {.type = RegistryDatagramType::kHandshakeReply,
              .request_id = request.request_id,
              .noise_message =
                  responder->write_response(encode_pool_key_response(response), context_.random)
                      .response});
  return true;
}

std::uint64_t PoolHandshakeResponder::compute_cookie(const SocketAddress& address,
                                                     TimePoint time) const {
  std::array<std::uint8_t, 32> buffer{};
  ByteWriter writer(buffer);
  writer.write(time.time_since_epoch() / kCookiePeriod);
  writer.write_address(address);
  return compute_short_mac(cookie_key_, writer.get_written());
}

}  // namespace roamlink
