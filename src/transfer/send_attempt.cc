#include "transfer/send_attempt.h"

#include <algorithm>

#include "base/time_util.h"

namespace roamlink {
namespace {

/// Added to the round trip before an offer or a query is repeated; covers the receiver's fsyncs.
constexpr Duration kAnswerMargin = 60ms;
constexpr Duration kMaxMessageInterval = 2s;
/// The receiver reports progress by itself, even at the lowest rate, so a longer silence suggests
/// a loss.
constexpr Duration kProgressTimeout = 600ms;
/// Delays the queries of an idle stream, which only reveal a rejection that was lost.
constexpr Duration kIdleQueryDelay = 4s;

}  // namespace

SendAttempt::SendAttempt(TransferStorage& storage, TransferId id, TransferHandle handle,
                         HashingCallback report_hashing)
    : handle_(handle), tasks_(storage, id), report_hashing_(std::move(report_hashing)) {}

void SendAttempt::handle_commit(const TransferRecord& stored, TimePoint now) {
  if (state_ == State::kStoringOffer && stored.is_offered) {
    state_ = State::kOffering;
    message_time_ = now;
  } else if (state_ == State::kStoringDelivery && stored.may_be_delivered) {
    state_ = State::kFinishing;
    message_time_ = now;
  }
}

void SendAttempt::verify_prefix(const TransferRecord& record, const PrefixDigest& prefix,
                                const VerificationCallback& callback, TimePoint now) {
  state_ = State::kVerifying;
  reader_ = std::make_shared<SourceReader>(record);
  verify_source(tasks_, reader_, prefix, report_hashing_, callback, now);
}

void SendAttempt::start_sending(std::uint64_t offset, TimePoint now) {
  state_ = State::kSending;
  buffer_.emplace(offset);
  unanswered_count_ = 0;
  message_time_ = now + kProgressTimeout;
}

bool SendAttempt::handle_progress(const TransferProgress& progress, std::uint64_t acknowledged_size,
                                  TimePoint now) {
  raise_limit(progress.limit);
  if (progress.hashed_part_count > receiver_hashed_part_count_) {
    receiver_hashed_part_count_ = progress.hashed_part_count;
    report_hashing_(now);
  }
  if (!is_sending() || progress.durable_offset > buffer_->get_sent_offset()) return false;
  if (progress.has_final_digest || state_ != State::kFinishing) {
    unanswered_count_ = 0;
    message_time_ = now + kProgressTimeout;
  }
  if (progress.durable_offset <= acknowledged_size) return false;
  buffer_->acknowledge(progress.durable_offset);
  return true;
}

void SendAttempt::read_ahead(const TransferRecord& stored, const VerificationCallback& callback,
                             TimePoint now) {
  if (state_ != State::kSending || is_reading_ || final_digest_) return;
  const std::size_t size = buffer_->get_read_size(std::min(stored.size, limit_));
  const bool is_last = stored.is_size_final && buffer_->get_read_offset() + size == stored.size;
  if (size == 0 && !is_last) return;
  is_reading_ = true;
  tasks_.run_task(
      [reader = reader_, size, is_last,
       digest = PrefixDigest{stored.size, stored.acknowledged.hash}](FileSystem& file_system) {
        return reader->read_chunk(file_system, size, is_last, digest);
      },
      [this, is_last, callback](TransferResult<SourceReader::Chunk> chunk, TimePoint time) {
        if (!chunk) return callback(tl::unexpected(chunk.error()), time);
        is_reading_ = false;
        buffer_->append(std::move(chunk->data));
        final_digest_ = chunk->final_digest;
        if (is_last && !final_digest_) report_hashing_(time);
        callback({}, time);
      },
      now);
}

bool SendAttempt::try_finish_sending() {
  if (state_ != State::kSending || !final_digest_ ||
      buffer_->get_sent_offset() < buffer_->get_read_offset()) {
    return false;
  }
  state_ = State::kStoringDelivery;
  return true;
}

SendBuffer::Segment SendAttempt::take_segment(std::size_t max_size) {
  return is_sending() ? buffer_->take_segment(max_size, limit_) : SendBuffer::Segment();
}

std::optional<TransferMessage> SendAttempt::poll_message(const TransferRecord& record, Duration rtt,
                                                         TimePoint now) {
  if (now < get_next_timeout(record)) return std::nullopt;
  const unsigned backoff = 1U << std::min(unanswered_count_++ / 2, 5U);
  message_time_ = now + rtt + std::min((rtt / 2 + kAnswerMargin) * backoff, kMaxMessageInterval);
  if (state_ == State::kOffering) {
    return TransferOffer{handle_,    record.id, record.kind, record.size, record.acknowledged.size,
                         record.name};
  }
  return TransferQuery{handle_, state_ == State::kFinishing ? final_digest_ : std::nullopt};
}

TimePoint SendAttempt::get_next_timeout(const TransferRecord& record) const {
  if (state_ == State::kStoringOffer || state_ == State::kVerifying) return kNever;
  const bool awaits_answer = state_ == State::kOffering || state_ == State::kFinishing ||
                             record.acknowledged.size < record.size;
  return awaits_answer ? message_time_ : message_time_ + kIdleQueryDelay;
}

void SendAttempt::close_reader(TimePoint now) {
  if (reader_) close_source(tasks_, reader_, now);
}

}  // namespace roamlink
