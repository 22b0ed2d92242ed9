#pragma once

#include <array>
#include <chrono>
#include <cstdint>

#include "directory/registry_channel.h"

namespace roamlink {

/// Writes the device's record, with one request in flight.
///
/// The device reads the pool's version, claims the next generation, and publishes content only
/// after that is acknowledged. A replica votes for only one of two different claims,
/// so no version names two contents, even if an update of an earlier start is still in the network
/// or a copy of the device starts at the same time. It claims a generation only if a quorum has
/// stored the previous one, so an abandoned claim never outranks the content of a later start.
///
/// A pool may have lost the record, and regain it from an old disk. The device therefore stores its
/// last generation. Unless the pool has that one, it continues from it, or from its wall clock.
class RecordPublisher {
 public:
  RecordPublisher(RegistryChannel& channel, StateCache& cache) : channel_(channel), cache_(cache) {}

  void publish_record(ByteView content, bool has_path);
  /// Publishes the last content under a new version, unless none was written or one is pending.
  void repeat_update() {
    if (phase_ == Phase::kIdle && version_ != 0) start_update();
  }
  void keep_existing_record() { keeps_existing_record_ = true; }
  void set_start_time(std::chrono::system_clock::time_point time);
  /// Returns null if no request is pending.
  [[nodiscard]] RetryState* find_retry_state() {
    return phase_ == Phase::kIdle ? nullptr : &retry_;
  }
  /// Precondition: `reply` answers an attempt of the pending request.
  void handle_reply(const RegistryReply& reply);
  void advance(TimePoint now);

 private:
  enum class Phase : std::uint8_t {
    kIdle,
    kCheckingRecord,
    kReadingVersion,
    kClaimingGeneration,
    kPublishing
  };

  void enter_phase(Phase phase);
  /// Moves to the next sequence number, or to a new generation if there is none.
  void start_update();
  /// Returns the generation that precedes the next claim, if the pool has `pool_generation`.
  [[nodiscard]] std::uint64_t select_base_generation(std::uint64_t pool_generation);
  void store_generation(std::uint64_t generation);

  RegistryChannel& channel_;
  StateCache& cache_;
  std::uint64_t clock_generation_ = 0;  ///< Of the start; 0 without a wall clock.
  Phase phase_ = Phase::kIdle;
  std::uint64_t version_ = 0;  ///< Of the latest write; 0 before the first.
  Bytes content_;
  std::array<std::uint8_t, sizeof(std::uint64_t)> claim_{};  ///< Unique to this start.
  bool is_urgent_ = false;
  bool keeps_existing_record_ = false;
  bool sends_certificate_ = false;
  RetryState retry_;
};

}  // namespace roamlink
