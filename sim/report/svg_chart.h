#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace roamlink::sim {

struct ChartPoint {
  double x = 0;
  double y = 0;
};

struct ChartSeries {
  std::string name;
  std::vector<ChartPoint> points;
};

struct Chart {
  std::string title;
  std::string x_label;
  std::vector<ChartSeries> series;
  /// If set, y is a percentage on a logarithmic axis from 0.01 to 100. Otherwise it starts at 0.
  bool is_logarithmic = false;
  std::optional<double> marker_x;  ///< A dashed vertical line.
};

/// Returns an HTML figure with a line chart.
[[nodiscard]] std::string format_chart(const Chart& chart);

[[nodiscard]] std::string escape_html(std::string_view text);

}  // namespace roamlink::sim
