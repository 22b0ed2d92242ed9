# Design of the second call core

This is the specification from which `src/call_core_v2/` is built. Nothing in it has run in the product. **Measured** figures come from a packet-level
model of the peak; everything else is **supposed**. The headers compile against the tree with `src/clock/`. They show the public part of each class,
which other tracks rely on; its owner adds the private part. What this page does not mention stays as in `docs/formats/`.

## 1. Problem and decision

Release 0.3.0 has a gap p99 of 860 to 1,840 ms at the peak, because each connection answers a queue with more packets. The model reaches 60 ms with state
per link, silent connections, small headers and failover at the relay. But it sends each frame through two relays that read each other's state without delay,
and assumes that the pool detects a dead relay in 30 ms. Real relays share nothing, and one serves a device on one thread.

**A frame crosses one relay, a home of the listener. The relay measures and echoes; all estimators run on phones. The relay has no timer per packet.**

```
speaker --- flow packet ---> listener's relay --- packet + trailer ---> listener (preferred link, standby link)
        <-- flow report ----                  <-- link report --------
```

- A *flow* is the media of one connection from one link of the speaker to one relay. Its reports measure the speaker's uplink, carry the listener's
  downlink budget, and show that the link and the relay work. Any home of the listener can take a flow, so a relay failure needs no takeover protocol.
- The relay's *downlink* selects the listener's links, removes duplicates, retransmits and enforces P1.
- A direct path carries full packets, and uses end-to-end feedback in place of both reports.

Measured, with 28 bytes of headers and 2,000 phones, on seeds 2001 to 2006 (2001 to 2003 at load 2.5), which no choice was based on. Cells are the gap's p99 / maximum in ms, and the on-time ratio.
A p99 is about the fifth worst of 490 streams, so at load 1.2 it is mostly noise.

| Case | Two relays, detector of 30 ms | This design | The same, refusing only after 600 ms of shortage |
|---|---|---|---|
| Fixed frames, load 0.6 | 60 / 100; 0.991 | 60 / 80; 0.991 | The same |
| Elastic, 0.6 | 60 / 80; 0.991. **With a detector of 200 ms: 200 / 260** | 60 / 80; 0.991 | The same |
| Tower dies in 50 ms | 80 / 100; 0.991 | 80 / 180; 0.991 | The same |
| Regions of 100 | 80 / 120; 0.990 | 80 / 100; 0.990 | The same |
| Two-party, 1.0 | 80 / 100; 0.992 | 80 / 180; 0.991 | 80 / 180; 0.992 |
| Elastic, 1.2 | 220 / 5,540; 0.986 | **600** / 5,360; 0.986 | 260 / 3,020; 0.988 |
| The same without refusals | 220 / 240; 0.989 | 220 / 280; 0.989 | |
| Load 2.5: on time, all / emergency | 0.734 / 0.976 | 0.721 / 0.974 | 0.723 / **0.949** |
| Call setup p99 at 0.6; at 1.2 | 364; 389 | 401; **441** | 401; 437 |

No column meets the target of 160 ms at load 1.2 on these seeds. On seeds 1001 to 1006, two relays had 100 ms and 0.988 there, and this design's variants with the same admission and margin 120 to 2,260 ms and 0.978 to 0.986, the difference being refusals.
With reports every 160 ms instead of 40, the elastic case has 60 / 240, and a setup of 494.

The model was changed as follows: the speaker requests and times reports per stream, and probes or copies when one is overdue; the relay sends no empty packets; the uplink's baseline restarts with each talkspurt; and a stream whose
listener's relay dies resumes after a computed detection and handover time. It still keeps one uplink estimator per link at the far end, and lets the relay drop late packets, which this design leaves to the speaker.

| Rejected | Why |
|---|---|
| Two relays, as in the model | Needs the detector above: heartbeats between all pairs of servers, whose cost per server grows with the pool. Also needs outbound routes at the speaker's relay and reports between relays, doubles server packets, and exposes a stream to two servers. |
| The uplink estimator at the relay | A link talks to several relays, so it would have several budgets, and tuning would need a server upgrade. Reporting each decrease of such an estimator did no better than reporting a rise of the transit time (on time 0.984 against 0.985, at load 1.2 on the first seeds, as are the next two rows). |
| The relay detects the speaker's silence, and fills pauses with empty packets | Needs punctual timers on the relay threads. The empty packets gained nothing (0.984 against 0.985). The relay's detection was not measured by itself. |
| A report every 20 ms; every 80 ms on congested links | At load 0.6, the first gave the same p99 as 40 ms. The second lowered the on-time ratio at load 1.2 from 0.982 to 0.979. |
| Standby copies through a second relay | Each relay would copy to both links of the listener: four copies. Covers no speaker with one link. |
| A hop header in front of the listener's packet | The promise check, the gateway and the simulator read the first five bytes. A trailer leaves them in place. |
| Truncated Poly1305 | A polynomial MAC loses more than the removed bits, and a forgery leaks key material. |
| RFC 9605's own suite, AES-CTR with HMAC-SHA-256 | libsodium has no AES-CTR. Section 3 keeps its construction with the primitives in use. |
| Short tags on direct paths | Saves 2 bytes, and needs a second feedback format. |
| Liveness from the relays | Each peer has other homes, so a query costs as much as a keepalive, and says less. |

## 2. Wire version 4

Sizes are in bytes. A *hop time* is the low 16 bits of its writer's monotonic clock in ticks of 250 µs. Reserved bits are sent as 0 and ignored.
An *interval* (3 bits) announces the writer's next voice packet within that many times 20 ms; 0 announces none. A *level* byte is `round(200 * level) + 50`.

### 2.1 Packets between devices

A **full packet** is today's realtime packet, with its 16-byte tag. It carries all state, every challenge and response, all frames on direct paths, and the relayed frames
that do not qualify below. It gains three sized fields, under the next free bits of the presence mask:

| Field | Content |
|---|---|
| Link status, with feedback | Level byte and queue delay in ms (1) of the downlink of the sender's preferred link; flags (1): 1 congested, 2 has a standby that takes copies, 4 refuses frame packets; mask of the sender's links on which `largest_number` arrived (2) |
| Keepalive interval | Seconds (1). Absent means 6. |
| Packing slack, with feedback | The least time in ms (1) that a frame since the last feedback had left, as if it had not waited for its packet |

A **frame packet** has only consecutive frames of one call, and travels only through relays. It shares the numbers and replay window of space 0.

| Size | Field |
|---|---|
| 1 | `0xd8`, plus `0x20` for the key phase, plus the low 3 bits of the call number |
| 4, 2 | Connection id, packet number |
| 3, encrypted | Submit time of the first frame (20 bits, ticks); layout (2 bits); the last frame ends the talkspurt (1); the first has no predecessor (1) |
| 2, encrypted | Sequence number of the first frame |
| n, encrypted | Layouts 0 to 2: one to three frames of equal size, submitted within 1 ms of multiples of 20 ms after the first. The receiver takes 19 and 39 ms. Layout 3: each frame as a varint of ticks after the first, and its sized bytes; at most three. |
| 10 | Tag |

It qualifies if the peer has the call (`is_accepted`), no other open call has the same 3 bits, no full sequence number or fallback payload is needed, the peer has answered a full packet
under the current key generation, and it does not refuse frame packets. It is sealed once; copies and retransmissions repeat the bytes.

### 2.2 Speaker to relay

