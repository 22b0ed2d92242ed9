#pragma once

#include <map>
#include <set>

#include "sim/workload/application_context.h"
#include "virtual_storage/virtual_file_system.h"

namespace roamlink::sim {

inline constexpr std::string_view kReceiveDirectory = "/in";

/// Sends one phone's files, submits them again after a failure or a restart, and records what the
/// sender is told and what is on the receiver's disk.
class TransferWorkload {
 public:
  TransferWorkload(ApplicationContext& context, VirtualFileSystem& file_system);

  void start();
  void send_file(Index transfer, const Instant& now);
  void handle_event(const TransferEvent& event, const Instant& now);
  /// Records the durable prefix of each incoming file, if the disk was synced or `is_forced`.
  void observe_disk(RunTime now, bool is_forced);

 private:
  [[nodiscard]] std::optional<Index> find_outgoing(TransferId id) const;
  /// Identifies an incoming file by its first bytes.
  [[nodiscard]] std::optional<Index> identify_file(const std::string& path) const;
  void record_start(const TransferStartedEvent& event, RunTime now);
  void record_acknowledgement(TransferId id, std::uint64_t byte_count, RunTime now);
  void check_received_file(const FileReceivedEvent& event, RunTime now);

  ApplicationContext& context_;
  VirtualFileSystem& file_system_;
  std::map<TransferId, Index> outgoing_;
  std::vector<Index> incoming_;
  std::set<Index> received_since_start_;
  std::uint64_t observed_sync_count_ = 0;
};

}  // namespace roamlink::sim
