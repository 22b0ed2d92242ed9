# A key change silenced all listeners on a thin uplink (groups9-8)

- **Found by:** an independent test of group calls on real sockets
- **How it showed:** In a group of 16 on an uplink of 500 kbit/s, all listeners lost 0.4 to 0.6 s when a member was removed, or when the first invitation of an offline phone failed.
- **Cause:** Each listener got the new key twice at once: ahead of the frames, and in a check. A failed invitation replaced the key although no packet could have carried it.
- **Partial fix:** The due check is now the packet that precedes the frames. A key counts as disclosed only once the member's connection has had keys.
- **Test:** `FanOutTest.InvitationThatNeverConnectsReplacesNoKey`.
- **Cost:** None known.
- **What remains:** The first removal still cost 340, 780 and 780 ms in three runs, and later ones 60 to 110 ms. The likely cause is that the burst makes all flow reports overdue, and
  that timeouts are longer once the link has seen a queue. Adding the burst's transmission time to `LinkTable::get_answer_delay` is the next thing to try.
  `test_group_key_change_on_thin_uplink.py` is expected to fail.
