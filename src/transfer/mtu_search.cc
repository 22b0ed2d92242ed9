#include "transfer/mtu_search.h"

#include <algorithm>

namespace roamlink {
namespace {

/// At 5% random loss, one search in 8,000 rejects a size that passes.
constexpr unsigned kMaxProbeLossCount = 3;
/// A finer search gains about 1% of goodput.
constexpr std::size_t kSearchResolution = 32;
constexpr Duration kSearchInterval = 30s;

}  // namespace

MtuSearch::MtuSearch(std::size_t max_size)
    : max_size_(max_size),
      confirmed_size_(std::min(kBaseSize, max_size)),
      failed_size_(max_size + 1) {}

std::optional<std::size_t> MtuSearch::get_probe_size(TimePoint now) {
  if (is_probe_in_flight_ || confirmed_size_ >= max_size_) return std::nullopt;
  if (now >= retry_time_) {
    retry_time_ = kNever;
    failed_size_ = max_size_ + 1;
  }
  if (failed_size_ > max_size_) return max_size_;
  if (failed_size_ <= confirmed_size_ + kSearchResolution) return std::nullopt;
  return (confirmed_size_ + failed_size_) / 2;
}

void MtuSearch::handle_probe_acknowledged(std::size_t size) {
  is_probe_in_flight_ = false;
  loss_count_ = 0;
  confirmed_size_ = std::max(confirmed_size_, size);
}

void MtuSearch::handle_probe_lost(std::size_t size, TimePoint now) {
  is_probe_in_flight_ = false;
  if (++loss_count_ < kMaxProbeLossCount) return;
  loss_count_ = 0;
  failed_size_ = std::min(failed_size_, size);
  retry_time_ = now + kSearchInterval;
}

}  // namespace roamlink
