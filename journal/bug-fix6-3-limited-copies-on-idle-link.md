# A relay's crash cost a listener 450 ms on an idle uplink

- **Found by:** A tester of the fix of groups-19 (a model).
- **Symptom:** With three near and three distant servers, some of nine listeners lost 430 to 450 ms instead of 130 ms.
- **Cause:** That fix left each recovering listener one path, which could be a dead or a late one. The speaker also suspected a
  copying relay whose own listeners still answered, moved to a distant one, and stayed there.
- **Fix:** Copies are limited only on a link that shows a queue. A relay whose listeners answer stays, and one whose hops make most
  listeners late gives way to the nearest.
- **Test:** `tests/lab/test_group_with_distant_relays.py`.
- **Cost:** A thin uplink is flooded until its queue is measured, which undoes part of the gain for groups-19.
