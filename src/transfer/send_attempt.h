#pragma once

#include <memory>
#include <optional>

#include "transfer/source_verification.h"
#include "transfer/transfer_buffers.h"

namespace roamlink {

/// One attempt at sending a transfer, on one connection: its messages, and the bytes in flight.
class SendAttempt {
 public:
  enum class State : std::uint8_t {
    kStoringOffer,  ///< The offer awaits the commit of TransferRecord::is_offered.
    kOffering,
    kVerifying,  ///< The source is compared with the receiver's bytes.
    kSending,
    /// Every byte is sent. The receiver cannot deliver without the final digest, which awaits the
    /// commit of TransferRecord::may_be_delivered.
    kStoringDelivery,
    kFinishing,
  };

  SendAttempt(TransferStorage& storage, TransferId id, TransferHandle handle,
              HashingCallback report_hashing);

  [[nodiscard]] TransferHandle get_handle() const { return handle_; }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_sending() const { return state_ >= State::kSending; }
  [[nodiscard]] const std::optional<PrefixDigest>& get_final_digest() const {
    return final_digest_;
  }

  /// Leaves a state that awaits a flag, if `stored` has it.
  void handle_commit(const TransferRecord& stored, TimePoint now);
  /// Precondition: the state is at most kOffering. `callback` may destroy this object.
  void verify_prefix(const TransferRecord& record, const PrefixDigest& prefix,
                     const VerificationCallback& callback, TimePoint now);
  /// Precondition: `verify_prefix` has succeeded for `offset` bytes.
  void start_sending(std::uint64_t offset, TimePoint now);
  void raise_limit(std::uint64_t limit) { limit_ = std::max(limit_, limit); }
  /// Returns whether `progress` acknowledges sent bytes beyond `acknowledged_size`.
  [[nodiscard]] bool handle_progress(const TransferProgress& progress,
                                     std::uint64_t acknowledged_size, TimePoint now);
  /// Starts a due read of the `stored` bytes. `callback` follows it, and may destroy this object.
  void read_ahead(const TransferRecord& stored, const VerificationCallback& callback,
                  TimePoint now);
  /// Enters kStoringDelivery if every byte is sent. Returns whether it did.
  [[nodiscard]] bool try_finish_sending();

  [[nodiscard]] SendBuffer::Segment take_segment(std::size_t max_size);
  void mark_lost(IntegerRange range) { buffer_->mark_lost(range); }
  /// Returns the offer or the query that is due.
  [[nodiscard]] std::optional<TransferMessage> poll_message(const TransferRecord& record,
                                                            Duration rtt, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout(const TransferRecord& record) const;
  /// Must precede the destruction of this object, except at shutdown.
  void close_reader(TimePoint now);

 private:
  TransferHandle handle_;
  TaskScope tasks_;
  HashingCallback report_hashing_;
  State state_ = State::kStoringOffer;
  TimePoint message_time_ = kNever;       ///< Of the next offer or query.
  unsigned unanswered_count_ = 0;         ///< Messages since the last answer.
  std::shared_ptr<SourceReader> reader_;  ///< Null before kVerifying.
  std::optional<SendBuffer> buffer_;      ///< Empty before kSending.
  std::uint64_t limit_ = 0;
  std::uint64_t receiver_hashed_part_count_ = 0;
  std::optional<PrefixDigest> final_digest_;
  bool is_reading_ = false;
};

}  // namespace roamlink