Byte 1 is always the first byte of the listener's device id, so the steering of threads and XDP do not change.

| Long flow packet, 25 + packet | Short flow packet, 28 with the frame packet's header and tag |
|---|---|
| `7f`, listener's device id 8, speaker's serial 4, hop id 2 | `7e`, shard byte 1, flow id 2 |
| Flags 1: requests a report (`80`), interval (`70`), traffic class (`07`) | Flags 1: requests a report (`80`), interval (`70`), key phase (`08`), call bits (`07`) |
| Links 1: the speaker's (high), and for a file the listener's | |
| Options 1: 1 is a copy, 2 is an emergency call, 4 allows the long timeout, 8 has a handover | |
| Hop time 2. Handover, if flagged: mask of suspended links 2, unanswered age 1 (4 ms units, saturating) | Hop time 2 |
| Any packet with media, or nothing, which is a *probe* | A frame packet from its packet number on: 2 + 5 + frames + 10 |
| Relay tag 5, under the forwarding key | Tag 4: the low 32 bits of SipHash-2-4, under that key, of the listener's device id, the connection id and all that precedes it |

The speaker chooses the hop id, and the relay the flow id. The short form is allowed for 1 s after a report for that flow, while the options of the last answered long packet hold.
The relay restores the first 5 bytes from the flow, forgets a flow after 2 s without a packet, and silently drops an unknown id. Packets without media use today's forward requests.

### 2.3 Flow report, relay to speaker: 20 bytes, 22 if it answers a long packet, and 2 more with a mask

`6f`; flags 1 (1 has a flow id, 2 has a mask, 4 the listener's link is congested, 8 the listener has a standby that takes copies, 16 the listener's values are valid, 32 no link of the listener is deliverable);
hop id 2; the packet's hop time 2; hop time of its arrival 2; transit times of the flow's two previous packets minus its own (signed, 0.5 ms, −128 for none) 1 + 1; count of the flow's packets modulo 256, 1;
the listener's level, queue delay and base delay (ms) 3; the greatest unanswered age among its links that are not suspended (4 ms) 1; flow id; mask of suspended links; relay tag 5 under the forwarding key.

It goes at once to the packet's source address, if the packet requests it, or if the flow's last report is 60 ms old and the lesser of the last two transit times has risen by over 4 ms since, or the listener's
level has fallen. There is none for a packet that waited over 80 ms in the socket. It is smaller than any packet that causes it, so it needs no proof.

### 2.4 Relay to listener, and link report

