# A large map was not delivered over a slow link

- **Found by:** the operator-tools tester (a model)
- **How it showed:** `fleet revoke` said that no server answered.
- **Cause:** The timeout of 5 s covered the whole download.
- **Fix:** It restarts whenever a download advances.
- **Test:** `test_removal_over_a_satellite_link_delivers_a_final_map_of_many_chunks`.
- **Cost:** Nothing measurable.
