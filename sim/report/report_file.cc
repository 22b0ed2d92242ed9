#include "sim/report/report_file.h"

#include "platform/state/file_io.h"
#include "sim/report/html_report.h"
#include "sim/report/json_report.h"
#include "sim/report/run_charts.h"
#include "wire/byte_io.h"

namespace roamlink::sim {

void add_report_option(CLI::App& command, std::string& path) {
  command
      .add_option("--report", path,
                  "Writes a self-contained HTML report to this file, or its charts to a .svg file")
      ->type_name("FILE")
      ->check([](const std::string& text) {
        return CLI::ExistingDirectory(std::filesystem::absolute(text).parent_path().string());
      });
}

Result<void> write_report(const std::string& path, const World& world, const RunRecord& record,
                          const Summary& summary, std::string_view method) {
  const std::string contents =
      path.ends_with(".svg")
          ? format_charts(make_run_charts(world, record, summary))
          : format_html_report(world, record, summary, format_summary_json(world, summary), method);
  return write_file_atomically(path, as_byte_view(contents), kPublicFileMode)
      .map_error([](const Error& error) {
        return Error{ErrorCode::kIo, error.message};
      });
}

}  // namespace roamlink::sim
