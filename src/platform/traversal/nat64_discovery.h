#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/time_util.h"
#include "platform/io/background_runner.h"
#include "platform/traversal/server_authentication.h"
#include "platform/traversal/server_index.h"

namespace roamlink {

/// Finds the NAT64 prefix through DNS (RFC 7050), in the background. Used only on its loop's
/// thread.
///
/// DNS is not trusted. A prefix is adopted only if a server authenticates through it, and none does
/// through the current one.
class Nat64Discovery {
 public:
  using Listener = std::function<void(const Nat64Prefix& prefix)>;

  Nat64Discovery(EventLoop& loop, std::shared_ptr<const DeviceIdentity> identity,
                 Listener listener);

  /// `translator` gives the current addresses of the servers that have moved.
  void set_servers(std::shared_ptr<const ServerIndex> servers, AddressTranslator translator);
  /// Queries DNS, with retries, if a link uses NAT64. Any changed link may be the resolver's.
  void set_links(std::vector<OpenLink> links);
  /// No server answers on `link`, so its prefix may be wrong.
  void handle_unanswered_link(const OpenLink& link);
  /// Queries DNS once, if a link uses NAT64.
  void query_prefix();

 private:
  /// Concurrent handshakes through the prefix that was current and through a discovered one.
  struct Comparison {
    Nat64Prefix previous;
    Nat64Prefix candidate;
    /// The previous prefix is that of another network or gets no answers, so its timeout is not
    /// awaited.
    bool is_previous_in_doubt = false;
    bool has_previous_answered = false;
    bool has_candidate_answered = false;
    std::size_t pending_count = 0;
    /// Another answer of DNS that has arrived meanwhile.
    std::optional<Nat64Prefix> next_candidate;
  };

  void restart_queries();
  void retry_query();
  void handle_answer(const Nat64Prefix& prefix);
  void start_handshake(const ServerInfo& server, const SocketAddress& address,
                       const Nat64Prefix& prefix);
  void handle_handshake(const Nat64Prefix& prefix, bool is_authentic);

  Listener listener_;
  std::shared_ptr<const ServerIndex> servers_;
  AddressTranslator translator_;
  NetworkSnapshot network_;  ///< With only the links that use NAT64.
  /// Identifies `network_.links`, so that results for earlier links are ignored.
  std::uint64_t link_generation_ = 0;
  /// When all of `network_.links` were last replaced, or the only one was unanswered.
  TimePoint doubt_time_ = kDistantPast;
  Duration retry_interval_{};
  std::size_t running_query_count_ = 0;
  std::optional<Comparison> comparison_;
  /// Advances after each comparison without an answer, so that dead servers are passed over.
  std::size_t server_offset_ = 0;
  BackgroundRunner runner_;
  Timer retry_timer_;
};

}  // namespace roamlink
