#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "crypto/random_sources.h"
#include "link/duration_estimator.h"
#include "registry/map_exchange.h"
#include "registry/request_window.h"
#include "server/registry_service/port_sockets.h"

namespace roamlink {

/// An operator's exchange of replication messages with some servers, which it also gives the map of
/// its identity. It ends when nothing has advanced for a timeout. A server is an index in
/// `servers`.
class OperatorExchange {
 public:
  /// A sequence of requests to one server, each of which follows the reply to the one before.
  struct Job {
    std::size_t server = 0;
    std::size_t index = 0;  ///< For the caller.
  };
  enum class JobStatus : std::uint8_t {
    kUnanswered,  ///< The message was not the expected reply.
    kPending,     ///< The server has yet to do it, so the request is repeated.
    kAdvanced,
    kComplete,
  };
  using RequestFactory = absl::FunctionRef<ReplicationMessage(Job, std::uint64_t request_id)>;
  using ReplyHandler =
      absl::FunctionRef<JobStatus(Job, const ReplicationHeader&, const ReplicationMessage&)>;

  /// `servers` must outlive this object. Those with the id `kAnyServerId` answer only map requests.
  OperatorExchange(const ServerIdentity& identity, std::span<const ServerInfo> servers,
                   PortSockets sockets, Duration timeout);

  /// Repeats `request` to each server until `handle_reply` has returned true for it.
  void poll_servers(
      const ReplicationMessage& request,
      absl::FunctionRef<bool(std::size_t server, const ReplicationMessage&)> handle_reply);
  /// Runs `jobs` as fast as the link allows without a queue. A reply without a request id answers
  /// the oldest request to its server, so such a server must have only one job.
  void run_jobs(std::span<const Job> jobs, RequestFactory make_request, ReplyHandler handle_reply);

 private:
  using MessageHandler =
      absl::FunctionRef<void(std::size_t, const ReplicationHeader&, const ReplicationMessage&)>;

  struct Server {
    std::optional<SocketAddress> address;  ///< The one from which it has answered.
    DurationEstimator rtt{{}, {}};
    Duration min_rtt = Duration::max();
    TimePoint reply_time = kDistantPast;
    std::deque<std::size_t> ready_jobs;
    /// A server that may be down gets one request at a time, outside the window.
    bool is_silent = true;
    TimePoint probe_time = kDistantPast;
    unsigned probe_count = 0;
    std::uint64_t upload_offset = 0;  ///< Of the last chunk of the map that it was sent.
    std::uint64_t max_upload_offset = 0;
    TimePoint upload_time = kDistantPast;
  };
  struct JobState {
    Job job;
    std::vector<std::uint64_t> request_ids;  ///< Of the attempts of its current request.
    bool is_ready = true;
    bool was_pending = false;
  };
  struct Attempt {
    std::size_t job = 0;
    TimePoint send_time;
  };

  void send_request(std::size_t server, const ReplicationMessage& message);
  /// Sends what is due, and returns when to call this again.
  TimePoint send_job_requests(RequestFactory make_request, TimePoint now);
  void start_attempt(Server& server, RequestFactory make_request, TimePoint now);
  void expire_attempts(TimePoint now);
  void handle_job_reply(std::size_t server, const ReplicationHeader& header,
                        const ReplicationMessage& message, ReplyHandler handle_reply);
  void set_ready(std::size_t job, bool is_ready);
  [[nodiscard]] Duration get_retry_interval(const Server& server) const;

  void receive_messages(TimePoint deadline, MessageHandler handle_message);
  void handle_datagram(const Route& route, MutableByteView payload, MessageHandler handle_message);
  /// Returns whether to answer the request of `server` for the map's chunk at `offset`.
  [[nodiscard]] bool admit_upload(Server& server, std::uint64_t offset, TimePoint now);
  void record_progress(TimePoint now) { deadline_ = std::max(deadline_, now + timeout_); }

  std::span<const ServerInfo> infos_;
  std::vector<Server> servers_;
  SystemRandom random_;
  DropCounters drop_counters_;
  PortSockets sockets_;
  PoolView pool_;
  PeerTransport transport_;
  MapExchange map_exchange_;
  ReceiveBatch batch_;
  Duration timeout_;
  TimePoint start_time_;
  TimePoint deadline_;
  std::optional<Duration> first_rtt_;  ///< The time until the first reply.

  RequestWindow window_;
  std::vector<JobState> jobs_;
  std::size_t incomplete_job_count_ = 0;
  std::size_t next_server_ = 0;
  std::uint64_t next_request_id_;
  std::map<std::uint64_t, Attempt> attempts_;     ///< By request id, until their job advances.
  std::map<std::uint64_t, TimePoint> in_flight_;  ///< The timeouts of those within the window.
};

}  // namespace roamlink
