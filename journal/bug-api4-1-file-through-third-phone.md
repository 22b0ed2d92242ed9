# api4-1: a file between two mesh phones out of range waited behind a cellular gateway

- **Found by:** the fourth API tester (a model).
- **Symptom:** The transfer stayed at 0 bytes if the phone between them had LTE.
- **Cause:** A confirmed path through the gateway ended the search for a crew path, although it carried no file bytes.
- **Fix:** The search also runs while no healthy path carries file bytes and the peer has a mesh link.
- **Test:** `test_file_crosses_a_third_phone_whose_uplink_carries_no_files`.
- **Cost:** A solicitation every 4 s while such a transfer waits.
