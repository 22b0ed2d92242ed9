#pragma once

#include <cstddef>
#include <cstdint>

namespace roamlink {

/// Starts to load all of `object` into the cache, so that its cache misses overlap. Does not read
/// `object`, which may therefore be null or deleted.
template <typename Object>
void prefetch_object(const Object* object) {
  constexpr std::size_t kCacheLineSize = 64;
  const auto address = reinterpret_cast<std::uintptr_t>(object);
  for (std::size_t offset = 0; offset < sizeof(Object) + kCacheLineSize - 1;
       offset += kCacheLineSize) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(address + offset), 1);
  }
}

}  // namespace roamlink
