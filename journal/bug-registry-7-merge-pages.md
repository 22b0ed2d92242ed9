# A merge could end without an acknowledged record

- **Found by:** the registry tester (a model)
- **How it showed:** A recovered server was `up` without a record, after one lost list page.
- **Cause:** Pages of two list requests were joined. A record that changed in between was in neither.
- **Fix:** Each page carries the source's last sequence number, and a round ends only when the cursor has reached the highest one.
- **Test:** `CounterexampleTest.MergeDoesNotEndAtLastPageOfEarlierListRequest` and `model/merge.pml`.
- **Cost:** A few bytes per full page, and one more request after such a loss.
