#pragma once

#include <cstdint>

#include "directory/registry_channel.h"

namespace roamlink {

/// Writes the device's record, with one request in flight.
///
/// The device stores no version. It reads the pool's, writes an empty record in the next
/// generation, and publishes content only after that is acknowledged. So no version ever names two
/// contents, even if an update of an earlier start is still in the network.
class RecordPublisher {
 public:
  explicit RecordPublisher(RegistryChannel& channel) : channel_(channel) {}

  void publish_record(ByteView content, bool has_path);
  /// Returns null if no request is pending.
  [[nodiscard]] RetryState* find_retry_state() {
    return phase_ == Phase::kIdle ? nullptr : &retry_;
  }
  /// Precondition: `reply` answers an attempt of the pending request.
  void handle_reply(const RegistryReply& reply);
  void advance(TimePoint now);

 private:
  enum class Phase : std::uint8_t { kIdle, kReadingVersion, kClaimingGeneration, kPublishing };

  void enter_phase(Phase phase);
  /// Moves to the next sequence number, or to a new generation if there is none.
  void start_update();

  RegistryChannel& channel_;
  Phase phase_ = Phase::kIdle;
  std::uint64_t version_ = 0;  ///< Of the latest write; 0 before the first.
  Bytes content_;
  bool is_urgent_ = false;
  bool sends_certificate_ = false;
  RetryState retry_;
};

}  // namespace roamlink
