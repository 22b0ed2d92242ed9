# Checking promises when the relay decides

**Problem.** With flows, the relay selects links, removes duplicates, retransmits and limits unanswered media. The simulator's checkers
assumed that a phone decides all that, and that a relay sends a packet once. They must be as strict for both cores, and see only the network.

| Question | Decision | Rejected |
|---|---|---|
| The connection of a short flow packet | From the phone's long packets and the flow reports that reach it (`FlowTracker`) | Asking the product, whose error would then hide itself |
| The origin of a relay's output | By the packet's last 8 bytes, with or without a trailer (`RelayTracker`). Media of unknown origin stops the run. | Treating it as the relay's own, which no checker examines |
| When stray media counts as sent | At the relay, if it added a trailer. A held packet is thus judged later than before. | At the phone: the relay cannot see the delays of two uplinks |
| The 300 ms over all paths | New. It fails if the span exceeds the limit both at the phone and on the last hop. | Either alone, for the same reason |
| A packet that the relay refuses | Excuses no loss, unless the server was paused or has restarted within 4.7 s | Excusing it as before: a wrong suspension would go unseen |
| A duplicate that it removes, or the time for which it keeps a packet | Excuses no loss | |
| Bytes | Link reports count for talking calls. `received_byte_ratio` shows the reports and copies that relays add, which no phone sends. | |

The check over all paths applies only to phones that list flows. The first core fails it on 2 of 1,103 fuzz seeds (251 and 3000049), where a
second relay gets 300 ms of its own.

**Planted defects.** Four phones, two of which exchange their addresses while one of them is offline; violations on seeds 1 and 2:

| Defect | `media_without_lease` | `stray_media` |
|---|---|---|
| None | 0, 0 | 0, 0 |
| The relay forwards without a proof | 1, 1 | 142, 143 |
| The relay ignores unanswered media | 0, 0 | 45, 45 |
| The relay ignores handovers | 0, 0 | 26, 30 |
| The speaker skips leases, behind NATs that allow direct paths | 10, 7 | 0, 0 |

At first the listener stayed online. The tests then stopped firing when it learned to report its new address before a defect could matter.
