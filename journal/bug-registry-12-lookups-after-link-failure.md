# A crew's lookups took seconds after Wi-Fi failed silently

- **Found by:** the registry tester (a model)
- **How it showed:** With one server down, 8 of 40 took up to 2.5 s, or were stale.
- **Cause:** Eight lookups spent the retry budget. The others backed off, and kept trying the dead link.
- **Fix:** Once another link has carried a reply, a lookup that timed out asks every home on that link, once and outside the budget.
- **Test:** `LookupDeadlineTest.LookupsOfACrewAreCurrentWithinOneSecondAfterLinkAndServerFail`.
- **Cost:** Up to three more datagrams per lookup after a link fails.