To a binding with feature bit 0, every datagram whose first byte is `80` or above ends with a **trailer** of 6 bytes, whichever request brought it. A frame packet thus has 7 + 5 + 10 + 6 = 28.
The trailer: flags 1 (requests a report `80`, interval `70`, count of the binding's trailers modulo 16), hop time 2, and 3 bytes of SipHash-2-4 under the hop key of the link id, the packet's last 8 bytes and those 3.
The *hop key* is `KDF(key of the new route table, "hop")`, so it differs between processes and relays. With a wrong tag, or without a table (tag 0), the listener ignores the trailer and still opens the packet.

A **link report** has 20 bytes: `6f`; binding id 6; flags 1 (1 overdue, 2 congested, 4 the standby takes copies, 8 sent from another link or address family); hop time of the newest trailer on that link 2;
ms since its arrival 1; level, queue delay and base delay of the preferred link's downlink 3; preferred link (high) and standby link (equal if none) 1; tag 5 under the hop key.
The relay ignores one whose echo is over 8 s old, in the future, or older than the last, and one with the same echo and a lower age.

### 2.5 Proofs, features and versions

Proofs do not change: a cookie under the route proof at a relay, and a 64-bit challenge in a full packet on a direct path. In bind requests and responses, bit 5 of the link byte says that a varint of
feature bits follows that byte; version 4 always sets it. Bits 6 and 7 of a request are the link's rank: preferred, standby, other, last resort. Both Noise payloads between devices carry such a varint as extension field 1.

A feature is used only if both ends list it; unknown bits are ignored, and a later release adds a bit, not a version. Bit 0 is this core. It alone must be equal between two devices, and a difference is
handled as a version mismatch. Bit 1 is frame packets. A mismatch between devices is named by the handshake's answer, as today. A device whose binds go unanswered for 500 ms after its start repeats the pool handshake,
whose answer has the server's versions; a relay logs the serial of an authentic bind request without bit 5, at most once a second.

## 3. Short tags and P1

**Construction.** Encrypt-then-MAC as in RFC 9605, section 4.5.1, with ChaCha20 and keyed BLAKE2b. The keys are `KDF(generation's key, "roamlink frame cipher")` and `KDF(…, "roamlink frame mac")`, and the nonce is the full packet's.
The tag is the first 10 bytes of the MAC of: the sizes of the associated data, the ciphertext and the tag (8 each, big-endian), the nonce, the associated data, and the ciphertext. The associated data is the 7-byte header and the whole
call number (8), so a frame of a closed call cannot enter another. The receiver compares in constant time before it decrypts, and tries only generations *g* and *g* − 1.

**Limit.** The MAC is a pseudorandom function, so each verification accepts a forgery with probability 2^-80 at any length, and a failure reveals nothing. Every tried key, number and call counts. After 2^24 failures a connection
refuses frame packets for good and says so; the call continues with full packets. A forgery thus has probability at most 2^-56 per connection, and a flood costs bytes but no audio.
A frame packet changes only the replay window, the reorder buffer, the cadence and the clock's inbound bound. It confirms no handshake, advances no key, and grants no lease, candidate or liveness.

| Attacker | Attempt | Result |
|---|---|---|
| Off the path | Guesses a short flow tag (2^-32, and a live id) | One packet reaches the listener, which rejects it. Its number may hide one real packet as a duplicate. |
| | Guesses a trailer tag (2^-24), or a report's (2^-40) | One false delay sample or report. Deadlines use `PeerClock`, never hop times. |
| Observer that can inject | Replays flow packets, trailers or reports | Frames are rejected as replays. It can distort a budget, as it could by saturating the link. A replayed link report can hit the 8 s window after hop times wrap; that prolongs ciphertext to 4.7 s at most. |
| Fleet member | Opens flows to another's connection id | Duplicates and handovers are kept per serial, so it hides and suspends nothing. It can cause one proof request per 100 ms, as today. At most 1,024 flows per serial and thread. |
| New owner of an address; restarted or cloned device | Answers | It lacks the hop key, unless it is a clone that also recorded the table id. Even then it cannot renew the lease, which needs the route key. |
| Relay | Alters trailers or reports | Disrupts, as today. It holds no connection key. |

**P1.** A relay sends media to a binding only if all of these hold. A packet expires in the send queue when one of them would end.

1. As today: the binding has not moved, covers the route, and was proven within 4.7 s. A report never renews that.
2. No media to it has been unanswered for 300 ms. Media is answered if it was sent up to the echo of a link report, or up to the issue of a cookie that a proof has returned; later media counts as sent at that time. With the long timeout and a base RTT above 220 ms, the limit is 300 ms plus two RTTs.
3. The 300 ms count over all paths to one link. A speaker that has unanswered media on *other* relays or on direct paths sends a handover. Until the binding answers anew, this flow treats a masked link as suspended, and any other as
   unanswered since that age or its last answer, whichever is later. The speaker applies the same record to its direct paths. A flow report, a link status or a challenge's response clears it, but an answer at a host address never vouches for the link's public address.

## 4. The relay

State per flow: the identity, the last two transit times, a count, and the last 32 packet numbers, which the flows of one serial and connection share. State per device that has had media within 2 s: its last link report, and 60 ms of voice (64 packets at most).
Files go to the link that they name. Every packet of space 0, also from a fan-out or a forward request, goes by this table, among the bindings that P1 allows:

| `DownlinkState` | Links | Leaves when |
|---|---|---|
| `kStarting`: no report within 560 ms | The two of the best rank; all, once both are unanswered for 100 ms | A report arrives |
| `kConfirmed` | The preferred one; also the standby, for voice, if it takes copies or the call is an emergency. A flow of copies takes only the standby, if there is one. | The preferred link's report says overdue, or that link is suspended |
| `kFailingOver` | Both. On entry, the stored voice that is newer than the echo goes to the standby, unless it went there. | A report without that flag arrives |

A trailer requests a report on the first media after 400 ms without any, and when the unanswered age reaches 260 ms minus two base RTTs, at least 60 ms after the last request. If that is unanswered for one RTT plus 20 ms, a proof request
with a fresh cookie follows, and repeats every 100 ms while media or probes arrive. So does one for a link that a handover leaves less than two RTTs. Media with no deliverable link waits in the `HoldQueue`; a report or a proof releases it.
A link report without flag 8 from another address is a NAT rebind: it sets `has_moved`, and the proof request goes to that source.

```cpp
// src/wire/hop_messages.h
#pragma once
#include <array>
#include <optional>
#include <variant>
#include "base/time_util.h"
#include "roamlink/link.h"
#include "wire/relay_messages.h"
namespace roamlink {
enum class HopTime : std::uint16_t {};
enum class HopId : std::uint16_t {};   ///< Unique among the open flows of a speaker.
enum class FlowId : std::uint16_t {};  ///< Unique within a shard byte of a relay.
using LinkMask = std::uint16_t;
inline constexpr std::uint64_t kHopFeature = 1, kFramePacketFeature = 2;
inline constexpr std::size_t kLongFlowHeaderSize = 28;  ///< With a handover and the tag.
inline constexpr std::size_t kHopTrailerSize = 6;

struct HopFields { bool requests_report = false; Duration interval{}; HopTime time{}; };
struct Handover { LinkMask suspended_links = 0; Duration unanswered_age{}; };
struct FlowOptions {
  bool is_copy = false, is_emergency = false, allows_long_timeout = false;
  friend bool operator==(const FlowOptions&, const FlowOptions&) = default;
};
struct LongFlowPacket {
  DeviceId listener{}; std::uint32_t sender_serial = 0; HopId hop{}; HopFields fields;
  TrafficClass traffic_class{}; LinkId sender_link{}, file_link{}; FlowOptions options;
  std::optional<Handover> handover;
  ByteView packet;  ///< Empty in a probe.
};
struct ShortFlowPacket {
  std::uint8_t shard = 0; FlowId flow{}; HopFields fields;
  std::uint8_t first_byte = 0;  ///< Of the frame packet.
  ByteView body;                ///< The frame packet from its number on.
};
/// What a listener says of the downlink of its preferred link.
struct DownlinkStatus {
  float level = 0; Duration queue_delay{}, base_delay{};
  bool is_congested = false, has_copy_standby = false;
};
struct FlowReport {
  HopId hop{}; HopTime echo{}, arrival{};
  std::array<std::optional<Duration>, 2> transit_differences;  ///< Newest first.
  std::uint8_t packet_count = 0; std::optional<DownlinkStatus> listener;
  bool is_undeliverable = false; Handover unanswered; std::optional<FlowId> flow;
};
struct HopTrailer { HopFields fields; std::uint8_t count = 0; };
struct LinkReport {
  BindingId binding{}; HopTime echo{}; Duration echo_age{}; DownlinkStatus status;
  LinkId preferred_link{}, standby_link{}; bool is_overdue = false, is_from_other_source = false;
};
using HopRequest = std::variant<LongFlowPacket, ShortFlowPacket, LinkReport>;

[[nodiscard]] HopTime make_hop_time(TimePoint time);
/// Returns the latest time up to `now` that has `time`.
[[nodiscard]] TimePoint expand_hop_time(HopTime time, TimePoint now);
// Encoders omit the tag, and decoders skip it; crypto/hop_authentication.h has both halves.
void encode_hop_request(const HopRequest& request, ByteWriter& writer);
void encode_flow_report(const FlowReport& report, ByteWriter& writer);
void encode_hop_trailer(const HopTrailer& trailer, ByteWriter& writer);
[[nodiscard]] std::optional<HopRequest> decode_hop_request(ByteView datagram);
[[nodiscard]] std::optional<FlowReport> decode_flow_report(ByteView datagram);
[[nodiscard]] std::optional<HopTrailer> decode_hop_trailer(ByteView datagram);
}  // namespace roamlink
```
```cpp
// src/crypto/hop_authentication.h
#pragma once
#include "crypto/primitives.h"
#include "wire/hop_messages.h"
namespace roamlink {
// Long flow packets and both reports use the tag of relay_authentication.h.
[[nodiscard]] SymmetricKey derive_hop_key(const SymmetricKey& route_table_key);
/// `datagram` excludes the tag.
[[nodiscard]] std::uint32_t compute_flow_tag(const SymmetricKey& forwarding_key, DeviceId listener,
                                             ConnectionId connection, ByteView datagram);
[[nodiscard]] std::uint32_t compute_trailer_tag(const SymmetricKey& hop_key, LinkId link, ByteView datagram);
}  // namespace roamlink
```
```cpp
// src/call/frame_packet.h
#pragma once
#include "call/call_table.h"
#include "crypto/packet_protector.h"
#include "crypto/relay_authentication.h"
#include "wire/realtime_payload.h"
namespace roamlink {
/// Precondition: `payload` has only one to three consecutive frames of one call.
[[nodiscard]] ByteView seal_frame_packet(const RealtimePayload& payload, PacketProtector& protector,
                                         DatagramBuffer& buffer);
/// As `open_shared_packet`: writes the equivalent realtime payload to `buffer`. Its timestamp is the
/// submit time of the last frame, which is never later than the send time.
[[nodiscard]] tl::expected<OpenedPacket, OpenError> open_frame_packet(
    const PacketHeader& header, ByteView packet, const CallTable& calls, PacketProtector& protector,
    DatagramBuffer& buffer, TimePoint now);
}  // namespace roamlink
```
```cpp
// src/relay/downlink.h
#pragma once
#include <absl/container/inlined_vector.h>
#include "relay/binding_table.h"
#include "wire/hop_messages.h"
namespace roamlink {
enum class DownlinkState : std::uint8_t { kStarting, kConfirmed, kFailingOver };

/// The media to one device. RelayServer keeps a FlowTable and a map of these on each thread. The
/// unanswered time and the base RTT are in Binding, because they outlast a pause and a renewal.
class Downlink {
 public:
  struct Packet {
    ByteView bytes; std::uint32_t sender_serial = 0; TrafficClass traffic_class{}; Duration interval{};
    FlowOptions options; LinkId file_link{}; LinkMask suspended_links = 0;
    TimePoint handover_time = kNever, flow_start_time, arrival_time;
  };
  class Output {
   public:
    virtual void send_packet(const Binding& binding, const Packet& packet, const HopTrailer& trailer) = 0;
    virtual void request_proof(Binding& binding) = 0;
   protected:
    ~Output() = default;
  };
  using Bindings = std::span<Binding* const>;
  /// The relay's only check of P1. Returns false if `packet` must be held.
  bool forward_packet(const Packet& packet, Bindings bindings, Output& output, TimePoint now);
  void handle_report(const LinkReport& report, Bindings bindings, Output& output, TimePoint now);
  /// Sets `listener`, `is_undeliverable` and `unanswered`.
  void describe_links(Bindings bindings, FlowReport& report, TimePoint now) const;
  [[nodiscard]] DownlinkState get_state(TimePoint now) const;
};
}  // namespace roamlink
```

## 5. Links

### Estimator and budget

One class serves each direction of each link, and each direct path. The budget is a **level**. A stream with frames of *min* to *max* bytes per 20 ms may send *F* + level × (*M* − *F*) IP bytes per 20 ms, where
*F* = *min* + *H*/3, *M* = *max* + *H*, and *H* is the path's header size (56 through a relay on IPv4). A level below 0 is a shortage. The model's budget is this level for frames of 20 to 80 bytes.

| Quantity | Rule | Source |
|---|---|---|
| Baseline, per link and far end | The least transit time, rising by 0.2 ms/s for drift. It restarts after 10 s without a sample, or when `min_server_rtt` rises. A new one is the first transit less the queue that is known beyond *T*: from the estimator if it is fresh, else from the RTT above the least one to that server. | Restarts measured; the rest supposed |
| Queue *q* | The least of the last two samples above their baseline, or of three within 70 ms. 0 after 400 ms + *q* without a sample. | Model |
| Threshold *T*, excess *e* | max(4.5 ms, 3 × jitter); *e* = *q* − *T*. Jitter is the mean change between samples at least 10 ms apart, each capped at 3 × jitter + 1 ms, with weight 1/64. | Model; the most sensitive constant |
| Decrease | With *e* > 0, at most every 100 ms and unless *q* has fallen since the last one, the level shrinks by the fraction 0.15 + *e*/12 ms. The link is *congested* for *e* + 1 seconds (*e* in ms), at most 20. | Model |
| Shortage | Congested, level ≤ 0.1 for 300 ms, and *e* > 2 ms: 1 + level shrinks by the fraction 0.1 + *e*/100 ms, to 0.75 at least. It recovers by 0.25/s. | Model |
| Increase, while voice is sampled | 1/s; but 0.08 × (0.4 + level)/s while congested, or within 1 s of a sample above *T* | Model |
| Restart | Level 0 after a failover onto the link, a new address, or 400 ms without voice. A link that returns with its address keeps everything. | Model |
| Stall | Samples that were sent at least 10 ms apart and arrive within 2 ms, after a pause of over 40 ms, are a stall. Only the last counts. They set `stall_delay`, which halves every 10 s. | Supposed |
| Policer | Over 10% loss in each of two successive 500 ms counts as *e* = 4 ms. If the loss is as high after 1 s at level 0, it is random, and is ignored for 10 s. | Supposed |
| File allowance | Unlimited until a link with voice in the last 60 s has a sample above *T*, and again after 20 s without one. Then it starts at the sent rate, loses 30% on such a sample or 75% with *e* > 0 (every 100 ms at most), and gains 40 kbit/s per second unless congested. A move or a failover sets the floor, 2 kbit/s. | Model; "unlimited" supposed |

```cpp
// src/link/link_estimator.h
#pragma once
#include <cstddef>
#include <optional>
#include "base/time_util.h"
namespace roamlink {
struct LinkLimit {
  float level = 0;  ///< From -0.25 to 1. At least 0 if stale.
  Duration queue_delay{}, jitter{}, threshold{}, stall_delay{};
  float loss_ratio = 0;
  bool is_congested = false, is_fresh = false;
  std::optional<double> file_bytes_per_s;  ///< Absent if unlimited.
};
/// Removes the clock offset and the base delay from the transit times to or from one far end.
class TransitBaseline {
 public:
  /// Returns the delay above the baseline. `known_queue_delay` applies only to a first sample.
  Duration add_sample(Duration transit_time, Duration known_queue_delay, TimePoint now);
  void restart_baseline();
};
class LinkEstimator {
 public:
  struct Sample { TimePoint send_time, arrival_time; Duration extra_delay{}; bool has_voice = false; };
  /// Returns whether the level or the file allowance fell. `arrival_time` is on the local clock.
  bool add_sample(const Sample& sample);
  void record_delivery(std::size_t sent_count, std::size_t received_count, TimePoint now);
  void record_file_bytes(std::size_t size, TimePoint now);
  void restart_level(TimePoint now);
  [[nodiscard]] LinkLimit get_limit(TimePoint now) const;
};
}  // namespace roamlink
```

### LinkMonitor

It owns both estimators, the link's health and its link reports. Bindings and proofs stay in the directory client, whose round trips also feed both estimators in silence.

| From | To | When |
|---|---|---|
| `kUp` | `kSuspect` | A packet or a report is overdue here, *and* another link has received something that was sent later. It proves its bindings once. |
| `kUp`, `kSuspect` | `kDown` | No relay answers (`is_responsive`) and no peer was heard for 2.4 s. The candidate set marks it silent. |
| Any | `kUp` | An authentic datagram arrives on it |

On the preferred link, a relay's packet is overdue after the trailer's interval plus 2*T* + 4 ms. The monitor then sends that relay a report with the overdue flag: three times, 20 ms apart, over the standby, and once over the link itself (twice without a standby).
An unmarked end of a talkspurt looks the same, and these reports answer its last packets. Other reports follow a request at once, a decrease or a change of ranks within 60 ms, and the last unreported media after 200 ms.
The *preferred* link has the lowest base delay + queue + jitter, plus 5 ms if cellular, 30 if metered, 40 in a shortage or above 10% loss, and 10 unless it is preferred already. Each entry into `kSuspect` that lasts 300 ms doubles a 10 ms penalty, which halves
every 20 s. Dependent links rank last unless no other is `kUp` with under 10% loss. The *standby* is the best link on another radio. It takes copies unless it is congested in either direction or metered; a `stall_delay` above half the deadline on the preferred link overrides both.

```cpp
// src/call_core_v2/link_monitor.h
#pragma once
#include "call_core/local_link.h"
#include "directory/directory_client.h"
#include "link/link_estimator.h"
#include "wire/hop_messages.h"
namespace roamlink::v2 {
enum class LinkState : std::uint8_t { kUp, kSuspect, kDown };
enum class LinkRole : std::uint8_t { kPreferred, kStandby, kOther, kLastResort };
struct LinkSnapshot {
  LinkId id{}; LinkState state{}; LinkRole role{}; LinkLimit uplink, downlink;
  Duration base_delay{}, cost{};  ///< One way, to the nearest home.
  bool takes_copies = false;
  TimePoint move_time = kDistantPast;  ///< Of the last new address or failover onto the link.
};
class LinkMonitor {
 public:
  struct DueReport { ServerId relay{}; HopTime echo{}; Duration echo_age{}; bool is_overdue = false, uses_standby = false; };
  LinkMonitor(const LocalLink& link, TimePoint now);
  void record_reception(TimePoint now);
  void handle_trailer(ServerId relay, const HopTrailer& trailer, TrafficClass traffic_class, TimePoint now);
  /// `sent_count` packets of the flow were sent since its previous report's echo, and `received_count` arrived.
  void handle_flow_report(ServerId relay, const FlowReport& report, bool has_voice, std::size_t sent_count,
                          std::size_t received_count, TimePoint now);
  void handle_reachability(const LinkReachability& reachability, TimePoint now);
  void handle_address_change(TimePoint now);
  /// A flow's answer to a packet of `send_time` is overdue.
  void record_timeout(TimePoint send_time);
  void record_file_bytes(std::size_t size, TimePoint now);
  /// `other_receive_time` is the newest reception on any other link.
  void advance(TimePoint other_receive_time, TimePoint now);
  void set_role(LinkRole role, TimePoint now);
  [[nodiscard]] std::optional<DueReport> poll_report(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] LinkSnapshot get_snapshot(TimePoint now) const;
  /// Returns the least RTT to `relay`, or an estimate from the nearest home.
  [[nodiscard]] Duration get_base_rtt(ServerId relay) const;
};
}  // namespace roamlink::v2
```

### LinkEgress

Only the egress holds a `DatagramSink`. A source marks a priority as due, and builds its packet when it is polled, so triggers merge. Each priority is a FIFO queue, so the work per packet is constant, and a waiting source has no timer.
Voice and copies are limited by the level at their source, and files by their allowance. Nothing is dropped at the egress.

| Priority | Content | Limit per link (supposed) |
|---|---|---|
| `kProof`, `kEmergency`, `kVoice` | Proofs and link reports; frames and their feedback | None |
| `kRecovery` | Probes, handshakes, call lists, responses, checks of a talking connection, the end of a hold | 2,000 B/s + 100 per connection; burst of 2 s. Half while congested. |
| `kCopy`, `kFile` | | See above |
| `kUpkeep` | Keepalives, announcements to silent peers, the search in a hold | 200 B/s + 50 per connection; burst of 0.5 s; none within 2 s of a move |
| `kExploration` | Other checks, lookups of held peers | The upper half of that bucket; none while congested or within 10 s of a move |

```cpp
// src/call_core_v2/link_egress.h
#pragma once
#include "call_core_v2/link_monitor.h"
#include "crypto/relay_authentication.h"
namespace roamlink::v2 {
enum class Priority : std::uint8_t { kProof, kEmergency, kVoice, kRecovery, kCopy, kFile, kUpkeep, kExploration };
struct Transmit { Route route; TrafficClass traffic_class{}; ByteView datagram; };
class PacketSource {
 public:
  /// Builds one due packet. It is polled again, after the other sources, until it returns nothing.
  virtual std::optional<Transmit> poll_transmit(LinkId link, Priority priority, DatagramBuffer& buffer, TimePoint now) = 0;
 protected:
  ~PacketSource() = default;
};
class LinkEgress {
 public:
  LinkEgress(LinkId link, DatagramSink& sink, const LinkMonitor& monitor);
  /// Idempotent. Both take constant time.
  void mark_due(PacketSource& source, Priority priority);
  void remove_source(PacketSource& source);
  /// Sends and charges a datagram that was built elsewhere: by the directory client, a handshake, a transfer, a gateway or a close.
  void send_datagram(const Transmit& transmit, Priority priority, TimePoint now);
  [[nodiscard]] bool try_consume(Priority priority, std::size_t size, TimePoint now);
  void set_connection_count(std::size_t connection_count);
  void flush_packets(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
};
}  // namespace roamlink::v2
```
```cpp
// src/call_core_v2/link_table.h
#pragma once
#include "call_core_v2/link_egress.h"
namespace roamlink::v2 {
class FlowObserver {
 public:
  /// Passes `report` to the link's monitor too, and requests an advance.
  virtual void handle_flow_report(const FlowReport& report, TimePoint now) = 0;
 protected:
  ~FlowObserver() = default;
};
/// What channels use of the device. `LocalLinks::Implementation` derives from it. It ranks the links
/// and sends their reports. A change of a snapshot wakes no channel; each reads it when it next sends.
class LinkTable {
 public:
  /// Returns the snapshots of the last `LocalLinks::advance` or report, by ascending cost.
  [[nodiscard]] std::span<const LinkSnapshot> get_snapshots() const;
  [[nodiscard]] DownlinkStatus get_downlink_status() const;
  [[nodiscard]] LinkMonitor& get_monitor(LinkId link);
  [[nodiscard]] LinkEgress& get_egress(LinkId link);
  /// Reports count only if they come from `relay` on `link`.
  [[nodiscard]] std::optional<HopId> open_hop(LinkId link, ServerId relay, FlowObserver& observer);
  void close_hop(HopId hop);
  /// Shared by all channels: a relay that one found dead is tried last by all, for 5 s.
  void record_relay_failure(ServerId relay, TimePoint now);
  [[nodiscard]] bool has_relay_failed(ServerId relay, TimePoint now) const;
};
}  // namespace roamlink::v2
```

## 6. Connections

### PathSet

A relayed path is a local link and a relay of the peer's candidate set. It has a lease from the handshake on, and holds memory only while its flow is open. A direct path is a local link and an address that `rate_direct_pair` accepts.

| From | To | When |
|---|---|---|
| `kUnvalidated`: relayed and unused for 400 ms, or direct without a lease | `kValidating` | Media or a probe requests a report; a challenge is sent |
| `kValidating`, `kSuspect`, `kFailed` | `kUsable` | A flow report arrives. A direct path needs a challenge's response, except that feedback ends `kSuspect` within the 300 ms. |
| `kValidating`, `kUsable` | `kSuspect` | A request is unanswered after the base RTT + both queues + both *T* + 4 ms; the peer's overdue feedback lacks packets that should have arrived; the link is not `kUp`; a report says undeliverable |
| `kSuspect` | `kFailed` | 300 ms without an answer, or three unanswered challenges. Retries back off from 200 ms to 120 s, and a link update resets that. |
| `kUsable` | `kUnvalidated` | 400 ms without media on a relayed path; 5 s after a direct path's challenge; a new local address |

Invariants: media takes a direct path only with a lease and within the 300 ms of section 3. A late answer changes a delay, and never causes a packet. `kSuspect` causes one round of probes, and further rounds only by the backoff.

**Requests.** The primary relayed path requests a report every 40 ms, or every 160 ms if its link is congested in either direction; other relayed paths and direct ones every 160 ms. While a link carries only direct Internet media, a probe to
its own home every 160 ms measures it. A listener of relayed frames sends feedback once a second, with its reception report and a challenge if the clock needs one; and once, as overdue, when no frame has come for the cadence plus 40 ms.

**Checks.** A talking connection, and one that talked within 5 s, checks its best pair on each link at once, and after a move one pair that needs no server. So does any connection for a new LAN or mesh candidate, and for all pairs while no relay answers or meets the deadline.
Those leases are renewed every 4.35 s. Other pairs get one check per 120 s and connection, as exploration. For hole punching, a check asks the peer through the relay to challenge back; both ends repeat after 1, 2 and 4 RTTs, and an incoming challenge
on a pair without a lease always triggers one.

**Silence and P5.** Otherwise a silent connection sends only a keepalive: the lower id challenges every 6 s through a relay, the other responds, and the next challenge acknowledges that response. A direct renewal or any answered feedback replaces it.
On a congested link, or within 10 s of a move, either end may announce 18 s, and `get_evidence_time` then adds the 12 s, so the hold stays above 30 s. A new link is announced only if the peer has no route to it; a new address needs no packet.

```cpp
// src/call_core_v2/path_set.h
#pragma once
#include "call_core/channel.h"
#include "call_core_v2/link_table.h"
namespace roamlink::v2 {
enum class PathState : std::uint8_t { kUnvalidated, kValidating, kUsable, kSuspect, kFailed };
enum class PathKind : std::uint8_t { kLocal, kDirect, kRelayed };  ///< kLocal: a LAN or mesh.
enum class Activity : std::uint8_t { kIdle, kSilent, kTransferring, kTalking };
struct PathSnapshot {
  PathId id{}; PathKind kind{}; PathState state{}; LinkId link{};
  std::variant<ServerId, SocketAddress> far_end;
  std::optional<LinkId> remote_link;  ///< Absent if the relay selects it.
  bool may_send_media = false, is_congested = false, has_remote_standby = false;
  float level = 0, loss_ratio = 0;  ///< The worst of the uplink, the path and the peer's downlink.
  Duration base_delay{}, queue_delay{}, jitter{}, cost{};  ///< One way, end to end.
  std::size_t header_size = 0;  ///< From IP to the tag.
  TimePoint suspect_time = kNever;
};
struct DueCheck { PathId path{}; Priority priority{}; bool is_probe = false, requests_challenge = false; };
/// What the next packet on a relayed path needs. `flow` is set if the short form is allowed.
struct FlowHeader { HopId hop{}; std::optional<FlowId> flow; std::optional<Handover> handover; };
class PathSet final : public FlowObserver {
 public:
  PathSet(const CoreContext& context, LinkTable& links, DeviceId peer, Channel::Owner& owner, TimePoint now);
  void set_peer_candidates(CandidateSet set, TimePoint now);
  void add_hint(const SocketAddress& address, std::optional<LinkId> link);
  void set_activity(Activity activity, Duration min_deadline, TimePoint now);
  /// Applies a change of the local links, the candidate set or the pool map.
  void handle_local_change(TimePoint now);
  void handle_link_removal(LinkId link);
  void handle_flow_report(const FlowReport& report, TimePoint now) override;
  /// Applies the responses and feedback of a full packet. Returns the path back to its source.
  std::optional<PathId> handle_payload(const IncomingPacket& packet, const RealtimePayload& payload, TimePoint now);
  void record_answer(PathId path, TimePoint send_time, TimePoint now);
  void record_timeout(PathId path, TimePoint now);

  // For PacketBuilder.
  [[nodiscard]] bool may_send_media(PathId path, TimePoint now) const;
  [[nodiscard]] bool needs_report(PathId path, bool is_primary, TimePoint now) const;
  [[nodiscard]] std::optional<FlowHeader> prepare_flow(PathId path, FlowOptions options, TimePoint now);
  [[nodiscard]] ChallengeToken create_challenge(PathId path, TimePoint now);
  void record_packet(PathId path, std::optional<std::uint64_t> realtime_number, bool has_media, bool requests_report, TimePoint now);
  /// Returns the send time of a logged realtime packet, for `PeerClock::record_outbound`.
  [[nodiscard]] std::optional<TimePoint> find_send_time(std::uint64_t realtime_number) const;
  /// A check stays due until its packet is recorded.
  [[nodiscard]] std::span<const DueCheck> get_due_checks() const;

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] std::span<const PathSnapshot> get_snapshots(TimePoint now);
  [[nodiscard]] TimePoint get_answer_time() const;  ///< Of the peer, not of a relay.
  [[nodiscard]] const CandidateSet& get_peer_candidates() const;
};
}  // namespace roamlink::v2
```

### select_paths and schedule_frame

A path is *timely* if its base delay and queue fit the deadline less the peer's margin. The **primary** is the first of these that is timely, allows media and is not `kFailed`; the current one stays unless another is 10 ms cheaper or of an earlier row:

1. A LAN or mesh path.
2. A direct Internet path, if no link of it is congested, or if the relayed path has less than 20 ms of slack.
3. The preferred link to the peer's nearest relay that has not failed. A talkspurt after a silence starts here.

| Situation | Further paths |
|---|---|
| Primary is `kUsable` | A copy over the standby link, through the same relay, if that takes copies. For a direct primary, also if only the peer has such a standby, as a flow of copies. A local primary instead repeats the two previous frames while it loses over 1%. |
| `kUnvalidated`, `kValidating` | A copy over the standby link, even if it is congested |
| `kSuspect` | The same, and the packets that can still arrive are sent there again. On the primary's link they and the next 100 ms also go to a second relay, unless it is congested. Every other pair of a link and a relay or address family gets a probe. The first path that answers becomes primary, unless the old one has answered by then. |
| Emergency call | Always both links, the previous frame in each packet, no packing and no refusal |

A stream has budget *b* by its primary's level. It sends one frame per packet at level 1, two down to *b* = *min* + *H*/2, and then three; its frame size is *b* − *H*/count. Packing must leave 6 ms after the base delay and 2.5 × jitter, and may not exceed
the reported slack. An incomplete packet leaves when it would have been complete. A frame that the queues would make late, by *q* − 3 × jitter, is dropped and counted, except one per 100 ms. There is no thinning.

**Admission.** Each talkspurt draws a rank from 0.75 to 1 (low priority: the upper third; high: the lower third). It is refused for 2 to 6 s, with an event, when 1 + level is below its rank on every timely link: at once if it is younger than 2.5 s, otherwise after 1 s.
This is the first rule to tune. By section 1, a delay helps at load 1.2 and harms emergency calls at 2.5, so try a delay that shrinks with the depth of the shortage.

```cpp
// src/call_core_v2/scheduling.h
#pragma once
#include "call_core_v2/path_set.h"
namespace roamlink::v2 {
struct StreamNeeds {
  Duration deadline{};  ///< Less the peer's margin.
  Duration frame_interval{};
  std::size_t min_frame_size = 0, max_frame_size = 0;
  std::optional<Duration> reported_slack;
  bool is_emergency = false;
};
struct PathPlan {
  std::optional<PathId> primary;
  absl::InlinedVector<PathId, 2> copies;
  absl::InlinedVector<PathId, 4> probes;
  bool needs_retransmission = false;  ///< The primary has become suspect or was replaced since `previous`.
};
struct FramePlan {
  enum class Action : std::uint8_t { kSend, kWait, kDropLate, kDropInfeasible };
  Action action{};
  TimePoint send_time;  ///< With kWait.
  std::uint8_t frames_per_packet = 1, repeated_frame_count = 0;
  std::size_t target_frame_size = 0;
};
[[nodiscard]] PathPlan select_paths(std::span<const PathSnapshot> paths, std::span<const LinkSnapshot> links,
                                    const StreamNeeds& needs, const PathPlan& previous, const Tuning& tuning, TimePoint now);
/// `waiting` is the unsent frames of one call, oldest first.
[[nodiscard]] FramePlan schedule_frame(std::span<const PendingFrame* const> waiting, const PathSnapshot& primary,
                                       const StreamNeeds& needs, TimePoint last_send_time, const Tuning& tuning, TimePoint now);
}  // namespace roamlink::v2
```
```cpp
// src/call_core_v2/frame_sender.h
#pragma once
#include "call_core_v2/packet_builder.h"
#include "call_core_v2/scheduling.h"
namespace roamlink::v2 {
/// Applies both plans and admission to the frames of one connection. Methods are those of Channel.
class FrameSender {
 public:
  FrameSender(const CoreContext& context, const Channel::Sessions& sessions, LinkTable& links, PathSet& paths, PacketBuilder& builder);
  [[nodiscard]] bool admit_frame(CallState& call, CallRate::Context context, TimePoint now);
  void send_frames(Duration peer_margin, bool ignores_packing, TimePoint now);
  void handle_feedback(const RealtimePayload& payload, TimePoint now);
  /// Returns the share for which `allocate_bitrate` gives the planned frame size of a 20 to 80 byte stream.
  [[nodiscard]] float get_share(TimePoint now) const;
  [[nodiscard]] const PathPlan& get_plan() const;
  [[nodiscard]] TimePoint get_next_timeout() const;
};
}  // namespace roamlink::v2
```

### PacketBuilder and Channel

The builder alone seals packets, and checks `may_send_media` as it builds each. Due fields share one full packet. They ride with frames on a direct path; through a relay they travel apart, so that frames keep the short form.

`Channel` keeps the header in `src/call_core/`. Its implementation composes these classes with a `FrameReceiver` (reorder buffers, `PeerClock`, feedback), a `StateExchange` (call list and candidates, repeated after 1.5 RTTs, doubling to 2 s) and a `FileChannel`.

| `ChannelState` | Entered when | Sends |
|---|---|---|
| `kRecovering` | At construction; every path in use is suspect; a keepalive is 1.5 s late; no link is up | One round of probes, and an addressed challenge through each home of the peer |
| `kActive` | The peer answers anything; or, after a first answer, a relay reports a deliverable listener | |
| `kHeld` | 1 s in `kRecovering` | One addressed challenge, to the homes and the best direct pairs in turn: every 200 ms with voice; else every 2 s as upkeep, and every second as recovery in the hold's last 6 s |

```cpp
// src/call_core_v2/packet_builder.h
#pragma once
#include "call_core_v2/path_set.h"
namespace roamlink::v2 {
enum class ChannelState : std::uint8_t { kActive, kRecovering, kHeld };
enum class DueField : std::uint8_t { kFeedback, kResponses, kAcknowledgement, kCallList, kCandidates, kClock, kChallenge };
class FieldProvider {
 public:
  /// Sets `field` from the current state, and records that it is sent. Views last until the next call.
  virtual void fill_field(DueField field, PathId path, RealtimePayload& payload, TimePoint now) = 0;
 protected:
  ~FieldProvider() = default;
};
class PacketBuilder final : public PacketSource {
 public:
  struct Frames {
    std::span<const PendingFrame* const> frames;  ///< Consecutive, of `call`. They are copied.
    const CallState& call;
    Duration next_interval{};
  };
  PacketBuilder(const CoreContext& context, LinkTable& links, DeviceId peer, PathSet& paths, PacketProtector& protector, FieldProvider& provider);
  /// With `is_addressed`, the packet goes to all links of the peer, and names its sender.
  void mark_field(DueField field, PathId path, Priority priority, bool is_addressed = false);
  void mark_probe(PathId path);
  void queue_frames(const Frames& frames, PathId primary, std::span<const PathId> copies, TimePoint now);
  /// Queues the kept packets that can arrive within `delay`, unless they were sent on `path`.
  void retransmit_frames(PathId path, Duration delay, TimePoint now);
  std::optional<Transmit> poll_transmit(LinkId link, Priority priority, DatagramBuffer& buffer, TimePoint now) override;
  // These pass through `LinkEgress::send_datagram`.
  std::optional<std::uint64_t> send_transfer_packet(PathId path, PacketSpace space, ByteView header, ByteView data, TimePoint now);
  void send_close(PathId path, TimePoint now);
  void set_allows_frame_packets(bool allows_frame_packets);
};
}  // namespace roamlink::v2
```

## 7. Other traffic

| Case | Rule | Later |
|---|---|---|
| No servers, or the pool is down | No relayed path answers, so all pairs are checked, and their leases are kept also in silence. A direct path has its own estimator, fed by feedback. | |
| NAT rebind | A speaker's flow needs no fixed address. A listener's overdue report reveals its new mapping. A silent listener with one link is found by its next proof, within 4 s. | |
| TCP fallback | A dependent link like any other. Its stalls and the UDP link's loss decide the rank. The platform keeps the TCP link while UDP loses over 10% (`LinkFeedback::loss_ratio`), and keeps any link for 1 s without carrier. | |
| Gateways | A virtual link is a dependent link; the relay's reports measure it through the tunnel. Forwarded datagrams are charged to the physical egress. The forwarding limiter stays, and reads `get_feedback`. | The limiter on the level |
| Groups | First, one flow per member. Then `GroupSender` uses today's fan-out request, on the preferred link and its standby, with a probe to that relay as its report request. Listeners' relays fail over as for any packet. Listeners' levels and dead relays show in end-to-end feedback. | Short fan-out headers; trees, whose leaves are `Downlink`s |
| Files | Long flow packets to a named link, which request a report every 160 ms. `FileRateController` stays, capped by `FilePath::max_bytes_per_s`: the allowance divided by the link's file paths in use, or the floor if the listener's link is congested while either end has calls. | One controller, on `LinkEstimator` |
| Thin links | A file's floor counts once per link, not per path, and files keep to one path beside a congested link. A shortage or a queue makes the other link preferred. | |
| Relays by delay | Nothing here derives a relay from a name: paths come from the candidate set, baselines are per server, and relays exchange nothing. | Choosing them |

## 8. Changes outside the core

Both cores build until the switch, selected by `ROAMLINK_CALL_CORE`. One server serves both: the old core lists no features, so it gets no trailers and keeps its forward requests. At the switch, classes 6 and 7 and media in plain forward requests from devices go.

| Where | Change |
|---|---|
| `LocalLinks` | `static std::uint64_t get_features()`. `MutableByteView handle_relay_datagram(const Route&, ServerId, MutableByteView, TimePoint)`, which the dispatcher calls first for a relay's datagram: it consumes a flow report or removes a trailer, and returns the rest. The old core returns its argument. `LinkFeedback::loss_ratio`. |
| `PacketHeader`, dispatcher | `is_frame_packet` and `call_bits`; the space is then 0. The dispatcher calls `open_frame_packet`, and allows for the shorter tag. |
| `PacketProtector` | The frame keys of two generations, and the count of failures |
| `CompletedHandshake`, `FilePath` | `features`, the common bits; `std::optional<double> max_bytes_per_s` |
| `DirectoryClient` | A `features` argument of the constructor; `set_link_rank(LinkId, std::uint8_t)`; `const SymmetricKey* find_hop_key(ServerId)`; `const SymmetricKey* find_forwarding_key()` and `get_serial()`, with which the builder seals flow packets and forward requests; `find_binding_address(LinkId, ServerId)`, the relay's address in the binding's family |
| Gateway | The size of the largest relay header, for MTUs; `classify_relayed_packet` takes a flow report as feedback |
| `sim/network/datagram.cc` | `remove_headers` also removes flow headers and trailers, so `get_packet_key` still finds the end-to-end tag. For the short form it takes the connection id from the flow report that assigned the flow id. An origin becomes one of several deliveries, which may be 60 ms later. A flow report is feedback, and a probe a check. |
| `LeaseChecker`, promise check | The limits stay, and they see the same first five bytes, cookies and proofs. `stray_media` must time relayed packets from the relay's transmission, since the relay now enforces the 300 ms; that change needs an independent check. `CopyDetector` can compare packet numbers. Planted defects must show that a relay without rule 2 or 3 of P1 is caught; rule 3 needs a new check, by address across relays. |

## 9. Tracks

Files are under `src/`, and `v2/` is `call_core_v2/`. Each track owns its tests. **In the first 10 minutes each track lands its headers from this page**; track 4 also lands the CMake files.

| Track | Files | Exit test |
|---|---|---|
| 1. Wire | `wire/`, `crypto/`, `call/frame_packet.*`, the handshake's features, `fuzz/`, the dissector, `docs/formats/` | Round trips and fuzzing; 28 bytes both ways; fixed vectors from an independent implementation; the failure limit; a mismatch is named |
| 2. Relay | `relay/`, `docs/relay.md` | A seeded model test of P1's three rules; failover and duplicates; no amplification; the old core's results and the relay benchmark unchanged |
| 3. Estimator | `link/link_estimator.*`, `v2/link_monitor.*` | Synthetic queues, drift, stalls, policers and route changes; every transition. Afterwards it alone changes constants. |
| 4. Device | `v2/{link_egress,link_table,local_links}.*`, the candidate set, `call_core/`, `directory/`, `endpoint/datagram_dispatcher.cc` | Priorities and limits; constant work with 10,000 sources; the old core's simulator output is unchanged apart from the feature byte |
| 5. Paths | `v2/{path_set,path_checks}.*` | No media without a lease under random events; `peak_nat_rebind`; calls without servers; delayed hole punching |
| 6. Sender | `v2/{scheduling,frame_sender,admission}.*` | Tables of plans; then `peak_elastic`, `peak_half_capacity`, `peak_overload` |
| 7. Channel | `v2/{channel,packet_builder,frame_receiver,state_exchange}.*` | `tests/endpoint` on the new core; P5; the dispatcher with 10,000 calls |
| 8. Checkers, then files and groups | `sim/`, `v2/{file_channel,group_sender}.*`, `transfer/`, `gateway/`, the platform's TCP fallback | The planted defects; transfer, group and gateway scenarios |

1. **By minute 35, a call over one relay.** It needs only full packets in long flow packets, flow reports, trailers and link reports, with relayed paths, one primary and level 1. Tracks 1, 2, 4, 5, 6 and 7 land that subset first, and track 8 the parsing.
2. **By minute 55, failover:** the monitor, copies, second relays, handovers, levels and packing. Measure the peak from here on.
3. **Then, independently:** direct paths, frame packets with the short form, keepalives and the hold, files, admission, fan-out.

## 10. Risks

- **Load 1.2 is marginal.** Its p99 is a refusal whenever 1% of the streams get one, and one relay hop costs a report per stream, not per link.
- **The model has no direct Internet paths.** They fail over more slowly without copies, and their feedback and checks cost bytes. If the peak suffers, move row 2 of the selection behind row 3, and report the relayed share.
- **Reports every 40 ms** add half a packet per frame at the relay and the speaker. Their CPU cost is not measured.
- **Width in a recovery** repaired the most fuzz seeds of the old core, and with whole frames tripled the peak's mean gap. Probes here have 25 bytes, in one round; do not widen the copies.
- **Packing** with a fixed margin suited either a thin link or a tower in the old core, never both. The reported slack is untested.
- **Jitter.** In the model no threshold suited 20 ms of it, and false overdue reports will rise with it.
- **Frame packets give `PeerClock` submit times,** which look like a queue if frames have an age. The clock's tests must cover that.
- **Silent traffic.** The model proves two relays per link and has no keepalives; this design proves three, and a keepalive costs about 100 bit/s per end. The hold's 51 s under congestion must enter `docs/promises.md`.
- **Section 3 has had no review.**

## Review of section 3

An independent reading of sections 2 to 4; nothing here was run, except where a test is named. **The frame packet's construction is sound:** separate keys, one nonce per
packet, an unambiguous MAC input, verification before decryption, and a pseudorandom function whose truncation costs only the removed bits. The bound of 2^-56 holds per
connection, and is 2^-39 for 120,000. **The hop messages are authentic but not fresh**, and the attacker table understates what a replay does. None of these findings reveals or forges audio.

| # | Finding | Effect | Change, at no cost in bytes |
|---|---|---|---|
| 1 | A link report is accepted again after its hop time wraps (16.4 s). The new owner of an address is often on the same Wi-Fi, and has recorded reports. | P1's 300 ms become 4.7 s. Today's answers cannot be replayed, so this is a new exemption. | Include the cookie of the binding's last proof in the tag, and try the previous cookie too. Media needs a proof within 4.7 s, so no report outlives a wrap. |
| 2 | A report with the *same* echo and age is accepted. Without flag 8, one from another address sets `has_moved`. | A copy of the newest report, with no race, stops the listener's media for a round trip, as often as it is sent. | Require a greater (echo, age). For another address, send the proof request there, but leave the old address to the 300 ms limit. |
| 3 | A flow report clears the speaker's record of unanswered media, and its echo wraps too. | As 1, on direct paths, for up to the lease's 5 s | Accept a report only if it echoes a packet of that flow that is unanswered and was sent after the record began. Let the tag cover the tag of the packet that it answers, which the speaker keeps until then. |
| 4 | A long flow packet is valid for as long as the forwarding key, also after its flow has ended. | A replayed handover suspends the listener's links for that flow. Its number also enters the duplicate filter: with 65,536 recorded packets, an observer hides every new one. | Detect duplicates by the packet's last 8 bytes, not by its number. Apply a handover only from a packet whose hop time is within 1 s of what the flow's last packets predict; a new flow starts with a proof request for the masked links, not with a suspension that another flow shares. |
| 5 | The trailer's 24 bits are checked even if the packet does not open, and "newest" is judged by its hop time. | One guess in 2^24, 28 minutes at 10,000 packets per second, can set the echo up to 8 s ahead. The relay then ignores every report for that long. That is more than one false sample. | Use a trailer only if its packet authenticates, also as a duplicate, and order trailers by arrival. |
| 6 | Long packets, flow reports and short packets share the forwarding key. The short tag's input begins with a device id, whose first byte can be any type byte. | No practical forgery was found, but the domains are separate only by luck. | Begin that input with `7e`. |
| 7 | A handover is one field of one packet, short packets may follow it, and fan-outs and forward requests have none. Its age saturates at 1,020 ms, below the long limit. | A lost handover, or a group call, gets a second 300 ms on the next relay. | Send long packets until a report answers the handover. Round the age up, and treat 255 as expired. Give fan-outs the field, or make such a listener leave the fan-out. |
| 8 | Timestamps wrap after 262 s, and a silent connection's replay window lasts longer. | In the first core, a packet held for 262 s was delivered as timely, and one held for 140 s silenced the call (`DelayedPacketTest`). | Fixed in `PacketProtector::accept_packet_number`, which frame packets must use too. |
| 9 | "A flood costs no audio": the refusal of frame packets travels only with feedback. | Frames are lost until the speaker hears it. | Send it at once, and repeat it until a full packet with frames arrives. Count a failure only for a number that is fresh. |

`UnansweredMediaTest` states the limit for any core. Findings 1, 3 and 7 need cases there in which the new owner replays what it has recorded, and in which the first handover is lost.
