#pragma once

#include <map>
#include <string>

#include "roamlink/environment.h"

namespace roamlink::test {

class MemoryStateCache final : public StateCache {
 public:
  [[nodiscard]] std::optional<Bytes> load_value(std::string_view key) override {
    const auto entry = values_.find(key);
    if (entry == values_.end()) return std::nullopt;
    return entry->second;
  }

  void store_value(std::string_view key, ByteView value) override {
    values_[std::string(key)].assign(value.begin(), value.end());
  }

  [[nodiscard]] const auto& get_values() const { return values_; }

 private:
  std::map<std::string, Bytes, std::less<>> values_;
};

}  // namespace roamlink::test
