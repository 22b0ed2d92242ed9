# Calls between the built-in audio and other formats

## Problem

With the built-in audio at one end and Opus RTP behind `--udp-bridge` at the other, the phone played full-scale noise
(RMS 0.98 to 1.0), the RTP receiver decoded nothing, and both commands exited with 0. The first byte of an RTP packet,
0x80, is also the header of a valid Opus packet, and most byte strings decode.

## Options

| Option | Result |
|---|---|
| Decline by the call's label | Rejected. Only the caller sends one, a bridge does not know the format of its datagrams, and bridges and unlabeled applications that send bare Opus work today. |
| Convert in `--udp-bridge` | Rejected. Its frames pass unchanged, and an RTP header does not name its codec. A converting bridge needs an option of its own; it will send bare Opus, which the check accepts. |
| A close reason on the wire | Added later, as `Call::reject_format` at either end, because an application saw only `declined` or a hang-up. It shares the list of declined numbers, so open calls send no further byte. A group has no reason per speaker and keeps `declined`. |
| Check the frames where they are decoded | Chosen: `FrameFormatChecker`. A bridge runs it on its own datagrams, only to name the cause at its end. |

In `FrameFormatTest`, no packet of 1 to 8 interleaved RTP streams is played, and the 200 streams of random bytes are each
refused within 50 frames, after fewer than one played frame on average. Every frame of the encoder plays.

From GStreamer 1.22 and ffmpeg, bare Opus of 5, 10, 20 and 60 ms played, and neither DTX nor digital silence was refused. RTP with Opus, Opus DTX,
PCMU and PCMA, raw PCM and raw mu-law were refused with no audible sample, after at most 80 ms (DTX: 0.8 s). Raw mu-law silence was not refused, and played as silence.

## What failed

The first version checked frames only once the recording had a path. `up --record-dir` chooses that in the background, and
one early RTP packet gave 93 ms of noise.

## Limit

A bridge that only receives has no known format, so its FORWARD gets bare Opus from a caller with the built-in audio.
