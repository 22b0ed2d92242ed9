#include "directory/replay_memory.h"

#include <algorithm>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr double kWritesPerSecond = 1.0 / 60;
constexpr double kWriteBurstCount = 16;

}  // namespace

ReplayMemory::ReplayMemory(StateCache& cache, std::string_view cache_key, std::size_t capacity)
    : cache_(cache),
      cache_key_(cache_key),
      capacity_(capacity),
      write_budget_(kWritesPerSecond, kWriteBurstCount) {
  const Bytes encoded = cache.load_value(cache_key).value_or(Bytes{});
  if (encoded.size() % sizeof(std::uint64_t) != 1 || encoded.front() != kFormatVersion) return;
  loaded_count_ = std::min(capacity, encoded.size() / sizeof(std::uint64_t));
  ByteReader reader(ByteView(encoded).last(loaded_count_ * sizeof(std::uint64_t)));
  values_.resize(loaded_count_);
  for (std::uint64_t& value : values_) value = reader.read<std::uint64_t>();
}

bool ReplayMemory::contains_value(std::uint64_t value) const {
  return std::ranges::find(values_, value) != values_.end();
}

bool ReplayMemory::contains_loaded_value(std::uint64_t value) const {
  return std::ranges::count(std::span(values_).first(loaded_count_), value) > 0;
}

void ReplayMemory::add_value(std::uint64_t value) {
  if (values_.size() == capacity_) {
    values_.erase(values_.begin());
    if (loaded_count_ > 0) --loaded_count_;
  }
  values_.push_back(value);
  has_unstored_values_ = true;
}

void ReplayMemory::store_values() {
  Bytes encoded(sizeof(kFormatVersion) + values_.size() * sizeof(std::uint64_t));
  ByteWriter writer(encoded);
  writer.write(kFormatVersion);
  for (const std::uint64_t value : values_) writer.write(value);
  cache_.store_value(cache_key_, encoded);
  has_unstored_values_ = false;
}

void ReplayMemory::store_values_within_budget(TimePoint now) {
  if (has_unstored_values_ && write_budget_.try_consume(1, now)) store_values();
}

}  // namespace roamlink
