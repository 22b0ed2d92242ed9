#include "sim/load/shards/coordinator.h"

#include <fmt/format.h>
#include <httplib.h>

#include "base/random.h"
#include "crypto/random_sources.h"
#include "platform/io/clock.h"
#include "platform/io/file_descriptor.h"
#include "platform/io/native_address.h"
#include "sim/load/shards/archive.h"

namespace roamlink::load {
namespace {

constexpr const char* kContentType = "application/octet-stream";
constexpr int kConflictStatus = 409;
/// Each shard blocks one thread. These serve a shard too many, which must get its refusal.
constexpr std::size_t kSpareThreadCount = 4;

}  // namespace

Result<std::unique_ptr<Coordinator>> Coordinator::start(const SocketAddress& host,
                                                        std::size_t shard_count) {
  auto coordinator = std::make_unique<Coordinator>(shard_count);
  httplib::Server& server = *coordinator->server_;
  int listener = -1;
  server.set_socket_options([&listener](int descriptor) {
    listener = descriptor;
    // Connections of the previous run may be in TIME_WAIT.
    set_socket_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  });
  const bool is_bound = server.bind_to_port(format_ip_address(host), host.get_port());
  server.set_socket_options(nullptr);
  // All shards connect at the same moment, and the library's backlog is 5.
  if (!is_bound || listen(listener, SOMAXCONN) != 0) {
    return make_error(ErrorCode::kIo, fmt::format("cannot listen on {}", host.to_string()));
  }
  coordinator->address_ = read_local_address(listener).value();
  coordinator->thread_ = std::jthread([&server] { server.listen_after_bind(); });
  // `stop` has no effect before this.
  while (!server.is_running()) std::this_thread::yield();
  return coordinator;
}

Coordinator::Coordinator(std::size_t shard_count)
    : shard_count_(shard_count), server_(std::make_unique<httplib::Server>()) {
  SystemRandom random;
  token_ = fmt::format("{:016x}", generate_random<std::uint64_t>(random));
  server_->new_task_queue = [shard_count] {
    return new httplib::ThreadPool(shard_count + kSpareThreadCount);
  };
  server_->set_tcp_nodelay(true).set_read_timeout(kStepTimeout).set_write_timeout(kStepTimeout);
  // Also limits the wait for a request's first byte, which the other shards' records can delay.
  server_->set_keep_alive_timeout(kStepTimeout.count());
  server_->Get(fmt::format("/{}/clock", token_), [](const auto&, httplib::Response& response) {
    response.set_content(encode_message(read_clock()), kContentType);
  });
  server_->Post(fmt::format(R"(/{}/(share|collect)/(\d+)/(\d+))", token_),
                [this](const httplib::Request& request, httplib::Response& response) {
                  handle_step(request, response);
                });
  server_->Post(fmt::format(R"(/{}/leave/(\d+))", token_), [this](const httplib::Request& request,
                                                                  httplib::Response&) {
    fail_steps(fmt::format("shard {} has ended; see its output", request.matches[1].str()));
  });
}

Coordinator::~Coordinator() {
  fail_steps("shard 0 has ended; see its output");
  server_->stop();
}

void Coordinator::handle_step(const httplib::Request& request, httplib::Response& response) {
  const std::size_t index = std::stoul(request.matches[3]);
  const bool is_shared = request.matches[1] == "share";
  std::unique_lock lock(mutex_);
  Step& step = steps_[request.matches[2]];
  if (const Result<void> result = wait_for_step(lock, step, index, request.body); !result) {
    response.status = kConflictStatus;
    response.set_content(result.error().message, "text/plain");
    return;
  }
  std::vector<std::string> messages;
  if (is_shared || index == 0) {
    for (auto& [sender, message] : step) {
      messages.push_back(is_shared ? message : std::exchange(message, {}));
    }
  }
  lock.unlock();
  response.set_content(encode_message(messages), kContentType);
}

Result<void> Coordinator::wait_for_step(std::unique_lock<std::mutex>& lock, Step& step,
                                        std::size_t index, const std::string& message) {
  if (index >= shard_count_ || !step.emplace(index, message).second) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("the run has {} shards and no vacancy for shard {}; give each "
                                  "shard its own INDEX and the same COUNT",
                                  shard_count_, index));
  }
  has_changed_.notify_all();
  const auto is_complete = [&] { return step.size() == shard_count_; };
  has_changed_.wait_for(lock, kStepTimeout, [&] { return is_complete() || failure_; });
  if (is_complete()) return {};
  std::size_t missing_index = 0;
  while (step.contains(missing_index)) ++missing_index;
  return make_error(ErrorCode::kUnavailable,
                    failure_.value_or(fmt::format("shard {} did not report within {} s",
                                                  missing_index, kStepTimeout.count())));
}

void Coordinator::fail_steps(std::string reason) {
  const std::scoped_lock lock(mutex_);
  if (!failure_) failure_ = std::move(reason);
  has_changed_.notify_all();
}

}  // namespace roamlink::load
