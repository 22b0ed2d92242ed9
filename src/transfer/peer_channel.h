#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/ids.h"
#include "base/time_util.h"
#include "roamlink/call_types.h"
#include "roamlink/error.h"
#include "roamlink/link.h"
#include "wire/packet_header.h"

namespace roamlink {

/// A leased path that may carry file bytes.
struct FilePath {
  PathId id{};
  LinkId local_link{};
  LinkId remote_link{};
  bool is_relayed = false;
  bool is_metered = false;  ///< At either end.
  Duration rtt{};
  /// The IP, UDP, relay and packet headers and the tag: the IP packet's size minus the payload's.
  std::size_t overhead_size = 0;
  /// The largest payload that fits the local link's MTU and `kMaxDatagramSize`.
  std::size_t max_payload_size = 0;
  /// When traffic last moved onto the local link.
  TimePoint move_time = kDistantPast;
  /// Whether voice lacks capacity on the path or its local link, or has just moved there.
  bool limits_voice = false;
  /// This device had voice within the last minute, so other phones' calls are likely too.
  bool serves_calls = false;
  /// The bottleneck is probably a cellular radio, which has a queue for each device.
  bool has_own_queue = false;
  bool has_voice = false;  ///< This device has had a frame within the last second.
  /// This path's part of the file allowance of its links. Absent if unlimited.
  std::optional<double> max_bytes_per_s;
  /// Other phones' calls are assumed on the link, so `max_bytes_per_s` needs no sign of them.
  bool is_link_shared = false;
  Duration idle_rtt{};  ///< An estimate of the RTT from before any queue.
};

/// An authenticated packet in any space except PacketSpace::kRealtime.
struct TransferPacket {
  PacketSpace space{};
  std::uint64_t packet_number = 0;
  ByteView payload;
  LinkId arrival_link{};
  /// The path that is the reverse of the packet's, if the packet came from a known direct address.
  std::optional<PathId> reverse_path;
};

/// What transfers need from one established connection.
class PeerChannel {
 public:
  virtual ~PeerChannel() = default;

  [[nodiscard]] virtual std::string_view get_peer_name() const = 0;
  /// Returns the best responsive leased path of each pair of a local and a remote link, best
  /// first. The view is valid until the next call of this method.
  [[nodiscard]] virtual std::span<const FilePath> get_file_paths(TimePoint now) = 0;
  /// Sends `header` followed by `data` as one packet and returns its number, which is consecutive
  /// within `space`. Returns `std::nullopt` if `path` is gone or has no lease.
  /// Precondition: `space` >= PacketSpace::kFirstFile.
  virtual std::optional<std::uint64_t> send_file_packet(PathId path, PacketSpace space,
                                                        ByteView header, ByteView data,
                                                        TimePoint now) = 0;
  /// Sends `payload`, which contains no file bytes, unreliably in PacketSpace::kTransferControl.
  /// Uses `path` if it exists, otherwise the active path.
  virtual void send_transfer_control(std::optional<PathId> path, ByteView payload,
                                     TimePoint now) = 0;
  /// Reports that the peer acknowledged a file packet that was sent on `path` at `send_time`.
  /// A path's lease is suspended if its media goes unanswered for 300 ms.
  virtual void record_file_acknowledgement(PathId path, TimePoint send_time, TimePoint now) = 0;
  /// Reports that the peer stopped acknowledging `path`, which starts checks of it.
  virtual void report_path_timeout(PathId path, TimePoint now) = 0;
};

/// What else uses the links of a device.
struct LinkLoad {
  bool has_calls = false;
  Duration backlog{};  ///< The longest queue that a working link has recently had.
};

/// What transfers need from their Endpoint. No method calls back into the transfer module.
class PeerConnector {
 public:
  virtual ~PeerConnector() = default;

  /// Refuses a `name` that is invalid or the device's own.
  [[nodiscard]] virtual Result<void> validate_peer_name(std::string_view name) const = 0;
  /// Opens a connection to `peer` if none exists, and counts as a session on it until
  /// `release_peer` or until the connection closes. Idempotent. The outcome is reported by
  /// TransferManager::handle_peer_connected or TransferManager::handle_peer_closed. With
  /// `is_retry`, the peer has stopped answering, and is searched for rarely.
  virtual Result<void> retain_peer(std::string_view peer, bool is_retry, TimePoint now) = 0;
  virtual void release_peer(DeviceId peer, TimePoint now) = 0;
  [[nodiscard]] virtual LinkLoad get_link_load() const = 0;
};

}  // namespace roamlink
