#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/injected_defects.h"
#include "call_core/home_order.h"
#include "call_core/ip_overhead.h"
#include "crypto/packet_protector.h"
#include "directory/directory_client.h"
#include "path/fan_out_sender.h"
#include "path/path.h"
#include "roamlink/environment.h"
#include "roamlink/tuning.h"
#include "wire/realtime_payload.h"

namespace roamlink {

/// What all connections of one device share.
struct PathContext {
  DeviceId own_id{};
  const Tuning& tuning;
  const InjectedDefects& defects;
  DatagramSink& sink;
  RandomSource& random;
  DirectoryClient& directory;
  LinkSupervisor& links;
  FanOutSender& fan_out;
};

/// Returns the bytes that IP, UDP, the relay and packet protection add to a payload on `path`.
[[nodiscard]] std::size_t get_packet_overhead(const Path& path, PacketSpace space);

/// Seals and sends the packets of one connection. All media passes one check of its lease here.
/// The methods that take a RealtimePayload set its `sender_link`, `timestamp`, `clock_epoch`,
/// `link_asymmetry` and `clock_report`.
class PacketSender {
 public:
  enum class Retry : std::uint8_t { kNone, kQueued };

  PacketSender(const PathContext& context, DeviceId peer, PacketProtector& protector)
      : context_(context), peer_(peer), protector_(protector) {}

  [[nodiscard]] const PathContext& get_context() const { return context_; }
  [[nodiscard]] DeviceId get_peer() const { return peer_; }
  [[nodiscard]] std::uint64_t get_next_realtime_number() const {
    return protector_.get_next_packet_number(PacketSpace::kRealtime);
  }

  /// Says whether all frames of the next voice packets have a longer deadline than the default.
  void set_has_long_deadline(bool has_long_deadline) { has_long_deadline_ = has_long_deadline; }

  /// Sets the longest delay with which frames are on time.
  void set_delay_limit(Duration delay_limit) { delay_limit_ = delay_limit; }
  /// Sets whether either end talks, which gives control packets a larger part of a full link.
  void set_has_voice(bool has_voice) { has_voice_ = has_voice; }
  /// Tells the peer that the local clock had a discontinuity at `now`, in every packet until one is
  /// answered.
  void announce_clock_epoch(TimePoint now);
  /// Adds the clock report to the next packet that has room for it.
  void request_clock_report() {
    clock_report_count_ = std::max<std::uint8_t>(clock_report_count_, 1);
  }
  /// Records that the peer answered a packet that was sent at `send_time`.
  void record_answer(TimePoint send_time);
  /// Records that the answer to a packet on `path` took `rtt`.
  void record_round_trip(const Path& path, Duration rtt, TimePoint now);
  void record_late_frame(SupervisedLink& link, TimePoint now);
  /// Admits one control packet on `link` and returns `now`, or returns when to try again. A caller
  /// that ignores that time passes `Retry::kNone`, and does not join the queue of waiters.
  [[nodiscard]] TimePoint reserve_control(SupervisedLink& link, ControlClass control_class,
                                          TimePoint now, Retry retry = Retry::kQueued);

  /// Returns the packet's number, or `std::nullopt` if `payload` has frames and `path` no lease.
  std::optional<std::uint64_t> send_realtime(Path& path, RealtimePayload& payload, TimePoint now);
  /// As `send_realtime`, but through a relay it shares a packet with the other listeners.
  /// Precondition: `payload` has frames, all of the listener's call.
  std::optional<std::uint64_t> send_shared(Path& path, RealtimePayload& payload,
                                           const Listener& listener, TimePoint now);
  /// Sends a challenge on the relay path `path`, by way of `relay`.
  void send_probe(Path& path, ServerId relay, ChallengeToken token, TimePoint now);
  [[nodiscard]] DetourEstimator& get_detour();
  /// Sends `header` and `data` as one payload. Returns the packet's number, or `std::nullopt` if
  /// the payload is too large, or if `space` carries file bytes and `path` has no lease.
  std::optional<std::uint64_t> send_transfer(Path& path, PacketSpace space, ByteView header,
                                             ByteView data, TimePoint now);

  /// These send from `link` to all bindings of the peer on one of its home servers, a different
  /// one each time. Precondition: `payload` has no frames.
  void send_addressed_realtime(const SupervisedLink& link, RealtimePayload& payload, TimePoint now);
  void send_addressed_transfer_control(const SupervisedLink& link, ByteView payload, TimePoint now);
  /// Makes them start again with the best relay of `candidates`.
  void restart_home_rotation(const CandidateSet& candidates);

  /// Returns whether `link` or the way to the peer is overloaded.
  [[nodiscard]] bool is_overloaded(const SupervisedLink& link, TimePoint now) const {
    return overload_.is_overloaded(now) || link.overload.is_overloaded(now);
  }
  /// Returns the detector of the way to the peer, as opposed to that of a local link.
  [[nodiscard]] const OverloadDetector& get_overload() const { return overload_; }

 private:
  class Packet;

  /// The peer does not know that its report is outdated, and so cannot ask again for a lost one.
  static constexpr std::uint8_t kClockReportCopyCount = 2;

  /// Sets the fields of `payload` that describe `link` and the local clock.
  void stamp_payload(const SupervisedLink& link, RealtimePayload& payload, TimePoint now) const;
  void attach_clock_report(RealtimePayload& payload, TimePoint now);
  /// Records media of `traffic_class` in the lease of `path`. Returns false if it has none.
  [[nodiscard]] bool admit_media(Path& path, TrafficClass traffic_class, TimePoint now) const;
  [[nodiscard]] FanOutSender::Destination make_destination(Path& path, Duration age, TimePoint now);
  std::optional<std::uint64_t> send_on_path(Path& path, Packet& packet, TimePoint now);
  void send_addressed(const SupervisedLink& link, Packet& packet, TimePoint now);

  const PathContext& context_;
  DeviceId peer_;
  PacketProtector& protector_;
  OverloadDetector overload_;
  std::shared_ptr<DetourEstimator> detour_;  ///< Null until a group call needs it.
  TimePoint control_time_ = kDistantPast;    ///< Of the last control packet in an overload.
  std::uint64_t clock_epoch_ = 0;            ///< 0 once the peer has answered a packet with it.
  TimePoint clock_epoch_time_ = kDistantPast;
  std::uint32_t clock_revision_ =
      context_.directory.get_clock().get_revision();  ///< As last reported.
  std::uint8_t clock_report_count_ =
      kClockReportCopyCount;  ///< The packets that are still to carry a report.
  Duration delay_limit_{};
  bool has_voice_ = false;
  HomeServers peer_servers_;
  HomeOrder home_order_{0, 1, 2};
  std::uint8_t addressed_count_ = 0;
  bool has_long_deadline_ = false;
};

}  // namespace roamlink
