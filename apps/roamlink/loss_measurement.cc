#include "loss_measurement.h"

#include <algorithm>
#include <cmath>

namespace roamlink {
namespace {

/// A loss of 20% then measures 5% or less in one of two measurements once in 25,000 times.
constexpr int kProbeCount = 100;
/// The interval of voice frames. The link probes take 38 kbit/s, which is less than a call.
constexpr std::chrono::milliseconds kProbeInterval{20};
/// Added to two round trips, for the last probe to return.
constexpr std::chrono::milliseconds kReplyMargin{200};
/// Lets the Endpoint try each of a link's relays.
constexpr std::chrono::seconds kRelaySearchTimeout{3};
constexpr std::chrono::milliseconds kRelaySearchInterval{100};

/// Sends each of `requests` `kProbeCount` times. Returns how often each was answered with true.
Result<std::vector<int>> repeat_requests(DeviceSession& session,
                                         const std::vector<Json>& requests) {
  std::vector<int> sent_counts(requests.size());
  for (int round = 0; round < kProbeCount && !requests.empty(); ++round) {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const Result<Json> is_sent = session.execute_request(requests[index]);
      if (!is_sent) {
        return tl::unexpected(is_sent.error());
      }
      sent_counts[index] += *is_sent ? 1 : 0;
    }
    std::this_thread::sleep_for(kProbeInterval);
  }
  return sent_counts;
}

double round_ratio(double ratio) { return std::max(0.0, std::round(100 * ratio) / 100); }

/// Returns by how much the counter `key` grew over the paths of a peer's status.
double sum_increases(const Json& before, const Json& after, const char* key) {
  double sum = 0;
  for (const Json& path : after.at("paths")) {
    const Json& earlier_paths = before.at("paths");
    const auto earlier =
        std::find_if(earlier_paths.begin(), earlier_paths.end(), [&](const Json& other) {
          return other.at("link") == path.at("link") && other.at("remote") == path.at("remote") &&
                 other.at("remote_link") == path.at("remote_link");
        });
    const double earlier_count =
        earlier == earlier_paths.end() ? 0 : earlier->at(key).get<double>();
    sum += std::max(0.0, path.at(key).get<double>() - earlier_count);
  }
  return sum;
}

/// Returns how many probes on `link` have returned between its status and the later `status`.
std::optional<double> count_returned_probes(const Json& link, const Json& status) {
  for (const Json& current : status.at("links")) {
    if (current.at("id") == link.at("id")) {
      return current.at("returned_probe_count").get<double>() -
             link.at("returned_probe_count").get<double>();
    }
  }
  return std::nullopt;
}

bool has_relay(const Json& link) { return !link.at("server_rtt_ms").is_null(); }

Json make_probe_request(const Json& link) {
  return {
      {"command", "send_mtu_probe"}, {"link", link.at("id")}, {"packet_size", kMinMtuProbeSize}};
}

/// Returns the status once the probes on `links` have had time to return.
Result<Json> wait_for_replies(DeviceSession& session, const Json& links) {
  double max_rtt_ms = 0;
  for (const Json& link : links) {
    max_rtt_ms = std::max(max_rtt_ms, has_relay(link) ? link.at("server_rtt_ms").get<double>() : 0);
  }
  std::this_thread::sleep_for(kReplyMargin + 2 * convert_seconds(max_rtt_ms / 1000));
  return session.execute_request({{"command", "status"}});
}

/// Probes each of `links` until a relay answers, so that a stopped server or a new NAT mapping does
/// not count as loss. Returns the later status.
Result<Json> find_working_relays(DeviceSession& session, const Json& links) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kRelaySearchTimeout;
  for (bool is_searching = true; is_searching && std::chrono::steady_clock::now() < deadline;) {
    Result<Json> status = session.execute_request({{"command", "status"}});
    is_searching = false;
    for (const Json& link : links) {
      if (status && has_relay(link) && count_returned_probes(link, *status) == 0) {
        is_searching = true;
        if (Result<Json> is_sent = session.execute_request(make_probe_request(link)); !is_sent) {
          return is_sent;
        }
      }
    }
    if (!status) {
      return status;
    }
    std::this_thread::sleep_for(kRelaySearchInterval);
  }
  return wait_for_replies(session, links);
}

Result<Json> measure_loss_ratios(DeviceSession& session, Json links) {
  std::vector<Json*> probed_links;
  std::vector<Json> requests;
  for (Json& link : links) {
    link["loss_ratio"] = nullptr;
    if (has_relay(link)) {
      probed_links.push_back(&link);
      requests.push_back(make_probe_request(link));
    }
  }
  return repeat_requests(session, requests).and_then([&](const std::vector<int>& sent_counts) {
    return wait_for_replies(session, links).and_then([&](const Json& status) {
      for (std::size_t index = 0; index < probed_links.size(); ++index) {
        Json& link = *probed_links[index];
        const std::optional<double> returned_count = count_returned_probes(link, status);
        if (returned_count && sent_counts[index] > 0) {
          link["loss_ratio"] = round_ratio(1 - *returned_count / sent_counts[index]);
        }
      }
      return Result<Json>(tl::in_place, std::move(links));
    });
  });
}

Result<Json> measure_at_working_relays(DeviceSession& session, const Json& links) {
  return find_working_relays(session, links).and_then([&](const Json& status) {
    return measure_loss_ratios(session, status.at("links"));
  });
}

bool has_loss(const Json& link) { return link.at("loss_ratio") > 0; }

/// Returns `later_links`, each with the lower of its loss ratios in the two measurements.
Json select_lower_ratios(const Json& earlier_links, Json later_links) {
  for (Json& later : later_links) {
    for (const Json& earlier : earlier_links) {
      const Json& ratio = earlier.at("loss_ratio");
      if (earlier.at("id") == later.at("id") && !ratio.is_null() &&
          ratio < later.at("loss_ratio")) {
        later["loss_ratio"] = ratio;
      }
    }
  }
  return later_links;
}

}  // namespace

Result<Json> add_loss_ratios(DeviceSession& session, const Json& links) {
  Result<Json> first = measure_at_working_relays(session, links);
  if (!first || std::none_of(first->begin(), first->end(), has_loss)) return first;
  // A relay that stopped or paused during the measurement is not probed again, or has resumed.
  return session.execute_request({{"command", "status"}})
      .and_then([&](const Json& status) {
        return measure_at_working_relays(session, status.at("links"));
      })
      .map([&](Json second) { return select_lower_ratios(*first, std::move(second)); });
}

Json find_peer_status(const Json& status, const std::string& name) {
  const Json& peers = status.at("peers");
  const auto peer = std::find_if(peers.begin(), peers.end(),
                                 [&](const Json& entry) { return entry.at("name") == name; });
  return peer == peers.end() ? Json() : *peer;
}

Result<Json> add_peer_loss_ratio(DeviceSession& session, const Json& peer) {
  const Json request{{"command", "send_probe_frame"}};
  return repeat_requests(session, std::vector(1, request))
      .and_then([&](const auto& /*sent_counts*/) {
        return session.execute_request({{"command", "status"}});
      })
      .and_then([&](const Json& status) {
        Json current = find_peer_status(status, peer.at("name"));
        if (!current.is_null()) {
          const double packet_count = sum_increases(peer, current, "packets");
          current["loss_ratio"] =
              packet_count > 0
                  ? round_ratio(sum_increases(peer, current, "lost_packets") / packet_count)
                  : 1;
        }
        return Result<Json>(tl::in_place, std::move(current));
      });
}

}  // namespace roamlink
