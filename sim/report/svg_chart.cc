#include "sim/report/svg_chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace roamlink::sim {
namespace {

// The plot area within a view box of 560 by 280.
constexpr double kLeft = 56;
constexpr double kRight = 536;
constexpr double kTop = 10;
constexpr double kBottom = 240;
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

}  // namespace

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

  std::string svg;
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
  std::string legend;
  for (std::size_t index = 0; index < chart.series.size(); ++index) {
    const std::string_view color = kColors[index % kColors.size()];
    svg += fmt::format(R"(<polyline stroke="{}" points=")", color);
    for (const ChartPoint& point : chart.series[index].points)
      svg += fmt::format("{:.1f},{:.1f} ", get_x(point.x), get_y(point.y));
    svg += R"("/>)";
    legend += fmt::format(R"(<span><i style="background:{}"></i>{}</span>)", color,
                          escape_html(chart.series[index].name));
  }
  return fmt::format(
      R"(<figure><figcaption>{}</figcaption><svg viewBox="0 0 560 280" role="img">{}</svg>)"
      R"(<div class="legend">{}</div></figure>)",
      escape_html(chart.title), svg, legend);
}

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(std::string(text),
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

}  // namespace roamlink::sim
