#pragma once

#include <array>

#include "base/token_bucket.h"
#include "wire/stun.h"

namespace roamlink {

/// Answers STUN Binding requests from anybody, at a rate that makes it useless as a reflector.
class StunResponder {
 public:
  /// Less than 1 Mbit/s, and 0.5% of a core.
  static constexpr double kResponsesPerSecond = 1000;

  /// Returns the response, which is valid until the next call, or an empty view if `datagram` is
  /// not a Binding request or exceeds the rate.
  [[nodiscard]] ByteView answer_request(ByteView datagram, const SocketAddress& source,
                                        TimePoint now) {
    ByteWriter writer(buffer_);
    if (!write_stun_response(datagram, source, writer) || !budget_.try_consume(1, now)) return {};
    return writer.get_written();
  }

 private:
  TokenBucket budget_{kResponsesPerSecond, kResponsesPerSecond};
  std::array<std::uint8_t, kMaxStunResponseSize> buffer_{};
};

}  // namespace roamlink
