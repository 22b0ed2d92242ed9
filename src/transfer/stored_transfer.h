#pragma once

#include "base/time_util.h"
#include "transfer/task_scope.h"
#include "transfer/transfer_context.h"

namespace roamlink {

/// Measures the growth of an offset.
class RateMeter {
 public:
  void restart(std::uint64_t offset, TimePoint now) { older_ = newer_ = latest_ = {offset, now}; }

  void record_offset(std::uint64_t offset, TimePoint now) {
    latest_ = {offset, now};
    if (now - newer_.time >= kInterval) older_ = std::exchange(newer_, latest_);
  }

  [[nodiscard]] double get_rate(TimePoint now) const {
    if (now - latest_.time > 2 * kInterval || latest_.time <= older_.time) return 0;
    return static_cast<double>(latest_.offset - older_.offset) /
           to_seconds(latest_.time - older_.time);
  }

 private:
  static constexpr Duration kInterval = 1s;

  struct Sample {
    std::uint64_t offset = 0;
    TimePoint time = kDistantPast;
  };

  Sample older_;
  Sample newer_;
  Sample latest_;
};

/// The part of a transfer that does not depend on its direction.
class StoredTransfer {
 public:
  StoredTransfer(TransferContext& context, TransferRecord record, TimePoint activity_time);
  StoredTransfer(TransferContext& context, const StoredTransferRecord& stored, TimePoint now);
  StoredTransfer(const StoredTransfer&) = delete;
  StoredTransfer& operator=(const StoredTransfer&) = delete;
  virtual ~StoredTransfer() = default;

  [[nodiscard]] const TransferRecord& get_record() const { return record_; }
  [[nodiscard]] DeviceId get_peer_id() const { return peer_id_; }
  /// Returns the time of the last progress or change of phase.
  [[nodiscard]] TimePoint get_activity_time() const { return activity_time_; }
  /// Returns `std::nullopt` if the application has nothing more to do with the transfer.
  [[nodiscard]] std::optional<TransferStatus> get_status(TimePoint now) const;

  /// Returns whether the record is deleted, so that this object only awaits its destruction.
  [[nodiscard]] bool has_ended() const { return has_ended_; }

  [[nodiscard]] virtual std::optional<TransferState> get_state() const = 0;
  /// Returns whether a completion awaits its confirmation, even while a later submission waits.
  [[nodiscard]] bool is_confirmable() const {
    return get_state() && record_.phase == RecordPhase::kCompleted;
  }
  /// Returns whether this end has started the delivery and can no longer prevent it.
  [[nodiscard]] virtual bool is_delivering() const { return false; }
  /// Precondition: the state is neither `std::nullopt` nor TransferState::kCompleted, and
  /// `is_delivering()` is false.
  virtual void cancel(TimePoint now) = 0;
  /// Precondition: `is_confirmable()`.
  virtual void confirm(TimePoint now) = 0;
  /// Returns whether the transfer has been inactive for too long.
  [[nodiscard]] virtual bool is_expired(TimePoint now) const = 0;
  /// Fails an unfinished transfer, or releases what a finished one occupies.
  virtual void expire(TimePoint now) = 0;
  /// Returns whether the transfer is finished, has outlived its expiry, and is kept only to prevent
  /// a second delivery.
  [[nodiscard]] virtual bool is_retired(TimePoint now) const = 0;
  /// Deletes the record.
  virtual void remove(TimePoint now) = 0;
  /// Repeats the save that TransferContext::save_errors names.
  virtual void retry_save(TimePoint now) = 0;
  /// Saves all that is unsaved, for a shutdown that runs no more callbacks.
  virtual void store_at_shutdown(TimePoint now) = 0;

 protected:
  void request_advance() { context_.ready_peers.insert(peer_id_); }
  void raise_event(TransferEvent event) { context_.events.raise_event(std::move(event)); }

  TransferContext& context_;
  TransferRecord record_;
  TaskScope tasks_;
  RateMeter rate_meter_;
  TimePoint activity_time_;
  bool has_ended_ = false;

 private:
  DeviceId peer_id_;
};

}  // namespace roamlink
