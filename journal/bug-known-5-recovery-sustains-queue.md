# Recoveries sustained the queue of a full link (known-5 and known-3, partly fixed)

- **Found by:** the history tester and the storm tester (models).
- **Symptom:** Twelve calls that failed over to a link with room for them had gaps of 1.2 s on average, and up to 4 s. A call with
  fixed frames on a link of 80 kbit/s lost 5 to 10% of its frames without any fault.
- **Cause:** Each reaction to a queue added to it.
  - A recovery sent a frame over up to four paths with the same radio links. On a thin link, a delay of 12 ms started one.
  - A rescue looked only at the frame's last copy, and so followed an earlier copy onto the same radio link.
  - An overload makes a connection change relays, and each new path assumed that it had no queue. In one collapse, 70% of the frames
    went over such paths. They went unpaired, because the receiver objected to pairs for every late frame.
  - One frame in three probed a queue of any length. With their answers, the probes cost about as much as a paired stream.
- **Fix:** A frame has at most one copy on each pair of links. A path without recent samples assumes what can be left of the last
  outbound queue of an overload. Probes are up to 250 ms apart. Late frames and overloads do not stop pairs.
- **Test:** `CrewMoveTest.RecoveryDoesNotSustainTheQueueOfANearlyFullLink` (a longest gap of 3,940 ms before, and 500 now),
  `ThinLinkTest.ShortDelayStartsNoRecoveryThatFillsTheLink` (0.953 on time, and 0.999),
  `VoiceSchedulerTest.RecoveryRotatesOneCopyOverThePathsOfOnePairOfLinks` and
  `OverloadDetectorTest.ReportsTheOutboundQueueUntilItMayHaveDrained`.
- **Cost:** If a relay fails together with the network, the working one is found a few frames later (seeds 219 and 1000084).
  Of 12,000 fresh seeds, 80 failed, against 84 before, and 83 with the former rule for rescues, which raises the mean gap of the twelve calls from 270 to 680 ms.
- **Tried:** Assuming the whole excess of the last round trip for 1 s failed 331 of 2,000 field seeds, against 295. Skipping up to one
  frame in four in a queue gained nothing in the peak.
- **Open:** The burst before any feedback, and a link that the calls overfill: `tests/known_issues/test_crew_move_gap.py`.
  On a thin link, the transmission time of a pair counts as a queue, so pairs continue although their first frames are late. Stopping them
  below 15 ms of queue gained 0.009 there, and lost about as much in the peak.
