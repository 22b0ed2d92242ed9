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

**Planted defects.** Four phones, two of which exchange their addresses; violations on seeds 1 to 4:

| Defect | `media_without_lease` | `stray_media` |
|---|---|---|
| None | 0 | 0 |
| The relay forwards without a proof | 1 each | 20 to 41 |
| The relay ignores unanswered media | 0 | 22 to 42 |
| The relay ignores handovers | 0 | 16 to 19 |
| The speaker skips leases | 5 to 6 | 0 to 35 |
