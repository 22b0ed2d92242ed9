#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "audio/rtp_packet.h"
#include "audio_io/audio_stream.h"
#include "daemon/bridge_socket.h"

namespace roamlink {

/// Returns the addresses of `count` streams: `first`, and then both of its ports raised by each
/// even number at which no RTP or RTCP port of an earlier stream is in the way.
[[nodiscard]] Result<std::vector<BridgeAddresses>> list_rtp_addresses(const BridgeAddresses& first,
                                                                      int count);

/// One stream of `--rtp-bridge` in each direction. It serves one call at a time, and keeps its
/// SSRC, sequence and clock, so that a receiver sees one stream with pauses between the calls.
class RtpPort : public std::enable_shared_from_this<RtpPort> {
 public:
  struct Streams {
    std::unique_ptr<AudioSource> source;
    std::unique_ptr<AudioSink> sink;
  };

  /// Binds `count` streams, starting at `bridge`, which is "LISTEN=FORWARD".
  [[nodiscard]] static Result<std::vector<std::shared_ptr<RtpPort>>> open_ports(
      std::string_view bridge, int payload_type, int count);

  RtpPort(BridgeSocket socket, std::uint8_t payload_type);

  /// Makes the previous call discard the frames that it has not played.
  void revoke_streams() { is_revoked_ = true; }
  /// Blocks until the previous call has destroyed its streams.
  [[nodiscard]] Result<Streams> open_streams();
  [[nodiscard]] const BridgeAddresses& get_addresses() const { return socket_.get_addresses(); }
  [[nodiscard]] std::uint32_t get_ssrc() const { return first_header_.ssrc; }

 private:
  class Source;
  class Sink;

  BridgeSocket socket_;
  RtpHeader first_header_;  ///< The header that a packet at `open_time_` would have had.
  TimePoint open_time_ = std::chrono::steady_clock::now();
  std::uint16_t sent_count_ = 0;  ///< Used only by the current Sink.
  std::atomic<bool> is_revoked_ = false;
  std::mutex mutex_;
  std::condition_variable is_released_;
  bool has_streams_ = false;  // Guarded by `mutex_`.
};

}  // namespace roamlink
