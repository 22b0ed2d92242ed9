#include "endpoint/handshake_pacer.h"

#include <algorithm>
#include <array>
#include <utility>

namespace roamlink {
namespace {

struct HandshakeBudget {
  double bytes_per_s;
  double peer_bytes_per_s;
  double burst_size;

  [[nodiscard]] double get_rate(std::size_t peer_count) const {
    return bytes_per_s + peer_bytes_per_s * static_cast<double>(peer_count);
  }
};

// An attempt has 300 to 500 bytes. The rate carries the repetitions of a few calls, and the burst
// the first attempt for each member of the largest group.
constexpr HandshakeBudget kPromptBudget{4000, 100, 32000};
// An offline peer costs about as much as a silent call, and gets an attempt within 10 s.
constexpr HandshakeBudget kSearchBudget{500, 50, 2000};
// The part of its burst that must remain, by priority.
constexpr std::array kReserveRatios{0.0, 0.125, 0.25, 0.375, 0.5, 0.0};
// Behind a queue, bytes cost once more for each this much backlog.
constexpr Duration kBacklogPerHandshakeCost = 10ms;
// The queue may be that of other traffic, beside which a call must still connect.
constexpr double kMaxHandshakeCostFactor = 4;

}  // namespace

HandshakePacer::Client::Client(HandshakePacer& pacer, SendFunction send_attempt)
    : pacer_(pacer), send_attempt_(std::move(send_attempt)) {
  ++pacer_.client_count_;
}

HandshakePacer::Client::~Client() {
  cancel_request();
  --pacer_.client_count_;
}

void HandshakePacer::Client::cancel_request() {
  if (const std::optional<Rank> rank = std::exchange(rank_, std::nullopt))
    pacer_.get_queue(rank->priority).erase(*rank);
}

void HandshakePacer::Client::request_attempt(Priority priority, std::size_t attempt_count) {
  if (rank_ && rank_->priority == priority && rank_->attempt_count == attempt_count) return;
  cancel_request();
  rank_ = {priority, attempt_count, ++pacer_.last_sequence_};
  pacer_.get_queue(priority).emplace(*rank_, this);
  pacer_.timeout_ = kDistantPast;
}

void HandshakePacer::Client::record_answer() {
  pacer_.prompt_budget_.add_tokens(std::exchange(prompt_cost_, 0));
  pacer_.search_budget_.add_tokens(std::exchange(search_cost_, 0));
  if (pacer_.timeout_ != kNever) pacer_.timeout_ = kDistantPast;
}

HandshakePacer::HandshakePacer(const LocalLinks& links)
    : links_(links),
      prompt_budget_(kPromptBudget.bytes_per_s, kPromptBudget.burst_size),
      search_budget_(kSearchBudget.bytes_per_s, kSearchBudget.burst_size) {}

double HandshakePacer::get_cost_factor() const {
  // An attempt takes every link.
  return std::min(1 + to_seconds(links_.get_max_backlog()) / to_seconds(kBacklogPerHandshakeCost),
                  kMaxHandshakeCostFactor);
}

TimePoint HandshakePacer::flush_queue(Queue& queue, TokenBucket& budget, double Client::*cost,
                                      TimePoint now) {
  while (!queue.empty()) {
    const auto [rank, client] = *queue.begin();
    const double reserve = kReserveRatios.at(to_underlying(rank.priority)) * budget.get_capacity();
    if (const TimePoint time = budget.get_available_time(reserve, now); time > now) return time;
    client->cancel_request();
    const double amount = static_cast<double>(client->send_attempt_(now)) * get_cost_factor();
    budget.consume(amount, now);
    client->*cost += amount;
  }
  return kNever;
}

void HandshakePacer::advance(TimePoint now) {
  if (now < timeout_) return;
  prompt_budget_.set_limits(kPromptBudget.get_rate(client_count_), kPromptBudget.burst_size, now);
  search_budget_.set_limits(kSearchBudget.get_rate(client_count_), kSearchBudget.burst_size, now);
  timeout_ = flush_queue(prompt_queue_, prompt_budget_, &Client::prompt_cost_, now);
  timeout_ =
      std::min(timeout_, flush_queue(search_queue_, search_budget_, &Client::search_cost_, now));
}

}  // namespace roamlink
