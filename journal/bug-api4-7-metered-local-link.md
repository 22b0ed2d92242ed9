# api4-7: a gateway carried a file over its metered local link

- **Found by:** the fourth API tester (a model).
- **Symptom:** The whole file crossed a mesh that `--metered` named.
- **Cause:** Only the uplink was checked, and between members only the destination's link.
- **Fix:** Offers on a metered link are metered, and both links between members are checked.
- **Test:** `UplinkForwarderTest.CarriesNoFilesForANeighborOnAMeteredLink`.
- **Cost:** None.
