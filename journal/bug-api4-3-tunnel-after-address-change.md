# api4-3: tunnels outlived the local address that they used

- **Found by:** the fourth API tester (a model).
- **Symptom:** After a new DHCP lease, an idle phone was unreachable for up to 25 s, and a call had a gap of 2.2 s.
- **Cause:** A tunnel ended only with its link, but the gateway accepts packets only from the proven address.
- **Fix:** A tunnel also ends when its local address changes. The gap was then 160 ms in one run.
- **Test:** `TunnelTableTest.RemovesATunnelWhoseLocalAddressHasChanged`.
- **Cost:** None measured.
