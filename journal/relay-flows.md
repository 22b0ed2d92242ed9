# Flows and downlinks at the relay

[call-core-design.md](call-core-design.md) specifies what the relay does for the second call core; [docs/relay.md](../docs/relay.md#flows) says what it does now.
This entry records where the two differ, and why.

## A talkspurt starts on two links

**Problem.** The design used both links only when no report had come for 560 ms. `HopModelTest` failed the preferred link at a random time, and in 17 of
60 seeds the listener lost 3 to 14 frames. The link had died in a short pause. A listener cannot know that the first packet of a talkspurt is missing, so it
sent no overdue report, and the relay stayed on the dead link until P1 suspended it.

**Decision.** A link is confirmed only if it has answered since voice last began unannounced. A requested report that is late also starts a failover.
No seed then loses more than one frame. The two were not measured apart. This replaces the design's rule to request a report after 400 ms without media.
It costs one round trip of copies after short pauses, as after long ones.

The state is not stored. It follows from the preferred link's last answer and its overdue flag. The design cleared that flag with any report, so
a report about the standby would have ended a failover.

## A handover has no identity

The design suspends a masked link "until it answers anew". A speaker repeats a handover until it is reported, so each repetition would void the answer before it,
or the relay would have to tell repetitions from new handovers.

If a link answered at time *a*, no media before *a* went to a new owner, whatever any other path did. So a masked link is simply unanswered since *a*, and takes media until *a* + 300 ms.
A repetition then changes nothing, and a replay costs at most a proof. A forward request that needs a recent proof is the same with every link masked, which gives fan-outs a handover in no bytes.

Rejected: applying a handover to the binding instead of the flow. It needs no state per flow, but one member could delay another's first frames, and a link that
takes no media would stay suspended although the speaker's direct path has since answered.

**A hole in the speaker's half.** The speaker recorded relayed media for the links of the peer's candidate set. A relay also has bindings of links that failed before the call, and
the next relay sent to such an address again (`peak_elastic` at scale 0.015, seed 4). The speaker now takes the links from the report's mask, and without a report sends an expired age, which covers all links.
Masking a link as soon as a relay reports it suspended, whatever the age of the speaker's own media, raised the admitted gap's p99 in `peak_elastic` from 160 to 300 ms (4 seeds).
Without either change it was 140 ms.

## Proofs for probes

A speaker on a direct path probes the peer's relay every 160 ms, with a handover. The first version asked for a proof whenever a probe found a link with less than two round trips left.
In one run of `peak_elastic` without faults or new calls (600 phones), probes caused over 11,000 proof requests and media about 600.

| A probe requests a proof (4 seeds, scale 0.015) | `peak_elastic`: mean admitted gap, on time | `peak_nat_rebind` |
|---|---|---|
| Whenever an answer is due | 26.5 ms, 0.9789 | 32.8 ms, 0.9737 |
| **Only if the relay's own media is answered** | 27.5 ms, 0.9784 | 30.6 ms, 0.9746 |
| Only if the link is suspended already | 29.0 ms, 0.9786 | 32.2 ms, 0.9736 |

The differences are noise. The second row omits only the requests that a link report makes needless, at most 3,300 in that run. The rest keep the relay ready for a failure
of the direct path. Whether that is worth their bytes needs a larger scale.

## Duplicates

The first version scanned the last 64 packets. A dispatcher with 2,200 calls gets that many from one relay in about 30 ms (derived), which is no more than the lag between a speaker's links.
A hash table now holds 4,096 packet ends, and only 64 packets keep their bytes. It records the links that a packet has taken, so a retransmission and a late copy are the same case.

## Cost

One thread at 50,000 packets/s on veth, in thousands of packets per CPU second. Two series of three alternating runs, on a machine whose other cores were busy.

| | UDP socket | XDP |
|---|---|---|
| Forward requests, before flows | 88, 86, 92; 92, 115, 92 | 156, 148, 145; 164, 193, 177 |
| Forward requests | 93, 86, 91; 116, 91, 96 | 153, 147, 158; 150, 156, 146 |
| Short flow packets, with reports | 68, 65, 68; 54, 69, 73 | 117, 118, 125; 117, 110, 121 |

The second series with XDP is 15% slower for forward requests, and the first is not. On loopback, the server's user time for 300,000 packets was 0.35, 0.45 and 0.51 s before,
and 0.46, 0.51 and 0.53 s after, beside 2.7 to 2.9 s in the kernel. So the new code costs a forward request at most 0.4 µs, or 6% with XDP; a quiet machine is needed to say more.
The run with 54 delivered only 31,000 packets/s, and other runs on veth lost up to 6%; the cause was not found. One run on loopback lost none.

A flow packet costs about 1.3 times a forward request, for 1.1 datagrams in and 1.5 out. The simulator charges 0.4 of a datagram's cost per input and 0.6 per output, which gives 1.34.

## Planted defects

| Removed | Seeds of 60 that fail in `HopModelTest` |
|---|---|
| The 4.7 s of rule 1 | 20 |
| Rule 2 | 56 |
| Handovers | 38 |
| The sequence check of link reports | 40 |
| The detection of duplicates | 60 |
| Retransmission | 33 |
| Expiry in the send queue | 0; one case of `HopTest` fails |
