#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/time_util.h"
#include "roamlink/address.h"

namespace httplib {
class Server;
struct Request;
struct Response;
}  // namespace httplib

namespace roamlink::load {

/// How long a shard waits for the others at one step. The analysis of the peak takes about a
/// minute.
inline constexpr std::chrono::seconds kStepTimeout = 5min;

/// The HTTP server through which the shards of a run exchange messages. It runs in shard 0.
///
/// | Request, below /TOKEN      | Response                                                       |
/// | GET /clock                 | `read_clock()`                                                 |
/// | POST /share/STEP/INDEX     | When all shards have posted for STEP: their messages, by index |
/// | POST /collect/STEP/INDEX   | The same for shard 0, and no messages for the others           |
/// | POST /leave/INDEX          | None. Every step that is not complete fails.                   |
class Coordinator {
 public:
  /// Listens on a free port of `host`.
  [[nodiscard]] static Result<std::unique_ptr<Coordinator>> start(const SocketAddress& host,
                                                                  std::size_t shard_count);
  explicit Coordinator(std::size_t shard_count);
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;
  /// Completes the responses that are in progress.
  ~Coordinator();

  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  /// A random secret that every path begins with.
  [[nodiscard]] const std::string& get_token() const { return token_; }

 private:
  /// The messages of one step, by shard index.
  using Step = std::map<std::size_t, std::string>;

  void handle_step(const httplib::Request& request, httplib::Response& response);
  /// Adds the message of shard `index` and waits until `step` is complete.
  Result<void> wait_for_step(std::unique_lock<std::mutex>& lock, Step& step, std::size_t index,
                             const std::string& message);
  void fail_steps(std::string reason);

  std::size_t shard_count_;
  std::string token_;
  SocketAddress address_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::map<std::string, Step> steps_;
  std::optional<std::string> failure_;
  std::unique_ptr<httplib::Server> server_;
  std::jthread thread_;
};

}  // namespace roamlink::load
