# `doctor` reported working paths over this phone's failed links

- **Found by:** the operator tools tester (a model)
- **How it showed:** After a call and a silent failure of all links, the peer was "ok" with 12 paths and 0% loss. With one failed link, the fastest path was on that link.
- **Cause:** A relay path keeps its lease when its link fails, and `doctor` took every lease for a working path.
- **Fix:** A peer that is not connected has no paths. For a connected one, relay paths are omitted on links where no server answered.
- **Test:** `test_doctor_lists_no_relay_path_of_a_failed_link`.
