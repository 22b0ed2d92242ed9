#include "server/registry_service/operator_exchange.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "server/registry_service/wait_for_input.h"

namespace roamlink {
namespace {

constexpr Duration kRetryInterval = 50ms;
constexpr unsigned kMaxProbeDoublingCount = 2;
/// After the first reply, the timeout is at least this many round trips, and for jobs this many
/// retry intervals.
constexpr int kTimeoutRttCount = 3;
constexpr int kTimeoutRetryCount = 6;
constexpr std::size_t kMaxRequestCountPerServer = 64;
/// The other servers get the map from these, or wait for their turn.
constexpr std::size_t kMaxUploadCount = 3;

std::optional<std::uint64_t> find_request_id(const ReplicationMessage& message) {
  return std::visit(
      [](const auto& fields) -> std::optional<std::uint64_t> {
        if constexpr (requires { fields.request_id; }) return fields.request_id;
        return std::nullopt;
      },
      message);
}

}  // namespace

OperatorExchange::OperatorExchange(const ServerIdentity& identity,
                                   std::span<const ServerInfo> servers, PortSockets sockets,
                                   Duration timeout)
    : infos_(servers),
      servers_(servers.size()),
      sockets_(std::move(sockets)),
      pool_(std::make_shared<const ServerIdentity>(identity)),
      transport_(pool_, kOperatorId, sockets_, random_, drop_counters_),
      map_exchange_(pool_, transport_),
      timeout_(timeout),
      start_time_(read_clock()),
      deadline_(start_time_ + timeout),
      window_(kMaxRequestCountPerServer * servers.size()),
      next_request_id_(generate_random<std::uint64_t>(random_) / 2) {}

void OperatorExchange::poll_servers(
    const ReplicationMessage& request,
    absl::FunctionRef<bool(std::size_t, const ReplicationMessage&)> handle_reply) {
  std::vector<bool> is_complete(servers_.size());
  TimePoint retry_time = kDistantPast;
  while (read_clock() < deadline_ && std::ranges::count(is_complete, false) > 0) {
    if (read_clock() >= retry_time) {
      for (std::size_t server = 0; server < servers_.size(); ++server) {
        if (!is_complete[server]) send_request(server, request);
      }
      retry_time = read_clock() + std::max(kRetryInterval, first_rtt_.value_or(0ms) / 2);
    }
    receive_messages(retry_time, [&](std::size_t server, const auto&, const auto& message) {
      if (handle_reply(server, message)) is_complete[server] = true;
    });
  }
}

void OperatorExchange::run_jobs(std::span<const Job> jobs, RequestFactory make_request,
                                ReplyHandler handle_reply) {
  for (const Job& job : jobs) {
    servers_[job.server].ready_jobs.push_back(jobs_.size());
    jobs_.push_back({job});
  }
  incomplete_job_count_ = jobs.size();
  while (read_clock() < deadline_ && incomplete_job_count_ > 0) {
    expire_attempts(read_clock());
    receive_messages(send_job_requests(make_request, read_clock()),
                     [&](std::size_t server, const auto& header, const auto& message) {
                       handle_job_reply(server, header, message, handle_reply);
                     });
  }
}

void OperatorExchange::send_request(std::size_t server, const ReplicationMessage& message) {
  const ServerInfo& info = infos_[server];
  for (const SocketAddress& base_address : info.addresses) {
    const SocketAddress address = base_address.with_port(info.get_port(ServerPort::kReplication));
    if (servers_[server].address.value_or(address) == address) {
      transport_.send_reply({.remote = address}, info.id, message);
    }
  }
}

TimePoint OperatorExchange::send_job_requests(RequestFactory make_request, TimePoint now) {
  TimePoint timeout = kNever;
  for (Server& server : servers_) {
    if (!server.is_silent || server.ready_jobs.empty()) continue;
    if (now >= server.probe_time) {
      start_attempt(server, make_request, now);
      server.probe_time = now + get_retry_interval(server) *
                                    (1 << std::min(server.probe_count++, kMaxProbeDoublingCount));
    }
    timeout = std::min(timeout, server.probe_time);
  }
  for (std::size_t idle_count = 0;
       idle_count < servers_.size() && in_flight_.size() < window_.get_size();) {
    Server& server = servers_[next_server_++ % servers_.size()];
    if (server.is_silent || server.ready_jobs.empty()) {
      ++idle_count;
      continue;
    }
    idle_count = 0;
    in_flight_[next_request_id_] = now + get_retry_interval(server);
    start_attempt(server, make_request, now);
    set_ready(server.ready_jobs.front(), false);
  }
  for (const auto& [request_id, expiry_time] : in_flight_) timeout = std::min(timeout, expiry_time);
  return timeout;
}

void OperatorExchange::start_attempt(Server& server, RequestFactory make_request, TimePoint now) {
  JobState& state = jobs_[server.ready_jobs.front()];
  const std::uint64_t request_id = next_request_id_++;
  attempts_[request_id] = {server.ready_jobs.front(), now};
  state.request_ids.push_back(request_id);
  send_request(state.job.server, make_request(state.job, request_id));
}

void OperatorExchange::expire_attempts(TimePoint now) {
  std::erase_if(in_flight_, [&](const auto& entry) {
    if (now < entry.second) return false;
    const Attempt& attempt = attempts_.at(entry.first);
    Server& server = servers_[jobs_[attempt.job].job.server];
    server.is_silent = server.reply_time <= attempt.send_time;
    window_.handle_loss(now - attempt.send_time, now);
    set_ready(attempt.job, true);
    return true;
  });
}

void OperatorExchange::handle_job_reply(std::size_t server_index, const ReplicationHeader& header,
                                        const ReplicationMessage& message,
                                        ReplyHandler handle_reply) {
  const auto is_to_server = [&](const auto& entry) {
    return jobs_[entry.second.job].job.server == server_index;
  };
  const std::optional<std::uint64_t> request_id = find_request_id(message);
  const auto entry =
      request_id ? attempts_.find(*request_id) : std::ranges::find_if(attempts_, is_to_server);
  if (entry == attempts_.end() || !is_to_server(*entry)) return;
  const Attempt attempt = entry->second;
  JobState& state = jobs_[attempt.job];
  const JobStatus status = handle_reply(state.job, header, message);
  if (status == JobStatus::kUnanswered) return;

  const TimePoint now = read_clock();
  Server& server = servers_[server_index];
  // Karn's algorithm: a reply without an id may belong to any attempt of a repeated request.
  if (request_id || state.request_ids.size() == 1) {
    const Duration rtt = now - attempt.send_time;
    server.rtt.add_sample(rtt);
    server.min_rtt = std::min(server.min_rtt, rtt);
    window_.handle_reply(rtt, server.min_rtt, now);
  }
  server.reply_time = now;
  server.is_silent = false;
  server.probe_count = 0;
  for (const std::uint64_t id : std::exchange(state.request_ids, {})) {
    attempts_.erase(id);
    in_flight_.erase(id);
  }
  set_ready(attempt.job, status != JobStatus::kComplete);
  if (status == JobStatus::kComplete) --incomplete_job_count_;
  if (status != JobStatus::kPending || !std::exchange(state.was_pending, true)) {
    deadline_ = now + std::max(timeout_, kTimeoutRetryCount * get_retry_interval(server));
  }
}

void OperatorExchange::set_ready(std::size_t job, bool is_ready) {
  if (std::exchange(jobs_[job].is_ready, is_ready) == is_ready) return;
  std::deque<std::size_t>& ready_jobs = servers_[jobs_[job].job.server].ready_jobs;
  if (is_ready) {
    ready_jobs.push_back(job);
  } else {
    ready_jobs.erase(std::ranges::find(ready_jobs, job));
  }
}

Duration OperatorExchange::get_retry_interval(const Server& server) const {
  const Duration rtt = server.rtt.has_sample() ? server.rtt.get_mean() : first_rtt_.value_or(0ms);
  return rtt + std::max({kRetryInterval, rtt / 2, 4 * server.rtt.get_deviation()});
}

void OperatorExchange::receive_messages(TimePoint deadline, MessageHandler handle_message) {
  sockets_.flush_datagrams();
  wait_for_input(sockets_.get_descriptors(), std::min(deadline, deadline_));
  while (sockets_.receive_datagrams(batch_, [&](const Route& route, auto payload, Duration) {
    handle_datagram(route, payload, handle_message);
  }) && read_clock() < deadline_) {
  }
}

void OperatorExchange::handle_datagram(const Route& route, MutableByteView payload,
                                       MessageHandler handle_message) {
  std::vector<ReplicationMessage> messages;
  const std::optional<ReplicationHeader> header = transport_.open_datagram(payload, messages);
  if (!header || messages.empty()) return;
  const auto has_source = [&](const ServerInfo& info) {
    return std::ranges::any_of(info.addresses, [&](const SocketAddress& address) {
      return address.with_port(info.get_port(ServerPort::kReplication)) == route.remote;
    });
  };
  // Conflicting maps may give one id to two servers. A server may also answer from another address.
  auto info = std::ranges::find_if(infos_, [&](const ServerInfo& each) {
    return (each.id == kAnyServerId || each.id == header->sender) && has_source(each);
  });
  if (info == infos_.end()) info = std::ranges::find(infos_, header->sender, &ServerInfo::id);
  if (info == infos_.end()) return;
  const std::size_t index = info - infos_.begin();
  Server& server = servers_[index];
  if (!server.address && has_source(*info)) server.address = route.remote;
  const TimePoint now = read_clock();
  if (!first_rtt_) {
    first_rtt_ = now - start_time_;
    timeout_ = std::max(timeout_, kTimeoutRttCount * *first_rtt_);
    record_progress(now);
  }
  const auto* request = std::get_if<replication::MapRequest>(&messages.front());
  if (request == nullptr) return handle_message(index, *header, messages.front());
  if (admit_upload(server, request->range.offset, now)) {
    std::ignore = map_exchange_.handle_datagram(route, *header, messages, now);
  }
}

bool OperatorExchange::admit_upload(Server& server, std::uint64_t offset, TimePoint now) {
  const auto is_uploading = [&](const Server& each) {
    return each.upload_time + 2 * get_retry_interval(each) > now;
  };
  if (!is_uploading(server) &&
      std::cmp_greater_equal(std::ranges::count_if(servers_, is_uploading), kMaxUploadCount)) {
    return false;
  }
  // A server repeats its request whenever it hears of the epoch, also while the chunk is in flight.
  if (offset == server.upload_offset && server.upload_time + first_rtt_.value_or(0ms) > now) {
    return false;
  }
  if (server.upload_time == kDistantPast || offset > server.max_upload_offset) record_progress(now);
  server.max_upload_offset = std::max(server.max_upload_offset, offset);
  server.upload_offset = offset;
  server.upload_time = now;
  return true;
}

}  // namespace roamlink
