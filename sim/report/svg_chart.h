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

/// Returns one SVG image with a grid of line charts. It serves as a file and within an HTML page.
[[nodiscard]] std::string format_charts(const std::vector<Chart>& charts);

[[nodiscard]] std::string escape_html(std::string_view text);

}  // namespace roamlink::sim
