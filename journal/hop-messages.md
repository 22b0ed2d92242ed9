# Hop messages and frame packets

The review in call-core-design.md found that hop messages were authentic but not fresh: their times have 16 bits, so a recorded report was valid again
after 16.4 s, and could prolong media to an address's new owner from 300 ms to 4.7 s. This entry has the choices that differ from that page.
They were reasoned, not measured; the sizes are those that the tests assert.

## Freshness

| Message | Option | Cost | Result |
|---|---|---|---|
| Link report | The tag covers the cookie of the last proof; the relay also tries the previous one (the review) | No bytes; two MACs | Rejected. The device does not know which proof arrived, so two lost responses invalidate every report. The previous cookie needs an age limit of its own. |
| | The tag covers the relay's unwrapped time | The device tracks each relay's clock | Rejected: more state than the next row |
| | The report carries the sequence of the device's latest bind request | 4 bytes (24 in all); no new state | **Chosen.** One comparison with the binding's sequence. A report that a proof has overtaken is ignored, which is harmless because the proof shows that the link works. |
| Flow report | The tag covers the tag of the answered packet (the review) | The speaker keeps every packet's tag, since reports can be unsolicited | Rejected: builder, path set and link table would all share that log |
| | The tag covers 32 bits of the packet's time | 2 bytes in long packets only | **Chosen.** The speaker verifies with its clock alone. The same value in the short tag makes a short packet invalid after a wrap too. |

What remains: a lease counts from a proof's arrival, and a cookie is valid for 60 s. Whoever withholds a bind request and later reports can deliver them after a wrap,
and gains one lease of ciphertext. The cookie option has the same gap.

## Frame packets

- **Key generations.** The design let the sender use frame packets only after the peer had answered under the current generation, which needs state in the channel.
  The receiver now also tries generation *g* + 1, without advancing, so the sender has no rule. A packet with the other key phase costs at most two MACs, and both count toward the limit.
- **Call bits.** Likewise, the receiver tries each call with the same 3 bits, so the sender need not check that they are unique.
- **MAC input.** The design had RFC 9605's three length fields. Only the ciphertext has a variable size here, so they are omitted.
- **Refusal.** It is a flag of the payload, not of feedback, so that it can be sent at once.

## Smaller changes

- The feature bits are extension field 2 of the handshake, since field 1 was in use. An empty set is not written, so the first core's bytes are unchanged:
  at scale 0.005, `peak_tower_failure` printed the same values as before, except for 17 more bytes of memory per connection.
- The keepalive interval field was dropped: the channel keeps 6 s, so that the hold stays within P5.
- Each tag input under the forwarding key starts with its message's type byte; the context follows the message.
- The format page called a tag "the low 40 bits" of SipHash. It is the last 5 output bytes, which are the high bits of the little-endian value.
