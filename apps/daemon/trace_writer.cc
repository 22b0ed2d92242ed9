#include "daemon/trace_writer.h"

#include <spdlog/spdlog.h>

#include "common/timeline_page.h"
#include "platform/io/clock.h"
#include "platform/state/file_io.h"

namespace roamlink {
namespace {

/// Resolves a failover, which takes about 100 ms.
constexpr std::chrono::milliseconds kSampleInterval{50};
/// The most that a killed process's page lacks.
constexpr std::chrono::seconds kWriteInterval{5};

}  // namespace

TraceWriter::TraceWriter(const Endpoint& endpoint, std::filesystem::path path)
    : endpoint_(endpoint), path_(std::move(path)), recorder_(endpoint.get_name(), read_clock()) {
  timer_.set_deadline(read_clock());
  thread_.emplace(loop_, "roamlink-trace");
}

TraceWriter::~TraceWriter() {
  thread_.reset();
  write_page();
}

void TraceWriter::take_sample() {
  const TimePoint now = read_clock();
  recorder_.record_status(endpoint_.get_status(), endpoint_.list_transfers(), now);
  if (now >= next_write_time_) {
    write_page();
  }
  timer_.set_deadline(read_clock() + kSampleInterval);
}

void TraceWriter::write_page() {
  next_write_time_ = read_clock() + kWriteInterval;
  const std::string page = render_timeline_page(recorder_.build_timeline(read_clock()));
  write_file_atomically(path_, Bytes(page.begin(), page.end())).or_else([](const Error& error) {
    spdlog::warn("{}", escape_text(error.message));
  });
}

}  // namespace roamlink
