# The RTP bridge

**Problem.** RTP programs worked only through `--udp-bridge`, and only if the phone sent RTP too, which gave up the call's bitrate
range. `up` also had one bridge for all calls, so a dispatcher could not answer one crew alone.

## Transcoding

| Option | Verdict |
|---|---|
| Strip and add the header | No second encoding and almost no CPU, but it cannot follow the target bitrate, carry packets over 960 bytes, hide the speech in constant sizes, or put a group into one stream. |
| That where possible, else transcode | Two paths, and a switch of decoders within a call. Not built. |
| Always transcode | Chosen. The bridge is one more source and sink of the audio engine. A call costs 3.4 to 5.4% of a core. The quality loss of the second encoding was not measured. |

## Telling calls apart

An SSRC for each call on one port was rejected: ffmpeg and SIP phones take one stream per port. Each call therefore has a pair of ports.
A plain step of 2 would make the usual `5004=5006` send the first call's audio into the second call, so such pairs are skipped. Binding the
first free port at each call needs no state, but a quick second call would find the port still held by the first one's playout, and land where
a fixed console does not listen. The ports are bound at the start, and a new call waits for that playout.

## The jitter buffer

A fixed delay of 30 ms would absorb reordering, but most senders are on loopback, where it is pure cost. Only a frame that lacks samples waits,
and that time counts as its age, so the phone's own playout buffer hides it. If all frames wait, their schedule moves. Sequence numbers give the
order and timestamps only the size of gaps, so a jump of the timestamp loses nothing.

ffmpeg reads 2,048 samples at a time, which at 8 kHz are bursts of 256 ms, so early packets are queued. Removing a standing queue at once would
cut speech, so quiet packets go first: a queue of 500 ms shrinks to 20 ms within one pause, and by 2 packets in 8 s of an unbroken tone.

## The payload type

ffmpeg sends 97, GStreamer and baresip 96, and WebRTC 111, so one required number would fail most first attempts. Accepting every dynamic type
would play telephone events and other codecs as noise. A source proves itself as in RFC 3550's probation, with a timestamp step that
equals the Opus duration; 500 random payloads with the timestamps of an 8 kHz codec gave no frame.
