#include "transfer/record_inquirer.h"

#include <algorithm>

namespace roamlink {
namespace {

constexpr Duration kQueryInterval = 1s;
/// Then the pass ends; the next connection starts another.
constexpr unsigned kMaxUnansweredCount = 5;

}  // namespace

std::optional<RecordQuery> RecordInquirer::poll_query(TimePoint now) {
  const auto entry = context_.retired_transfers.find(peer_);
  if (entry == context_.retired_transfers.end()) return std::nullopt;
  const auto& [ids, insertion_count] = entry->second;
  if (std::exchange(insertion_count_, insertion_count) != insertion_count) {
    answered_id_.reset();
    unanswered_count_ = 0;
    query_time_ = std::min(query_time_, now + kBulkStepInterval);
  }
  if (now < query_time_) return std::nullopt;
  RecordQuery query;
  for (auto id = answered_id_ ? ids.upper_bound(*answered_id_) : ids.begin();
       id != ids.end() && query.ids.size() < kMaxQueriedIdCount; ++id) {
    query.ids.push_back(*id);
  }
  if (query.ids.empty() || unanswered_count_++ == kMaxUnansweredCount) {
    query_time_ = kNever;
    return std::nullopt;
  }
  query_time_ = now + kQueryInterval;
  return query;
}

void RecordInquirer::handle_reply(const RecordReply& reply, TimePoint now) {
  if (query_time_ == kNever) return;
  const std::vector<TransferId>& ids = reply.query.ids;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const auto transfer = table_.find_transfer<IncomingTransfer>(ids[index]);
    const bool is_stored = (reply.stored_mask >> index & 1) != 0;
    if (!is_stored && transfer && transfer->get_peer_id() == peer_ && transfer->is_retired(now)) {
      transfer->remove(now);
    }
  }
  if (answered_id_ >= ids.back()) return;
  answered_id_ = ids.back();
  unanswered_count_ = 0;
  query_time_ = now + kBulkStepInterval;
}

RecordReply answer_record_query(const TransferContext& context, const TransferTable& table,
                                const RecordQuery& query) {
  RecordReply reply{0, query};
  for (std::size_t index = 0; index < query.ids.size(); ++index) {
    const TransferId id = query.ids[index];
    if (table.find_transfer<OutgoingTransfer>(id) || context.load_error ||
        std::ranges::any_of(context.reserved_records,
                            [id](const auto& entry) { return entry.second.id == id; })) {
      reply.stored_mask |= std::uint64_t{1} << index;
    }
  }
  return reply;
}

}  // namespace roamlink
