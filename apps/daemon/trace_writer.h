#pragma once

#include <filesystem>
#include <optional>

#include "daemon/trace_recorder.h"
#include "platform/io/loop_thread.h"
#include "roamlink/endpoint.h"

namespace roamlink {

/// Samples an Endpoint on a thread of its own, and keeps an HTML page of the samples up to date.
class TraceWriter {
 public:
  TraceWriter(const Endpoint& endpoint, std::filesystem::path path);
  /// Writes the page a last time.
  ~TraceWriter();
  TraceWriter(const TraceWriter&) = delete;
  TraceWriter& operator=(const TraceWriter&) = delete;

  [[nodiscard]] TraceRecorder& get_recorder() { return recorder_; }

 private:
  void take_sample();
  void write_page();

  const Endpoint& endpoint_;
  std::filesystem::path path_;
  TraceRecorder recorder_;
  TimePoint next_write_time_;
  EventLoop loop_;
  Timer timer_{loop_, [this] { take_sample(); }};
  std::optional<LoopThread> thread_;
};

}  // namespace roamlink
