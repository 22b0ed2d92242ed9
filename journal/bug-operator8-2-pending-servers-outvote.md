# `pool sync` advised erasing a majority of the servers

- **Found by:** a reviewer (a model), as a lead
- **How it showed:** One active and two pending servers outvoted two active ones, and the error advised replacing the state directories of both.
- **Cause:** Pending servers were counted, and the advice gave no order.
- **Fix:** They are not counted in a conflict. The command advises a replacement only for a single server, while the others are up. A conflict of several has no lossless resolution: in a trial with five servers, the first replaced one stayed `recovering` until the second was replaced too.
- **Test:** `test_pending_servers_do_not_outvote_active_servers`, `test_sync_does_not_advise_replacing_several_servers`.
- **Cost:** None measured.
