# One deadline from capture to playout

**Problem.** The transport counted delivered frames, and users heard fewer. The playout had rules of its own: it skipped a frame whose
successor was due, concealed 20 ms for a missing sample, and measured deadlines on a clock that lagged after a stall.

## The rule

A frame is dropped only if its first sample cannot leave the playout by its deadline. The target delay is the larger of the usual one and
the recent arrival age plus one block. It decays by 10 ms a second, and the delay follows by single samples and cuts of 5 ms.
This replaces the skipping that [playout-delay.md](playout-delay.md) describes.

| Option | Result |
|---|---|
| Date samples by the device's clock, and check the real time only when the block leaves | Built first. After a stall, all samples of a long block had one time, and the property test heard frames at 127 ms. |
| Date every block by the real clock, less the lag of the device's earlier bursts | Chosen. Jitter of the reader now uses the deadline, so a frame may cut off up to half of its predecessor. |
| Start each late frame on arrival, with no target | Not built: blocks of 1,024 samples would add a gap of 1.3 ms to each of up to 15 frames. |
| Catch up by 8 samples in each frame | Not built: it shifts the pitch for seconds, where a cut damages one frame. |

A wrong guess: tones in the wrong order after a stall were taken for errors of the test's detector, twice. They were real. Opus predicts
band energies from earlier frames, so the frame after a skipped one had a loud neighboring band. A second decoder now takes the late frames.

## One budget

The speaker packs by the slack that the listener reports, which ended 16 ms before the deadline, or less with a good clock. The playout
now tells the core its margin, one block of up to 20 ms, and the reported slack ends at the larger of the two. A fixed margin of 20 ms
for all calls was not built: it would cost packing for applications with small blocks or no playout.

A reception report's count cannot decrease, so late frames are left out of the following reports, 50 at most.

## Results

In the lab, on three cores of a machine with a load average near 30.

| Case | Result |
|---|---|
| A crew of seven in Python, blocks of 20 ms, all Wi-Fi fails; three runs | Each listener was delivered 298 of 300 frames, and 296 to 298 were counted in its output. None was late. |
| The same with listeners in C++, on two cores | 296 to 298 delivered; at most 2 fewer counted, and none late |
| The same with listeners on the JVM, on two cores | Two runs as in C++. In the third, two listeners had 294 and 295 of 298, under the target of 0.99, with one late frame each. The count of tone changes omits up to one frame. |
| Blocks of 1,024 samples on paths of 52, 72 and 82 ms; three phases each | 500 of 500 heard in each run |
| `bench.jvm.mouth_to_ear_bench`, two rounds | Medians of 110 to 122 ms, at most 129 (target 150) |
| `bench.audio.mouth_to_ear_bench`, two rounds | Medians of 124 to 127 ms, at most 139; 59 of 60 clicks heard |

The earlier maxima of 169 and 155 ms were measured under other loads, so they are no baseline.
