#include "sim/report/html_report.h"

#include <fmt/format.h>

#include "sim/report/json_report.h"
#include "sim/report/run_charts.h"
#include "sim/report/text_report.h"

namespace roamlink::sim {
namespace {

constexpr std::size_t kWorstSampleCount = 3;
constexpr std::string_view kStyle = R"(
body{font:15px/1.45 system-ui,sans-serif;color:#1c2430;max-width:1180px;margin:2em auto;padding:0 1em}
svg{width:100%;height:auto}
table{border-collapse:collapse}td,th{padding:3px 14px;text-align:right;border-bottom:1px solid #e2e6ea}
td:first-child,th:first-child{text-align:left}pre{overflow-x:auto;font-size:12px}
.passed{color:#00784f}.failed{color:#c1272d})";

std::string format_metric_table(const Json& summary_json) {
  std::string rows = "<tr><th>Metric<th>Count<th>p50<th>p99<th>Maximum or value";
  for (const auto& [name, value] : summary_json.items()) {
    if (value.contains("p99") && value["count"] > 0) {
      rows += fmt::format("<tr><td>{}<td>{}<td>{:.4g}<td>{:.4g}<td>{:.5g}", name,
                          value["count"].dump(), value["p50"].get<double>(),
                          value["p99"].get<double>(), value["max"].get<double>());
    } else if (value.is_number_float()) {
      rows += fmt::format("<tr><td>{}<td><td><td><td>{:.5g}", name, value.get<double>());
    }
  }
  return "<table>" + rows + "</table>";
}

std::string format_lines(const std::vector<std::string>& lines) {
  return fmt::format("<pre>{}</pre>", escape_html(fmt::format("{}", fmt::join(lines, "\n"))));
}

std::string format_verdict(const World& world, const Summary& summary) {
  const std::uint64_t count = summary.violations.get_total_count();
  if (count == 0) return R"(<p class="passed"><b>No violation of P1 to P5.</b></p>)";
  std::vector<std::string> lines;
  for (const Violation& violation : summary.violations.get_examples()) {
    lines.push_back(format_violation_text(format_violation_json(world, violation)));
  }
  return fmt::format(R"(<p class="failed"><b>{} violations.</b></p>{})", count,
                     format_lines(lines));
}

}  // namespace

std::string format_html_report(const World& world, const RunRecord& record, const Summary& summary,
                               const Json& summary_json, std::string_view method) {
  std::string stream_rows;
  for (const auto& [name, count] : summary.stream_counts)
    stream_rows += fmt::format("<tr><td>{}<td>{}", name, count);
  return fmt::format(
      R"(<!doctype html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width"><title>{0}</title><style>{1}</style>
<h1>{0}</h1><p>{2}</p><p>{13}: {3} phones, {4} calls, {5} transfers, {6} servers, seed {7}.</p>
{8}{9}<h2>Metrics</h2>{10}<h2>Streams by class</h2><table>{11}</table>
<h2>Worst samples</h2>{12}</html>
)",
      escape_html(world.scenario.name), kStyle, escape_html(world.scenario.description),
      world.phones.size(), world.calls.size(), world.transfers.size(), world.servers.size(),
      world.seed, format_verdict(world, summary),
      format_charts(make_run_charts(world, record, summary)), format_metric_table(summary_json),
      stream_rows, format_lines(format_worst_samples({&world, 1}, summary, kWorstSampleCount)),
      method);
}

}  // namespace roamlink::sim
