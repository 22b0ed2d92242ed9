# Bounding the senders of one receiver

## Problem

See [the bug](bug-load9-1-uploads-silence-dispatcher.md). Twenty senders on 5 Mbit/s leave voice intact, and 300 silence it. Only the receiver knows their number.

## Options

| Option | Result |
|---|---|
| A rate for each sender | Not built. 300 shares are near the minimum rate, where packets are small and paths keep falling idle. 3,000 exceed the link. |
| A fixed number of senders | Not built. Four phones with 200 kbit/s each would idle a receiver with 100 Mbit/s. |
| A window of 0, or a rejection | Not built. A blocked sender queries every 600 ms for each of 32 transfers, and a rejected one hashes its prefix again. |
| One pause per peer, and a number of senders that follows the receiver's queue | Chosen. |

A sender that has been paused knows that the receiver has calls. I expected it to need the full caution of a crew's phone, which only halved the rate.
Simulated: five duplex calls and 300 uploads of 5 MB, which start within 3 s, on 5 Mbit/s; four seeds pooled.

| After a pause, the sender behaves | On time | Longest impaired span in ms | File bytes sent, Mbit/s |
|---|---|---|---|
| No admission | 0.505 | 48,620 | 10.9, most of them lost |
| As before | 0.9995 | 60 | 4.2 |
| As on a device with calls (chosen) | 1.000 | 20 | 4.2 |
| As in a crew | 1.000 | 0 | 3.0 |

## Other conditions

The last column is the sum that senders offer, including lost bytes, relative to that without admission.

| Change | On time, before | After | File bytes |
|---|---|---|---|
| 100 senders of 200 kbit/s, 100 Mbit/s | 1.000 | 1.000 | 0.91 |
| 20 senders | 1.000 | 1.000 | 0.82 |
| The calls start 10 s after the uploads | 0.488 | 0.974 | 0.44 |
| Files of 50 kB | 0.509 | 1.000 | 0.29 |
| 20 Mbit/s, jitter of 4 ms, 0.5% loss | 0.993 | 0.995 | 0.57 |
| 1 Mbit/s | 0.456 | 0.750 | 0.27 |

On 1 Mbit/s, calls are still impaired for 5 to 12 s. The likely cause is the 100 incoming handshakes per second, which no receiver can pause.
