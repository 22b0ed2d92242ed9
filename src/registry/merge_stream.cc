#include "registry/merge_stream.h"

#include <algorithm>
#include <cassert>

#include "base/random.h"
#include "crypto/random_sources.h"

namespace roamlink {
namespace {

using replication::PageEnd;

/// The mean time between rounds, which is also how long the third replica can lag.
constexpr Duration kRoundInterval = 1s;
/// Spreads the first rounds, whose replies would otherwise overflow the receive buffer together.
constexpr Duration kMaxFirstRoundDelay = 10ms;
constexpr Duration kReplyTimeout = 200ms;
constexpr std::uint64_t kStalledTimeoutCount = 15;
/// How long a page may trail the last page of its burst before it counts as lost.
constexpr Duration kReorderTimeout = 5ms;
/// A request yields about 50 KB. The initial window fits in a default socket buffer.
constexpr std::size_t kInitialFetchWindow = 2;
constexpr std::size_t kMaxFetchWindow = 24;

}  // namespace

MergeStream::MergeStream(ReplicaContext& context, ServerId peer, TimePoint now)
    : context_(context),
      peer_(peer),
      timeout_(now + generate_jitter(context.random, kMaxFirstRoundDelay)) {}

void MergeStream::handle_page(const replication::ListPage& page, TimePoint now) {
  if (phase_ != Phase::kListing || page.request_id != round_id_) return;
  if (detect_restart(page.start_id)) return start_round(now);
  for (const replication::ListEntry& entry : page.entries)
    context_.table.prefetch_index(entry.device);
  for (const replication::ListEntry& entry : page.entries) {
    if (!context_.table.merge_listed_version(entry, now)) missing_records_.push_back(entry);
  }
  round_.was_peer_recovered &= page.is_sender_recovered;
  peer_last_sequence_ = std::max({peer_last_sequence_, page.last_sequence, page.end_cursor});
  unconsumed_pages_[page.begin_cursor] = {page.end_cursor, page.end};
  const PageEnd end = consume_pages();
  // The pages may answer different requests. A record that changed between two of them has moved
  // past the end of the earlier one's list.
  if (end == PageEnd::kLog && cursor_ >= peer_last_sequence_) {
    start_fetch_pass(now);
  } else if (end != PageEnd::kMore) {
    request_pages(now);
  } else if (page.end != PageEnd::kMore && !unconsumed_pages_.empty()) {
    timeout_ = now + kReorderTimeout;
  }
}

void MergeStream::handle_fetch_end(const replication::FetchEnd& end, TimePoint now) {
  const auto id = std::ranges::find(fetch_ids_, end.request_id);
  if (phase_ != Phase::kFetching || id == fetch_ids_.end()) return;
  if (detect_restart(end.start_id)) return start_round(now);
  // Replies are rarely reordered, so earlier requests were lost. The next pass repeats them.
  fetch_window_ = id == fetch_ids_.begin() ? std::min(fetch_window_ + 1, kMaxFetchWindow)
                                           : std::max(fetch_window_ / 2, kInitialFetchWindow);
  fetch_ids_.erase(fetch_ids_.begin(), std::next(id));
  request_records(now);
  if (fetch_ids_.empty()) start_fetch_pass(now);
}

bool MergeStream::is_stalled() const { return timeout_count_ >= kStalledTimeoutCount; }

void MergeStream::handle_timeout(TimePoint now) {
  assert(now >= get_next_timeout());
  if (phase_ != Phase::kIdle) ++timeout_count_;
  if (phase_ == Phase::kListing) {
    request_pages(now);
  } else {
    start_round(now);
  }
}

void MergeStream::start_round(TimePoint now) {
  phase_ = Phase::kListing;
  round_id_ = context_.generate_request_id();
  round_ = {.start_time = now, .was_peer_recovered = true};
  unconsumed_pages_.clear();
  fetch_ids_.clear();
  request_pages(now);
}

void MergeStream::request_pages(TimePoint now) {
  context_.transport.queue_message(peer_,
                                   replication::ListRequest{round_id_, peer_start_id_, cursor_});
  timeout_ = now + kReplyTimeout;
}

bool MergeStream::detect_restart(std::uint64_t start_id) {
  const std::uint64_t previous_id = std::exchange(peer_start_id_, start_id);
  if (previous_id == 0 || previous_id == start_id) return false;
  cursor_ = 0;
  peer_last_sequence_ = 0;
  missing_records_.clear();
  return true;
}

PageEnd MergeStream::consume_pages() {
  PageEnd end = PageEnd::kMore;
  while (!unconsumed_pages_.empty() && unconsumed_pages_.begin()->first <= cursor_) {
    const PageExtent page = unconsumed_pages_.extract(unconsumed_pages_.begin()).mapped();
    // A duplicate must not trigger a request, or each duplicate would start a stream of its own.
    if (page.end_cursor > cursor_ || page.end == PageEnd::kLog) end = std::max(end, page.end);
    if (page.end_cursor > cursor_) timeout_count_ = 0;
    cursor_ = std::max(cursor_, page.end_cursor);
  }
  return end;
}

void MergeStream::start_fetch_pass(TimePoint now) {
  const std::size_t fetched_count =
      std::erase_if(missing_records_, [&](const replication::ListEntry& entry) {
        return context_.table.get_version(entry.device) >= entry.version;
      });
  if (fetched_count > 0 || missing_records_.empty()) timeout_count_ = 0;
  if (missing_records_.empty()) {
    missing_records_.shrink_to_fit();
    phase_ = Phase::kIdle;
    last_round_ = round_;
    if (!merge_sequence_) merge_sequence_ = context_.table.get_last_sequence();
    timeout_ = now + kRoundInterval / 2 + generate_jitter(context_.random, kRoundInterval);
    return;
  }
  // Two peers list records in nearly the same order. In a random order, each is fetched once.
  SeededRandom generator(generate_random<std::uint64_t>(context_.random));
  std::ranges::shuffle(missing_records_, generator);
  phase_ = Phase::kFetching;
  fetch_index_ = 0;
  fetch_window_ = kInitialFetchWindow;
  request_records(now);
}

void MergeStream::request_records(TimePoint now) {
  timeout_ = now + kReplyTimeout;
  while (fetch_ids_.size() < fetch_window_) {
    replication::FetchRequest request;
    while (fetch_index_ < missing_records_.size() &&
           request.devices.size() < kMaxFetchDeviceCount) {
      const replication::ListEntry& entry = missing_records_[fetch_index_++];
      if (context_.table.get_version(entry.device) < entry.version) {
        request.devices.push_back(entry.device);
      }
    }
    if (request.devices.empty()) return;
    request.request_id = fetch_ids_.emplace_back(context_.generate_request_id());
    context_.transport.queue_message(peer_, std::move(request));
  }
}

}  // namespace roamlink
