#pragma once

#include <functional>
#include <memory>

#include "transfer/record_batcher.h"
#include "transfer/spool_writer.h"
#include "transfer/transfer_error.h"

namespace roamlink {

/// The application's bytes of an outgoing stream on their way to its spool file.
class StreamInput {
 public:
  enum class State : std::uint8_t {
    kOpen,
    kFinished,
    kRewound,  ///< Accepted bytes were dropped, and no event has said so yet.
  };
  /// Gets the digest of all spooled bytes.
  using AppendCallback = std::function<void(const TransferResult<PrefixDigest>&, TimePoint)>;

  StreamInput(TransferStorage& storage, std::shared_ptr<TransferStore> store,
              const TransferRecord& record);

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] std::uint64_t get_written_size() const { return written_size_; }
  [[nodiscard]] bool is_appending() const { return is_appending_; }
  [[nodiscard]] bool has_pending_bytes() const { return !pending_.empty(); }

  /// Takes a prefix of `data` and returns its size. Precondition: the state is kOpen.
  std::size_t write_bytes(ByteView data);
  void set_state(State state) { state_ = state; }
  /// Appends the pending bytes to those of `record`. An error rewinds the input to `record`.
  /// Precondition: `is_appending()` is false.
  void append_pending_bytes(const TransferRecord& record, AppendCallback callback, TimePoint now);
  /// Returns a function that spools all written bytes and adds them to the record of its change,
  /// or null if `record` has them.
  [[nodiscard]] RecordBatcher::Preparation make_final_append(const TransferRecord& record) const;

 private:
  TaskScope tasks_;
  std::shared_ptr<TransferStore> store_;
  std::shared_ptr<SpoolWriter> writer_;  ///< Used only by tasks.
  Bytes pending_;
  std::uint64_t written_size_;
  State state_;
  bool is_appending_ = false;
};

}  // namespace roamlink
