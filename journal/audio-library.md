# The audio library

**Problem.** A trial push-to-talk application needed 62 lines for Opus, a jitter buffer and a mixer, had no drift correction, and
could not tell a pause from loss. The command had all of it in 544 lines that were not exported.

## Shape

| Option | Verdict |
|---|---|
| Audio inside `libroamlink` | Every application would link Opus, also one with its own codec. |
| Export the encoder and the mixer, and let the application move frames | Keeps the bitrate, ages and format checks in every application and binding. |
| One session that owns the frames of its calls | Chosen. The clients in `examples/audio` have 37 and 38 lines. |

`libroamlink_c.so` contains its own copy of the library and exports no C++. The session therefore reaches a call through four virtual
methods, with one adapter for each ABI, and there are two shared objects. The C adapter needed the deadline in `roamlink_frame`,
and `roamlink_set_last_error`, so that users keep one function for errors. `ends_talkspurt` follows the 64-bit deadline: directly after
`speaker` it would lie in the released struct's padding, where `struct_size` cannot show whether the caller has it.

The command shares the codec, the mixer and the format check, but not the session: it routes one call's frames to several mixers.

## Who takes the frames

The first design took them in `read_samples`, with no thread. It was dropped on paper: a frame expires in the Endpoint after 110 ms,
so with a path of 50 ms, an application that reads 1,024 samples at 16 kHz (64 ms) would lose frames. It would also take the Endpoint's
lock in the loudspeaker's callback. Each call now has a thread. All of them wake for any frame of the Endpoint, which suits a phone's few
calls and not a dispatcher's thousands.

## Times of blocks

Frames of one block cannot all have the age 0: the playout buffer skips a frame whose successor is due too. For the same reason
`end_talkspurt` waits until its final silence would have been captured. `SampleClock` counts samples and follows the earliest observations.
A limit of 200 ms for its lag, as in playback, would have dated speech after a pause of 150 ms past the deadline, so the capture's is 70 ms.
Whether early samples are a microphone's burst or a file cannot be told from their timing, so the size of the block decides.

## Drift

The command corrected drift by skipping or concealing 20 ms, at 100 ppm once in 200 s. The buffer now repeats or removes one sample of a
frame where the signal is flattest. In `ClockDriftTest`, 100 s at ±900 ppm have no skipped or concealed frame, and no step over 1.2
times the tone's own. The reference is the delay at the start of the contiguous frames and not the target delay: on a path that needs most of the
deadline, catching up with the target would run the buffer empty again and again. A variable resampler for each speaker was not built; the
fixed one costs 52 µs per frame at 16 kHz, twice as much as decoding.

## Limit

The first call core also sets the mark of a talkspurt's end when its path is too slow for the frame, and the receiver cannot tell the two
apart. `Frame::ends_talkspurt` documents that; the playout buffer then omits concealment but keeps its decoder.
