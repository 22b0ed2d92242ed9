# `pool sync` advised erasing a majority of the servers

- **Found by:** a reviewer (a model), as a lead
- **How it showed:** One active and two pending servers outvoted two active ones, and the error advised replacing the state directories of both.
- **Cause:** Pending servers were counted, and the advice gave no order.
- **Fix:** They are not counted in a conflict. The advice is one server at a time, with a backup, while none is recovering.
- **Test:** `test_pending_servers_do_not_outvote_active_servers`.
- **Cost:** None measured.
