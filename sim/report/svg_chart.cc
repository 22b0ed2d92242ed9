#include "sim/report/svg_chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace roamlink::sim {
namespace {

constexpr std::size_t kColumnCount = 2;
constexpr std::size_t kChartWidth = 560;
constexpr std::size_t kChartHeight = 360;
constexpr std::size_t kLegendColumnCount = 3;
constexpr std::string_view kStyle =
    "text{font:11px sans-serif;fill:#455}.title{font:600 15px sans-serif;fill:#1c2430}"
    ".grid{stroke:#e2e6ea}.marker{stroke:#444;stroke-dasharray:4 4}"
    "polyline{fill:none;stroke-width:1.8}";
// The plot area within a chart.
constexpr double kLeft = 56;
constexpr double kRight = 536;
constexpr double kTop = 40;
constexpr double kBottom = 270;
constexpr double kMinLogarithmicValue = 0.01;
constexpr double kLogarithmicDecadeCount = 4;
/// Okabe and Ito's palette, which stays distinct under color blindness.
constexpr std::array<std::string_view, 6> kColors = {"#0072b2", "#d55e00", "#009e73",
                                                     "#cc79a7", "#e69f00", "#56b4e9"};

struct LinearAxis {
  double step = 1;
  int step_count = 1;

  [[nodiscard]] double get_fraction(double value) const { return value / (step * step_count); }
};

/// Covers 0 to `max_value` in at most 6 steps of 1, 2 or 5 times a power of ten.
LinearAxis make_axis(double max_value) {
  if (max_value <= 0) return {};
  double step = std::pow(10, std::floor(std::log10(max_value / 6)));
  for (const double factor : {2.0, 2.5, 2.0}) {
    if (max_value / step > 6) step *= factor;
  }
  return {step, static_cast<int>(std::ceil(max_value / step))};
}

std::string format_grid_line(double y, double value) {
  return fmt::format(
      R"(<path class="grid" d="M{} {:.1f}H{}"/><text x="{}" y="{:.1f}" text-anchor="end">{:g}</text>)",
      kLeft, y, kRight, kLeft - 6, y + 4, value);
}

std::string format_legend_entry(std::size_t index, std::string_view color, std::string_view name) {
  const std::size_t row = index / kLegendColumnCount;
  const std::size_t x = 16 + index % kLegendColumnCount * (kChartWidth / kLegendColumnCount - 4);
  const double y = kBottom + 52 + 16 * static_cast<double>(row);
  return fmt::format(
      R"(<path stroke="{}" stroke-width="4" d="M{} {}h10"/><text x="{}" y="{}">{}</text>)", color,
      x, y - 4, x + 13, y, escape_html(name));
}

std::string format_chart(const Chart& chart) {
  ChartPoint limit{chart.marker_x.value_or(0), 0};
  for (const ChartSeries& series : chart.series) {
    for (const ChartPoint& point : series.points)
      limit = {std::max(limit.x, point.x), std::max(limit.y, point.y)};
  }
  const LinearAxis x_axis = make_axis(limit.x);
  const LinearAxis y_axis = make_axis(limit.y);
  const auto get_x = [&](double value) {
    return kLeft + (kRight - kLeft) * x_axis.get_fraction(value);
  };
  const auto get_y = [&](double value) {
    const double fraction =
        chart.is_logarithmic
            ? std::log10(std::max(value / kMinLogarithmicValue, 1.0)) / kLogarithmicDecadeCount
            : y_axis.get_fraction(value);
    return kBottom - (kBottom - kTop) * fraction;
  };

  std::string svg = fmt::format(R"(<text class="title" x="{}" y="{}">{}</text>)", kLeft, kTop - 14,
                                escape_html(chart.title));
  const int y_step_count =
      chart.is_logarithmic ? static_cast<int>(kLogarithmicDecadeCount) : y_axis.step_count;
  for (int step = 0; step <= y_step_count; ++step) {
    const double value =
        chart.is_logarithmic ? kMinLogarithmicValue * std::pow(10, step) : step * y_axis.step;
    svg += format_grid_line(get_y(value), value);
  }
  for (int step = 0; step <= x_axis.step_count; ++step) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g}</text>)",
                       get_x(step * x_axis.step), kBottom + 16, step * x_axis.step);
  }
  svg += fmt::format(R"(<text x="{}" y="{}" text-anchor="middle">{}</text>)", (kLeft + kRight) / 2,
                     kBottom + 34, escape_html(chart.x_label));
  if (chart.marker_x) {
    svg += fmt::format(R"(<path class="marker" d="M{:.1f} {}V{}"/>)", get_x(*chart.marker_x), kTop,
                       kBottom);
  }
  for (std::size_t index = 0; index < chart.series.size(); ++index) {
    const std::string_view color = kColors[index % kColors.size()];
    svg += fmt::format(R"(<polyline stroke="{}" points=")", color);
    for (const ChartPoint& point : chart.series[index].points)
      svg += fmt::format("{:.1f},{:.1f} ", get_x(point.x), get_y(point.y));
    svg += R"("/>)" + format_legend_entry(index, color, chart.series[index].name);
  }
  return svg;
}

}  // namespace

std::string format_charts(const std::vector<Chart>& charts) {
  std::string groups;
  for (std::size_t index = 0; index < charts.size(); ++index) {
    groups += fmt::format("<g transform=\"translate({} {})\">{}</g>\n",
                          index % kColumnCount * kChartWidth, index / kColumnCount * kChartHeight,
                          format_chart(charts[index]));
  }
  return fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" width="{0}" height="{1}" viewBox="0 0 {0} {1}" role="img">)"
      R"(<style>{2}</style><rect width="{0}" height="{1}" fill="white"/>{3}</svg>)",
      kColumnCount * kChartWidth, (charts.size() + kColumnCount - 1) / kColumnCount * kChartHeight,
      kStyle, groups);
}

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(std::string(text),
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

}  // namespace roamlink::sim
