#pragma once

#include <algorithm>
#include <thread>

#include "common/program.h"

namespace roamlink::sim {

void add_run_command(CLI::App& program);
void add_fuzz_command(CLI::App& program);

/// Adds `--threads`, whose default is the number of cores. `thread_count` must outlive the parse.
inline void add_threads_option(CLI::App& command, std::size_t& thread_count) {
  constexpr int kMaxThreadCount = 1024;
  thread_count = std::max(1U, std::thread::hardware_concurrency());
  command.add_option("--threads", thread_count, "Threads to use; the result does not depend on it")
      ->check(CLI::Range(1, kMaxThreadCount));
}

}  // namespace roamlink::sim
