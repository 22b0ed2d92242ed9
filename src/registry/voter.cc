#include "registry/voter.h"

namespace roamlink {
namespace {

/// Bounds memory while the disk stalls: several seconds of the heaviest storm.
constexpr std::size_t kMaxPendingVoteCount = 200'000;

}  // namespace

void Voter::handle_forward(ServerId coordinator, const replication::Forward& forward,
                           TimePoint now) {
  const RecordEntry* entry = context_.table.apply_record(forward.record, now);
  if (entry == nullptr || !synchronizer_.is_caught_up(entry->placement)) return;
  const PendingVote pending{
      entry->sequence,
      {coordinator,
       {forward.request_id, entry->record->get_version(),
        entry->record->conflicts_with(forward.record.version, forward.record.content)}}};
  if (context_.votes_before_fsync) {
    pending_votes_.push_front({0, pending.vote});
  } else if (context_.log.is_durable(entry->sequence)) {
    pending_votes_.push_front(pending);
  } else if (pending_votes_.size() < kMaxPendingVoteCount && context_.log.get_error().empty()) {
    pending_votes_.push_back(pending);
  }
}

std::optional<replication::ReadReply> Voter::answer_read(const replication::Read& read,
                                                         TimePoint now) const {
  const RecordEntry* entry = context_.table.find_entry(read.device);
  if (!synchronizer_.is_caught_up(
          entry != nullptr ? entry->placement : context_.pool.compute_placement(read.device))) {
    return std::nullopt;
  }
  replication::ReadReply reply{.request_id = read.request_id};
  if (entry == nullptr) return reply;
  reply.is_known_version_durable = entry->record->get_version() == read.known_version &&
                                   context_.log.is_durable(entry->sequence);
  if (entry->record->get_version() > read.known_version) reply.newer_record = entry->get_view(now);
  return reply;
}

std::optional<Voter::Vote> Voter::poll_vote() {
  if (pending_votes_.empty() || !context_.log.is_durable(pending_votes_.front().sequence)) {
    return std::nullopt;
  }
  const Vote vote = pending_votes_.front().vote;
  pending_votes_.pop_front();
  return vote;
}

}  // namespace roamlink
