# fix33-1: An edited source was reported as delivered after a restore of the receiver

- **Found by:** An independent test of the fix for [limit-16](bug-limit-16-lost-records.md), before its release.
- **Symptom:** A delivered file was edited with the same size and modification time, and sent again to a receiver that had lost it.
  The receiver restarted during the transfer, with the first version restored. `send` exited with 0.
- **Cause:** After any acceptance, the sender took a completion for that of its own bytes, and ignored the hash in it. The adoption of a tagged
  file can complete a later attempt with older bytes. So can a restored record, which makes the mistake older than the tags.
- **Fix:** The sender keeps the hash that its latest accepted attempt has read from the whole source. A completion with any other hash, or
  before that read has ended, starts the comparison of the source.
- **Rejected:** Skipping the comparison once the whole source was read, because the restore can also follow that read.
- **Cost:** One more read of the source in such a case, and 16 bytes of memory for each outgoing transfer.
- **Test:** `RestoredDeliveryTest`, which restores the record.
