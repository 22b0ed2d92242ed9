#include "loss_measurement.h"

#include <algorithm>
#include <cmath>

namespace roamlink {
namespace {

/// A loss of 20% then measures 5% or less once in 50,000 times.
constexpr int kProbeCount = 100;
/// The interval of voice frames. The link probes take 230 kbit/s.
constexpr std::chrono::milliseconds kProbeInterval{20};
/// Added to two round trips, for the last probe to return.
constexpr std::chrono::milliseconds kReplyMargin{200};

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

/// `link` is from before the probes, and `status` from after them.
Json compute_loss_ratio(const Json& link, const Json& status, int sent_count) {
  for (const Json& current : status.at("links")) {
    if (current.at("id") == link.at("id") && sent_count > 0) {
      const double returned_count = current.at("returned_probe_count").get<double>() -
                                    link.at("returned_probe_count").get<double>();
      return round_ratio(1 - returned_count / sent_count);
    }
  }
  return nullptr;
}

}  // namespace

Result<Json> add_loss_ratios(DeviceSession& session, Json links) {
  std::vector<Json*> probed_links;
  std::vector<Json> requests;
  double max_rtt_ms = 0;
  for (Json& link : links) {
    link["loss_ratio"] = nullptr;
    if (!link.at("server_rtt_ms").is_null()) {
      probed_links.push_back(&link);
      requests.push_back({{"command", "send_mtu_probe"},
                          {"link", link.at("id")},
                          {"packet_size", kMinMtuProbeSize}});
      max_rtt_ms = std::max(max_rtt_ms, link.at("server_rtt_ms").get<double>());
    }
  }
  return repeat_requests(session, requests).and_then([&](const std::vector<int>& sent_counts) {
    std::this_thread::sleep_for(kReplyMargin + 2 * convert_seconds(max_rtt_ms / 1000));
    return session.execute_request({{"command", "status"}}).and_then([&](const Json& status) {
      for (std::size_t index = 0; index < probed_links.size(); ++index) {
        Json& link = *probed_links[index];
        link["loss_ratio"] = compute_loss_ratio(link, status, sent_counts[index]);
      }
      return Result<Json>(tl::in_place, std::move(links));
    });
  });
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
          current["loss_ratio"] = round_ratio(sum_increases(peer, current, "lost_packets") /
                                              std::max(packet_count, 1.0));
        }
        return Result<Json>(tl::in_place, std::move(current));
      });
}

}  // namespace roamlink
