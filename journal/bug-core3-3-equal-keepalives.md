# core3-3: a bridge dropped datagrams of two streams with an equal keepalive

- **Found by:** The core tester (a model).
- **Symptom:** With two group calls of one device, FORWARD missed keepalives and other datagrams of the slower call.
- **Cause:** One equal payload made `FrameCopyFilter` treat two calls as one stream for 2.2 s.
- **Fix:** The frames of a caller's `--udp-bridge` bypass the filter, because that bridge feeds one call. For other
  speakers, two calls that have differed count as one stream again only after two different common frames, and a frame
  is dropped only where the other call's sequence numbers have a gap.
- **Test:** `test_equal_keepalives_of_two_group_calls_are_both_forwarded`,
  `FrameCopyFilterTest.StreamsWithAnEqualKeepaliveLoseNoOtherFrame`.
- **Cost:** None. An equal payload that a library application sends on two group calls within 200 ms is forwarded once.
