#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "registry/device_reply_sender.h"
#include "registry/voter.h"

namespace roamlink {

/// Runs the quorum protocol for the requests that devices send to this server.
///
/// An update is applied here, forwarded, and acknowledged when a quorum has it on disk. A read
/// takes the highest version of a quorum, and writes it back unless a quorum has it on disk
/// already. So no version that was ever returned as current can disappear.
class Coordinator {
 public:
  Coordinator(ReplicaContext& context, const Synchronizer& synchronizer, Voter& voter,
              DeviceReplySender& replies)
      : context_(context), synchronizer_(synchronizer), voter_(voter), replies_(replies) {}

  /// Precondition: `entry` is in the table, and has the version of the update. With
  /// `omits_certificate`, only repeated forwards carry the certificate.
  void start_update(const Requester& requester, const RecordEntry& entry, bool omits_certificate,
                    TimePoint now);
  /// Preconditions: `kind` is kLookup or kReadVersion, and this server may coordinate for `device`.
  void start_read(const Requester& requester, RegistryRequestKind kind, DeviceId device,
                  TimePoint now);
  /// Repeats every operation under a new id, so that votes of two epochs never form a quorum.
  void restart_operations(TimePoint now);

  void handle_message(ServerId voter, const replication::Confirmation& confirmation, TimePoint now);
  void handle_message(ServerId voter, const replication::ReadReply& reply, TimePoint now);
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] std::size_t get_operation_count() const { return operations_.size(); }

 private:
  struct Operation {
    Requester requester;
    RegistryRequestKind kind{};
    DeviceId device{};
    Placement placement;
    /// The record that a quorum must store. Absent during the read phase.
    std::optional<StoredRecord> record;
    bool omits_certificate = false;
    TimePoint start_time;             ///< Of a read.
    std::uint64_t known_version = 0;  ///< The version in the table when the read phase began.
    ServerSet readers;
    ServerSet durable_voters;
    unsigned tick_count = 0;
  };
  struct Tick {
    TimePoint time;
    std::uint64_t request_id = 0;
  };

  void start_operation(Operation&& operation, TimePoint now);
  /// Sends the request of the current phase to each replica that has not answered it.
  void send_requests(std::uint64_t request_id, Operation& operation, TimePoint now);
  void send_forwards(std::uint64_t request_id, const Operation& operation, TimePoint now);
  void record_read_reply(ServerId voter, const replication::ReadReply& reply, Operation& operation,
                         TimePoint now);
  /// Ends the read phase if a quorum has answered. May erase `operation`.
  void evaluate_reads(std::uint64_t request_id, Operation& operation, TimePoint now);
  /// Needs a quorum, which during a membership change must include this server.
  [[nodiscard]] bool is_durable(const Operation& operation) const;
  [[nodiscard]] RegistryReply build_success_reply(const Operation& operation);
  [[nodiscard]] RegistryReply build_timeout_reply(const Operation& operation);
  void finish_operation(std::uint64_t request_id, const Operation& operation,
                        const RegistryReply& reply);

  ReplicaContext& context_;
  const Synchronizer& synchronizer_;
  Voter& voter_;
  DeviceReplySender& replies_;
  absl::flat_hash_map<std::uint64_t, Operation> operations_;
  std::deque<Tick> ticks_;  ///< One for each operation, and some for finished ones; by time.
};

}  // namespace roamlink
