# A silent group's checks interrupted an emergency call

- **Found by:** The storm tester (a model).
- **Symptom:** Checks offered 870 kbit/s after 32 members had moved.
- **Cause:** Every pair of members tried several dead routes, which the fixes of storm-9 and storm-12 ended. All pairs also
  renewed their new relay paths at the same moment, outside the pacer, and again every 4.35 s.
- **Fix:** A silent member's renewal of a relay path is paced, as is its first probe of the hop between relays.
- **Test:** `CaseTest` with `crew_move_with_silent_group.toml`. In the lab, no gap exceeded 160 ms in 15 runs; before, 5 of 20
  runs exceeded 300 ms.
- **Cost:** After a move, a silent group's relay paths are confirmed some seconds later.
- **Remainder:** In six of that scenario's first eight seeds, the gap is still 360 to 540 ms, instead of 1.2 to 1.8 s. All members
  notice the failure within the same 100 ms there, and spend their pacers' bursts before they know of a move.
