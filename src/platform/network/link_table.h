#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "platform/network/address_translator.h"
#include "platform/network/udp_link.h"

namespace roamlink {

/// Assigns link ids and routes outgoing datagrams to their link. Not thread-safe.
class LinkTable final : public DatagramSink {
 public:
  /// `log` must not block.
  explicit LinkTable(LogFunction log) : log_(std::move(log)) {}

  /// Assigns the highest free ids instead of the lowest. A link's id names its relay bindings, so
  /// this process then leaves those of the device's real process alone. Precedes `set_link`.
  void use_highest_ids() { uses_highest_ids_ = true; }
  /// Adds the link, or replaces the one with the same name and interface index. A link that returns
  /// gets its earlier id if that is free; other ids are reused as late as possible.
  Result<LinkId> set_link(OpenLink link);
  void remove_link(LinkId id);
  /// Returns null if there is no such link.
  [[nodiscard]] const OpenLink* find_link(LinkId id) const;
  [[nodiscard]] std::vector<LinkId> get_link_ids() const;

  /// Returns whether a frame or its feedback was sent in the last few seconds.
  [[nodiscard]] bool has_call_traffic(TimePoint now) const { return now - call_traffic_time_ < 5s; }

  void set_translator(AddressTranslator translator) { translator_ = std::move(translator); }

  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;
  /// See UdpLink::handle_stun_datagram. `route` has the address on the wire.
  bool handle_stun_datagram(const Route& route, ByteView datagram, TimePoint now);
  /// Writes the queued datagrams. Returns the time at which it must run again, or `kNever`.
  TimePoint flush(TimePoint now);

 private:
  struct Slot {
    std::optional<UdpLink> link;
    /// Identifies the current or the last link of this slot.
    std::pair<std::string, int> key;
    bool uses_nat64 = false;
    std::uint64_t removal_sequence = 0;
  };

  LogFunction log_;
  AddressTranslator translator_;
  std::array<Slot, kMaxPhysicalLinkCount> slots_;
  std::uint64_t removal_count_ = 0;
  bool uses_highest_ids_ = false;
  bool has_queued_call_traffic_ = false;
  TimePoint call_traffic_time_ = kDistantPast;
};

}  // namespace roamlink
