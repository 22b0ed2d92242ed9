#include "sim/load/endpoints/control_streams.h"

#include "sim/world/sampler.h"
#include "wire/stun.h"

// A frame's header is its stream's index, its sequence number and its send lag in microseconds. It
// is the transaction id of a STUN request, or the start of a direct frame. The rest of that is
// zeros, unlike any packet of an Endpoint or a server.

namespace roamlink::load {
namespace {

using std::chrono::microseconds;

/// About that of a voice packet with its label.
constexpr std::size_t kDirectFrameSize = 176;
/// A frame that is due later could be in flight when the run ends.
constexpr Duration kEndMargin = 200ms;

}  // namespace

std::uint32_t count_control_frames(const sim::Scenario& scenario) {
  const sim::MeasurementSettings& measurement = scenario.measurement;
  const Duration length = std::clamp(scenario.duration - kEndMargin - measurement.fault_time,
                                     Duration::zero(), measurement.window);
  return static_cast<std::uint32_t>(length / sim::kFrameInterval);
}

ControlStreams::ControlStreams(const sim::Scenario& scenario, ControlRecord& record)
    : start_time_(scenario.measurement.fault_time),
      frame_count_(count_control_frames(scenario)),
      record_(record) {}

void ControlStreams::add_stream(ControlKind kind, std::uint32_t index,
                                const SocketAddress& remote) {
  streams_.push_back({{kind, index}, remote});
  record_.streams.push_back(streams_.back().id);
}

sim::RunTime ControlStreams::get_due_time(const ControlStreamId& id, std::uint32_t sequence) const {
  const Duration phase =
      sim::scale_duration(sim::kFrameInterval, sim::to_unit_interval(mix_bits(id.index)));
  return start_time_ + phase + sequence * sim::kFrameInterval;
}

void ControlStreams::send_frames(sim::RunTime now, SendFunction send) {
  for (auto& [id, remote, sequence] : streams_) {
    for (; sequence < frame_count_ && get_due_time(id, sequence) <= now; ++sequence) {
      StunTransactionId header{};
      ByteWriter writer(header);
      writer.write(id.index);
      writer.write(sequence);
      writer.write(static_cast<std::uint32_t>((now - get_due_time(id, sequence)) / 1us));
      Bytes frame(header.begin(), header.end());
      frame.resize(kDirectFrameSize);
      send(remote, id.kind == ControlKind::kServer ? encode_stun_request(header) : frame);
    }
  }
}

bool ControlStreams::receive_frame(ByteView datagram, sim::RunTime now) {
  const std::optional<StunTransactionId> response = decode_stun_response(datagram);
  const auto is_zero = [](std::uint8_t byte) { return byte == 0; };
  if (!response && (datagram.size() != kDirectFrameSize ||
                    !std::ranges::all_of(datagram.subspan(sizeof(StunTransactionId)), is_zero))) {
    return false;
  }
  ByteReader reader(response ? ByteView(*response) : datagram);
  ControlArrival arrival{
      {response ? ControlKind::kServer : ControlKind::kDirect, reader.read<std::uint32_t>()},
      reader.read<std::uint32_t>(),
      microseconds(reader.read<std::uint32_t>())};
  arrival.transit_time = now - get_due_time(arrival.stream, arrival.sequence) - arrival.send_lag;
  if (arrival.sequence < frame_count_) record_.arrivals.push_back(arrival);
  return true;
}

}  // namespace roamlink::load
