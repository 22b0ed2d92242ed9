#pragma once

#include <fmt/format.h>

#include <string>

#include "sim/world/sampler.h"

namespace roamlink::sim {

/// Draws random values and collects the text of a scenario.
class ScenarioWriter : public Sampler {
 public:
  using Sampler::draw;
  using Sampler::Sampler;

  template <typename Value>
  Value choose(std::initializer_list<Value> values) {
    return std::data(values)[draw_index(values.size())];
  }
  double draw(double low, double high) { return draw(Range<double>{low, high}); }

  /// Appends lines. The order in which arguments are evaluated is unspecified, so at most one
  /// argument of a call may draw a random value.
  template <typename... Arguments>
  void write(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const std::string lines = fmt::format(format, std::forward<Arguments>(arguments)...);
    text_ += fmt::format("{}{}\n", lines.starts_with('[') ? "\n" : "", lines);
  }
  void write_flag(std::string_view key, double probability) {
    if (draw_bool(probability)) write("{} = true", key);
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string text_;
};

}  // namespace roamlink::sim
