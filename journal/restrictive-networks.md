# TCP fallback, NAT64 and host names

## Problem

Some networks pass no UDP or no IPv4, and a server's name may move. The protocol should not grow a case for
each.

## TCP

| Option | Result |
|---|---|
| Switch a link's server traffic to TCP below the sink | Rejected on paper: nothing keeps trying UDP, and the switch breaks every binding at once. |
| Always keep a TCP standby | Rejected on paper: 80,000 idle connections, and more radio time. |
| A second, relay-only link while UDP is unanswered | Chosen. The return to UDP is an ordinary path change: a gap of 0 ms in 10 of 10 lab runs. |

The link is added only once a server's preface has arrived, so a dead network adds none. A link that has
worked counts as blocked only when two relays are silent; otherwise each server crash would cause
connections.

After a 6 s stall, one run took 3.8 s to resume. The likely cause is that binding requests had backed off
before the new connection was up. Repeating the link's configuration on each new connection makes the core
retry; six runs with stalls of 2 to 7 s then took 0.4 to 1.8 s. Another run before the change took 1.0 s, so
the gain is not established.

Frames wait in user space, where they expire. Without `TCP_NOTSENT_LOWAT` and the check for unsent bytes, a
stalled connection delivered all 200 KB of stale frames; with them, under 16 KB. Removing only the check did
not fail that test, whose peer has a small window.

## NAT64

An IPv6-only link gets a wildcard IPv4 address, and the driver translates. The well-known prefix is assumed
until DNS gives another, so that nothing waits for DNS. That made a network without NAT64 slower, because
bindings began on IPv4: the gap after a move was 320 ms in three runs. Starting on native IPv6 gave 60 to
120 ms.

## Host names

Trusting DNS would let a captive portal redirect every link. Sending to both addresses until one answers
would send media to an unproven address. So a new address must first return the server's TCP preface.

## Port mapping

Requests start only after a relay has observed another address than the link's, so a machine without a NAT
sends none. miniupnpd refuses every reserved public address, and its test needs an unreserved one inside the
lab. Debian 12 has no PCP client library.

miniupnpc reports socket errors with `perror`, 303 times in 300 s on a phone whose address kept changing. Redirecting stderr
would have taken the application's own output, and a helper process is too much for a library. The UPnP thread instead
unshares its descriptor table and points its own descriptor 2 at `/dev/null`.
