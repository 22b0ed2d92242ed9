#pragma once

#include "sim/network/fair_queue.h"
#include "sim/network/link_model.h"
#include "sim/network/nat_table.h"
#include "sim/world/address_plan.h"

namespace roamlink::sim {

/// Whether a dropped datagram had reached the network that its destination address belongs to.
enum class DropSide : std::uint8_t { kSource, kDestination };

/// Receives the outcome of each datagram. All times are in the future or now.
class NetworkListener {
 public:
  virtual ~NetworkListener() = default;
  /// The datagram reaches the core at `time`, on its way to `owner`'s address.
  virtual void schedule_core_arrival(DatagramPointer datagram, AddressOwner owner,
                                     RunTime time) = 0;
  /// The datagram reaches `datagram->target_phone` at `time`, when that phone is running.
  virtual void schedule_delivery(DatagramPointer datagram, RunTime time) = 0;
  /// Asks for a call of `RegionNetwork::handle_timer` at `time`.
  virtual void schedule_timer(Index timer, RunTime time) = 0;
  virtual void handle_drop(const Datagram& datagram, DropCause cause, DropSide side,
                           RunTime now) = 0;
};

/// The links, LANs and gateways of one region. Reads no clock, so it serves in virtual and in real
/// time. Not thread-safe.
class RegionNetwork {
 public:
  RegionNetwork(const World& world, Index region, NetworkListener& listener);

  /// Precondition: `datagram` comes from `make_phone_datagram`, for a phone of this region.
  void send_from_phone(DatagramPointer datagram, RunTime now);
  /// Takes a datagram for `gateway` that has reached the core.
  void receive_from_core(DatagramPointer datagram, Index gateway, RunTime now);
  void handle_timer(Index timer, RunTime now);

  [[nodiscard]] const LinkModel& get_link_model() const { return link_model_; }

 private:
  /// One direction of a shared link with QueueDiscipline::kFair.
  struct FairLink {
    FairQueue queue;
    RunTime timer_time = kEndOfTime;
  };

  /// Takes a datagram between the core and the link that has `epoch`.
  void enter_link(DatagramPointer datagram, const LinkEpoch& epoch, Direction direction,
                  RunTime now);
  /// Passes on one datagram each time that the shared link becomes idle.
  void serve_fair_link(Index shared_link, Direction direction, RunTime now);
  void drop_from_fair_link(const Datagram& datagram, Index shared_link, Direction direction,
                           RunTime now);
  void cross_link(DatagramPointer datagram, const LinkEpoch& epoch, Direction direction,
                  RunTime now);
  /// Returns whether the destination is on the LAN.
  bool send_on_lan(DatagramPointer& datagram, const LinkEpoch& epoch, RunTime now);
  void send_to_lan_member(DatagramPointer datagram, const LinkEpoch& sender_epoch,
                          const LinkEpoch& target_epoch, RunTime now);
  void send_to_core(DatagramPointer datagram, const LinkEpoch& epoch, RunTime now);
  void send_from_core(DatagramPointer datagram, const LinkEpoch& epoch, RunTime now);
  void deliver(DatagramPointer datagram, RunTime time);
  /// Returns whether the target link still passes datagrams, on the same network.
  [[nodiscard]] bool can_deliver(const Datagram& datagram, RunTime time) const;
  /// Sets the target of `datagram` and returns its epoch, or returns null.
  const LinkEpoch* resolve_host(Datagram& datagram, Index gateway, std::uint8_t slot,
                                RunTime now) const;

  const World& world_;
  NetworkListener& listener_;
  Sampler sampler_;
  LinkModel link_model_;
  NatTable nat_table_;
  absl::flat_hash_map<Index, FairLink> fair_links_;  ///< By timer.
};

}  // namespace roamlink::sim
