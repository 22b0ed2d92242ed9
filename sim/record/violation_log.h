#pragma once

#include <array>
#include <string>
#include <vector>

#include "sim/world/world.h"

namespace roamlink::sim {

enum class Check : std::uint8_t {
  kWrongReceiver,
  kMediaWithoutLease,
  kStrayMedia,
  kCorruptFrame,
  kLateFrame,
  kDuplicateOrReorderedFrame,
  kSlowResume,
  kImpairedAudio,
  kUnexplainedLoss,
  kNewHandshake,
  kAcknowledgedBytesMissing,
  kWrongFile,
  kDuplicateFile,
  kTransferRestarted,
  kUpdateNotVisible,
  kAgeUnderstated,
  kWrongRecord,
  kEarlyClose,
  kSlowRecovery,
  kCallStuck,
  kTransferStuck,
  kRegistryStuck,
  kBusyLoop,
};

struct CheckInfo {
  std::string_view invariant;
  std::string_view name;
};

inline constexpr std::array<CheckInfo, 23> kChecks = {{
    {"P1", "wrong_receiver"},
    {"P1", "media_without_lease"},
    {"P1", "stray_media"},
    {"P2", "corrupt_frame"},
    {"P2", "late_frame"},
    {"P2", "duplicate_or_reordered_frame"},
    {"P2", "slow_resume"},
    {"P2", "impaired_audio"},
    {"P2", "unexplained_loss"},
    {"P2", "new_handshake"},
    {"P3", "acknowledged_bytes_missing"},
    {"P3", "wrong_file"},
    {"P3", "duplicate_file"},
    {"P3", "transfer_restarted"},
    {"P4", "update_not_visible"},
    {"P4", "age_understated"},
    {"P4", "wrong_record"},
    {"P5", "early_close"},
    {"P5", "slow_recovery"},
    {"liveness", "call_stuck"},
    {"liveness", "transfer_stuck"},
    {"liveness", "registry_stuck"},
    {"liveness", "busy_loop"},
}};

struct Violation {
  Check check{};
  RunTime time{};
  Index first_phone = kNoIndex;
  Index second_phone = kNoIndex;
  std::string detail;
};

/// Counts every violation and keeps the first few of each check.
class ViolationLog {
 public:
  static constexpr std::size_t kMaxExampleCount = 5;

  void add(Violation violation);
  void merge(const ViolationLog& other);

  [[nodiscard]] std::uint64_t get_count(Check check) const {
    return counts_[static_cast<std::size_t>(check)];
  }
  [[nodiscard]] std::uint64_t get_total_count() const;
  [[nodiscard]] const std::vector<Violation>& get_examples() const { return examples_; }

  /// Writes to or reads from a cereal archive.
  template <typename Archive>
  void serialize(Archive& archive) {
    archive(counts_, examples_);
  }

 private:
  void add_example(Violation violation);

  std::array<std::uint64_t, kChecks.size()> counts_{};
  std::vector<Violation> examples_;
};

}  // namespace roamlink::sim
