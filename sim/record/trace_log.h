#pragma once

#include <string>
#include <vector>

#include "sim/network/datagram.h"

namespace roamlink::sim {

struct TraceOptions {
  std::vector<Index> phones;  ///< None, one or two.
  Interval interval;
};

struct TraceEntry {
  RunTime time{};
  Index phone = kNoIndex;  ///< The phone that the entry is about; for a datagram, its sender.
  Index peer = kNoIndex;   ///< The other phone, if there is one and it is known.
  std::optional<ConnectionId> connection_id;
  std::string text;
};

/// Collects the entries of one region about the traced phones.
class TraceLog {
 public:
  TraceLog(const World& world, TraceOptions options)
      : world_(world), options_(std::move(options)) {}

  [[nodiscard]] bool is_traced(Index phone, RunTime time) const {
    return std::ranges::count(options_.phones, phone) > 0 && options_.interval.contains(time);
  }
  [[nodiscard]] const TraceOptions& get_options() const { return options_; }
  [[nodiscard]] const std::vector<TraceEntry>& get_entries() const { return entries_; }

  /// Precondition: `is_traced(phone, now)`.
  void add_event(Index phone, Index peer, RunTime now, std::string_view text);
  /// Adds the fate of a datagram, at its send time, if it is from or for a traced phone.
  void add_datagram(const Datagram& datagram, std::optional<DropCause> drop_cause, RunTime now) {
    if (!options_.phones.empty()) describe_datagram(datagram, drop_cause, now);
  }

 private:
  void describe_datagram(const Datagram& datagram, std::optional<DropCause> drop_cause,
                         RunTime now);
  [[nodiscard]] std::string describe_link(Index phone, LinkId link) const;

  const World& world_;
  TraceOptions options_;
  std::vector<TraceEntry> entries_;
};

}  // namespace roamlink::sim
