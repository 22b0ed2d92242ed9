# Lost records, and `doctor` beside a failing relay

## A record whose copies are all lost (ops7-4a)

A device published only when its addresses changed. After all of its servers were erased, lookups said for minutes that it had never registered.

| Option | Cost | Result |
|---|---|---|
| Register periodically | To repair within 30 s: 1,333 durable updates per second for 40,000 phones, for ever (computed) | Rejected |
| A start id in each bind response | Two bytes in every keepalive, and a wire change | Not needed |
| Infer the restart from a rejected cookie | Nothing in the steady state | Chosen |

A server's cookies are invalid after its restart, so a proven binding with an unchanged address gets a challenge. A changed address
publishes a record anyway. A minority of servers catches up from the others, so the device waits until most of its homes have restarted.
A cookie that expired in an outage of over 60 s looks the same, and costs one needless update.

The first version updated at once. On thin links that update competed with the recovery of calls: of 1,000 thin-link fuzz seeds, seven
changed their failing checks, four for the worse. A device with sessions now waits for 20 s, but six of those seeds still change, three for the worse. The other 6,500 seeds do not.

The test passes 30 s after the restart. Until a phone's next keepalive, no server can know that it exists.

## `doctor` (ops7-4b)

A crash of the probed relay counted as 37% loss of the link. Detecting the change of relay would miss a short pause, and a crash in the
last 700 ms. `doctor` instead measures any loss again, and reports the lower ratio. That takes 3 s more on a lossy link, and understates
a loss of 20% by about 2 points (computed for two samples of 100).
