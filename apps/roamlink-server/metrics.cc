#include "metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <ctime>

namespace roamlink {
namespace {

/// Collects the values of one scrape. Values with the same name and labels add up.
class MetricList {
 public:
  void add_counter(const std::string& name, const std::string& help, std::uint64_t value,
                   const prometheus::Labels& labels = {}) {
    prometheus::BuildCounter()
        .Name("roamlink_" + name + "_total")
        .Help(help)
        .Register(registry_)
        .Add(labels)
        .Increment(static_cast<double>(value));
  }

  void add_gauge(const std::string& name, const std::string& help, std::uint64_t value,
                 const prometheus::Labels& labels = {}) {
    prometheus::BuildGauge()
        .Name("roamlink_" + name)
        .Help(help)
        .Register(registry_)
        .Add(labels)
        .Increment(static_cast<double>(value));
  }

  void add_process_time() {
    prometheus::BuildCounter()
        .Name("process_cpu_seconds_total")
        .Help("User and system CPU time.")
        .Register(registry_)
        .Add({})
        .Increment(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  }

  [[nodiscard]] std::string serialize() const {
    return prometheus::TextSerializer().Serialize(registry_.Collect());
  }

 private:
  prometheus::Registry registry_;
};

void add_drops(MetricList& metrics, const char* service,
               std::initializer_list<std::pair<const char*, std::uint64_t>> counts) {
  for (const auto& [cause, count] : counts) {
    metrics.add_counter("dropped_datagrams", "Datagrams that were dropped.", count,
                        {{"service", service}, {"cause", cause}});
  }
}

void add_registry_metrics(MetricList& metrics, const RegistryStatus& status) {
  const RegistryCounters& counters = status.counters;
  metrics.add_gauge("pool_map_epoch", "The epoch of the server's pool map.", status.epoch);
  metrics.add_gauge("registry_records", "Device records on this server.", status.record_count);
  metrics.add_gauge("registry_unmerged_servers",
                    "Servers from which this start has yet to recover.",
                    status.unmerged_servers.size());
  metrics.add_gauge("registry_unreachable_servers", "Servers with which replication has stalled.",
                    status.unreachable_servers.size());
  for (const auto& [version, count] : status.device_counts) {
    metrics.add_gauge("registry_devices", "Devices heard since the start, by highest wire version.",
                      count, {{"wire_version", std::to_string(version)}});
  }
  metrics.add_gauge("registry_storage_failed", "1 if the last commit failed.",
                    status.storage_error.empty() ? 0 : 1);
  metrics.add_counter("registry_commits", "Commits to the disk.", counters.commit_count);
  for (const auto& [outcome, count] :
       {std::pair{"handshake", counters.handshake_count},
        {"update", counters.update_count},
        {"lookup", counters.lookup_count},
        {"stale_lookup", counters.stale_lookup_count},
        {"refused", counters.refused_count},
        {"shed", counters.shed_count},
        {"unsupported_version", counters.unsupported_version_count}}) {
    metrics.add_counter("registry_requests", "Requests of devices.", count, {{"outcome", outcome}});
  }
  const DropCounters& drops = counters.dropped_datagrams;
  add_drops(metrics, "registry",
            {{"malformed", drops.malformed_count},
             {"unauthenticated", drops.unauthenticated_count},
             {"replayed", drops.replayed_count},
             {"rate_limited", drops.rate_limited_count}});
}

void add_relay_metrics(MetricList& metrics, const RelayStats& stats) {
  metrics.add_gauge("relay_threads", "Threads that forward.", 1);
  metrics.add_gauge("relay_devices", "Devices with a binding.", stats.device_count);
  metrics.add_gauge("relay_bindings", "Proven addresses of devices.", stats.binding_count);
  metrics.add_gauge("relay_flows", "Flows of media from speakers.", stats.flow_count);
  metrics.add_gauge("relay_downlinks", "Devices that have recently been sent packets.",
                    stats.downlink_count);
  metrics.add_counter("relay_received_datagrams", "Datagrams on the relay port.",
                      stats.received_count);
  metrics.add_counter("relay_sent_datagrams", "Datagrams from the relay port.", stats.sent_count);
  metrics.add_counter("relay_sent_bytes", "UDP payload from the relay port.",
                      stats.sent_byte_count);
  metrics.add_counter("relay_proofs", "Address proofs that were accepted.", stats.proof_count);
  metrics.add_counter("relay_stun_responses", "STUN responses from the relay port.",
                      stats.stun_response_count);
  metrics.add_counter("relay_flow_packets", "Flow packets and probes that were accepted.",
                      stats.flow_packet_count);
  metrics.add_counter("relay_flow_reports", "Flow reports to speakers.", stats.flow_report_count);
  metrics.add_counter("relay_link_reports", "Link reports of listeners that were accepted.",
                      stats.link_report_count);
  metrics.add_counter("relay_overdue_reports", "Accepted link reports of an overdue packet.",
                      stats.overdue_report_count);
  metrics.add_counter("relay_retransmitted_packets",
                      "Voice packets that were sent again on another link.",
                      stats.retransmitted_count);
  metrics.add_counter("relay_duplicate_packets", "Voice packets that had arrived before.",
                      stats.duplicate_count);
  add_drops(metrics, "relay",
            {{"malformed", stats.malformed_count},
             {"unauthenticated", stats.unauthenticated_count},
             {"replayed", stats.replayed_count},
             {"stale_report", stats.stale_report_count},
             {"undeliverable", stats.undeliverable_count},
             {"expired", stats.expired_count},
             {"overflow", stats.overflow_count}});
}

}  // namespace

std::string_view get_health_name(const ServerSnapshot& snapshot) {
  if (snapshot.is_removed) return "removed";
  if (!snapshot.registry.storage_error.empty()) return "storage_failed";
  if (snapshot.registry.is_recovering()) return "recovering";
  if (snapshot.registry.is_partitioned) return "partitioned";
  return snapshot.is_registry_port_blocked || snapshot.is_relay_port_blocked ? "port_blocked"
                                                                             : "ok";
}

std::string format_metrics(const ServerSnapshot& snapshot) {
  MetricList metrics;
  metrics.add_process_time();
  add_registry_metrics(metrics, snapshot.registry);
  for (const RelayStats& stats : snapshot.relay_threads) add_relay_metrics(metrics, stats);
  metrics.add_gauge("stream_connections", "TCP and TLS connections of devices.",
                    snapshot.stream_connection_count);
  for (const auto& [service, is_blocked] :
       {std::pair{"registry", snapshot.is_registry_port_blocked},
        {"relay", snapshot.is_relay_port_blocked}}) {
    metrics.add_gauge("port_blocked", "1 if the probes of other servers do not reach the UDP port.",
                      is_blocked ? 1 : 0, {{"service", service}});
  }
  return metrics.serialize();
}

}  // namespace roamlink
