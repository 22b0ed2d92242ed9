#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "sim/world/world.h"

namespace roamlink::load {

enum class ControlKind : std::uint8_t {
  kDirect,  ///< From one phone's socket to another's, in any shard.
  kServer,  ///< STUN requests that a relay answers: the two hops of a relayed packet.
};

struct ControlStreamId {
  ControlKind kind{};
  std::uint32_t index = 0;

  friend auto operator<=>(const ControlStreamId&, const ControlStreamId&) = default;
  template <typename Archive>
  void serialize(Archive& archive) {
    archive(kind, index);
  }
};

struct ControlArrival {
  ControlStreamId stream;
  std::uint32_t sequence = 0;
  Duration send_lag{};      ///< From the frame's due time until it was sent.
  Duration transit_time{};  ///< From then until it was read.

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(stream, sequence, send_lag, transit_time);
  }
};

/// The control streams that one thread sent, and the frames that it received.
struct ControlRecord {
  std::vector<ControlStreamId> streams;
  std::vector<ControlArrival> arrivals;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(streams, arrivals);
  }
};

/// Returns the number of frames of each control stream. They start at the time of the fault.
[[nodiscard]] std::uint32_t count_control_frames(const sim::Scenario& scenario);

/// Bare UDP streams at the cadence of voice, without a protocol or a modelled delay. They show what
/// the generator's threads, the real network and the servers' machines add to any datagram.
class ControlStreams {
 public:
  using SendFunction = absl::FunctionRef<void(const SocketAddress& remote, ByteView payload)>;

  /// `record` must outlive this object.
  ControlStreams(const sim::Scenario& scenario, ControlRecord& record);

  /// `index` must be unique among the streams of `kind` in the whole run.
  void add_stream(ControlKind kind, std::uint32_t index, const SocketAddress& remote);
  /// Sends all frames that are due at `now`.
  void send_frames(sim::RunTime now, SendFunction send);
  /// Returns false if `datagram` is not a control frame.
  bool receive_frame(ByteView datagram, sim::RunTime now);

 private:
  struct Stream {
    ControlStreamId id;
    SocketAddress remote;
    std::uint32_t next_sequence = 0;
  };

  [[nodiscard]] sim::RunTime get_due_time(const ControlStreamId& id, std::uint32_t sequence) const;

  sim::RunTime start_time_;
  std::uint32_t frame_count_;
  ControlRecord& record_;
  std::vector<Stream> streams_;
};

}  // namespace roamlink::load
