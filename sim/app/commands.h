#pragma once

#include <algorithm>
#include <atomic>
#include <thread>

#include "common/core_count.h"
#include "common/program.h"

namespace roamlink::sim {

void add_run_command(CLI::App& program);
void add_fuzz_command(CLI::App& program);

/// Adds `--threads`, whose default is the number of cores. `thread_count` must outlive the parse.
inline void add_threads_option(CLI::App& command, std::size_t& thread_count) {
  constexpr int kMaxThreadCount = 1024;
  thread_count = count_usable_cores();
  command.add_option("--threads", thread_count, "Threads to use; the result does not depend on it")
      ->check(CLI::Range(1, kMaxThreadCount));
}

/// Calls `run_task` for each index below `task_count`. A thread stops at its first error. Returns
/// one of the errors, if there was any.
inline Result<void> run_in_parallel(std::uint64_t task_count, std::size_t thread_count,
                                    const std::function<Result<void>(std::uint64_t)>& run_task) {
  std::atomic<std::uint64_t> next_index = 0;
  std::vector<Result<void>> outcomes(std::min<std::uint64_t>(thread_count, task_count));
  {
    std::vector<std::jthread> threads;
    for (Result<void>& outcome : outcomes) {
      threads.emplace_back([&] {
        for (std::uint64_t index = next_index++; index < task_count && outcome;
             index = next_index++) {
          outcome = run_task(index);
        }
      });
    }
  }
  const auto failure = std::ranges::find(outcomes, false, &Result<void>::has_value);
  return failure == outcomes.end() ? Result<void>() : *failure;
}

}  // namespace roamlink::sim
